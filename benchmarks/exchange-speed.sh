#!/usr/bin/env bash
# Times the commands around one auction of megawatts, on four validators on this machine.
# Arguments: bids (100000), lots (2000), disclosure (public), and seconds until the close (60). Build first, with ./gavel --version.
set -euo pipefail
rows=${1:-100000}
lots=${2:-2000}
root=$(cd "$(dirname "$0")/.." && pwd)
installed=${GAVEL_INSTALLED:-$root/target/gavel}
work=$(mktemp -d)
cd "$work"
export GAVEL_CLUSTER=$work/gavel-cluster/validator-1/cluster.json GAVEL_EXCHANGE_KEY=$work/gavel-cluster/exchange.key
gavel() { "$installed/bin/gavel" "$@"; }
trap 'gavel cluster down >/dev/null; rm -r "$work"' EXIT

timed() {
  local start=$(date +%s%3N)
  GAVEL_JAVA_OPTS=${COMMAND_OPTS:-} gavel "$@" >/dev/null
  echo "$(($(date +%s%3N) - start)) ms: $1 $2"
}

{
  gavel cluster up --validators 4
  gavel prepare
  gavel account create desk >key.csv
  gavel exchange enrol key.csv
  printf '%s\n' account,amount desk,1000000000 >funds.csv
  gavel exchange credit funds.csv --reference funds
  printf '%s\n' account,bids "desk,$((rows + 10000))" >allowances.csv
  gavel exchange allow allowances.csv
} >&2
awk -v lots="$lots" 'BEGIN { print "lot,quantity,border,reserve"; for (i = 0; i < lots; i++) printf "lot-%d,500,B%d,0\n", i, i % 10 }' >lots.csv
awk -v rows="$rows" -v lots="$lots" -v seed=$RANDOM 'BEGIN { srand(seed); print "lot,amount,quantity,reference"
  for (i = 0; i < rows; i++) printf "lot-%d,%.2f,%d,r%d\n", lots * rand() ^ 2, rand() * 100, 1 + rand() * 50, i }' >bids.csv

timed exchange list lots.csv --name day --close "+${4:-60}s" --collateral limit --disclosure "${3:-public}"
timed bid send bids.csv --account desk --auction day
timed exchange withdraw-lots day --border B9
offers() { awk -F, -v mw="$1" 'NR == 1 { print "lot,offered_mw" } NR > 1 { print $1 "," mw }' lots.csv >offers.csv; }
offers 400
timed exchange amend day offers.csv
gavel auction results --auction day --wait >/dev/null
timed auction results --auction day
offers 250
timed exchange curtail day offers.csv
timed auction curve lot-0 --auction day
timed exchange rows --auction day --out rows.csv
timed exchange settlement --auction day
timed bid list --account desk --auction day --out own.csv
timed audit export day --key "$GAVEL_EXCHANGE_KEY" --out day
timed audit day
[[ $(grep -c ',won,' rows.csv) == $(grep -c ',won,' own.csv) ]]

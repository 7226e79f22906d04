#!/usr/bin/env bash
# Times whole books of megawatt bids, through each interface, on four validators on this machine. PYTHON needs httpx.
# Arguments: rows in a book (10000), books from the program (5), and books from Python (10). Build first, with ./gavel --version.
# VALIDATOR_CORES pins the validators, so that under taskset the trader can have cores of its own.
set -euo pipefail
shopt -s inherit_errexit
rows=${1:-10000}
books=${2:-5}
from_python=${3:-10}
root=$(cd "$(dirname "$0")/.." && pwd)
installed=${GAVEL_INSTALLED:-$root/target/gavel}
work=$(mktemp -d)
cd "$work"
export GAVEL_CLUSTER=$work/gavel-cluster/validator-1/cluster.json GAVEL_EXCHANGE_KEY=$work/gavel-cluster/exchange.key
gavel() { "$installed/bin/gavel" "$@"; }
trap 'kill $(jobs -p); wait; rm -r "$work"' EXIT

{
  gavel cluster up --validators 4
  # Its heaps have room for too few books.
  gavel cluster down
  for config in gavel-cluster/validator-*/shard-0/config.json; do
    GAVEL_JAVA_OPTS=-Xmx3g ${VALIDATOR_CORES:+taskset -c $VALIDATOR_CORES} "$installed/bin/gavel" validator run "$config" >/dev/null 2>&1 &
  done
  gavel prepare
  for account in warm program command desk single; do
    gavel account create $account >key.csv
    gavel exchange enrol key.csv
  done
  printf '%s\n' account,amount {warm,program,command,desk,single},1000000000 >funds.csv
  gavel exchange credit funds.csv --reference funds
  printf '%s\n' account,bids "program,$((rows * (books + 2)))" warm,40000 "desk,$((rows * (from_python + 12)))" "command,$((rows * 4))" >allowances.csv
  gavel exchange allow allowances.csv
  printf '%s\n' lot,quantity,reserve lot-{0..1999},500,0 >lots.csv
  gavel exchange list lots.csv --name day --close +1h --collateral limit
} >&2

from_program() {
  "$JAVA_HOME/bin/java" "@$installed/libexec/common.options" --add-modules=jdk.incubator.vector ${PROGRAM_OPTS:-} \
    "-Djava.library.path=$installed/native:$installed/native/META-INF/native" -cp "$installed/lib/*" \
    "$root/benchmarks/BookSpeed.java" "$GAVEL_CLUSTER" "$1" day "$2" "$3" | xargs
}

from_command_line() {
  awk -v rows="$rows" -v seed=$RANDOM 'BEGIN { srand(seed); print "lot,amount,quantity,reference"
    for (i = 0; i < rows; i++) printf "lot-%d,%.2f,%d,r%d\n", i % 2000, rand() * 100, 1 + rand() * 50, i }' >book.csv
  timed bid set book.csv --account "$1" --auction day
}

timed() {
  local start=$(date +%s%3N)
  GAVEL_JAVA_OPTS=${COMMAND_OPTS:-} gavel "$@" >/dev/null
  echo $(($(date +%s%3N) - start))
}

# Validators that have run all day are not cold.
from_program warm 10000 3 >/dev/null
echo "cold bid place, ms:" $(for lot in lot-{1..10}; do timed bid place $lot 10 --quantity 1 --account single --auction day; done)
echo "program, ms a book: $(from_program program "$rows" "$books")"
echo "command line, ms a book:" $(for _ in 1 2 3; do from_command_line command; done)
echo "command line after the program's books, ms: $(from_command_line program)"

"$installed/bin/gavel" desk --account desk --json >desk.json &
desk=$!
until grep -q address desk.json; do kill -0 $desk; sleep 0.2; done
# A desk is started before it is needed.
sleep 10
PYTHONPATH=$root/python/src "${PYTHON:-python3}" -B "$root/benchmarks/book-speed.py" "$(grep -o 'http[^"]*' desk.json)" day "$rows" "$from_python"

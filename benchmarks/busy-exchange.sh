#!/usr/bin/env bash
# Enrols an account, credits it and finds it in the balances, again and again for as long as a process runs.
#
#     benchmarks/busy-exchange.sh FOLDER PID
set -euo pipefail
gavel=$PWD/gavel
mkdir "$1"
cd "$1"
rounds=0
while kill -0 "$2" 2>/dev/null; do
  account=newcomer-$((++rounds))
  key=$("$gavel" account create "$account" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["key"])')
  printf 'account,key\n%s,%s\n' "$account" "$key" >accounts.csv
  printf 'account,amount\n%s,100\n' "$account" >credits.csv
  "$gavel" exchange enrol accounts.csv >/dev/null
  "$gavel" exchange credit credits.csv --reference "$account" >/dev/null
  "$gavel" exchange accounts --csv >balances.csv
  grep -q "^$account,.*\b100\.00\b" balances.csv || { echo "$account lacks its credit." >&2; exit 1; }
done
echo "The exchange enrolled, credited and found $rounds accounts."

#!/usr/bin/env bash
# Settles a day of megawatts on four validators, and has `gavel exchange run` publish and audit it. The log times each step.
# Usage: calendar-speed.sh NEW_FOLDER [options of gavel workload, such as --accounts 400000]
set -euo pipefail
gavel=$(cd "$(dirname "$0")/.." && pwd)/target/gavel/bin/gavel
mkdir "$1" "$1/inbox"
cd "$1"
shift
"$gavel" workload day --megawatts --validators 4 --steady --seconds 45 "$@"
"$gavel" rehearse prepare day plan --hosts 127.0.0.1 --jvm-flag=-Xmx5g
"$gavel" rehearse validators plan --host 127.0.0.1 --data data --out reports >validators.log 2>&1 &
validators=$!
trap 'kill $validators; wait' EXIT
"$gavel" rehearse load plan --slice 0 --out reports >load.log 2>&1 &
load=$!
"$gavel" rehearse list plan --warm-within 20
wait $load || tail -3 load.log

export GAVEL_CLUSTER=plan/cluster/validator-1/cluster.json GAVEL_EXCHANGE_KEY=plan/cluster/exchange.key
touch "inbox/$(date -u +%F).skip"
/usr/bin/time -f '%e s, %U s of user time, %M kB at most' \
  "$gavel" exchange run --once --from "$(date -u +%F)" --close 00:00 --zone UTC --list-from 1m --list-until 1s --inbox inbox --out out
echo "$(cat out/settlement/*/settlement.csv | wc -l) lines of settlement, and $(find out/settlement/*/awards -type f | wc -l) files of awards"
for table in rows orders; do
  /usr/bin/time -f "audit $table: %e s, %U s of user time, %M kB at most" "$gavel" audit $table out/evidence/* --out $table.csv
done
du -sh --apparent-size out/*

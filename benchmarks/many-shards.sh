#!/usr/bin/env bash
# Rehearses 40 shards of 3 validators on this machine, with the accounts and lots of ten standard days and a 100th of their bids.
# A tenth of the processes vanish 1 s before the close. It needs 110 GB. The processes are cold and share the cores, so it
# shows what the fan-in costs and whether it works, and not what waits to expect.
set -euo pipefail
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

./gavel workload "$work/day" --scale 10 --seconds 20 --validators 3 --vanish-tenth 40 >&2
awk 'NR < 3 || NR % 100 == 0' "$work/day/bids.csv" >"$work/bids.csv"
mv "$work/bids.csv" "$work/day"
./gavel rehearse prepare "$work/day" "$work/plan" --hosts 127.0.0.1 --shards 40 --load-hosts 8 \
  --jvm-flag=-Xmx500m --jvm-flag=-XX:-UseTransparentHugePages --jvm-flag=-Dgavel.cold=true >&2
export GAVEL_JAVA_OPTS="-XX:+UseSerialGC -Xms600m -Xmx900m -XX:ActiveProcessorCount=4"
./gavel rehearse validators "$work/plan" --host 127.0.0.1 --data "$work/data" --out "$work/reports" >&2 &
loads=()
for slice in {0..7}; do
  ./gavel rehearse load "$work/plan" --slice "$slice" --out "$work/reports" >&2 &
  loads+=($!)
done
./gavel rehearse list "$work/plan" --opens-in 25 >&2
wait "${loads[@]}" || true
./gavel rehearse merge "$work/plan" "$work/reports"

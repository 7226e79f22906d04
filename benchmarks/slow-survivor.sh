#!/usr/bin/env bash
# Times a close at which one of four validators has gone silent, so that the shares wait for the slowest of the other three.
# Each has cores of its own, and validator 1 shares its cores with busy loops from 2 s before the close. It needs Linux and 20 cores.
#
#     [LOOPS=2] [WARM=SECONDS] benchmarks/slow-survivor.sh [OPTIONS OF gavel workload]
set -euo pipefail
gavel=${GAVEL:-./gavel}
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

"$gavel" workload "$work/day" --validators 4 "$@" >&2
printf '%s\n' -3000,silence,4,, 6000,unsilence,4,, >>"$work/day/faults.csv"
"$gavel" rehearse prepare "$work/day" "$work/plan" --hosts 127.0.0.1 --jvm-flag=-Xmx4g --jvm-flag=-XX:ActiveProcessorCount=4 >&2
"$gavel" rehearse validators "$work/plan" --host 127.0.0.1 --data "$work/data" --out "$work/reports" >&2 &
validators=$!
"$gavel" rehearse load "$work/plan" --slice 0 --out "$work/reports" >"$work/load.log" 2>&1 &
load=$!
until grep -qs Ready "$work/load.log"; do
  kill -0 $load || { cat "$work/load.log" >&2; exit 1; }
  sleep 0.5
done
mapfile -t processes < <(ps -o pid= --ppid $validators --sort=start_time,pid)
for i in 0 1 2 3; do taskset -apc $((4 * i))-$((4 * i + 3)) $((processes[i])) >/dev/null; done
taskset -apc 16-$(($(nproc) - 1)) $load >/dev/null
close=$("$gavel" rehearse list "$work/plan" --warm-within "${WARM:-240}" --opens-in 8 | tail -n 1)

sleep $((close / 1000 - 2 - EPOCHSECONDS))
for _ in $(seq "${LOOPS:-2}"); do taskset -c 0-3 timeout 8 sh -c 'while :; do :; done' & done
wait $load || cat "$work/load.log" >&2
kill $validators
wait $validators || true
grep -o 'is settled; ms after the close.*' "$work"/reports/logs/validator-[12]-*.log | cut -d: -f3
"$gavel" rehearse merge "$work/plan" "$work/reports" | grep -E 'Missed bids  |Time to results|romise'

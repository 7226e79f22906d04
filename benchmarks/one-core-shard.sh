#!/usr/bin/env bash
# Rehearses the busiest of the tenfold day's 40 shards on this machine, and prints its figures and its steps after the close.
# Each of 21 validators has one core with AVX2, 20 ms from the rest, and pays for its packets there as a small rented machine does.
# It needs 32 cores, 70 GB, root and a C compiler.
#
#     [SECONDS_PLAYED=120] [PACKET_US=180] [STOLEN_PERCENT=25] benchmarks/one-core-shard.sh [OPTIONS OF gavel workload]
set -euo pipefail
[[ -n ${INSIDE:-} ]] || INSIDE=1 exec unshare --net taskset -c 21-31 "$0" "$@"
here=$(dirname "$0") gavel=${GAVEL:-target/gavel/bin/gavel} far=10.99.0.2 opens=-${SECONDS_PLAYED:-120}000
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
export GAVEL_JAVA_OPTS="-Xmx4g -XX:InitialRAMPercentage=2"

cc -O2 -pthread -o "$work/distance" "$here/distance.c"
ip link set lo up
ip tuntap add far mode tun multi_queue
ip address add 10.99.0.1 peer $far dev far
ip link set far mtu 60000 txqueuelen 20000 up
nice -n -5 "$work/distance" far 20 0 0 21 "${PACKET_US:-180}" "${STOLEN_PERCENT:-25}" &

$gavel workload "$work/day" --scale 10 "$@" >&2
awk -F, -v opens="$opens" 'NR == 1 || ($1 >= opens && (substr($2, 9) - 1) % 40 == 0)' "$work/day/bids.csv" >"$work/bids.csv"
mv "$work/bids.csv" "$work/day"
sed -i "s/-120000/$opens/" "$work/day/day.json"
$gavel rehearse prepare "$work/day" "$work/plan" --hosts $far \
  --jvm-flag=-Xmx2300m --jvm-flag=-XX:ActiveProcessorCount=1 --jvm-flag=-XX:UseAVX=2 >&2
$gavel rehearse validators "$work/plan" --host $far --data "$work/data" --out "$work/reports" >&2 &
validators=$!

# A validator reads early which cores it has, so each is pinned as soon as it starts.
declare -A cores=()
while ((${#cores[@]} < 21)); do
  kill -0 $validators
  for process in $(pgrep -P $validators -f 'RehearsedValidator RUN'); do
    [[ -n ${cores[$process]:-} ]] || cores[$process]=${#cores[@]}
    taskset -acp "${cores[$process]}" "$process" >/dev/null || true
  done
  sleep 0.03
done

$gavel rehearse load "$work/plan" --slice 0 --out "$work/reports" >"$work/load.log" 2>&1 &
load=$!
until grep -qs Ready "$work/load.log"; do
  kill -0 $load || { cat "$work/load.log" >&2; exit 1; }
  sleep 1
done
$gavel rehearse list "$work/plan" --opens-in 12 >&2
wait $load || cat "$work/load.log" >&2
kill $validators
wait $validators || true
python3 "$here/close-steps.py" rehearsal "$work/reports"
$gavel rehearse merge "$work/plan" "$work/reports"

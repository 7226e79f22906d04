#!/usr/bin/env bash
# Rehearses a day on this machine with every process 20 ms from every other, over real TCP, and prints its waits.
# It runs in a network namespace of its own, so it needs root and a C compiler.
#
#     [LOSS=PERCENT] [JITTER=MS] [MTU=BYTES] [STALLS=A_SECOND] [CORES=EACH] [LOAD_CORES=N] [KEEP=DIR] benchmarks/distant-day.sh [OPTIONS OF gavel workload]
#
# STALLS stops a random validator for 50 to 250 ms, as a crowded host does. CORES pins each validator to so many cores,
# and LOAD_CORES the load host. SHARED=1 gives all accounts one set of connections.
set -euo pipefail
[[ -n ${INSIDE:-} ]] || INSIDE=1 exec unshare --net "$0" "$@"
here=$(dirname "$0") gavel=${GAVEL:-target/gavel/bin/gavel} far=10.99.0.2
work=${KEEP:-$(mktemp -d)}
mkdir -p "$work"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; [[ -n ${KEEP:-} ]] || rm -rf "$work"' EXIT
ulimit -n "$(ulimit -Hn)"

cc -O2 -pthread -o "$work/distance" "$here/distance.c"
ip link set lo up
ip tuntap add far mode tun multi_queue
ip address add 10.99.0.1 peer $far dev far
ip link set far mtu "${MTU:-60000}" txqueuelen 20000 up
sysctl -qw net.ipv4.ip_local_port_range="10000 65000"
nice -n -15 "$work/distance" far 20 "${JITTER:-0}" "${LOSS:-0}" &
distance=$!

$gavel workload "$work/day" "$@" >&2
$gavel rehearse prepare "$work/day" "$work/plan" --hosts $far $([[ -n ${SHARED:-} ]] || echo --own-connections) --jvm-flag=-Xmx${HEAP:-2800m} \
  ${CORES:+--jvm-flag=-XX:ActiveProcessorCount=$CORES} >&2
$gavel rehearse validators "$work/plan" --host $far --data "$work/data" --out "$work/reports" >&2 &
validators=$!
GAVEL_JAVA_OPTS="-Xmx${LOAD_HEAP:-4g} ${LOAD_FLAGS:-}" ${LOAD_CORES:+taskset -c $(($(nproc) - LOAD_CORES))-$(($(nproc) - 1))} \
  $gavel rehearse load "$work/plan" --slice 0 --out "$work/reports" --record "$work/record" >"$work/load.log" 2>&1 &
load=$!
until grep -q Ready "$work/load.log"; do
  kill -0 $load || { cat "$work/load.log" >&2; exit 1; }
  sleep 1
done
close=$($gavel rehearse list "$work/plan" --warm-within "${WARM:-240}" | tail -n 1)

mapfile -t processes < <(pgrep -P $validators)
if [[ -n ${CORES:-} ]]; then
  for i in "${!processes[@]}"; do taskset -acp $((i * CORES))-$((i * CORES + CORES - 1)) "${processes[i]}" >/dev/null; done
  for other in $([[ -n ${LOAD_CORES:-} ]] || echo $load) $distance; do taskset -acp $((${#processes[@]} * CORES))-$(($(nproc) - 1)) "$other" >/dev/null; done
fi
"$here/last-seconds.py" "$close" $validators $load >"$work/threads" &
before_close() { sleep "$(awk "BEGIN { left = $close / 1000 - $1 - $EPOCHREALTIME; print (left > 0 ? left : 0) }")"; }
(before_close 5; kill -USR1 $distance; before_close 0; echo "Segments in the last 5 s"; kill -USR2 $distance) &
"$here/stalls.py" "$close" "${STALLS:-0}" "${processes[@]}"
wait $load || cat "$work/load.log" >&2
kill $validators
wait $validators || true
$gavel rehearse merge "$work/plan" "$work/reports" >&2 || true
"$here/waits.py" "$work/day" "$work/record"
cat "$work/threads"
kill $distance
wait $distance

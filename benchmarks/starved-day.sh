#!/usr/bin/env bash
# Rehearses a real day on validators that get too few cores from 30 s before the close, and prints its figures.
# It also prints the machine's dials and TCP segments for each 3 s, which must not feed on the overload. It needs Linux.
#
#     benchmarks/starved-day.sh VALIDATORS_CORES LOADS_CORES [OPTIONS OF gavel workload]
#     benchmarks/starved-day.sh 0-2 3-15 --validators 10 --scale 0.04 --accounts 2400 --seconds 40
#
# With COMMANDS=10, small accounts give ten times the usual 2.3% of the rows by cold commands. JVM_FLAG is for the validators,
# and FIRST_FAULT is a further row for the top of faults.csv.
set -euo pipefail
gavel=${GAVEL:-./gavel}
starved=$1
others=$2
shift 2
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
export GAVEL_JAVA_OPTS=-Xmx3g

traffic() {
  awk '/^Tcp: [0-9]/ { print $6, $12 }' /proc/net/snmp
}

"$gavel" workload "$work/day" --real --late 1 "$@" >&2
if [[ -n ${FIRST_FAULT:-} ]]; then
  sed -i "1a $FIRST_FAULT" "$work/day/faults.csv"
fi
awk -F, -v OFS=, -v times="${COMMANDS:-0}" '
  NR == FNR { rows[$2]++; all++; next }
  FNR > 1 && times > 0 && $NF != "process" {
    isCold = rows[$1] <= 120 && cold < times * 0.023 * all
    cold += isCold * rows[$1]
    $NF = isCold ? "command" : $NF == "command" ? "program" : $NF
  }
  { print }' "$work/day/bids.csv" "$work/day/accounts.csv" >"$work/accounts.csv"
mv "$work/accounts.csv" "$work/day"
"$gavel" rehearse prepare "$work/day" "$work/plan" --hosts 127.0.0.1 --own-connections --load-hosts 2 \
  --jvm-flag=-Xmx1g --jvm-flag=-XX:ActiveProcessorCount=2 ${JVM_FLAG:+--jvm-flag="$JVM_FLAG"} >&2
"$gavel" rehearse validators "$work/plan" --host 127.0.0.1 --data "$work/data" --out "$work/reports" >&2 &
validators=$!
loads=()
for slice in 0 1; do
  taskset -c "$others" "$gavel" rehearse load "$work/plan" --slice $slice --out "$work/reports" >"$work/$slice.log" 2>&1 &
  loads+=($!)
done
for slice in 0 1; do
  until grep -qs Ready "$work/$slice.log"; do
    kill -0 "${loads[slice]}" || { cat "$work/$slice.log" >&2; exit 1; }
    sleep 0.5
  done
done
close=$(($("$gavel" rehearse list "$work/plan" --opens-in 12 | tail -n 1) / 1000))

sleep $((close - 30 - EPOCHSECONDS))
for process in $(ps -o pid= --ppid $validators); do
  taskset -apc "$starved" "$process" >/dev/null || true
done
read -r dials segments < <(traffic)
while kill -0 "${loads[@]}" 2>/dev/null; do
  sleep 3
  read -r dials_now segments_now < <(traffic)
  echo "$((EPOCHSECONDS - close)) s: $(((dials_now - dials) / 3)) dials and $(((segments_now - segments) / 3)) segments a second"
  dials=$dials_now
  segments=$segments_now
done
kill $validators
wait $validators || true
"$gavel" rehearse merge "$work/plan" "$work/reports"

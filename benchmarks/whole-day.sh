#!/usr/bin/env bash
# Rehearses one day on this machine with the checkout's ./gavel, and prints its figures.
# The day runs in parts, so the validators are still up for an audit afterwards.
#
#     benchmarks/whole-day.sh [--audit] [--busy-exchange] [OPTIONS OF gavel workload]
set -euo pipefail
audit=false
if [[ ${1:-} == --audit ]]; then
  audit=true
  shift
fi
busy=false
if [[ ${1:-} == --busy-exchange ]]; then
  busy=true
  shift
fi
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

await_ready() {
  until grep -q Ready "$1"; do
    kill -0 "$2" || { cat "$1" >&2; exit 1; }
    sleep 1
  done
}

./gavel workload "$work/day" "$@" >&2
./gavel rehearse prepare "$work/day" "$work/plan" --hosts 127.0.0.1 --jvm-flag=-Xmx2800m >&2
./gavel rehearse validators "$work/plan" --host 127.0.0.1 --data "$work/data" --out "$work/reports" >&2 &
validators=$!
./gavel rehearse load "$work/plan" --slice 0 --out "$work/reports" >"$work/load.log" 2>&1 &
load=$!
await_ready "$work/load.log" $load
close=$(./gavel rehearse list "$work/plan" | tail -n 1)
export GAVEL_CLUSTER=$work/plan/cluster/validator-1/cluster.json GAVEL_EXCHANGE_KEY=$work/plan/cluster/exchange.key
if $busy; then
  "$(dirname "$0")/busy-exchange.sh" "$work/exchange" $load >"$work/exchange.log" &
  exchange=$!
fi
"$(dirname "$0")/last-seconds.py" "$close" $validators $load >&2
wait $load || cat "$work/load.log" >&2
if $busy; then wait "$exchange"; fi

if $audit; then
  auction=$(./gavel auction list --csv | sed -n 2p | cut -d, -f1)
  ./gavel audit export "$auction" --key "$GAVEL_EXCHANGE_KEY" --out "$work/export" >&2
fi
kill $validators
wait $validators || true
./gavel rehearse merge "$work/plan" "$work/reports"
if $audit; then
  ./gavel audit "$work/export" --chain "$work/chain.json" | tail -n 3
fi
if $busy; then cat "$work/exchange.log"; fi

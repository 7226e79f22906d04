#!/usr/bin/env bash
# Rehearses a day on shards of 3 validators, with as many bids in each shard however many there are, and prints its figures.
# Each validator process and each shard's load host has a core of its own, so a shard takes four, from FIRST_CORE on.
# It needs Linux, and 6 GB for each shard.
#
#     benchmarks/scale-out.sh SHARDS [FIRST_CORE [THOUSANDS OF BIDS IN A SHARD]]
set -euo pipefail
shards=$1 first=${2:-0} thousands=${3:-40}
processes=$((3 * shards))
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
./gavel --version >&2
gavel=target/gavel/bin/gavel

# Each core is a machine, with a loopback address of its own and 4 GB.
host() { echo "127.0.1.$((first + $1 + 1))"; }
on() { GAVEL_JAVA_OPTS=-XX:MaxRAM=4g exec taskset -c $((first + $1)) $gavel rehearse "${@:2}" >&2; }

$gavel workload "$work/day" --scale "$(awk "BEGIN { print $shards * $thousands / 1500 }")" --seconds 20 --validators 3 --recipe-only >&2
$gavel rehearse prepare "$work/day" "$work/plan" --shards "$shards" --load-hosts "$shards" --jvm-flag=-Xmx900m \
  --hosts "$(for ((i = 0; i < processes; i++)); do host $i; done | paste -sd,)" >&2
for ((i = 0; i < processes; i++)); do
  on $i validators "$work/plan" --host "$(host $i)" --data "$work/data-$i" --out "$work/reports" &
done
loads=()
for ((i = 0; i < shards; i++)); do
  on $((processes + i)) load "$work/plan" --slice $i --out "$work/reports" &
  loads+=($!)
done
$gavel rehearse list "$work/plan" --opens-in $((3 + thousands / 6)) >&2
wait "${loads[@]}" || true
$gavel rehearse merge "$work/plan" "$work/reports"

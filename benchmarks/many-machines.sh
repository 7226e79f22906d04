#!/usr/bin/env bash
# The steps of two tenfold days on separate machines: a calm one, and one in which a tenth of the validators' machines vanish.
# Each machine needs this checkout with its build, and the folder RUN. docs/rehearsal.md gives the order.
#
#     prepare PLAN SHARDS [ONE_IN]   makes a plan. With ONE_IN, all accounts are enrolled and only one in so many bids
#     place PLAN RUN LOAD_HOSTS      copies it to RUN for the hosts on standard input. The first validate, and the last make load
#     start RUN HOST DATA OUT        starts this machine's part in the background
#     look RUN HOST DATA OUT         fails, with the end of its log, if that part has stopped
#     list RUN DAY [OPTIONS]         starts day 1 or 2. The options are those of `gavel rehearse list`
#     await RUN HOST DATA OUT DAY    waits for a load host's report, and prints its figures
#     merge RUN DAY REPORTS          prints the verdict, and each shard's median steps after the close
set -euo pipefail
gavel=target/gavel/bin/gavel
validators=${VALIDATORS:-21}
read -r -a day_options <<<"${DAY:---scale 10}"

slice() { awk -v host="$host" '$0 == host { print NR - 1 }' "$run/loads"; }
require_alive() { kill -0 "$(<"$data/pid")" 2>/dev/null || { tail -n 3 "$out/part.log"; exit 1; }; }

prepare() {
  local plan=$1 shards=$2 one_in=${3:-} day
  day=$(mktemp -d)
  [[ -n $one_in ]] || day_options+=(--recipe-only)
  $gavel workload "$day" "${day_options[@]}" --validators "$validators" --vanish-tenth "$shards"
  if [[ -n $one_in ]]; then
    awk -F, -v n="$one_in" 'NR == 1 || (substr($2, 9) - 1) % n == 0' "$day/bids.csv" >"$day/kept"
    mv "$day/kept" "$day/bids.csv"
  fi
  $gavel rehearse prepare "$day" "$plan" --hosts unplaced --shards "$shards" --days 2 --jvm-flag="-Xmx${HEAP:-2300m}"
  echo $((validators * shards)) >"$plan/processes"
  rm -r "$day"
}

place() {
  local plan=$1 run=$2 load_hosts=$3 hosts processes
  hosts=$(cat) processes=$(<"$plan/processes")
  mkdir "$run"
  cp -a "$plan/." "$run"
  head -n "$processes" <<<"$hosts" >"$run/validators"
  tail -n +$((processes + 1)) <<<"$hosts" | tail -n "$load_hosts" >"$run/loads"
  $gavel rehearse move "$run" --hosts "$(paste -sd, "$run/validators")" --load-hosts "$(wc -l <"$run/loads")"
  wc -l "$run"/{validators,loads}
}

start() {
  if grep -qxF "$host" "$run/validators"; then
    $gavel rehearse validators "$run" --host "$host" --data "$data/validators" --out "$out" >"$out/part.log" 2>&1 &
  elif [[ -n $(slice) ]]; then
    for day in 1 2; do
      $gavel rehearse load "$run" --day $day --slice "$(slice)" --out "$out" || true
    done >"$out/part.log" 2>&1 &
  else
    return 0
  fi
  echo $! >"$data/pid"
  sleep 5
  require_alive
}

look() { [[ ! -f $data/pid ]] || require_alive; }

list() { $gavel rehearse list "$1" --day "${@:2}"; }

await() {
  [[ -n $(slice) ]] || return 0
  until figures "$1"; do
    require_alive
    sleep 1
  done
}

# The log gets a line after each report. A day that failed has neither.
figures() {
  local day reports=0
  for ((day = 1; day <= $1; day++)); do
    if [[ -f $out/$(named "$day" "slice-$(slice).json") ]]; then ((++reports)); elif ((day == $1)); then return 1; fi
  done
  grep 'rush wait' "$out/part.log" | sed -n "${reports}p" | grep .
}

merge() {
  python3 benchmarks/close-steps.py "$(named "$2" rehearsal)" "$3"
  $gavel rehearse merge "$1" "$3" --day "$2"
}

named() { if (($1 == 1)); then echo "$2"; else echo "day-$1-$2"; fi; }

case ${1:-} in
  prepare | place | list | merge) "$@" ;;
  start | look | await) run=$2 host=$3 data=$4 out=$5 && "$1" "${@:6}" ;;
  *) sed -n '2,11s/^# \?//p' "$0" >&2 && exit 2 ;;
esac

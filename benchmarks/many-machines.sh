#!/usr/bin/env bash
# The steps of three tenfold days on separate machines. Day 1 is calm. On day 2 a tenth of the validators' machines vanish,
# and on day 3 that breaks one shard's quorum. Each machine needs this checkout with its build, and the folder RUN.
#
#     prepare PLAN SHARDS [ONE_IN]   makes a plan. With ONE_IN, all accounts are enrolled and only one in so many bids
#     place PLAN RUN LOAD_HOSTS      copies it to RUN for the hosts on standard input: validators, spares, load, exchange
#     start RUN HOST DATA OUT        starts this machine's part in the background. The exchange's enrols and lists day 1
#     look RUN HOST DATA OUT         fails, with the end of its log, if that part has stopped
#     day RUN HOST DATA OUT DAY      the exchange lists the day, and a load host waits for its report. Others do nothing
#     merge RUN DAY REPORTS          prints the verdict, the takeovers, and the shards' steps after the close
set -euo pipefail
gavel=target/gavel/bin/gavel
validators=${VALIDATORS:-21}
read -r -a day_options <<<"${DAY:---scale 10}"
read -r -a list_options <<<"${LIST:---opens-in 65 --warm-within 90}"

slice() { awk -v host="$host" '$0 == host { print NR - 1 }' "$run/loads"; }
is_among() { grep -qxF "$host" "$run/$1"; }
fail() { tail -n 3 "$out/part.log" | cut -c 1-200; exit 1; }
require_alive() { kill -0 "$(<"$data/pid")" 2>/dev/null || [[ -f $data/done-$1 ]] || fail; }

prepare() {
  local plan=$1 shards=$2 one_in=${3:-} days seed=$RANDOM$RANDOM short_by
  days=$(mktemp -d)
  [[ -n $one_in ]] || day_options+=(--recipe-only)
  for short_by in 0 "${SHORT_BY:-1}"; do
    $gavel workload "$days/$short_by" "${day_options[@]}" --seed "$seed" --validators "$validators" \
      --vanish-tenth "$shards" --short-by "$short_by"
    if [[ -n $one_in ]]; then
      awk -F, -v n="$one_in" 'NR == 1 || (substr($2, 9) - 1) % n == 0' "$days/$short_by/bids.csv" >"$days/kept"
      mv "$days/kept" "$days/$short_by/bids.csv"
    fi
  done
  $gavel rehearse prepare "$days/0" "$plan" --days 2 --then "$days/$short_by" --hosts unplaced --shards "$shards" \
    --jvm-flag="-Xmx${HEAP:-2300m}"
  echo $((validators * (shards + 1))) >"$plan/processes"
  rm -r "$days"
}

place() {
  local plan=$1 run=$2 load_hosts=$3 hosts processes
  hosts=$(cat) processes=$(<"$plan/processes")
  if (($(wc -l <<<"$hosts") != processes + load_hosts + 1)); then
    echo "this plan needs $((processes + load_hosts + 1)) hosts" >&2
    exit 2
  fi
  mkdir "$run"
  cp -a "$plan/." "$run"
  head -n "$processes" <<<"$hosts" >"$run/validators"
  tail -n +$((processes + 1)) <<<"$hosts" | head -n "$load_hosts" >"$run/loads"
  tail -n 1 <<<"$hosts" >"$run/exchange"
  $gavel rehearse move "$run" --hosts "$(paste -sd, "$run/validators")" --load-hosts "$load_hosts"
}

start() {
  if is_among validators; then
    $gavel rehearse validators "$run" --host "$host" --data "$data/validators" --out "$out" >"$out/part.log" 2>&1 &
  elif is_among loads; then
    for day in 1 2 3; do load $day; done >"$out/part.log" 2>&1 &
  else
    list 1 >"$out/part.log" 2>&1 &
  fi
  echo $! >"$data/pid"
  sleep 3
  look
}

# A day that breaks a promise still has a report. It is packed, since few kilobytes can be gathered from each machine.
load() {
  $gavel rehearse load "$run" --day "$1" --slice "$(slice)" --out "$data/reports-$1" >/dev/null || true
  for report in "$data/reports-$1"/*.json; do
    [[ ! -f $report ]] || gzip -9 <"$report" >"$out/${report##*/}.gz"
  done
  touch "$data/done-$1"
}

list() { $gavel rehearse list "$run" --day "$1" "${list_options[@]}" && touch "$data/done-$1"; }

look() { if is_among exchange; then require_alive 1; else require_alive 3; fi; }

day() {
  if is_among validators; then
    return
  elif is_among exchange && (($1 > 1)) && mkdir "$data/begun-$1" 2>/dev/null; then
    list "$1" >>"$out/part.log" 2>&1 &
    echo $! >"$data/pid"
  fi
  until [[ -f $data/done-$1 ]]; do
    require_alive "$1"
    sleep 0.5
  done
  if is_among exchange; then
    grep Listed "$out/part.log" | tail -n 1
  elif [[ ! -f $out/$(named "$1" "slice-$(slice).json.gz") ]]; then
    fail
  elif (($(slice) % 10 == 0)); then
    grep 'rush wait' "$out/part.log" | tail -n 1
  fi
}

merge() {
  find "$3" -name '*.json.gz' -exec gunzip -f {} +
  python3 benchmarks/close-steps.py "$(named "$2" rehearsal)" "$3"
  (($2 < 3)) || find "$3" -name '*-spare.log' -exec grep -hE 'fenc(ed|ing)|taking over|recovery has ended' {} + | sort || true
  $gavel rehearse merge "$1" "$3" --day "$2"
}

named() { if (($1 == 1)); then echo "$2"; else echo "day-$1-$2"; fi; }

case ${1:-} in
  prepare | place | merge) "$@" ;;
  start | look | day) run=$2 host=$3 data=$4 out=$5 && "$1" "${@:6}" ;;
  *) sed -n '2,10s/^# \?//p' "$0" >&2 && exit 2 ;;
esac

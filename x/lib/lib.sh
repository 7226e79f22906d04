# A cluster of separate validator processes in a temporary folder, each with a heap of its own, and a load of bids.
set -u
LIB=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
GAVEL=$(realpath "${GAVEL:-./gavel}")
CONTROL=false; [[ ${1:-} == control ]] && CONTROL=true
JAVA=${JAVA_HOME:+$JAVA_HOME/bin/}java
# The product's jars, for Load.java: those of an installed copy, or GAVEL_JARS.
JARS=${GAVEL_JARS:-$(dirname "$GAVEL")/../lib/*}
WORK=$(mktemp -d) && cd "$WORK" || exit 2
export GAVEL_CLUSTER=$WORK/cluster.json GAVEL_EXCHANGE_KEY=$WORK/exchange.key XDG_CACHE_HOME=$WORK/cache
PIDS=(); BEGAN=$SECONDS
finish() { kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; cd /; [[ ${KEEP:-} ]] || rm -rf "$WORK"; }
trap finish EXIT; trap 'exit 2' INT TERM
say() { echo "[$((SECONDS - BEGAN)) s, load $(cut -d' ' -f1 /proc/loadavg)] $*"; }
broken() { echo "HARNESS FAILED: $*"; exit 2; }
bug() { echo "BUG: $*"; exit 1; }
fine() { echo "OK: $*"; exit 0; }
# g shows a command with the ends of its output, and leaves them in $OUT and $RC. must also requires exit code 0.
g() { say "gavel $*"; OUT=$("$GAVEL" "$@" 2>&1); RC=$?; OUT=$(grep -v MacAddressUtil <<<"$OUT")
  awk -v n="$(wc -l <<<"$OUT")" 'n <= 24 || NR <= 5 || NR > n - 5 { print "    " substr($0, 1, 220) }' <<<"$OUT"; echo "    [exit $RC]"; }
must() { g "$@"; ((RC == 0)) || broken "gavel $*"; }
quiet() { "$GAVEL" "$@" >quiet.out 2>&1 || { cat quiet.out; broken "gavel $*"; }; }
port() { echo $((BASE + 10 + $1)); }
api() { curl -sk -m "${3:-2}" "https://127.0.0.1:$(port "$1")$2"; }
status() { curl -sk -m 2 -o /dev/null -w '%{http_code}' "https://127.0.0.1:$(port "$1")$2"; }
alive() { kill -0 "${PIDS[$1]}" 2>/dev/null; }
start() { # VALIDATOR HEAP_MB
  GAVEL_JAVA_OPTS="-Xmx$2m -Dgavel.cold=true -XX:ActiveProcessorCount=4 -Xlog:gc:file=$WORK/v$1/gc.log::filecount=0" \
    "$GAVEL" validator run "v$1/validator-0.json" >>"v$1/log" 2>&1 & PIDS[$1]=$!; }
stop() { kill "-${2:-9}" "${PIDS[$1]}" 2>/dev/null; wait "${PIDS[$1]}" 2>/dev/null; }
ready() { local end=$((SECONDS + $2)); while ((SECONDS < end)) && alive "$1"; do [[ $(status "$1" /health/ready) == 200 ]] && return; sleep 0.5; done; return 1; }
ooms() { grep -c OutOfMemoryError "v$1/log"; }
up() { # QUORUM HEAP_MB...
  local quorum=$1 v waits=(); shift; N=$#; BASE=$((10000 + G * 200))
  quiet exchange create-key exchange.key
  for v in $(seq $N); do "$GAVEL" validator init "v$v" --name "v$v" --endpoint "127.0.0.1:$((BASE + v)):$(port "$v")" >/dev/null 2>&1 & waits+=($!); done
  wait "${waits[@]}"; waits=()
  local print=$("$GAVEL" validator roster v*/*.member.json --json --name stress --threshold "$quorum" --exchange "$(jq -r .publicKey exchange.key)" --out roster.json | jq -r .roster)
  for v in $(seq $N); do "$GAVEL" validator ceremony "v$v/validator-0.json" roster.json --fingerprint "$print" >/dev/null 2>&1 & waits+=($!); done
  wait "${waits[@]}"; cp v1/cluster.json . || broken "the ceremony"
  for v in $(seq $N); do start "$v" "${!v}"; done
  for v in $(seq $N); do ready "$v" 90 || broken "validator $v did not start"; done
  say "$N validators are up, quorum $quorum, heaps of $* MiB, in $WORK"
}
load() { "$JAVA" -Xmx1500m -XX:+UseParallelGC -XX:ActiveProcessorCount=4 --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED \
  --sun-misc-unsafe-memory-access=allow ${LOAD_OPTS:-} -cp "$JARS" "$LIB/Load.java" "$@" 2> >(grep --line-buffered -v -e incubat -e MacAddress -e SLF4J -e ' warning$' >&2); }
traders() { # COUNT EUROS: the accounts t0, t1, ... whose keys Load.java knows
  load keys "$1" >traders.csv || broken "Load.java: set GAVEL_JARS"
  awk -F, -v e="$2" 'NR == 1 { print "account,amount"; next } { print $1 "," e }' traders.csv >credits.csv
  quiet exchange enrol traders.csv; quiet exchange credit credits.csv --reference traders
}
account() { # NAME EUROS: an account with a folder, for the command line
  "$GAVEL" account create "$1" >"$1.csv" 2>/dev/null || broken "account create"
  printf 'account,amount\n%s,%s\n' "$1" "$2" >"$1-credit.csv"
  quiet exchange enrol "$1.csv"; quiet exchange credit "$1-credit.csv" --reference "credit-$1"
}
list() { # NAME SECONDS [LOTS]: lots l0, l1, ... with a reserve of 10 and a deposit of 1,000 euros. Sets CLOSE and ID
  { echo lot,reserve,deposit; seq -f 'l%.0f,10,1000' 0 $((${3:-2000} - 1)); } >lots.csv
  CLOSE=$(($(date +%s) + $2)); quiet exchange list lots.csv --name "$1" --close "$(date -u -d "@$CLOSE" +%FT%TZ)"; say "listed $1, which closes in $2 s"
  for _ in $(seq 20); do ID=$(api 1 "/v1/auctions/$1" 5 | jq -er .id) && return; sleep 0.5; done; broken "no id for $1"
}
settled() { local end=$((SECONDS + $2)); while ((SECONDS < end)); do api "${3:-1}" "/v1/auctions/$1" | grep -qi settled && return; sleep 0.5; done; return 1; }
heap() { grep -o '[0-9]*M->[0-9]*M([0-9]*M)' "v$1/gc.log" | tail -1; }

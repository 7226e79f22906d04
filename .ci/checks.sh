# shellcheck shell=bash disable=SC2154
# `./gavel check` and `./gavel test`. Both compile once, and then run their parts side by side.
# Each module's tests have a Maven of their own, because one Maven would make a module wait for the tests of those that it uses.

logs=$root/target/checks
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# Arguments are Maven's, and go to one run that compiles and tests.
run_check() {
  if (($# > 0)); then
    maven test "$@"
    return
  fi
  start
  maven -q -T4 test-compile
  GAVEL_LEAVE_OUT=$root/.ci/slow-tests.txt side_by_side core cli client node protocol crypto sim rehearsal sheet wire
  report
}

run_test() {
  if (($# > 0)); then
    rm -rf "$root/cli/target/unpacked"
    maven -T2 -Plint verify "$@"
    return
  fi
  if ! command -v npm >/dev/null; then
    echo "gavel: the web tests need Node.js 20.19 or later, and Chromium: 'sudo apt-get install npm chromium'." >&2
    exit 69
  fi
  start
  rm -rf "$root/cli/target/unpacked"
  maven -q -T4 -DskipTests verify
  install_built "$wanted"
  (cd "$root/web" && npm ci --ignore-scripts --silent)
  # Busy cores make a real cluster miss a close, so these four take turns. First comes what reads no clock.
  # The tests of secrecy start 25 processes, and move those clocks themselves.
  side_by_side sim core "crypto narrow_vectors" "protocol sheet wire secrecy" "lint format web_lint"
  # It judges how soon bids are taken, on days of a few seconds.
  side_by_side rehearsal
  # HistoriesTest is by far the longest class of cli, and must not start late.
  side_by_side cli "histories node package client"
  # The replay needs the environment that Python's check makes.
  side_by_side web "python replay"
  report
}

part() {
  case $name in
    format) maven spotless:check ;;
    lint) rm -rf "$root"/*/target/lint && maven -T2 -fae -Plint -Dspotless.check.skip -Dbuild.folder=target/lint test-compile ;;
    web_lint) npm --prefix "$root/web" run lint ;;
    web) npm --prefix "$root/web" test ;;
    python) "$root/python/check" ;;
    replay) "$root/cli/src/test/oracle" replay 9 ;;
    histories) tests_of cli -Dtest=HistoriesTest surefire:test@default-test ;;
    cli) tests_of cli -Dsurefire.excludes='**/HistoriesTest' surefire:test@default-test ;;
    secrecy) tests_of rehearsal -Dtest='gavel/rehearsal/secrecy/*Test' surefire:test@default-test ;;
    rehearsal) tests_of rehearsal -Dsurefire.excludes='**/secrecy/*' surefire:test@default-test ;;
    package) tests_of cli failsafe:integration-test failsafe:verify ;;
    narrow_vectors) tests_of crypto surefire:test@256-bit-vectors ;;
    *) tests_of "$name" surefire:test@default-test ;;
  esac
}

# The phase `compile` does nothing here but tell Maven where the modules' classes are.
tests_of() {
  maven -pl "$1" -am -Donly="$1" -Dmaven.main.skip -Dmaven.resources.skip -DtempDir="surefire-$name" \
    ${GAVEL_LEAVE_OUT:+"-Dsurefire.excludesFile=$GAVEL_LEAVE_OUT"} compile "${@:2}" &&
    grep -q "Tests run: [1-9]" "$logs/$name.log"
}

start() {
  rm -rf "$logs"
  mkdir -p "$logs"
  find_java javac
  parts=()
  echo "gavel: compiling. The output of each part will go to $logs."
}

# Each argument is a list of parts that run in turn. One list runs for every three cores.
side_by_side() {
  local names
  read -ra names <<<"$*"
  parts+=("${names[@]}")
  echo "gavel: running $*..."
  printf '%s\n' "$@" | xargs -L 1 -P $(((cores + 2) / 3)) "$root/gavel" parts
}

run_parts() {
  local name outcome took TIMEFORMAT='%0R s, with %0U s of CPU'
  for name; do
    outcome=passed
    took=$({ time logged_part; } 2>&1) || outcome=FAILED
    printf '%-15s %s after %s\n' "$name" "$outcome" "$took" | tee "$logs/$name.outcome"
  done
}

logged_part() {
  (part) >"$logs/$name.log" 2>&1 </dev/null
}

report() {
  local name failed=()
  for name in "${parts[@]}"; do
    if ! grep -qs passed "$logs/$name.outcome"; then
      failed+=("$name")
      printf '\n======== %s ========\n' "$name"
      cat "$logs/$name.log"
    fi
  done
  echo
  for name in "${parts[@]}"; do
    cat "$logs/$name.outcome"
    grep -aE 'Tests run:.*Skipped: [0-9]+$|^ℹ (pass|fail) |^[0-9]+ (passed|failed).* in ' "$logs/$name.log" || true
  done
  if ((${#failed[@]} > 0)); then
    echo "gavel: FAILED after $SECONDS s: ${failed[*]}" >&2
    exit 1
  fi
  echo "gavel: all passed in $SECONDS s."
}

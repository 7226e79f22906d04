# shellcheck shell=bash

# Every user of a machine can read a command line, and only its owner the environment. So if these arguments may have
# an amount, this starts the script again with all but the first two in GAVEL_WORD_2 and up, where Java finds them.
hide_amounts() {
  local place=2 word
  [[ $# -gt 2 && " $* " == *" bid "* && " $* " =~ \ (place|replace|put)\  ]] || return 0
  for word in "${@:3}"; do
    export "GAVEL_WORD_$((place++))=$word"
  done
  exec "$BASH" "$0" "$1" "$2"
}

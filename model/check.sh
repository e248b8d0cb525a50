#!/bin/bash
# Verifies model/protocol.pml exhaustively, and checks that each of its BUG_ variants violates an
# assertion. Requires spin and a C compiler.
set -euo pipefail

model="$(realpath "$(dirname "$0")")/protocol.pml"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Usage: run_verifier OPTIMIZATION_FLAG MACRO_DEFINITION... Writes the file `output`.
run_verifier() {
  rm -f pan pan.c
  spin "${@:2}" -a "$model"
  cc "$1" -w -DSAFETY -DNOFAIR -DNOREDUCE -DMEMLIM=4096 -o pan pan.c
  # -E: a deposed manager blocks forever, so end states are not errors.
  ./pan -E -w24 >output || true
}

fail_check() {
  cat output >&2
  echo "$1" >&2
  exit 1
}

# Usage: verify_bounds EPOCH_COUNT WRITE_COUNT RESTART_COUNT
verify_bounds() {
  run_verifier -O2 "-DEPOCH_COUNT=$1" "-DWRITE_COUNT=$2" "-DRESTART_COUNT=$3"
  if ! grep -q "errors: 0" output || grep -Eq "not completed|depth too small" output; then
    fail_check "verification failed with epochs=$1 writes=$2 restarts=$3"
  fi
  echo "verified epochs=$1 writes=$2 restarts=$3: $(awk '/states, stored/ {print $1}' output) states"
}

# Usage: finds_violation BUG EPOCH_COUNT WRITE_COUNT RESTART_COUNT
finds_violation() {
  run_verifier -O0 "-D$1" "-DEPOCH_COUNT=$2" "-DWRITE_COUNT=$3" "-DRESTART_COUNT=$4"
  grep -q "assertion violated" output
}

verify_bounds 2 1 2
verify_bounds 2 2 1
verify_bounds 3 1 1

mapfile -t bugs < <(grep -o 'BUG_[A-Z_]\+' "$model" | sort -u)
for bug in "${bugs[@]}"; do
  finds_violation "$bug" 2 1 2 || finds_violation "$bug" 2 2 0 || finds_violation "$bug" 3 1 0 ||
    fail_check "$bug violates no assertion"
  echo "caught $bug"
done

#!/bin/bash
# Verifies the models exhaustively, and checks that each BUG_ variant violates an assertion.
# Requires spin and a C compiler.
set -euo pipefail

model_directory="$(realpath "$(dirname "$0")")"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Usage: run_verifier OPTIMIZATION_FLAG MACRO_DEFINITION... Writes `output` for $model.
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

# Usage: verify_model DESCRIPTION MACRO_DEFINITION...
verify_model() {
  run_verifier -O2 "${@:2}"
  if ! grep -q "errors: 0" output || grep -Eq "not completed|depth too small" output; then
    fail_check "verification failed with $1"
  fi
  echo "verified $1: $(awk '/states, stored/ {print $1}' output) states"
}

# Usage: verify_bounds EPOCH_COUNT WRITE_COUNT RESTART_COUNT
verify_bounds() {
  verify_model "epochs=$1 writes=$2 restarts=$3" \
    "-DEPOCH_COUNT=$1" "-DWRITE_COUNT=$2" "-DRESTART_COUNT=$3"
}

list_bugs() { grep -o 'BUG_[A-Z_]\+' "$model" | sort -u; }

# Usage: finds_violation BUG EPOCH_COUNT WRITE_COUNT RESTART_COUNT
finds_violation() {
  run_verifier -O0 "-D$1" "-DEPOCH_COUNT=$2" "-DWRITE_COUNT=$3" "-DRESTART_COUNT=$4"
  grep -q "assertion violated" output
}

model="$model_directory/protocol.pml"
verify_bounds 2 1 2
verify_bounds 2 2 1
verify_bounds 3 1 1

for bug in $(list_bugs); do
  finds_violation "$bug" 2 1 2 || finds_violation "$bug" 2 2 0 || finds_violation "$bug" 3 1 0 ||
    fail_check "$bug violates no assertion"
  echo "caught $bug"
done

for name in striping snapshot; do
  model="$model_directory/$name.pml"
  verify_model "$name"
  for bug in $(list_bugs); do
    run_verifier -O0 "-D$bug"
    grep -q "assertion violated" output || fail_check "$bug violates no assertion"
    echo "caught $bug"
  done
done

# Usage: list_extent_macros HOME_COUNT EXTENT_COUNT WRITE_COUNT FAILOVER_COUNT ROLLBACK_COUNT
list_extent_macros() {
  printf '%s\n' "-DHOME_COUNT=$1" "-DEXTENT_COUNT=$2" "-DWRITE_COUNT=$3" "-DFAILOVER_COUNT=$4" \
    "-DROLLBACK_COUNT=$5"
}

model="$model_directory/extents.pml"
for bounds in "3 1 2 1 0" "3 2 1 1 1" "3 2 2 0 1" "4 1 1 1 1"; do
  read -ra counts <<<"$bounds"
  mapfile -t macros < <(list_extent_macros "${counts[@]}")
  verify_model "extents ${macros[*]}" "${macros[@]}"
done
for bug in $(list_bugs); do
  # A trim needs one extent, and a pass beside a copy needs two.
  extent_count=1
  [[ $bug != BUG_COPY_WITHOUT_PASS ]] || extent_count=2
  mapfile -t macros < <(list_extent_macros 3 "$extent_count" 2 1 1)
  run_verifier -O0 "-D$bug" "${macros[@]}"
  grep -q "assertion violated" output || fail_check "$bug violates no assertion"
  echo "caught $bug"
done

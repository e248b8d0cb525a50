#!/usr/bin/env bash
# Applies each deliberate bug to a temporary copy of the sources, and requires that the fault
# simulation reports a broken promise. A crash or a timeout alone does not count. A patch
# with a line "Caught by the unit tests of: MODULE" must fail one of those tests instead, and one
# with a line "Caught by the checker: NAME" must cause that violation.
# Usage: run.sh [MAX_SEED_COUNT [JOB_COUNT [tests/mutations/NAME.patch...]]]
set -euo pipefail
cd "$(dirname "$0")/../.."

seed_count=${1:-3000}
job_count=${2:-$(nproc)}
patches=("${@:3}")
[[ ${#patches[@]} -gt 0 ]] || patches=(tests/mutations/*.patch)
batch_size=100
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT

git ls-files -z | xargs --null cp --parents --target-directory="$work_directory"
cd "$work_directory"
export CCACHE_BASEDIR=$work_directory
cmake --preset develop >/dev/null

build_target() {
  cmake --build build/develop --target "$1" --parallel "$job_count" -- --quiet || exit
}

expect_broken_promise() {
  local pattern="^seed [0-9]*: \(${1:-P[1-4]\|cap}\)"
  build_target spindown
  for ((first_seed = 1; first_seed <= seed_count; first_seed += batch_size)); do
    build/develop/spindown simulate-faults --seed "$first_seed" --count "$batch_size" \
      --jobs "$job_count" >/dev/null 2>violations.txt || true
    grep --max-count=1 "$pattern" violations.txt && return
  done
  return 1
}

expect_failed_unit_test() {
  local module=$1
  build_target "${module}_test"
  "build/develop/src/$module/${module}_test" >unit_test_output.txt || true
  grep --max-count=1 '^\[  FAILED  \]' unit_test_output.txt
}

missed_patches=()
for patch in "${patches[@]}"; do
  echo "== $(basename "$patch" .patch)"
  module=$(sed --quiet 's/^Caught by the unit tests of: //p' "$patch")
  checker=$(sed --quiet 's/^Caught by the checker: //p' "$patch")
  git apply "$patch"
  if [[ -n $module ]]; then
    expect_failed_unit_test "$module" || missed_patches+=("$patch")
  else
    expect_broken_promise "$checker" || missed_patches+=("$patch")
  fi
  git apply --reverse "$patch"
done

if [[ ${#missed_patches[@]} -gt 0 ]]; then
  echo "Not caught: ${missed_patches[*]}" >&2
  exit 1
fi

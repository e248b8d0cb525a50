#!/usr/bin/env bash
# Applies each deliberate bug to a temporary copy of the sources, and requires that the fault
# simulation reports a broken promise. A crash or a timeout alone does not count. A patch
# with a line "Caught by the unit tests of: MODULE" must fail one of those tests instead, and one
# with a line "Caught by the checker: NAME" must cause that violation.
# Usage: run.sh [SEED_COUNT] [JOB_COUNT]
set -euo pipefail
cd "$(dirname "$0")/../.."

seed_count=${1:-3000}
job_count=${2:-$(nproc)}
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
  build/develop/spindown simulate-faults --count "$seed_count" --jobs "$job_count" \
    >/dev/null 2>violations.txt || true
  echo "a promise is broken in $(grep --count "$pattern" violations.txt) of $seed_count seeds"
  grep --max-count=1 "$pattern" violations.txt
}

expect_failed_unit_test() {
  local module=$1
  build_target "${module}_test"
  "build/develop/src/$module/${module}_test" >unit_test_output.txt || true
  grep --max-count=1 '^\[  FAILED  \]' unit_test_output.txt
}

missed_patches=()
for patch in tests/mutations/*.patch; do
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

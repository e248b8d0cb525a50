#!/usr/bin/env bash
# Applies each deliberate bug to a temporary copy of the sources, and requires that the fault
# simulation reports a broken promise. A crash or a timeout alone does not count.
# Usage: run.sh [SEED_COUNT] [JOB_COUNT]
set -euo pipefail
cd "$(dirname "$0")/../.."

seed_count=${1:-1000}
job_count=${2:-$(nproc)}
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT

git ls-files -z | xargs --null cp --parents --target-directory="$work_directory"
cd "$work_directory"
export CCACHE_BASEDIR=$work_directory
cmake --preset develop >/dev/null

exit_code=0
for patch in tests/mutations/*.patch; do
  git apply "$patch"
  cmake --build build/develop --target spindown --parallel "$job_count" -- --quiet
  build/develop/spindown simulate-faults --count "$seed_count" --jobs "$job_count" \
    >/dev/null 2>violations.txt || true
  git apply --reverse "$patch"

  violation_count=$(grep --count '^seed [0-9]*: \(P[1-4]\|cap\)' violations.txt) || exit_code=1
  echo "$(basename "$patch" .patch): a promise is broken in $violation_count of $seed_count seeds"
  grep --max-count=1 '^seed [0-9]*: \(P[1-4]\|cap\)' violations.txt || true
done
exit "$exit_code"

#!/bin/bash
# Builds build/profile-guided/spindown, which is optimized for long simulations and gives the same
# results as the release build; see docs/simulator.md. MARCH selects another processor than this
# machine's. Arguments are passed to cmake.
set -euo pipefail
cd "$(dirname "$0")/.."

build_binary() {
  local directory=$1 flags=$2
  cmake --preset release -B "$directory" -DCMAKE_CXX_FLAGS="-O3 -DNDEBUG $flags" "${@:3}"
  cmake --build "$directory" --parallel "${JOBS:-$(nproc)}" --target spindown
}

build_binary build/instrumented -fprofile-generate "$@"

# An evening with short reclaim turns covers the paths of a week.
LLVM_PROFILE_FILE=build/instrumented/simulate.profraw build/instrumented/spindown simulate \
  --workload office-week --nodes 8 --start-hour 66.4 --hours 1 \
  --set node.cache_size=512M --set policy.reclaim_interval_seconds=900 > /dev/null
llvm-profdata-22 merge --output build/instrumented/simulate.profdata \
  build/instrumented/simulate.profraw

# Objects that were compiled with an earlier profile cannot be linked with new ones.
rm -rf build/profile-guided
# Fused multiply-add would change the results.
build_binary build/profile-guided "-gline-tables-only -flto=thin -march=${MARCH:-native} \
-ffp-contract=off -fprofile-use=$PWD/build/instrumented/simulate.profdata -Wno-backend-plugin" "$@"

#!/bin/bash
# Builds build/profile-guided/spindown, which is optimized for long simulations and gives the same
# results as the release build; see docs/evaluation/simulator.md. MARCH selects another processor
# than this machine's. Arguments are passed to cmake. Do not strip the result.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-dependencies.sh build profile-guided

build_binary() {
  local directory=$1 flags=$2
  cmake --preset release -B "$directory" -DCMAKE_CXX_FLAGS="-O2 -DNDEBUG $flags" "${@:3}"
  cmake --build "$directory" --parallel "${JOBS:-$(nproc)}" --target spindown
}

# An evening with short reclaim turns covers the paths of a week.
run_training_workload() {
  local binary=$1 hours=$2
  "$binary" simulate --workload office-week --nodes 8 --start-hour 66.4 --hours "$hours" \
    --set node.cache_size=512M --set policy.reclaim_interval_seconds=900 > /dev/null
}

profile=$PWD/build/instrumented/simulate
build_binary build/instrumented -fprofile-generate "$@"
LLVM_PROFILE_FILE=$profile.profraw run_training_workload build/instrumented/spindown 1
llvm-profdata-22 merge --output "$profile.profdata" "$profile.profraw"

# Objects that were compiled with an earlier profile cannot be linked with new ones.
rm -rf build/profile-guided
# Fused multiply-add would change the results. Unrolled and vectorized loops cost more instruction
# cache misses than they save.
build_binary build/profile-guided "-gline-tables-only -flto=thin -march=${MARCH:-native} \
-ffp-contract=off -fno-unroll-loops -fno-vectorize -fno-slp-vectorize -mprefer-vector-width=128 \
-fprofile-use=$profile.profdata -Wno-backend-plugin" \
  -DCMAKE_EXE_LINKER_FLAGS=-Wl,--emit-relocs "$@"

# BOLT packs the frequently executed code into huge pages.
cd build/profile-guided
mv spindown spindown.linked
llvm-bolt-22 spindown.linked -o spindown.instrumented -instrument \
  -instrumentation-file="$profile.fdata"
run_training_workload ./spindown.instrumented 0.3
llvm-bolt-22 spindown.linked -o spindown -data="$profile.fdata" -reorder-blocks=ext-tsp \
  -reorder-functions=cdsort -split-functions -split-all-cold -split-eh -hugify

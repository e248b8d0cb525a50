#!/usr/bin/env bash
# Fuzzes parsers with libFuzzer, AddressSanitizer and UndefinedBehaviorSanitizer.
# Usage: run_libfuzzer.sh SECONDS_PER_TARGET {log|nbd|rpc|trace}...
set -euo pipefail
cd "$(dirname "$0")/../.."

seconds=${1:?usage: run_libfuzzer.sh SECONDS_PER_TARGET TARGET...}
shift
flags="-O1 -gline-tables-only -fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-recover=all"
cmake --preset sanitize -B build/fuzz -DCMAKE_CXX_FLAGS="$flags"
cmake --build build/fuzz --target fuzzer
for target in "$@"; do
  build/fuzz/tests/fuzz/fuzzer -max_total_time="$seconds" -artifact_prefix=build/fuzz/ \
    "build/fuzz/corpus/$target"
done

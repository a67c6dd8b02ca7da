#!/usr/bin/env bash
# Builds every fuzzer with clang, ASan and UBSan, and runs each for a fixed time.
# Usage: run_fuzzers.sh [SECONDS_PER_FUZZER | --build-only]
# The corpus stays in build/fuzz/corpus. A failing input is saved in build/fuzz; pass it to the fuzzer to replay it.
set -euo pipefail
cd "$(dirname "$0")/../.."

duration_s=${1:-20}
job_count=$(scripts/count_jobs.sh)
cmake --preset release -B build/fuzz -DTRACKSPLIT_LINK_FUZZERS=ON \
  -DCMAKE_C_COMPILER=clang-16 -DCMAKE_CXX_COMPILER=clang++-16 \
  -DCMAKE_CXX_FLAGS_RELEASE='-O1 -g1 -fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS' >/dev/null
cmake --build build/fuzz --parallel "$job_count" --target fuzzers -- --quiet
[[ $duration_s != --build-only ]] || exit 0

run_fuzzer() {
  local name status=0
  name=$(basename "$1" .cpp)
  mkdir -p "build/fuzz/corpus/$name"
  "build/fuzz/$name" -max_total_time="$duration_s" -timeout=30 -verbosity=0 -print_final_stats=1 \
    -artifact_prefix="build/fuzz/$name-" "build/fuzz/corpus/$name" >"build/fuzz/$name.log" 2>&1 || status=1
  tail --verbose --lines=+1 "build/fuzz/$name.log"
  return "$status"
}
export duration_s
export -f run_fuzzer
printf '%s\n' tests/fuzz/*_fuzzer.cpp | xargs --max-procs="$job_count" -I {} bash -c 'run_fuzzer {}'

#!/usr/bin/env bash
# Usage: run_scenario.sh PROGRAM SCENARIO MIN_CORE_COUNT
# Checks the promises of one scenario. Exit status 77 tells CTest that the machine is too small for it.
set -euo pipefail
program=$1 scenario=$2 min_core_count=$3

if (($(nproc) < min_core_count)); then
  echo "skipped: $scenario needs $min_core_count cores; this machine has $(nproc)"
  exit 77
fi
exec "$program" bench "$scenario" --ignore-expect --report "$(basename "$scenario" .toml).json"

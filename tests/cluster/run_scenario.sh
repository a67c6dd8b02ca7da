#!/usr/bin/env bash
# Usage: run_scenario.sh PROGRAM SCENARIO MIN_CORE_COUNT
# Checks the promises of one scenario, and its limits other than those on speed, which depend on the machine.
# Exit status 77 tells CTest that the machine is too small for it.
set -euo pipefail
program=$1 scenario=$2 min_core_count=$3

if (($(nproc) < min_core_count)); then
  echo "skipped: $scenario needs $min_core_count cores; this machine has $(nproc)"
  exit 77
fi
report=$(basename "$scenario" .toml).json
"$program" bench "$scenario" --ignore-expect --report "$report"
missed_keys=$(jq --raw-output \
  '.expectations[] | select(.is_met | not) | .key | select(test("(delay|gap|recovery).*_ms|per_core") | not)' "$report")
if [[ -n $missed_keys ]]; then
  echo "missed limits: $missed_keys"
  exit 1
fi

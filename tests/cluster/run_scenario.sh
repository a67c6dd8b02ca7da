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
rm -f "$report"
status=0
"$program" bench "$scenario" --ignore-expect --report "$report" || status=$?
failures=$(jq --raw-output '.failures[], (.violations | to_entries[] | select(.value > 0) | .key),
  (.expectations[] | select(.is_met | not) | .key | select(test("(delay|gap|recovery).*_ms|per_core") | not))' "$report")
[[ -n $failures ]] || exit "$status"
echo "failures: $failures"
exit 1

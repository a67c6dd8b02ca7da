#!/usr/bin/env bash
# Usage: run_contended_scenario.sh PROGRAM SCENARIO
# Runs a scenario on two cores, and after 10 s shares them with four busy loops per core for 3 s.
set -euo pipefail
program=$1 scenario=$2

cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-2:], sep=",")')
for _ in {1..8}; do
  (sleep 10 && exec taskset -c "$cores" timeout 3 sh -c 'while :; do :; done') &
done
exec taskset -c "$cores" "$program" bench "$scenario" --report "$(basename "$scenario" .toml).json"

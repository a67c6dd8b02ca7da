#!/usr/bin/env bash
# Runs measurements of measure_player.py, JOBS at a time, and exits with a failure if one misses its target.
# Usage: measure_all.sh ['MEASUREMENT OPTION...']...    The default is those of docs/operating/performance.md.
set -euo pipefail
cd "$(dirname "$0")/../.."

# Each measurement runs a cluster, an encoder and a browser.
readonly cores_per_job=5
if (($# == 0)); then
  set -- {faults,'faults --duplicate',steady,link,weak,steps,'faults --kbps=1000'}' --browser='{chromium,firefox} \
    'network --transport='{frames,hls}' --round-trip-ms='{80,160,300} {reconnect,backup}' --protocol='{rtmp,srt}
fi
# shellcheck disable=SC2016
printf '%s\0' "$@" | xargs --null --max-args=1 --max-procs="${JOBS:-$((($(nproc) - 1) / cores_per_job + 1))}" bash -c '
  output=$(tools/player_bench/measure_player.py $0 2>&1)
  status=$?
  printf "# %s\n%s\n" "$0" "$output"
  exit $status'

#!/usr/bin/env bash
# Usage: run_small_fleet.sh PROGRAM
# Runs tools/fleet on 14 network namespaces, with TLS, replacements, a paused coordinator and the log audit.
set -euo pipefail
unshare --net --mount true 2>/dev/null || exit 77
tools=$(dirname "$0")/../../tools/fleet
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

"$1" credentials --authority "$directory/authority" --output "$directory/credentials" \
  --hosts "$(seq --separator , --format 10.9.1.%g 0 13)" >/dev/null
"$tools/with_machines.sh" 14 "$tools/run_fleet.py" --hosts '10.9.1.{}' --launcher 'ip netns exec {}' --program "$1" \
  --fleet "$tools/fleets/small.toml" --scenario "$tools/scenarios/peak_replacement.toml" --replace --audit \
  --pause-coordinator 75 --credentials "$directory/credentials" --data-directory "$directory/data" \
  --output-directory "$directory/output" | tee "$directory/report.md"
grep --quiet 'paused at 75 s' "$directory/report.md"
grep --quiet --extended-regexp '^\| Edge to viewer \| [0-9]' "$directory/report.md"

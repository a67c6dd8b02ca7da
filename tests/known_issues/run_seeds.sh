#!/usr/bin/env bash
# Usage: run_seeds.sh SIMULATE KNOWN_KINDS MAX_FAILED_COUNT [ARGUMENT...]
# Runs simulator seeds of a profile that has known issues. At most MAX_FAILED_COUNT may fail, and only with the
# violations that the regular expression KNOWN_KINDS matches.
set -euo pipefail
program=$1 known_kinds=$2 max_failed_count=$3
shift 3

output=$("$program" "$@") && exit 0
echo "$output"
summary=$(tail -n 1 <<<"$output")
[[ $summary =~ ^[0-9]+\ seeds,\ ([0-9]+)\ failed\ \{(\"($known_kinds)\":\ [0-9]+(,\ )?)+\}$ ]]
((BASH_REMATCH[1] <= max_failed_count))

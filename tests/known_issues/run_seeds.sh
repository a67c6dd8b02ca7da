#!/usr/bin/env bash
# Usage: run_seeds.sh SIMULATE EXPECTED_KINDS [ARGUMENT...]
# Runs simulator seeds as an expected failure. Exit status 77 tells CTest that seeds have failed, and only with the
# violations that the regular expression EXPECTED_KINDS matches.
set -euo pipefail
program=$1 expected_kinds=$2
shift 2

output=$("$program" "$@") && exit 0
echo "$output"
summary=$(tail -n 1 <<<"$output")
[[ $summary =~ ^[0-9]+\ seeds,\ [0-9]+\ failed\ \{(\"($expected_kinds)\":\ [0-9]+(,\ )?)+\}$ ]] || exit 1
exit 77

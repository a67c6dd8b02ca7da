#!/usr/bin/env bash
# Searches all states of restart_rule.pml.
# Usage: check_model.sh safe|violation [-DNAME[=VALUE]]...
# Succeeds if the result is the expected one. An unexpected counterexample is printed.
set -euo pipefail

expected_result=$1
shift
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$(dirname "$0")/restart_rule.pml" "$work_directory"
cd "$work_directory"

spin -a "$@" restart_rule.pml
cc -O1 -w -DSAFETY -DNOFAIR -DNOREDUCE -DNOBOUNDCHECK -DHC4 -DMEMLIM="${MODEL_MEMORY_LIMIT_MB:-2048}" -o pan pan.c
./pan -n -m100000 -w"${MODEL_HASH_BIT_COUNT:-24}" | tee search.txt

if grep -q 'assertion violated' search.txt; then
  result=violation
elif grep -q 'errors: 0' search.txt && ! grep -Eq 'Search not completed|max search depth too small' search.txt; then
  result=safe
else
  result=incomplete
fi
echo "result=$result expected_result=$expected_result"
if [[ $result == violation && $expected_result == safe ]]; then spin -t -T -B "$@" restart_rule.pml; fi
[[ $result == "$expected_result" ]]

#!/usr/bin/env bash
# Searches all states of MODEL.pml.
# Usage: check_model.sh MODEL safe|violation [-DNAME[=VALUE]]...
# Succeeds if the result is the expected one. An unexpected counterexample is printed.
set -euo pipefail

model=$1.pml
expected_result=$2
shift 2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$(dirname "$0")/$model" "$work_directory"
cd "$work_directory"

spin -a "$@" "$model"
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
if [[ $result == violation && $expected_result == safe ]]; then spin -t -T -B "$@" "$model"; fi
[[ $result == "$expected_result" ]]

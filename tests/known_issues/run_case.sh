#!/usr/bin/env bash
# Usage: run_case.sh PROGRAM CASE_NAME open|fixed [--control]
# Runs one case in its own network and PID namespaces. An open bug must show, and a fixed one must not. Exit status 77
# tells CTest that an open bug has shown, or that the case cannot run here. A crash or a set-up error is a failure.
set -euo pipefail
program=$(realpath "$1") name=$2 expectation=$3
shift 3
cd "$(dirname "$0")/../.."

if ((EUID != 0 || $(nproc) < 4)); then
  echo "skipped: $name needs root and 4 cores"
  exit 77
fi
# On a disk, the cases that run in parallel would delay each other's syncs.
directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$directory"' EXIT
chmod 755 "$directory"
status=0
# shellcheck disable=SC2016
TMPDIR=$directory PYTHONPATH=$PWD/tests/known_issues/harness:$PWD/tests/audit \
  unshare --net --pid --mount-proc --kill-child bash -c 'ip link set lo up && "$@"; exit $?' - \
  /usr/bin/python3 -B "tests/known_issues/cases/$name.py" "$program" "$@" >"$directory/case-output" 2>&1 || status=$?
cat "$directory/case-output"
[[ $expectation == open ]] || exit "$status"
if ((status == 0)); then
  echo "the known issue has not shown: if it is fixed, add $name to fixed_cases, and delete it from README.md"
  exit 1
fi
# An uncaught exception also exits with 1.
if ((status == 1)) && ! grep -q '^Traceback' "$directory/case-output"; then
  echo "expected failure: $name has shown its bug"
  exit 77
fi
exit "$status"

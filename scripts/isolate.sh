#!/usr/bin/env bash
# Usage: isolate.sh [--disk] COMMAND...
# Runs a test command with a loopback interface of its own, so that no other test can take one of its ports. Unless
# --disk is given, its temporary files are on a tmpfs of its own, where no other test's writes delay its syncs.
# Namespaces need a privilege; without it, the command runs as it is.
set -euo pipefail
# shellcheck disable=SC2016
setup='ip link set lo up && mount --types tmpfs tmpfs "$TMPDIR"'
if [[ $1 == --disk ]]; then
  setup='ip link set lo up'
  shift
fi
unshare --net --mount true 2>/dev/null || exec "$@"

directory=$(mktemp --directory /var/tmp/test-XXXXXX)
trap 'rm -rf "$directory"' EXIT
chmod 1777 "$directory"
TMPDIR=$directory unshare --net --mount bash -c "$setup"' && exec "$@"' isolate "$@"

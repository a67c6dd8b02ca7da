#!/usr/bin/env bash
# Usage: s3_test.sh BUILD_DIRECTORY
# Records to SeaweedFS, which enforces conditional writes. Debian has no S3 server, so the first run needs the network
# and micromamba.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../../..")
build=$(realpath "$1")
tools=$build/seaweedfs
[[ -x $tools/bin/weed ]] ||
  micromamba create --yes --quiet --prefix "$tools" --override-channels --channel conda-forge seaweedfs
SEAWEEDFS=$tools/bin/weed PYTHONPATH=$repository/tools/player_bench timeout 300 "$repository/scripts/isolate.sh" \
  python3 -B "$repository/tests/media/recording/export_test.py" "$build/tracksplit" -k test_s3

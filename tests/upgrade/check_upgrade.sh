#!/usr/bin/env bash
# Usage: check_upgrade.sh BUILD_DIRECTORY
# Builds a release with later formats from this tree, and upgrades a loaded cluster to it node by node.
set -euo pipefail
build=$(realpath "$1")
cd "$(dirname "$0")/../.."

copy=$build/next_format
rm -rf "$copy"
mkdir "$copy"
trap 'rm -rf "$copy"' EXIT
git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents --target-directory "$copy"
tests/upgrade/make_next_format.py "$copy"
cmake -S "$copy" --preset release -DBUILD_TESTING=OFF -DCMAKE_CXX_FLAGS_RELEASE="-Og -w" >/dev/null
cmake --build "$copy/build/release" --parallel "$(scripts/count_jobs.sh)" --target tracksplit -- --quiet
TRACKSPLIT_UPGRADED_PROGRAM=$copy/build/release/tracksplit "$build/cluster_test" --gtest_filter='RollingRestartTest.*'

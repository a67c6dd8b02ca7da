#!/usr/bin/env bash
# Usage: package_test.sh BUILD_DIRECTORY
# Unpacks the Debian package outside the checkout, runs a cluster from it, and watches a channel with a program
# that is built against the packaged client library.
set -euo pipefail
source_directory=$(realpath "$(dirname "$0")")
# shellcheck source=scripts/local_cluster.sh
source "$source_directory/../../scripts/local_cluster.sh"

cpack --config "$1/CPackConfig.cmake" -B "$work_directory" -D CPACK_DEBIAN_COMPRESSION_TYPE=zstd
cd "$work_directory"
dpkg-deb --extract tracksplit_*.deb root
grep --recursive --include=tracksplit@.service --line-regexp OOMPolicy=continue root
# The unit must also work under the prefix /usr/local.
grep --recursive --include=tracksplit@.service '^ExecStart=tracksplit ' root
# The relocatable bundle has every program of the package.
"$source_directory/../../scripts/make_bundle.sh" bundle
for program in root/usr/bin/*; do ls "bundle/libexec/${program##*/}"; done
rm -r bundle
# The synthetic bundle has the modules that an edge loads for TLS: it runs until the timeout.
"$source_directory/../../scripts/make_bundle.sh" --synthetic bundle
bundle/bin/tracksplit credentials --authority authority --output credentials
status=0
timeout --signal INT 2 bundle/bin/tracksplit edge --name edge --credentials credentials/edge --data-directory edge \
  --listen 127.0.0.1:0 --client-listen 127.0.0.1:0 --coordinators 127.0.0.1:1 || status=$?
((status == 124))
rm -r bundle
cmake -S "$source_directory/consumer" -B consumer -G Ninja -D CMAKE_PREFIX_PATH="$PWD/root/usr"
cmake --build consumer

start_local_cluster root/usr/bin/tracksplit --config root/usr/share/tracksplit/examples/tracksplit.toml
timeout 120 consumer/count_bundles "$(get_client_address edge-0)" news fr &
viewer_id=$!
root/usr/bin/tracksplit publish news --duration-s 4 --ingests "$(get_client_address ingest-0)"
wait "$viewer_id"
root/usr/bin/tracksplit bench-config root/usr/share/tracksplit/scenarios/smoke.toml | grep retention_s

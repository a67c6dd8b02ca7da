#!/usr/bin/env bash
# Usage: image_test.sh BUILD_DIRECTORY
# Builds the image on a base from this machine's Debian sources, and runs chart_test.py on its files. Needs root,
# the network and micromamba.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
build=$(realpath "$1")
"$repository/scripts/install_packages.sh" <(printf '%s\n' buildah mmdebstrap)
tools=$build/kubernetes
[[ -x $tools/bin/helm ]] || micromamba create --yes --quiet --prefix "$tools" --override-channels --channel conda-forge \
  kubernetes-helm kubernetes-server kubernetes-client
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
chmod 755 "$work_directory"
cd "$work_directory"
export BUILDAH_ISOLATION=chroot
run_buildah() { buildah --root "$work_directory/storage" --runroot "$work_directory/run" --storage-driver vfs "$@"; }

cpack --config "$build/CPackConfig.cmake" -B package -D CPACK_DEBIAN_COMPRESSION_TYPE=zstd
apt-config dump Acquire::Check-Valid-Until Acquire::Check-Date Acquire::http >apt.conf
mmdebstrap --quiet --variant minbase --aptopt ./apt.conf --skip check/empty "$(sed --quiet 's/^VERSION_CODENAME=//p' /etc/os-release)" base.tar
base=$(run_buildah from scratch)
run_buildah add --quiet "$base" base.tar /
run_buildah config --env PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin "$base"
run_buildah commit --quiet --rm "$base" localhost/base
run_buildah build --quiet --build-arg BASE_IMAGE=localhost/base --tag localhost/tracksplit \
  --file "$repository/deploy/image/Containerfile" package
run_buildah images
container=$(run_buildah from localhost/tracksplit)
[[ $(run_buildah run "$container" id --user) == 10001 ]]

PATH=$tools/bin:$build:$PATH "$repository/tools/fleet/with_machines.sh" 24 ip netns exec 10.9.1.0 \
  python3 -B "$repository/tests/install/chart_test.py" "$(run_buildah mount "$container")"

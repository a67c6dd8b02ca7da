#!/usr/bin/env bash
# Usage: make_bundle.sh [--synthetic] [OUTPUT_DIRECTORY]
# Makes a relocatable directory (default: dist/bundle) with the release build, etcd and their shared libraries,
# for machines with the same Debian release but without the packages. Run OUTPUT_DIRECTORY/bin/tracksplit.
# --synthetic leaves out real media (stages, SRT and HLS), which is most of the size; nodes and the benchmark
# then run, but `tracksplit local` does not. Speech models and fonts are never included.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
build=$repository/build/release

programs=("$build"/tracksplit{,-bench} "$build"/libtracksplit_{fault_shim,aes_gcm}.so "$(command -v etcd)")
if [[ ${1:-} == --synthetic ]]; then
  shift
else
  mapfile -t programs < <(find -L "$build" -maxdepth 1 -type f -executable \( -name tracksplit -o -name 'tracksplit-*' \))
  programs+=("$build"/libtracksplit_*.so "$(command -v etcd)")
fi
output=${1:-$repository/dist/bundle}
mkdir -p "$output"/{bin,libexec,lib}
cp --remove-destination "${programs[@]}" "$output/libexec"
cp "$repository"/{LICENSE,src/media/stages/LICENSE.blazeface} "$output"

# The C library stays the machine's own, because it must match the machine's dynamic loader.
ldd "${programs[@]}" 2>/dev/null | awk '$2 == "=>" { print $3 }' | sort --unique |
  grep --invert-match --extended-regexp '/lib(c|m|dl|pthread|rt|resolv)\.so' |
  xargs cp --dereference --remove-destination --target-directory "$output/lib"

cat >"$output/bin/tracksplit" <<'WRAPPER'
#!/bin/sh
root=$(dirname "$(dirname "$(readlink -f "$0")")")
export LD_LIBRARY_PATH="$root/lib" PATH="$root/libexec:$PATH"
exec "$root/libexec/tracksplit" "$@"
WRAPPER
chmod +x "$output/bin/tracksplit"
echo "$output/bin/tracksplit ($(du --summarize --human-readable "$output" | cut -f1))"

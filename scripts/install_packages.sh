#!/usr/bin/env bash
# Installs those Debian packages in the given list files that are missing.
set -euo pipefail

release=$(sed --quiet 's/^VERSION_CODENAME=//p' /etc/os-release)
missing=()
while read -r package; do
  # Node.js from another source includes npm, and conflicts with Debian's package.
  if [[ $package == npm ]] && command -v npm >/dev/null; then continue; fi
  # Debian 12's default Boost is 1.74, and the build needs 1.81 or later.
  if [[ $package == libboost-dev && $release == bookworm ]]; then package=libboost1.81-dev; fi
  status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
  [[ $status == installed ]] || missing+=("$package")
done < <(grep --no-filename --invert-match --extended-regexp '^(#|$)' "$@" | sort --unique)
((${#missing[@]} > 0)) || exit 0

if ! command -v apt-get >/dev/null; then
  echo "apt-get is not available. Install the equivalents of $*, then run 'make build'." >&2
  exit 1
fi
as_root=()
((EUID == 0)) || as_root=(sudo)

echo "Installing: ${missing[*]}"
"${as_root[@]}" apt-get update --quiet=2
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
  apt-get install --yes --quiet=2 --no-install-recommends "${missing[@]}"

# Debian starts these servers on installation, but only their programs are needed.
for package in "${missing[@]}"; do
  [[ $package =~ ^(etcd-server|nginx|prometheus)$ ]] || continue
  service=${package%%-*}
  if [[ -d /run/systemd/system ]]; then
    "${as_root[@]}" systemctl disable --now "$service"
  elif [[ -x /etc/init.d/$service ]]; then
    "${as_root[@]}" update-rc.d "$service" disable
    "${as_root[@]}" "/etc/init.d/$service" stop || true
  fi
done

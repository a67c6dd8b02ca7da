#!/usr/bin/env bash
# Installed as tracksplit-host. Starts the nodes of one host from its directory of `tracksplit configure`.
set -euo pipefail

exit_with_usage() {
  cat >&2 <<'USAGE'
Usage: tracksplit-host install DIRECTORY             Install into /etc/tracksplit, and enable the systemd units
       tracksplit-host run DIRECTORY DATA_DIRECTORY  Run the nodes without systemd. SIGTERM drains, SIGINT stops
USAGE
  exit 2
}

exit_with_error() { echo "error: $*" >&2 && exit 1; }

install_nodes() {
  ((EUID == 0)) || exit_with_error "install needs root"
  [[ -d /run/systemd/system ]] || exit_with_error "this host does not run systemd; use 'tracksplit-host run'"
  local role
  install -D --mode 644 --target-directory /etc/tracksplit "$directory"/{*.env,tracksplit.toml}
  install --directory /etc/tracksplit/credentials
  for role in "${roles[@]}"; do
    install --directory --mode 700 --owner "tracksplit-$role" "/etc/tracksplit/credentials/$role"
    install --mode 600 --owner "tracksplit-$role" "$directory/credentials/$role"/* "/etc/tracksplit/credentials/$role"
  done
  # Nodes that already run keep running: the operator restarts them one at a time.
  systemctl enable --now "${roles[@]/#/tracksplit@}"
}

# Does what deploy/systemd/tracksplit@.service does, without its users and its hardening.
# shellcheck disable=SC1090,SC1091,SC2153
run_node() {
  local role=$1 data_directory=$2 arguments process_id='' is_stopping=false
  source "$directory/cluster.env"
  source "$directory/$role.env"
  read -ra arguments <<<"$ROLE_ARGUMENTS ${HOST_ARGUMENTS:-}"
  trap 'is_stopping=true; kill -TERM "$process_id" 2>/dev/null || true' TERM
  trap 'is_stopping=true; kill -INT "$process_id" 2>/dev/null || true' USR1
  until $is_stopping; do
    tracksplit "${arguments[@]}" --name "$NAME_PREFIX-$role" --zone "$ZONE" --advertise-host "$ADVERTISE_HOST" \
      --coordinators "$COORDINATORS" --data-directory "$data_directory/$role" --config "$directory/tracksplit.toml" \
      --credentials "$directory/credentials/$role" --hide "$directory/credentials" --hide "$data_directory" \
      --log-format json &
    process_id=$!
    if wait "$process_id"; then return; fi
    $is_stopping || sleep 1
  done
  until wait; do :; done
}

run_nodes() {
  local role process_ids=()
  ulimit -n "$(ulimit -Hn)"
  for role in "${roles[@]}"; do
    run_node "$role" "$1" &
    process_ids+=($!)
  done
  trap 'kill -TERM "${process_ids[@]}" 2>/dev/null || true' TERM
  # A shell's background jobs cannot trap SIGINT.
  trap 'kill -USR1 "${process_ids[@]}" 2>/dev/null || true' INT
  until wait; do :; done
}

[[ ${1:-}:$# == install:2 || ${1:-}:$# == run:3 ]] || exit_with_usage
directory=$2
[[ -f $directory/cluster.env ]] || exit_with_error "$directory has no cluster.env; expected OUTPUT/hosts/HOST of 'tracksplit configure'"
roles=("$directory"/credentials/*)
roles=("${roles[@]##*/}")
if [[ $1 == install ]]; then install_nodes; else run_nodes "$3"; fi

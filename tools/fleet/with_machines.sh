#!/usr/bin/env bash
# Usage: with_machines.sh MACHINE_COUNT COMMAND...
# Runs COMMAND, as root, beside network namespaces that stand for the machines of a small fleet. Give
# run_fleet.py the options --hosts '10.9.1.{}' --launcher 'ip netns exec {}'. The host's network is untouched.
set -euo pipefail
[[ -v TRACKSPLIT_IS_UNSHARED ]] || TRACKSPLIT_IS_UNSHARED=1 exec unshare --net --mount "$0" "$@"

mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
ip link add fleet up type bridge
for ((index = 0; index < $1; index++)); do
  host=10.9.1.$index
  ip netns add "$host"
  ip link add "machine$index" up master fleet type veth peer eth0 netns "$host"
  ip -n "$host" address add "$host/16" dev eth0
  ip -n "$host" link set eth0 up
  ip -n "$host" link set lo up
done
# The descriptor keeps the bridge alive if COMMAND enters a machine.
exec "${@:2}" 9</proc/self/ns/net

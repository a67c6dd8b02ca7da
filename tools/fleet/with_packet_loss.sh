#!/usr/bin/env bash
# Runs a command in a network namespace of its own, whose loopback interface drops packets at random, and then
# prints the namespace's TCP recovery counters. Needs root and nftables.
# Usage: with_packet_loss.sh LOSS_PER_MILLION COMMAND...
set -euo pipefail

if (($# < 2)) || [[ ! $1 =~ ^[0-9]+$ ]]; then
  echo "usage: $0 LOSS_PER_MILLION COMMAND..." >&2
  exit 2
fi

# shellcheck disable=SC2016  # The inner shell expands the arguments.
exec unshare --net bash -euc '
  # Without segmentation offload, a drop hits one Ethernet-sized packet and not a whole write.
  ip link set lo mtu 1500 gso_max_segs 1 up
  nft "add table inet loss; add chain inet loss input { type filter hook input priority 0; }
       add rule inet loss input numgen random mod 1000000 < $1 counter drop"
  status=0
  "${@:2}" || status=$?
  nft list chain inet loss input | grep -o "packets [0-9]*" | sed "s/packets/DroppedPackets/"
  nstat --ignore --noupdate --zeros IpInReceives IpExtInOctets TcpExtTCPFastRetrans TcpExtTCPLossProbes \
    TcpExtTCPTimeouts TcpExtTCPSynRetrans TcpExtTCPSpuriousRTOs | awk "NR > 1 { print \$1, \$2 }"
  exit "$status"
' -- "$@"

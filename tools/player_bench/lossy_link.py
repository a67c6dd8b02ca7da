"""Delays and drops the IP packets of chosen loopback ports, so that the kernel's TCP sees real loss.

It needs no netem: policy routing sends the packets into a TUN device, and a process writes them back later.
"""

import ctypes
import fcntl
import heapq
import math
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
DEVICE = "lossy0"
MAX_QUEUE_S = 0.3
SOURCE_PORT_BYTES = slice(20, 22)


def run_ip_commands(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def enter_network_namespace() -> None:
    """Runs this program again in a network namespace of its own, which needs root."""
    if os.environ.get("PLAYER_BENCH_NAMESPACE") != "own":
        os.environ["PLAYER_BENCH_NAMESPACE"] = "own"
        os.execvp("unshare", ["unshare", "--net", *sys.orig_argv])
    run_ip_commands("link set lo up")


class LossyLink:
    """The process must have a network namespace of its own."""

    def __init__(self, ports: Iterable[int], round_trip_s: float, loss_probability: float) -> None:
        """`loss_probability` applies in each direction."""
        if socket.if_nameindex() != [(1, "lo")]:
            raise RuntimeError(f"expected a new network namespace, found interfaces={socket.if_nameindex()}")
        self._ports = set(ports)
        self._round_trip_s = round_trip_s
        self._loss_probability = loss_probability
        # Of each direction, behind a queue of MAX_QUEUE_S. It may change at any time, and 0 is an outage.
        self.rate_bps = multiprocessing.RawValue(ctypes.c_double, math.inf)
        # The clients' ports that have sent a packet.
        self.connection_count = multiprocessing.RawValue(ctypes.c_int, 0)
        self._descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._descriptor, TUNSETIFF,
                    struct.pack("16sH", DEVICE.encode(), IFF_TUN_WITHOUT_PACKET_INFO))
        for option in ("accept_local", "route_localnet"):
            Path(f"/proc/sys/net/ipv4/conf/{DEVICE}/{option}").write_text("1")
        run_ip_commands(
            f"link set {DEVICE} up mtu 1500 txqueuelen 10000",
            f"route add default dev {DEVICE} src 127.0.0.1 table 9",
            "rule add pref 100 lookup local", "rule del pref 0",
            *(f"rule add pref 10 iif lo ipproto {protocol} {side} {port} lookup 9"
              for port in self._ports for protocol in ("tcp", "udp") for side in ("sport", "dport")))
        # A thread would share the interpreter's lock with the encoder's feeders, which adds jitter.
        self._relay = multiprocessing.get_context("fork").Process(target=self._relay_packets)
        self._relay.start()

    def close(self) -> None:
        self._relay.kill()
        self._relay.join()

    def _relay_packets(self) -> None:
        packets: list[tuple[float, bytes]] = []
        queue_ends_s = {False: 0.0, True: 0.0}
        client_ports = set()
        while True:
            timeout_s = max(0, packets[0][0] - time.monotonic()) if packets else None
            if select.select([self._descriptor], [], [], timeout_s)[0]:
                packet = os.read(self._descriptor, 2048)
                source_port = int.from_bytes(packet[SOURCE_PORT_BYTES])
                is_download = source_port in self._ports
                if not is_download and source_port not in client_ports:
                    client_ports.add(source_port)
                    self.connection_count.value += 1
                now_s, rate_bps = time.monotonic(), self.rate_bps.value
                start_s = max(queue_ends_s[is_download], now_s)
                if rate_bps and start_s - now_s < MAX_QUEUE_S and random.random() >= self._loss_probability:
                    queue_ends_s[is_download] = end_s = start_s + 8 * len(packet) / rate_bps
                    heapq.heappush(packets, (end_s + self._round_trip_s / 2, packet))
            while packets and packets[0][0] <= time.monotonic():
                os.write(self._descriptor, heapq.heappop(packets)[1])

#!/usr/bin/env python3
"""Measure how long a lost packet delays a message on a sparse TCP link. Run it under with_packet_loss.sh."""

import argparse
import asyncio
import json
import socket
import struct
import time

# Linux 6.15 and later.
TCP_RTO_MIN_US = 45
TCP_DELACK_MAX_US = 46
TIMESTAMP = struct.Struct("d")
# A message that took longer counts as retransmitted.
MIN_LATE_DELAY_MS = 8

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--interval-ms", type=float, required=True, help="between a connection's messages")
parser.add_argument("--duration-s", type=float, default=20)
parser.add_argument("--connection-count", type=int, default=50)
parser.add_argument("--min-timeout-ms", type=int,
                    help="the sockets' minimum retransmission timeout and maximum acknowledgement delay")
arguments = parser.parse_args()
delays_ms: list[float] = []


def apply_options(writer: asyncio.StreamWriter) -> None:
    for option in (TCP_RTO_MIN_US, TCP_DELACK_MAX_US) if arguments.min_timeout_ms else ():
        connection = writer.get_extra_info("socket")
        connection.setsockopt(socket.IPPROTO_TCP, option, 1000 * arguments.min_timeout_ms)


async def receive_messages(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    apply_options(writer)
    try:
        while True:
            (send_time,) = TIMESTAMP.unpack(await reader.readexactly(TIMESTAMP.size))
            delays_ms.append(1000 * (time.monotonic() - send_time))
    except asyncio.IncompleteReadError:
        writer.close()


async def send_messages(port: int, index: int) -> None:
    await asyncio.sleep(index / arguments.connection_count)
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    apply_options(writer)
    for _ in range(int(1000 * arguments.duration_s / arguments.interval_ms)):
        await asyncio.sleep(arguments.interval_ms / 1000)
        writer.write(TIMESTAMP.pack(time.monotonic()))
    writer.write_eof()
    await reader.read()
    writer.close()


async def run_connections() -> None:
    async with await asyncio.start_server(receive_messages, "127.0.0.1", 0) as server:
        port = server.sockets[0].getsockname()[1]
        await asyncio.gather(*(send_messages(port, index) for index in range(arguments.connection_count)))


asyncio.run(run_connections())
late_delays_ms = sorted(delay for delay in delays_ms if delay > MIN_LATE_DELAY_MS) or [0]
print(json.dumps({"message_count": len(delays_ms), "late_count": len(late_delays_ms),
                  "late_median_ms": round(late_delays_ms[len(late_delays_ms) // 2]),
                  "late_p90_ms": round(late_delays_ms[len(late_delays_ms) * 9 // 10]),
                  "max_ms": round(late_delays_ms[-1])}))

"""Measures the offset of this machine's monotonic clock from the last machine's, by Cristian's algorithm."""

import bisect
import socket
import struct
import time

from fleet_plan import LINGER_S, NODE_START_S, FleetPlan

PORT = 7601
PROBE_INTERVAL_S = 0.1
# The fastest round trip of each window counts.
WINDOW_S = 20
PROBE = struct.Struct("qq")

# (monotonic_us, offset_us, error_us), by time.
ClockPoints = list[tuple[int, int, int]]


def read_clock_us() -> int:
    return time.monotonic_ns() // 1000


def serve_clock() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("0.0.0.0", PORT))
        while True:
            request, address = server.recvfrom(PROBE.size)
            server.sendto(request[:8] + struct.pack("q", read_clock_us()), address)


def measure_offsets(plan: FleetPlan) -> ClockPoints:
    best_points: dict[float, tuple[int, int, int]] = {}
    plan.sleep_until(NODE_START_S)
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect((plan.get_host(plan.machine_count - 1), PORT))
        client.settimeout(PROBE_INTERVAL_S)
        while plan.get_time() < plan.duration_s + LINGER_S:
            time.sleep(PROBE_INTERVAL_S)
            try:
                probe_us = read_clock_us()
                client.send(PROBE.pack(probe_us, 0))
                send_us = None
                while send_us != probe_us:
                    send_us, remote_us = PROBE.unpack(client.recv(PROBE.size))
            except OSError:
                continue  # A partition, or the server has not started yet.
            error_us = (read_clock_us() - probe_us) // 2
            point = (probe_us + error_us, remote_us - probe_us - error_us, error_us)
            window = plan.get_time() // WINDOW_S
            best_points[window] = min(best_points.get(window, point), point, key=lambda item: item[2])
    return list(best_points.values())


def convert_time(points: ClockPoints, monotonic_us: int) -> float:
    """Returns milliseconds on the shared clock, by linear interpolation."""
    index = bisect.bisect(points, monotonic_us, key=lambda point: point[0])
    start, end = points[max(index - 1, 0)], points[min(index, len(points) - 1)]
    drift_us = (end[1] - start[1]) * (monotonic_us - start[0]) / (end[0] - start[0]) if start != end else 0
    return (monotonic_us + start[1] + drift_us) / 1000

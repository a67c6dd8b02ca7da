"""Measures where one machine's time goes after the warm-up, and when the machine did not run."""

import contextlib
import os
import time
from pathlib import Path
from typing import Any

from fleet_plan import FleetPlan

PROBE_INTERVAL_S = 0.005
MIN_PAUSE_S = 0.02
TICKS_PER_S = os.sysconf("SC_CLK_TCK")

Counters = dict[str, float]


def read_cpu_times(path: Path) -> tuple[float, float]:
    fields = path.read_text().rsplit(")", 1)[1].split()
    return int(fields[11]) / TICKS_PER_S, int(fields[12]) / TICKS_PER_S


def read_process_counters(process_id: int) -> Counters:
    directory = Path(f"/proc/{process_id}")
    user_s, system_s = read_cpu_times(directory / "stat")
    loop_user_s, loop_system_s = read_cpu_times(directory / f"task/{process_id}/stat")
    _, runqueue_ns, wakeup_count = map(int, (directory / "schedstat").read_text().split())
    io_counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
    return {
        "user_s": user_s,
        "system_s": system_s,
        "loop_user_s": loop_user_s,
        "loop_system_s": loop_system_s,
        "loop_runqueue_s": runqueue_ns / 1e9,
        "loop_wakeup_count": wakeup_count,
        "disk_bytes": int(io_counters["write_bytes"]),
    }


def read_machine_counters() -> Counters:
    times_s = [int(field) / TICKS_PER_S for field in Path("/proc/stat").read_text().split()[1:9]]
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    tcp_counters = dict(zip(names, values))
    interface_lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    interface_rows = (line.replace(":", " ").split() for line in interface_lines)
    return {
        "sent_bytes": max((int(row[9]) for row in interface_rows if row[0] != "lo"), default=0),
        "busy_s": sum(times_s[:3]) + times_s[5] + times_s[6],
        "idle_s": times_s[3],
        "iowait_s": times_s[4],
        "steal_s": times_s[7],
        "segment_count": int(tcp_counters["OutSegs"]),
        "retransmit_count": int(tcp_counters["RetransSegs"]),
        "connect_count": int(tcp_counters["ActiveOpens"]),
    }


def read_counters(process_ids: dict[str, int]) -> dict[str, Counters]:
    counters = {"machine": read_machine_counters()}
    for name, process_id in list(process_ids.items()):
        with contextlib.suppress(OSError):
            counters[name] = read_process_counters(process_id)
    return counters


def measure_machine(plan: FleetPlan, process_ids: dict[str, int]) -> dict[str, Any]:
    """Returns the rates of the processes that ran throughout, pauses as (monotonic_us, duration_us), and
    the machine's counters at each second of the run."""
    plan.sleep_until(plan.warmup_s)
    start_counters = read_counters(process_ids)
    start_time = time.monotonic()
    pauses = []
    counters_by_second: dict[int, Counters] = {}
    while (time_s := plan.get_time()) < plan.duration_s - 1:
        if int(time_s) not in counters_by_second:
            counters_by_second[int(time_s)] = read_machine_counters()
        probe_time = time.monotonic()
        time.sleep(PROBE_INTERVAL_S)
        if (lateness_s := time.monotonic() - probe_time - PROBE_INTERVAL_S) > MIN_PAUSE_S:
            pauses.append((round(1e6 * probe_time), round(1e6 * lateness_s)))
    elapsed_s = time.monotonic() - start_time
    rates = {
        name: {
            key: round((value - start_counters[name][key]) / elapsed_s, 4) for key, value in counters.items()
        }
        for name, counters in read_counters(process_ids).items()
        if name in start_counters
    }
    return {
        "elapsed_s": elapsed_s, "rates": rates, "pauses": pauses, "counters_by_second": counters_by_second
    }

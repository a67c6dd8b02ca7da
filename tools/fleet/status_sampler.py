"""Samples the statuses of one machine's nodes during a run."""

import json
import subprocess
from typing import Any

from fleet_plan import TIMELINE_STEP_S, FleetPlan
from node_runner import NodeRunner

SAMPLED_KEYS = ("role", "item_count", "counters", "gauges", "network_delay_us", "received_bytes_by_type")


def sample_statuses(plan: FleetPlan, runners: list[NodeRunner]) -> dict[int, dict[str, Any]]:
    """Returns the statuses by the step of the timeline at whose start they were read, and by node name."""
    samples = {}
    for step in range(int(plan.warmup_s / TIMELINE_STEP_S), int(plan.duration_s / TIMELINE_STEP_S) + 1):
        plan.sleep_until(step * TIMELINE_STEP_S)
        addresses = [
            f"{runner.host}:{runner.peer_port}"
            for runner in runners
            if runner.slot.role != "coordinator" and not runner.is_paused
        ]
        if not addresses:
            continue
        output = subprocess.check_output([*plan.get_status_command(), "--no-frame-samples", *addresses])
        samples[step] = {
            status["name"]: {key: status[key] for key in SAMPLED_KEYS}
            for status in json.loads(output)
            if "name" in status
        }
    return samples

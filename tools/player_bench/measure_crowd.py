#!/usr/bin/env python3
"""Watches in a real browser while the viewers of a scenario fill edges of one core each.

If the scenario has a fault, the player's edge is killed at its time. It exits with status 1 if the picture
freezes for longer than the scenario's max_output_gap_ms, or if the scenario's own viewers miss a limit.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

from browsers import BROWSER_NAMES
from figures import missed_steps, report_figures
from recording import take_recording
from viewing_session import ViewingSession

ONE_CORE_CONFIG = "[edge]\nwrite_thread_count = 1\nrequest_thread_count = 1\n"
START_DELAY_S = 3


def pin_process(process_id: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="such as scenarios/edge_loss_tls.toml")
    parser.add_argument("--program", default="build/release/tracksplit")
    parser.add_argument("--browser", choices=BROWSER_NAMES, default="chromium")
    options = parser.parse_args()
    scenario = tomllib.loads(options.scenario.read_text())
    edge_count = scenario["cluster"]["edges"]
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[edge_count:])
    config_text = subprocess.check_output([options.program, "bench-config", options.scenario], text=True)
    with ExitStack() as stack:
        record_path = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "record.json"
        session = ViewingSession(stack, options.program, options.browser, config_text + ONE_CORE_CONFIG,
                                 edge_count)
        for index in range(edge_count):
            pin_process(session.cluster.process_ids[f"edge-{index}"], [cores[index]])
        session.start_encoder()
        session.open_player()
        start_s = time.time() + START_DELAY_S
        shard = stack.enter_context(subprocess.Popen(session.cluster.make_command(
            "bench-shard", str(options.scenario), f"--start-time={start_s}", f"--record={record_path}")))
        time.sleep(START_DELAY_S)
        take_recording(session.browser)
        for fault in scenario.get("faults", []):
            time.sleep(max(start_s + fault["at_s"] - time.time(), 0))
            session.cluster.signal_node(session.find_node("edge"), signal.SIGKILL)
        time.sleep(max(start_s + scenario["duration_s"] - time.time(), 0))
        end_s = time.time()
        freeze_s = max(take_recording(session.browser).get_intervals_s(start_s, end_s))
        shard.wait()
        report_figures(scenario["name"], {"freeze_ms": round(1000 * freeze_s)},
                       {"freeze_ms": scenario["expect"]["max_output_gap_ms"]})
        merge = subprocess.run([options.program, "bench-merge", options.scenario, record_path], check=False)
    sys.exit(1 if missed_steps or merge.returncode else 0)


if __name__ == "__main__":
    main()

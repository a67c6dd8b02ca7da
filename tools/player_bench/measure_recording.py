#!/usr/bin/env python3
"""Measures what recording costs, and checks each recording: every frame and cue once, every language, and
ready within 10 s. The exit status is 1 after any violation.

`tracksplit bench-shard` measures and checks a few synthetic channels on the same cluster. To compare their
delay, run this alternately with each --recorder. --store s3 needs SEAWEEDFS.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from media_load import MediaLoad, add_load_arguments, read_cpu_s
from recorded_show import S3_CREDENTIALS, S3Server, wait_for_json
from recording_checker import Broadcast, Violation, check_recording

SETTLE_TIME_S = 8
# For the probe's start and drain, so that the load lasts for all of it.
PROBE_MARGIN_S = 5
MAX_READY_DELAY_S = 10
PAUSE_DURATION_S = 5
CUE_INTERVAL_S = 0.22
SCENARIO = """
name = "probe"
seed = 1
duration_s = {duration_s}
warmup_s = 4
[[channels]]
count = {channel_count}
ramp_s = 1
[[viewers]]
count = 20
start_s = 1.5
ramp_s = 1
"""


def read_anonymous_mib(process_id: int) -> int:
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[0]) // 1024


def post_cues(load: MediaLoad, name: str, end_time: float) -> dict[str, int]:
    """Returns Broadcast.cues."""
    confirmed: dict[str, int] = {}
    while time.monotonic() < end_time:
        key = str(len(confirmed))
        status, answer = load.send_request("POST", f"/channels/{name}/metadata",
                                           {"data": {"title": key}, "idempotency_key": key})
        if status == 200:
            confirmed[json.loads(answer)["id"]] = json.loads(answer)["at_us"]
        time.sleep(CUE_INTERVAL_S)
    return confirmed


class RecordingBenchmark:
    def __init__(self, options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> None:
        self._options, self._directory = options, directory
        self._scenario = directory / "probe.toml"
        self._scenario.write_text(SCENARIO.format(duration_s=options.duration_s,
                                                  channel_count=max(4, options.channel_count // 40)))
        config_text = subprocess.check_output([options.program, "bench-config", self._scenario], text=True)
        self._server = None
        if options.store == "s3":
            self._server = stack.enter_context(contextlib.closing(S3Server(directory / "s3")))
            (directory / "key").write_text(S3_CREDENTIALS)
            config_text += (f'[recording.stores.default]\nbucket_url = "{self._server.bucket_url}"\n'
                            f'credentials_file = "{directory}/key"\n')
        self._load = MediaLoad(options, directory, stack, config_text, 2 if options.fault else 1)
        self._process_ids = dict(self._load.cluster.process_ids)
        if options.recorder == "dedicated":
            self._start_recorders()
        prefix = "recorder" if options.recorder == "dedicated" else "edge"
        # Under a fault, the first of them fails.
        self._measured_ids = [process_id for name, process_id in self._process_ids.items()
                              if name.startswith(prefix)][bool(options.fault):]

    def _start_recorders(self) -> None:
        """Admission counts on the loss of one."""
        cluster = self._load.cluster
        for name in ("recorder-0", "recorder-1"):
            self._process_ids[name] = self._load.start_process(*cluster.make_command(
                "edge", f"--name={name}", f"--data-directory={self._directory}/{name}", "--exports-only",
                f"--max-exports={self._options.channel_count}", "--log-level=error",
                f"--config={self._directory}/data/generated-config.toml")).pid
        wait_for_json(lambda: cluster.run_command("node", "list").count("recorder-") == 2, "the recorders")

    def _inject_fault(self) -> None:
        time.sleep(self._options.duration_s / 3)
        names = [self._load.call_api("GET", "/channels/show-0")["leader"], "edge-0", "recorder-0"]
        process_ids = [self._process_ids[name] for name in names if name in self._process_ids]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL if self._options.fault == "kill" else signal.SIGSTOP)
        if self._options.fault == "pause":
            time.sleep(PAUSE_DURATION_S)
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)

    def _run_probe(self) -> dict[str, Any]:
        cluster, record = self._load.cluster, self._directory / "shard.json"
        start_time, start_cpu_s = time.time(), sum(map(read_cpu_s, self._measured_ids))
        probe = self._load.start_process(*cluster.make_command(
            "bench-shard", str(self._scenario), f"--start-time={start_time + 1}", f"--record={record}",
            f"--edges={','.join(cluster.list_client_addresses('edge'))}"))
        memory_mib = []
        for _ in range(5):
            memory_mib.append(sum(map(read_anonymous_mib, self._measured_ids)))
            time.sleep(self._options.duration_s / 5)
        core_count = (sum(map(read_cpu_s, self._measured_ids)) - start_cpu_s) / (time.time() - start_time)
        probe.wait()
        subprocess.run([self._options.program, "bench-merge", self._scenario, record,
                        f"--report={self._directory}/report.json"], stdout=subprocess.DEVNULL)
        report = json.loads((self._directory / "report.json").read_text())
        figures = {key: report[key] for key in ("added_delay_p50_ms", "added_delay_p99_ms", "output_gap_ms")}
        figures |= {"probe_violations": +Counter(report["violations"]),
                    "edge_core_count": round(core_count, 3), "edge_memory_mib": memory_mib}
        if self._options.recorder == "dedicated" and not self._options.fault:
            figures["channels_per_recorder_core"] = round(self._options.channel_count / core_count)
        return figures

    def _list_ready_recordings(self) -> list[Any]:
        recordings = self._load.call_api("GET", "/recordings?limit=1000")["recordings"]
        return [item for item in recordings if item["state"] == "ready"]

    def _check_recording(self, recording: Any, cues: dict[str, int]) -> list[Violation]:
        directory = self._directory / "data/recordings" / recording["directory"]
        if self._server:
            self._server.download_directory(recording["directory"], directory)
        duration_s = self._load.durations_s[recording["channel"]]
        violations = check_recording(directory, Broadcast(duration_s, self._load.languages, cues))
        if recording["gap_count"]:
            violations.append(Violation("gap", f"missing_s={recording['missing_s']}"))
        return [Violation(kind, f"{recording['channel']}: {detail}") for kind, detail in violations]

    def _check_recordings(self, cues: dict[str, dict[str, int]]) -> dict[str, Any]:
        violations = [Violation("failed_encoder", f"status={encoder.returncode}")
                      for encoder in self._load.encoders if encoder.wait() != 0]
        end_time = time.monotonic()
        with contextlib.suppress(TimeoutError):
            wait_for_json(lambda: len(self._list_ready_recordings()) == len(self._load.names),
                          "the recordings")
        ready_delay_s = time.monotonic() - end_time
        if ready_delay_s > MAX_READY_DELAY_S:
            violations.append(Violation("late_recording", f"{ready_delay_s=:.1f}"))
        recordings = self._list_ready_recordings()
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            violations += itertools.chain.from_iterable(executor.map(
                lambda item: self._check_recording(item, cues.get(item["channel"], {})), recordings))
        return {"checked_recording_count": len(recordings), "ready_delay_s": round(ready_delay_s, 1),
                "checked_cue_count": sum(map(len, cues.values())),
                "recording_violations": Counter(violation.kind for violation in violations),
                "violation_examples": violations[:5]}

    def run(self) -> dict[str, Any]:
        options, load = self._options, self._load
        is_recorded = options.recorder != "none"
        load.start_broadcasts({"recording": {} if is_recorded else None},
                              SETTLE_TIME_S + options.duration_s + PROBE_MARGIN_S)
        time.sleep(SETTLE_TIME_S)
        end_time = time.monotonic() + options.duration_s
        with ThreadPoolExecutor(options.cue_channel_count + 1) as executor:
            fault = executor.submit(self._inject_fault) if options.fault else None
            cue_tasks = {name: executor.submit(post_cues, load, name, end_time)
                         for name in load.names[:options.cue_channel_count]}
            figures = {"recorder": options.recorder, **self._run_probe()}
            if fault:
                fault.result()
        if is_recorded:
            figures |= self._check_recordings({name: task.result() for name, task in cue_tasks.items()})
        return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_arguments(parser, "320x180")
    parser.add_argument("--recorder", choices=["none", "shared", "dedicated"], default="dedicated",
                        help="shared is the viewers' edge, which takes up to 100 channels")
    parser.add_argument("--store", choices=["directory", "s3"], default="directory")
    parser.add_argument("--fault", choices=["kill", "pause"],
                        help="hits a leader, a viewers' edge and a recorder at the same time")
    parser.add_argument("--cue-channel-count", type=int, default=0, help="each gets four cues a second")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        figures = RecordingBenchmark(options, Path(directory), stack).run()
    print(json.dumps(figures))
    return int(bool(figures["probe_violations"] or figures.get("recording_violations")))


if __name__ == "__main__":
    sys.exit(main())

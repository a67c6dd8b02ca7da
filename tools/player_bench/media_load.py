"""Many H.264 broadcasts on a local cluster, whose stages pass their input on."""

import argparse
import contextlib
import json
import math
import os
import subprocess
import time
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster
from recorded_show import COPY_PIPELINE, make_numbered_clip, send_request, wait_for_json

CHANNELS_PER_ENCODER = 25
# Admission refuses a burst of starts on nodes whose load it has not measured.
ENCODER_INTERVAL_S = 1.5
LANGUAGES = ["es", "fr", "pt", "it", "de"]


def add_load_arguments(parser: argparse.ArgumentParser, size: str) -> None:
    parser.add_argument("program")
    parser.add_argument("--channel-count", type=int, default=40)
    parser.add_argument("--language-count", type=int, default=len(LANGUAGES))
    parser.add_argument("--video-kbps", type=int, default=2500)
    parser.add_argument("--channels-per-merger", type=int, default=50)
    parser.add_argument("--size", default=size, help="of the picture")
    parser.add_argument("--duration-s", type=int, default=20, help="of the measurement")


def read_cpu_s(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class MediaLoad:
    """`stack` ends the cluster and all other processes."""

    def __init__(self, options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack,
                 config_text: str = "", edge_count: int = 1) -> None:
        self._options, self._directory, self._stack = options, directory, stack
        self.names = [f"show-{index}" for index in range(options.channel_count)]
        self.languages = LANGUAGES[:options.language_count]
        # By channel.
        self.durations_s: dict[str, int] = {}
        self.encoders: list[subprocess.Popen[bytes]] = []
        (directory / "config.toml").write_text(config_text + COPY_PIPELINE)
        merger_count = max(4, len(self.names) // options.channels_per_merger)
        processor_count = max(2, len(self.names) // 125)
        self.cluster = stack.enter_context(contextlib.closing(LocalCluster(
            options.program, f"--config={directory}/config.toml", f"--data-directory={directory}/data",
            f"--ingests={math.ceil(len(self.names) / 100)}", f"--mergers={merger_count}",
            f"--video-processors={processor_count}", f"--audio-processors={processor_count}",
            f"--edges={edge_count}")))
        self._admin_url = f"http://{self.cluster.get_addresses('admin')['coordinator-0']}/v1"

    def start_process(self, *arguments: str) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        return process

    def send_request(self, method: str, path: str, body: Any = None) -> tuple[int, bytes]:
        return send_request(method, self._admin_url + path, body)

    def call_api(self, method: str, path: str, body: Any = None) -> Any:
        status, answer = self.send_request(method, path, body)
        if status != 200:
            raise RuntimeError(f"{method} {path} has failed: {status=} {answer=}")
        return json.loads(answer)

    def start_broadcasts(self, settings: dict[str, Any], duration_s: int) -> None:
        """Returns when all are live. They end together, at least `duration_s` after the last start."""
        for name in self.names:
            self.call_api("PUT", f"/shows/{name}",
                          {"pipeline": "copy", "languages": self.languages, **settings})
        groups = [self.names[first:][:CHANNELS_PER_ENCODER]
                  for first in range(0, len(self.names), CHANNELS_PER_ENCODER)]
        durations_s = [duration_s + math.ceil(later_count * ENCODER_INTERVAL_S)
                       for later_count in reversed(range(len(groups)))]
        clip, kbps = self._directory / "clip.flv", self._options.video_kbps
        make_numbered_clip(clip, durations_s[0], self._options.size, kbps)
        ingests = list(self.cluster.get_addresses("rtmp").values())
        start_time = time.monotonic()
        for index, (group, group_duration_s) in enumerate(zip(groups, durations_s)):
            time.sleep(max(start_time + index * ENCODER_INTERVAL_S - time.monotonic(), 0))
            command = ["ffmpeg", "-v", "error", "-re", "-i", str(clip)]
            for name in group:
                command += ["-t", str(group_duration_s), "-c", "copy", "-f", "flv",
                            f"rtmp://{ingests[index % len(ingests)]}/live/{name}?video_kbps={kbps}"]
            self.encoders.append(self.start_process(*command))
            self.durations_s.update(dict.fromkeys(group, group_duration_s))
        wait_for_json(self._are_all_live, "the broadcasts")

    def _are_all_live(self) -> bool:
        if any(encoder.poll() is not None for encoder in self.encoders):
            events = self.call_api("GET", "/events?last=1000")["events"]
            refusals = [event["text"] for event in events if "refused" in event["type"]]
            raise RuntimeError(f"an encoder has exited: {refusals[:1]}")
        return len(self.call_api("GET", "/shows?state=live&limit=1000")["shows"]) == len(self.names)

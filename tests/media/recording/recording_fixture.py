"""A cluster of processes with the show "shop"."""

import json
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster
from recorded_show import make_numbered_clip, send_request, wait_for_json

MAX_READY_DELAY_S = 10


class RecordingFixture(unittest.TestCase):
    program = ""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.admin_token = ""
        self.scheme = "http"

    def start_cluster(self, *arguments: str, config_text: str = "", keys: Path | None = None) -> None:
        (self.directory / "config.toml").write_text(config_text)
        self.cluster = LocalCluster(self.program, f"--data-directory={self.directory}/data",
                                    f"--config={self.directory}/config.toml", *arguments,
                                    credentials_directory=keys)
        self.addCleanup(self.cluster.close)

    def start_process(self, *arguments: str) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def start_encoder(self, duration_s: int, key: str = "shop",
                      size: str = "320x180") -> "subprocess.Popen[bytes]":
        clip = self.directory / f"source-{duration_s}.flv"
        make_numbered_clip(clip, duration_s, size)
        return self.start_process("ffmpeg", "-v", "error", "-re", "-i", str(clip), "-c", "copy", "-f", "flv",
                                  f"rtmp://{self.cluster.get_addresses('rtmp')['ingest-0']}/live/{key}")

    def get_url(self, service: str, path: str) -> str:
        """Of the last node that has not been killed."""
        addresses = self.cluster.get_addresses(service)
        name = [name for name in addresses if name in self.cluster.process_ids][-1]
        return f"{self.scheme}://{addresses[name]}{path}"

    def call_api(self, method: str, path: str, body: Any = None, status: int = 200, token: str = "") -> Any:
        actual, content = send_request(method, self.get_url("admin", "/v1" + path), body,
                                       token or self.admin_token)
        self.assertEqual(actual, status, content)
        return json.loads(content) if content.startswith(b"{") else content

    def get_recording(self) -> Any:
        content = send_request("GET", self.get_url("admin", "/v1/recordings"), token=self.admin_token)[1]
        return (json.loads(content or "{}").get("recordings") or [{}])[-1]

    def wait_for_duration(self, duration_s: float) -> Any:
        return wait_for_json(lambda: (item := self.get_recording()).get("duration_s", 0) >= duration_s
                             and item.get("status", {}).get("state") == "running"
                             and item, f"{duration_s} recorded seconds")

    def wait_for_end(self, encoder: "subprocess.Popen[bytes]") -> Any:
        self.assertEqual(encoder.wait(), 0)
        end_time = time.monotonic()
        recording = wait_for_json(lambda: (item := self.get_recording())["state"] == "ready"
                                  and item, "the recording")
        print(f"ready_delay_s={time.monotonic() - end_time:.1f}", recording)
        self.assertLess(time.monotonic() - end_time, MAX_READY_DELAY_S)
        return recording

    def list_events(self, event_type: str) -> list[Any]:
        return [event for event in self.call_api("GET", "/events?last=1000")["events"]
                if event["type"] == event_type]

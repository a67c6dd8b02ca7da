"""A local cluster, its publishers and its API, for the tests in this directory."""

import json
import os
import subprocess
import tempfile
import unittest
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster, wait_until

PROGRAM = os.environ["TRACKSPLIT_PROGRAM"]
os.environ["no_proxy"] = "127.0.0.1"


class ClusterTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def start_cluster(self, *arguments: str) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(PROGRAM, *arguments)))

    def start_process(self, *command: str) -> subprocess.Popen[bytes]:
        process = self.enterContext(
            subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        return process

    def run_query(self, *arguments: str) -> Any:
        """Repeats the command until it succeeds."""
        def try_query() -> Any:
            with suppress(subprocess.CalledProcessError):
                return json.loads(self.cluster.run_command(*arguments, "--json"))

        return wait_until(try_query, " ".join(arguments))

    def start_publisher(self, channel: str, *options: str) -> subprocess.Popen[bytes]:
        ingest = next(node for node in self.run_query("node", "list")["nodes"] if node["role"] == "ingest")
        return self.start_process(PROGRAM, "publish", channel, "--video-kbps=100", *options,
                                  f"--ingests={ingest['client_address']}")

    def wait_for_condition(self, channel: str, condition: str) -> None:
        wait_until(lambda: channel in self.run_query("status")["channels_by_condition"].get(condition, []),
                   condition)

    def wait_for_diagnosis(self, channel: str, text: str) -> Any:
        def find_diagnosis() -> Any:
            detail = self.run_query("channel", "inspect", channel)
            return detail if any(text in finding for finding in detail["diagnosis"]) else None

        return wait_until(find_diagnosis, text)

    def find_active_coordinator(self) -> str:
        coordinators = self.run_query("status")["coordinators"]
        return next(str(node["name"]) for node in coordinators if node["state"] == "active")

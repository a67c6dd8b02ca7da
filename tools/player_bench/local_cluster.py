"""Runs `tracksplit local`, and finds the nodes that serve a channel."""

import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

Result = TypeVar("Result")


def wait_until(condition: Callable[[], Result | None], description: str) -> Result:
    deadline = time.monotonic() + 60
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout while waiting for {description}")
        time.sleep(0.1)
    return result


class LocalCluster:
    def __init__(self, program: str, *arguments: str, credentials_directory: Path | None = None) -> None:
        self._program = program
        self._credentials_flags = [f"--credentials={credentials_directory}"] if credentials_directory else []
        self._process = subprocess.Popen(
            [program, "local", "--free-ports", "--processor-cores=2", *self._credentials_flags, *arguments],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
        self._table = ""
        assert self._process.stdout
        while "is ready" not in (line := self._process.stdout.readline()):
            if not line:
                raise EOFError("the cluster exited")
            self._table += line
        rows = re.findall(r"^(\S+-\d+) +(\d+) +(\S+)", self._table, re.MULTILINE)
        self.process_ids: dict[str, int] = {name: int(pid) for name, pid, _ in rows}
        self.coordinator_addresses = {name: address for name, _, address in rows if "coordinator" in name}

    def get_addresses(self, service: str) -> dict[str, str]:
        """Returns each node's address for `service`, such as http, admin or rtmp."""
        return dict(re.findall(rf"^(\S+) .*\b{service}=(\S+)", self._table, re.MULTILINE))

    def list_client_addresses(self, role: str) -> list[str]:
        """Returns the addresses for native clients of the ingests or the edges."""
        return re.findall(rf"^{role}-\d+ +\d+ +\S+ +(\S+)", self._table, re.MULTILINE)

    def make_command(self, *arguments: str) -> list[str]:
        return [self._program, *arguments, f"--coordinators={','.join(self.coordinator_addresses.values())}",
                *self._credentials_flags]

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output(self.make_command(*arguments), text=True)

    def signal_node(self, name: str, signal_number: int) -> None:
        os.kill(self.process_ids[name], signal_number)
        if signal_number == signal.SIGKILL:
            del self.process_ids[name]

    def close(self) -> None:
        for name in self.process_ids:
            with suppress(ProcessLookupError):
                self.signal_node(name, signal.SIGCONT)
        self._process.terminate()
        self._process.communicate()

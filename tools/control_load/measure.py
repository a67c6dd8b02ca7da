#!/usr/bin/env python3
"""Measure three coordinators with etcd and TLS under the load of control_load, and print a Markdown table.

It uses the ports 7400 to 7432 of 127.0.0.1. The exit status is 1 if a step does not end.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import resource
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "player_bench"))
from browsers import Chromium, wait_for_page  # noqa: E402

COORDINATORS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"
FIRST_ADMIN_PORT = 7430
REPLACEMENT_INTERVAL_S = 2
# Notes when the frame after the one with the channels and the nodes begins, which is after its painting.
DASHBOARD_PROBE = """new MutationObserver((_, observer) => {
  if (!document.querySelector("#channels tr") || !document.querySelector("#nodes tr")) return;
  observer.disconnect();
  requestAnimationFrame(() => requestAnimationFrame(() => { window.loadTimeMs = performance.now(); }));
}).observe(document, { childList: true, subtree: true });"""


class Generator:
    """The process control_load, and the latest value and time of each of its counters."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self.process = process
        self.counters: dict[str, tuple[int, float]] = {}
        threading.Thread(target=self.read_counters, daemon=True).start()

    def read_counters(self) -> None:
        for line in self.process.stdout or ():
            event_time, value, name = line.rstrip("\n").split(" ", 2)
            self.counters[name] = (int(value), float(event_time))

    def send_command(self, command: str) -> None:
        print(command, file=self.process.stdin, flush=True)

    def get_count(self, name: str) -> int:
        return self.counters.get(name, (0, 0))[0]

    def wait_until(self, name: str, is_reached: Callable[[int], bool], timeout_s: float = 60) -> float:
        """Return the time at which the counter got its value."""
        deadline = time.monotonic() + timeout_s
        while not is_reached((counter := self.counters.get(name, (0, 0)))[0]):
            if time.monotonic() > deadline or self.process.poll() is not None:
                refusals = {key: value for key, (value, _) in self.counters.items() if "refused" in key}
                raise SystemExit(f"{name}={counter[0]} after timeout_s={timeout_s}; {refusals}")
            time.sleep(0.005)
        return counter[1]

    def wait_for_count(self, name: str, min_count: int) -> float:
        return self.wait_until(name, lambda count: count >= min_count)


class Coordinators:
    def __init__(self, arguments: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> None:
        self.directory = directory
        self.credentials = directory / "credentials"
        program = arguments.build_directory / "tracksplit"
        subprocess.run([program, "credentials", "--authority", directory / "authority", "--output",
                        self.credentials], check=True, capture_output=True)
        token = subprocess.check_output([program, "token", "admin", "--credentials", self.credentials])
        self.token = token.decode().strip()
        self.headers = {"Authorization": f"Bearer {self.token}"}
        self.processes = []
        for index in range(3):
            command = [program, "coordinator", "--name", f"coordinator-{index}",
                       "--coordinators", COORDINATORS, "--credentials", self.credentials / "coordinator",
                       "--listen", f"127.0.0.1:{7400 + index}",
                       "--etcd-client-listen", f"127.0.0.1:{7410 + index}",
                       "--etcd-peer-listen", f"127.0.0.1:{7420 + index}",
                       "--admin-listen", f"127.0.0.1:{FIRST_ADMIN_PORT + index}",
                       "--data-directory", directory / f"coordinator-{index}"]
            log_file = stack.enter_context(open(directory / f"coordinator-{index}.log", "w"))
            process = stack.enter_context(subprocess.Popen(command, stderr=log_file, process_group=0))
            stack.callback(os.killpg, process.pid, signal.SIGKILL)
            self.processes.append(process)

    def list_elections(self) -> list[int]:
        """Return the index of each elected coordinator, the latest last."""
        lines = [(line, index) for index in range(3)
                 for line in (self.directory / f"coordinator-{index}.log").read_text().splitlines()
                 if "elected as the active coordinator" in line]
        return [index for _, index in sorted(lines)]

    def connect_api(self) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.credentials / "ca.crt")
        port = FIRST_ADMIN_PORT + self.list_elections()[-1]
        return http.client.HTTPSConnection("127.0.0.1", port, context=context)

    def call_api(self, connection: http.client.HTTPSConnection, method: str, path: str,
                 body: object = None) -> bytes:
        connection.request(method, path, None if body is None else json.dumps(body), self.headers)
        response = connection.getresponse()
        content = response.read()
        if response.status != 200:
            raise SystemExit(f"{method} {path}: status={response.status} {content!r}")
        return content


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_cpu_times(pid: int) -> tuple[float, float]:
    """Return the CPU time of a coordinator, and that of its etcd member."""
    children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                for child in path.read_text().split()]
    return read_cpu_s(pid), sum(map(read_cpu_s, children))


def read_sent_bytes() -> int:
    """Return the bytes that the sockets on the coordinators' peer ports have sent."""
    text = subprocess.check_output(["ss", "-Htin", "sport >= :7400 and sport <= :7402"], text=True)
    return sum(int(word.partition(":")[2]) for word in text.split() if word.startswith("bytes_sent:"))


class Measurement:
    def __init__(self, arguments: argparse.Namespace, coordinators: Coordinators,
                 generator: Generator) -> None:
        self.arguments = arguments
        self.coordinators = coordinators
        self.generator = generator
        self.channel_count = 0
        self.block_count = 0

    @contextlib.contextmanager
    def measure_load(self, label: str) -> Iterator[None]:
        elections = self.coordinators.list_elections()
        pids = [self.coordinators.processes[(elections[-1] + offset) % 3].pid for offset in (0, 1)]
        sent_bytes = read_sent_bytes()
        start_time = time.monotonic()
        before = [value for pid in pids for value in read_cpu_times(pid)]
        yield
        after = [value for pid in pids for value in read_cpu_times(pid)]
        duration_s = time.monotonic() - start_time
        active, member, standby, _ = ((end - start) / duration_s for start, end in zip(before, after))
        print_row(label, f"{duration_s:.1f} s; cores: active {active:.2f}, its etcd {member:.2f}, "
                         f"a standby {standby:.2f}; {(read_sent_bytes() - sent_bytes) / 1e6:.1f} MB sent; "
                         f"{len(self.coordinators.list_elections()) - len(elections)} elections")

    def wait_for_sessions(self) -> float:
        return self.generator.wait_for_count("sessions", self.arguments.nodes)

    def start_channels(self, count: int) -> None:
        burst_count = self.arguments.burst_count
        with self.measure_load(f"Start {count} channels, {min(count, burst_count)} at once"):
            for first_index in range(0, count, burst_count):
                self.channel_count += (next_count := min(burst_count, count - first_index))
                self.generator.send_command(f"start {next_count}")
                self.generator.wait_for_count("started", self.channel_count)
        time.sleep(2)

    def replace_nodes(self) -> None:
        with self.measure_load(f"Replace a node every {REPLACEMENT_INTERVAL_S} s"):
            for index in range(self.arguments.step_s // REPLACEMENT_INTERVAL_S):
                self.generator.send_command(f"replace {index}")
                time.sleep(REPLACEMENT_INTERVAL_S)
        self.wait_for_sessions()

    def time_admin_calls(self) -> None:
        connection = self.coordinators.connect_api()
        calls = [("PUT", "/v1/shows/show-{}", {"playout_delay_ms": 2000}), ("GET", "/v1/shows/show-{}", None),
                 ("GET", "/v1/channels?limit=100&cursor=channel-{}", None),
                 ("GET", "/v1/channels/channel-{}", None), ("GET", "/v1/events", None),
                 ("GET", "/v1/nodes?limit=100", None), ("GET", "/v1/nodes", None),
                 ("GET", "/v1/cluster", None)]
        for method, path, body in calls:
            times_ms = []
            end_time = time.monotonic() + self.arguments.step_s
            for index in range(min(self.arguments.call_count, self.channel_count)):
                start_time = time.monotonic()
                self.coordinators.call_api(connection, method, path.format(index % 20), body)
                times_ms.append((time.monotonic() - start_time) * 1000)
                if time.monotonic() > end_time:
                    break
                time.sleep(random.uniform(0, 0.01))
            times_ms.sort()
            print_row(f"`{method} {path.format('N')}`",
                      f"median {statistics.median(times_ms):.1f} ms, "
                      f"p99 {times_ms[len(times_ms) * 99 // 100]:.1f} ms of {len(times_ms)} calls")

    def time_dashboard(self, count: int) -> None:
        port = FIRST_ADMIN_PORT + self.coordinators.list_elections()[-1]
        sign_in = f"sessionStorage.setItem('token', {json.dumps(self.coordinators.token)});"
        times_ms = []
        for _ in range(count):
            with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile,
                  contextlib.closing(Chromium(Path(profile), "--ignore-certificate-errors")) as browser):
                browser.call_method("Page.enable")
                browser.call_method("Page.addScriptToEvaluateOnNewDocument", source=sign_in + DASHBOARD_PROBE)
                time.sleep(2)
                browser.open_page(f"https://127.0.0.1:{port}/")
                times_ms.append(wait_for_page(browser, "window.loadTimeMs"))
                if self.arguments.output_directory:
                    (self.arguments.output_directory / "dashboard.png").write_bytes(browser.take_screenshot())
        print_row("A new Chromium shows the dashboard",
                  f"median {statistics.median(times_ms):.0f} ms, slowest of {count} {max(times_ms):.0f} ms")

    def time_blocks(self, count: int) -> None:
        connection = self.coordinators.connect_api()
        edge_count = self.generator.get_count("edges")
        for label, method, directory, name_format in (("A stop", "DELETE", "channels", "channel-{}"),
                                                      ("A revocation", "POST", "revocations", "{:032x}")):
            times_ms = []
            for _ in range(count):
                self.block_count += 1
                name = name_format.format(self.block_count - 1)
                start_time = time.monotonic()
                self.coordinators.call_api(connection, method, f"/v1/{directory}/{name}")
                end_time = self.generator.wait_for_count(f"blocked {name}", edge_count)
                times_ms.append((end_time - start_time) * 1000)
                time.sleep(0.1)
            print_row(f"{label} reaches all {edge_count} edges",
                      f"median {statistics.median(times_ms):.0f} ms, "
                      f"slowest of {count} {max(times_ms):.0f} ms")

    def time_failover(self) -> None:
        pid = self.coordinators.processes[self.coordinators.list_elections()[-1]].pid
        start_time = time.monotonic()
        os.killpg(pid, signal.SIGSTOP)
        self.generator.wait_until("sessions", lambda count: count == 0)
        first_s, half_s, all_s = (self.generator.wait_for_count("sessions", count) - start_time
                                  for count in (1, self.arguments.nodes // 2, self.arguments.nodes))
        self.channel_count += 1
        self.generator.send_command("start 1")
        start_s = self.generator.wait_for_count("started", self.channel_count) - start_time
        print_row("Pause the active coordinator and its etcd",
                  f"sessions: first {first_s:.2f} s, half {half_s:.2f} s, all {all_s:.2f} s; "
                  f"a new channel is live at {start_s:.2f} s")
        time.sleep(3)
        os.killpg(pid, signal.SIGCONT)
        time.sleep(self.arguments.step_s / 2)

    def run_steps(self, start_time: float) -> None:
        steps = self.arguments.steps
        print("| Step | Result |\n| --- | --- |")
        print_row(f"Register {self.arguments.nodes} nodes", f"{self.wait_for_sessions() - start_time:.1f} s")
        time.sleep(4)
        burst_count = min(self.arguments.burst_count, self.arguments.channels // 2)
        self.start_channels(self.arguments.channels - burst_count)
        self.start_channels(burst_count)
        if "idle" in steps:
            with self.measure_load("No change"):
                time.sleep(self.arguments.step_s)
        if "replace" in steps:
            self.replace_nodes()
        if "admin" in steps:
            self.time_admin_calls()
        if "dashboard" in steps:
            self.time_dashboard(5)
        if "blocks" in steps:
            self.time_blocks(10)
        for _ in range(3 if "failover" in steps else 0):
            self.time_failover()
        connection = self.coordinators.connect_api()
        cluster = json.loads(self.coordinators.call_api(connection, "GET", "/v1/cluster"))
        down_count = sum(node["state"] == "down" for node in cluster["nodes"])
        conditions = {name: len(names) for name, names in cluster["channels_by_condition"].items()}
        election_count = len(self.coordinators.list_elections())
        print_row("At the end", f"{election_count} elections, {down_count} nodes down, channels {conditions}")


def print_row(label: str, result: str) -> None:
    print(f"| {label} | {result} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="with the programs tracksplit and control_load")
    parser.add_argument("--nodes", type=int, default=2000)
    parser.add_argument("--channels", type=int, default=20_000)
    parser.add_argument("--burst-count", type=int, default=1000, help="channels that start at once")
    parser.add_argument("--threads", type=int, default=4, help="of the generator")
    parser.add_argument("--step-s", type=int, default=20)
    parser.add_argument("--call-count", type=int, default=500, help="for each admin call")
    steps = ["idle", "replace", "admin", "dashboard", "blocks", "failover"]
    parser.add_argument("--steps", nargs="*", choices=steps, default=steps)
    parser.add_argument("--output-directory", type=Path, help="keeps the coordinators' logs and disks")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        directory = arguments.output_directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory.mkdir(exist_ok=True)
        coordinators = Coordinators(arguments, directory, stack)
        while not coordinators.list_elections():
            if any(process.poll() is not None for process in coordinators.processes):
                raise SystemExit("a coordinator has exited; see its log with --output-directory")
            time.sleep(0.1)
        start_time = time.monotonic()
        process = stack.enter_context(subprocess.Popen(
            [arguments.build_directory / "control_load", "--coordinators", COORDINATORS,
             "--credentials", coordinators.credentials, "--nodes", str(arguments.nodes),
             "--threads", str(arguments.threads)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        stack.callback(process.kill)
        Measurement(arguments, coordinators, Generator(process)).run_steps(start_time)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Time the admin API and the `show` command on a local cluster with TLS, for each given number of shows.

It uses the default ports of `tracksplit local`, and prints a Markdown table.
"""

import argparse
import concurrent.futures
import http.client
import json
import os
import ssl
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

ADMIN_PORT = 8081
SHOW = {"languages": ["es", "fr"], "playout_delay_ms": 2000, "blur": "off",
        "glossary": ["AquaPure", "SUMMER20"], "parameters": {"video": {"overlay_text": "29,99"}}}

PIPELINE = """[[pipelines]]
name = "plain"
format = "h264_aac"
audio_output = "audio"
caption_output = ""
stages = [{name = "video", source = "video", kind = "face_blur", cpu_us = 8500, max_latency_ms = 500},
          {name = "audio", kind = "denoise", cpu_us = 700, max_latency_ms = 500}]
"""


class AdminApi:
    """Keeps one connection for each thread."""

    def __init__(self, credentials: Path, token: str) -> None:
        self.context = ssl.create_default_context(cafile=credentials / "ca.crt")
        self.headers = {"Authorization": f"Bearer {token}"}
        self.local = threading.local()

    def call(self, method: str, path: str, body: object = None) -> object:
        if not hasattr(self.local, "connection"):
            self.local.connection = http.client.HTTPSConnection("127.0.0.1", ADMIN_PORT, context=self.context)
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        self.local.connection.request(method, path, text, self.headers)
        response = self.local.connection.getresponse()
        document = json.loads(response.read())
        if response.status != 200:
            raise RuntimeError(f"{method} {path}: status={response.status} {document}")
        return document


def print_times(label: str, show_count: int, call_count: int, run_call: Callable[[int], object]) -> None:
    times_ms = []
    for index in range(call_count):
        start = time.perf_counter()
        run_call(index)
        times_ms.append((time.perf_counter() - start) * 1000)
    times_ms.sort()
    print(f"| {label} | {show_count} | {call_count} | {statistics.median(times_ms):.1f} "
          f"| {times_ms[call_count * 99 // 100]:.1f} |", flush=True)


def time_calls(api: AdminApi, program: str, show_count: int) -> None:
    def get_name(index: int) -> str:
        return f"show-{index * 7919 % show_count}"

    def run_command(*arguments: str) -> None:
        subprocess.run([program, "show", *arguments], check=True, capture_output=True)

    calls: dict[str, Callable[[int], object]] = {
        "PUT a show": lambda index: api.call("PUT", f"/v1/shows/new-{index}", SHOW),
        "DELETE a show": lambda index: api.call("DELETE", f"/v1/shows/new-{index}"),
        "GET a show": lambda index: api.call("GET", f"/v1/shows/{get_name(index)}"),
        "PATCH a show":
            lambda index: api.call("PATCH", f"/v1/shows/{get_name(index)}", {"priority": index}),
        "GET a page of 100": lambda index: api.call("GET", f"/v1/shows?cursor={get_name(index)}"),
        "GET state=live": lambda index: api.call("GET", "/v1/shows?state=live"),
        "POST a token": lambda index: api.call("POST", "/v1/tokens", {"scope": "publish", "channel": "a"}),
        "GET the cluster": lambda index: api.call("GET", "/v1/cluster")}
    for label, run_call in calls.items():
        print_times(label, show_count, 300, run_call)
    print_times("PUT a show with unseen parameters", show_count, 20, lambda index: api.call(
        "PUT", "/v1/shows/other", {"parameters": {"video": {"overlay_text": f"{show_count} {index}"}}}))
    print_times("PUT a pipeline", show_count, 10,
                lambda index: api.call("PUT", "/v1/pipelines/plain", PIPELINE))
    print_times("`show put`", show_count, 20, lambda index: run_command("put", get_name(index)))
    print_times("`show get`", show_count, 20, lambda index: run_command("get", get_name(index)))
    print_times("`show list`", show_count, 5, lambda index: run_command("list"))


def store_shows(api: AdminApi, indexes: range) -> None:
    start = time.perf_counter()
    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        list(pool.map(lambda index: api.call("PUT", f"/v1/shows/show-{index}", SHOW), indexes))
    rate = len(indexes) / (time.perf_counter() - start)
    print(f"| PUT from 20 clients: {rate:.0f} per second | {indexes.stop} | {len(indexes)} | | |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--show-counts", type=int, nargs="+", default=[10, 20_000])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        credentials = Path(directory, "credentials")
        subprocess.run([arguments.program, "credentials", "--authority", f"{directory}/authority", "--output",
                        credentials], check=True, capture_output=True)
        os.environ["TRACKSPLIT_CREDENTIALS"] = str(credentials)
        token = subprocess.check_output([arguments.program, "token", "admin"], text=True).strip()
        with subprocess.Popen([arguments.program, "local", "--credentials", credentials],
                              stdout=subprocess.PIPE) as cluster:
            try:
                # It prints its addresses once it is ready.
                assert cluster.stdout is not None and cluster.stdout.readline()
                api = AdminApi(credentials, token)
                print("| Call | Shows | Calls | Median, ms | p99, ms |\n| --- | --- | --- | --- | --- |")
                stored_count = 0
                for show_count in sorted(arguments.show_counts):
                    store_shows(api, range(stored_count, show_count))
                    stored_count = show_count
                    # The server closes a connection that has been idle meanwhile.
                    api.local = threading.local()
                    time_calls(api, arguments.program, show_count)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()

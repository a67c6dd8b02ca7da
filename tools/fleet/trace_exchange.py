"""After a run, brings partition K of every machine's audit traces to load machine K, which checks it."""

import functools
import http.server
import json
import subprocess
import tarfile
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from fleet_plan import FleetPlan, extract_archive
from shared_clock import ClockPoints

PORT = 7602
TIMEOUT_S = 90


def serve_partitions(plan: FleetPlan, work_directory: Path, clock_points: ClockPoints) -> None:
    """Returns once every partition has been fetched, or at the timeout."""
    archive_directory = work_directory / "archives"
    archive_directory.mkdir()
    for index in range(plan.load_machine_count):
        directory = work_directory / "traces" / str(index)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "clock.json").write_text(json.dumps(clock_points))
        with tarfile.open(archive_directory / f"{index}.tar.gz", "w:gz", compresslevel=1) as archive:
            for path in directory.iterdir():
                archive.add(path, path.name)
    served_count = threading.Semaphore(0)

    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self) -> None:
            super().do_GET()
            served_count.release()

        def log_message(self, format: str, *arguments: Any) -> None:
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = plan.load_machine_count

    with Server(("0.0.0.0", PORT), functools.partial(Handler, directory=str(archive_directory))) as server:
        threading.Thread(target=server.serve_forever).start()
        deadline = time.monotonic() + TIMEOUT_S
        for _ in range(plan.load_machine_count):
            served_count.acquire(timeout=max(0.0, deadline - time.monotonic()))
        server.shutdown()


def fetch_partition(url: str, directory: Path, deadline: float) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        try:
            content = opener.open(url, timeout=TIMEOUT_S).read()
            break
        except urllib.error.URLError as error:
            if time.monotonic() > deadline:
                raise TimeoutError(f"cannot fetch {url}") from error
            time.sleep(0.5)
    extract_archive(content, directory)


def check_partition(plan: FleetPlan, work_directory: Path) -> Any:
    partition_index = plan.options.index - plan.data_machine_count
    # Each starts at another machine.
    indexes = [(plan.options.index + step) % plan.machine_count for step in range(plan.machine_count)]
    directories = [work_directory / "partition" / str(index) for index in indexes]
    urls = [f"http://{plan.get_host(index)}:{PORT}/{partition_index}.tar.gz" for index in indexes]
    with ThreadPoolExecutor(16) as pool:
        list(
            pool.map(
                functools.partial(fetch_partition, deadline=time.monotonic() + TIMEOUT_S), urls, directories
            )
        )
    return json.loads(subprocess.check_output([plan.options.program, "bench-audit", *directories]))

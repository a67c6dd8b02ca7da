#!/usr/bin/env python3
"""Runs CTest tests that check deadlines on real processes, each on cores and in namespaces of its own.

CTest can pin a test, but cannot wrap it in a launcher, or tell how much of its CPU time the host has stolen.
"""

import argparse
import json
import math
import os
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

# A test gets this many times the cores that it declares. See journal/ci.md.
CORE_MARGIN = 2
ISOLATE = Path(__file__).with_name("isolate.sh")


class Test(NamedTuple):
    name: str
    core_count: int
    timeout_s: float
    needs_disk: bool


def list_tests(ctest: list[str], filters: list[str], machine_core_count: int) -> list[Test]:
    tests = []
    for test in json.loads(subprocess.check_output([*ctest, *filters, "--show-only=json-v1"]))["tests"]:
        properties = {each["name"]: each["value"] for each in test["properties"]}
        core_count = math.ceil(CORE_MARGIN * properties.get("PROCESSORS", 1))
        if properties.get("RUN_SERIAL") or core_count > machine_core_count:
            core_count = machine_core_count
        tests.append(Test(test["name"], core_count, properties.get("TIMEOUT", 0),
                          "disk" in properties.get("LABELS", [])))
    # The longest start first, and those that need the whole machine last.
    return sorted(tests, key=lambda test: (test.core_count == machine_core_count, -test.timeout_s,
                                           -test.core_count))


def read_steal_time_s(cores: list[int]) -> float:
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][8]) for core in cores) / os.sysconf("SC_CLK_TCK")


def run_test(ctest: list[str], test: Test, cores: list[int]) -> str:
    """Prints and returns the outcome."""
    start_time, start_steal_s = time.monotonic(), read_steal_time_s(cores)
    result = subprocess.run(["taskset", "--cpu-list", ",".join(map(str, cores)), str(ISOLATE),
                             *(["--disk"] if test.needs_disk else []), *ctest, "--output-on-failure",
                             "--no-tests=error", "--tests-regex", f"^{re.escape(test.name)}$"],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
    duration_s = time.monotonic() - start_time
    steal_share = (read_steal_time_s(cores) - start_steal_s) / duration_s / len(cores)
    outcome = "failed" if result.returncode != 0 else "skipped" if "(Skipped)" in result.stdout else "passed"
    print(f"{result.stdout if outcome == 'failed' else ''}{outcome} {test.name}: {duration_s=:.0f} "
          f"core_count={len(cores)} steal={steal_share:.0%}", flush=True)
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Further options select tests as in CTest.")
    parser.add_argument("build_directory")
    arguments, filters = parser.parse_known_args()
    ctest = ["ctest", "--test-dir", arguments.build_directory]
    free_cores = sorted(os.sched_getaffinity(0))
    waiting_tests = list_tests(ctest, filters, len(free_cores))
    running: dict[Future[str], list[int]] = {}
    outcomes: Counter[str] = Counter()
    with ThreadPoolExecutor(len(free_cores)) as executor:
        while waiting_tests or running:
            if test := next((test for test in waiting_tests if test.core_count <= len(free_cores)), None):
                waiting_tests.remove(test)
                cores, free_cores = free_cores[:test.core_count], free_cores[test.core_count:]
                running[executor.submit(run_test, ctest, test, cores)] = cores
                continue
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                outcomes[future.result()] += 1
                free_cores = sorted(free_cores + running.pop(future))
    print(f"{outcomes['passed']} passed, {outcomes['failed']} failed, {outcomes['skipped']} skipped")
    return 0 if outcomes and not outcomes["failed"] else 1


if __name__ == "__main__":
    sys.exit(main())

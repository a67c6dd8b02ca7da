#!/usr/bin/env python3
"""Run a scenario on many machines, beside a bare relay chain, and print where its time went.

Every machine needs this directory, the program and the files of the options at the same paths as here.
"""

import argparse
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet_plan import NODE_START_S, FleetPlan, add_run_options, extract_archive
from report_run import add_zone_cut_option, print_report

LAUNCH_TIME_S = 8


def run_remotely(launcher: str, host: str, arguments: list[str], output_directory: Path) -> None:
    command = shlex.join(["python3", str(Path(__file__).resolve().with_name("run_machine.py")), *arguments])
    script = (
        f"cd {shlex.quote(str(Path.cwd()))} && output=$(mktemp -d) || exit\n"
        f'{command} --output-directory "$output" >&2 </dev/null\ntar -cz -C "$output" . && rm -r "$output"\n'
    )
    content = subprocess.check_output([*shlex.split(launcher.format(host)), "sh"], input=script.encode())
    extract_archive(content, output_directory)


def main() -> None:
    own_parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    own_parser.add_argument(
        "--launcher", default="ssh {}", help="runs a command on the host {} (default: %(default)s)"
    )
    own_parser.add_argument(
        "--output-directory", type=Path, required=True, help="a new directory for the machines' records"
    )
    add_zone_cut_option(own_parser)
    parser = argparse.ArgumentParser(description=__doc__, parents=[own_parser], allow_abbrev=False)
    add_run_options(parser)
    options = parser.parse_args()
    plan = FleetPlan(options)
    options.output_directory.mkdir(parents=True)
    arguments = [
        *own_parser.parse_known_args()[1],
        f"--start-time={time.time() + LAUNCH_TIME_S - NODE_START_S:.0f}",
    ]
    directories = [options.output_directory / str(index) for index in range(plan.machine_count)]
    with ThreadPoolExecutor(plan.machine_count) as pool:
        tasks = [
            pool.submit(
                run_remotely,
                options.launcher,
                plan.get_host(index),
                [*arguments, f"--index={index}"],
                directory,
            )
            for index, directory in enumerate(directories)
        ]
    for task in tasks:
        task.result()
    report_path = options.output_directory / "report.json"
    sys.exit(0 if print_report(options.program, directories, report_path, options.zone_cut) else 1)


if __name__ == "__main__":
    main()

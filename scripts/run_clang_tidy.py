#!/usr/bin/env python3
"""Runs clang-tidy on every source file of a compilation database, except those that have passed before.

A result is reused only if the tool, its configuration, the compile command and the content of every included
file are the same, so a change is checked wherever it can have an effect. All checkouts share the cache.
"""

import argparse
import hashlib
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CLANG_TIDY = "clang-tidy-16"
# A file that changes later may differ from its hash when clang-tidy reads it.
START_TIME = time.time()


@cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def list_dependencies(database_path: Path, job_count: int) -> dict[str, set[str]]:
    """Returns nothing if a source file cannot be preprocessed. clang-tidy then reports why."""
    scan = subprocess.run(["clang-scan-deps-16", f"--compilation-database={database_path}",
                           "--format=experimental-full", f"-j={job_count}"], capture_output=True)
    dependencies: dict[str, set[str]] = {}
    for unit in json.loads(scan.stdout)["translation-units"] if scan.returncode == 0 else []:
        for command in unit["commands"]:
            dependencies.setdefault(command["input-file"], set()).update(command["file-deps"])
    return dependencies


def compute_key(root: Path, commands: list[str], dependencies: set[str]) -> str:
    tool_paths = [str(shutil.which(CLANG_TIDY)), __file__]
    configuration_paths = {str(path) for dependency in dependencies if dependency.startswith(str(root))
                           for path in list_configurations(Path(dependency).parent, root)}
    lines = commands + [f"{path} {hash_file(path)}" for path in dependencies | configuration_paths]
    lines = sorted(line.replace(str(root), "") for line in lines) + [hash_file(path) for path in tool_paths]
    return hashlib.sha256("\n".join(lines).encode()).hexdigest()


@cache
def list_configurations(directory: Path, root: Path) -> list[Path]:
    directories = (each for each in (directory, *directory.parents) if each.is_relative_to(root))
    return [path for each in directories if (path := each / ".clang-tidy").exists()]


def check_file(build_directory: Path, source: str, dependencies: set[str], pass_marker: Path | None) -> bool:
    result = subprocess.run([CLANG_TIDY, "-p", build_directory, "--quiet", source], capture_output=True,
                            text=True)
    if result.returncode != 0:
        print(f"{source}:\n{result.stdout or result.stderr}", flush=True)
    elif pass_marker and all(os.stat(path).st_ctime < START_TIME for path in dependencies):
        pass_marker.touch()
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="contains compile_commands.json")
    parser.add_argument("--jobs", type=int, default=1, help="processes that run at once")
    parser.add_argument("--root", type=Path, default=ROOT, help="the checkout")
    arguments = parser.parse_args()
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "tracksplit/clang-tidy")
    cache_directory.mkdir(parents=True, exist_ok=True)

    database_path = arguments.build_directory / "compile_commands.json"
    commands: dict[str, list[str]] = {}
    for entry in json.loads(database_path.read_text()):
        if not Path(entry["file"]).is_relative_to(arguments.build_directory.resolve()):
            commands.setdefault(entry["file"], []).append(entry["command"])
    dependencies = list_dependencies(database_path, arguments.jobs)
    markers = {source: cache_directory / compute_key(arguments.root, commands[source], dependencies[source])
               for source in commands.keys() & dependencies.keys()}
    sources = [source for source in commands if not (source in markers and markers[source].exists())]
    # Files with many includes take longest, so they start first.
    sources.sort(key=lambda source: -len(dependencies.get(source, ())))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(
            lambda source: check_file(arguments.build_directory, source, dependencies.get(source, set()),
                                      markers.get(source)), sources))
    print(f"clang-tidy: file_count={len(commands)} checked_count={len(sources)} "
          f"failed_count={results.count(False)}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

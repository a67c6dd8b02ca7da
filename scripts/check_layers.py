#!/usr/bin/env python3
"""Usage: check_layers.py [REPOSITORY]

Check that each #include in src/ and tools/ points to the same or a lower layer.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

LAYERS = ("base", "protocol", "channel", "adapters", "client", "media", "roles", "app", "tools", "tests")
INCLUDE_ROOTS = ("src", "tools", "tests")
INCLUDE_PATTERN = re.compile(r'\s*#\s*include\s*(["<])(.+?)[">]')
# Headers with sockets, files, threads or processes. channel/ holds state machines, and uses none of them.
IO_HEADER_PATTERN = re.compile(
    r"base/(?!core/|wire/).*|(sys|netinet|arpa|boost/(asio|beast|process))\b.*"
    r"|(unistd|fcntl|netdb|pthread)\.h"
    r"|filesystem|fstream|iostream|cstdio|thread|future|mutex|condition_variable")


def get_component(path: Path) -> tuple[str, ...]:
    """Return the layer and the directory in it, for a `path` that is relative to the repository."""
    return path.parts[1:3] if path.parts[0] == "src" else path.parts[:2]


def check_include(repository: Path, source: Path, header: str, is_quoted: bool) -> str | None:
    """Return the rule that `source` breaks by including `header`, if any."""
    layer, directory = get_component(source)
    if layer == "channel" and IO_HEADER_PATTERN.fullmatch(header):
        return "channel must do no I/O"
    paths = [Path(root, header) for root in INCLUDE_ROOTS if (repository / root / header).is_file()]
    if not paths or ".." in header:
        is_external = not is_quoted or header.startswith("embedded/")
        return None if is_external else "the path must be relative to src or tools"
    header_layer, header_directory = get_component(paths[0])
    if header_layer not in LAYERS[:LAYERS.index(layer) + 1]:
        return f"{layer} must not depend on {header_layer}"
    if layer == header_layer == "roles" and directory != header_directory:
        return "a role must not depend on another role"
    return None


def find_violations(repository: Path) -> Iterator[str]:
    for path in sorted([*repository.glob("src/**/*"), *repository.glob("tools/**/*")]):
        if path.suffix not in (".h", ".cpp"):
            continue
        source = path.relative_to(repository)
        if get_component(source)[0] not in LAYERS:
            yield f"{source}: the file is in no layer"
            continue
        for line_number, line in enumerate(path.read_text().splitlines(), start=1):
            match = INCLUDE_PATTERN.match(line)
            if match and (rule := check_include(repository, source, match[2], is_quoted=match[1] == '"')):
                yield f"{source}:{line_number}: includes {match[2]}, but {rule}"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(Path(sys.argv[1] if len(sys.argv) > 1 else "."))) or 0)

"""Runs scripts/check_layers.py on this repository, and on small trees that each break one rule."""

import subprocess
import tempfile
import unittest
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
HEADERS = ("src/base/core/a.h", "src/base/net/a.h", "src/protocol/peer/a.h", "src/roles/edge/a.h",
           "tools/bench/a.h", "tests/simulation/a.h")


def run_check(repository: Path) -> tuple[int, str]:
    command = [REPOSITORY / "scripts/check_layers.py", repository]
    result = subprocess.run(command, capture_output=True, text=True)
    return result.returncode, result.stderr


def check_source(source: str, include: str) -> tuple[int, str]:
    with tempfile.TemporaryDirectory() as directory:
        for name in (*HEADERS, source):
            path = Path(directory, name)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"#include {include}\n" if name == source else "")
        return run_check(Path(directory))


class LayerCheckTest(unittest.TestCase):
    def test_accepts_this_repository(self) -> None:
        self.assertEqual(run_check(REPOSITORY), (0, ""))

    def test_accepts_lower_layer_and_own_role(self) -> None:
        for include in ('"base/net/a.h"', '"roles/edge/a.h"', "<thread>"):
            self.assertEqual(check_source("src/roles/edge/b.cpp", include), (0, ""))

    def test_reports_each_rule(self) -> None:
        for source, include, expected in (
                ("src/base/net/b.h", '"protocol/peer/a.h"', "base must not depend on protocol"),
                ("src/adapters/etcd/b.h", "<roles/edge/a.h>", "adapters must not depend on roles"),
                ("src/app/cli/b.cpp", '"bench/a.h"', "app must not depend on tools"),
                ("tools/bench/b.cpp", '"simulation/a.h"', "tools must not depend on tests"),
                ("src/roles/ingest/b.cpp", '"roles/edge/a.h"', "another role"),
                ("src/roles/ingest/b.cpp", '"../edge/a.h"', "relative to src"),
                ("src/channel/lease/b.h", '"base/net/a.h"', "no I/O"),
                ("src/channel/lease/b.h", "<sys/socket.h>", "no I/O"),
                ("src/other/b.cpp", "<vector>", "in no layer")):
            with self.subTest(source=source, include=include):
                status, output = check_source(source, include)
                self.assertEqual(status, 1)
                self.assertRegex(output, f"^{source}:.*{expected}")


if __name__ == "__main__":
    unittest.main()

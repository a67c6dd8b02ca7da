"""The scripts that could hide a failure from CI, each on a small project of its own."""

import json
import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


class ScriptTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_script(self, path: str, *arguments: str | Path) -> tuple[int, str]:
        result = subprocess.run([REPOSITORY / path, *arguments], capture_output=True, text=True,
                                env={**os.environ, "XDG_CACHE_HOME": str(self.directory / "cache")})
        return result.returncode, result.stdout + result.stderr


@unittest.skipUnless(shutil.which("clang-tidy-16"), "needs packages-development.txt")
class ClangTidyCacheTest(ScriptTest):
    def create_checkout(self, name: str, flags: str = "") -> Path:
        root = self.directory / name
        (root / "build").mkdir(parents=True)
        (root / ".clang-tidy").write_text(
            "{Checks: '-*,modernize-use-nullptr', WarningsAsErrors: '*', HeaderFilterRegex: '.*'}")
        (root / "inner.h").write_text("int* first = 0;  // NOLINT\n#ifdef SECOND\nint* second = 0;\n#endif\n")
        (root / "outer.h").write_text('#include "inner.h"\n')
        (root / "user.cpp").write_text('#include "outer.h"\n')
        (root / "other.cpp").write_text("typedef int Count;\n")
        (root / "build/compile_commands.json").write_text(json.dumps([
            {"directory": str(root / "build"), "file": str(path), "command": f"c++ {flags} -c {path}"}
            for path in root.glob("*.cpp")]))
        return root

    def expect_counts(self, root: Path, checked_count: int, failed_count: int) -> None:
        status, output = self.run_script("scripts/run_clang_tidy.py", root / "build", "--root", root)
        self.assertIn(f"{checked_count=} {failed_count=}", output)
        self.assertEqual(status, min(failed_count, 1))

    def setUp(self) -> None:
        super().setUp()
        self.root = self.create_checkout("first")
        self.expect_counts(self.root, checked_count=2, failed_count=0)

    def test_another_checkout_reuses_the_results(self) -> None:
        self.expect_counts(self.create_checkout("second"), checked_count=0, failed_count=0)

    def test_comment_in_an_indirect_include_fails_every_time(self) -> None:
        (self.root / "inner.h").write_text((self.root / "inner.h").read_text().replace("NOLINT", ""))
        for _ in range(2):
            self.expect_counts(self.root, checked_count=1, failed_count=1)

    def test_new_flag_checks_again(self) -> None:
        self.expect_counts(self.create_checkout("second", "-DSECOND"), checked_count=2, failed_count=1)

    def test_new_check_checks_again(self) -> None:
        (self.root / ".clang-tidy").write_text("{Checks: '-*,modernize-use-using', WarningsAsErrors: '*'}")
        self.expect_counts(self.root, checked_count=2, failed_count=1)

    def test_missing_include_fails(self) -> None:
        (self.root / "inner.h").unlink()
        self.expect_counts(self.root, checked_count=2, failed_count=1)


class RealTimeTestsTest(ScriptTest):
    def run_tests(self, *filters: str) -> tuple[int, str]:
        (self.directory / "CTestTestfile.cmake").write_text("""
            add_test(a.passes true)
            add_test(a.passes/fails sh -c "echo the cause; exit 1")
            add_test(a.skips sh -c "exit 77")
            set_tests_properties(a.skips PROPERTIES SKIP_RETURN_CODE 77)""")
        return self.run_script("scripts/run_real_time_tests.py", self.directory, *filters)

    def test_reports_each_outcome(self) -> None:
        status, output = self.run_tests()
        self.assertEqual(status, 1)
        self.assertIn("the cause", output)
        self.assertIn("1 passed, 1 failed, 1 skipped", output)

    def test_passes_without_the_failing_test(self) -> None:
        self.assertEqual(self.run_tests("--exclude-regex", "fails")[0], 0)

    def test_fails_if_no_test_is_selected(self) -> None:
        self.assertEqual(self.run_tests("--tests-regex", "none")[0], 1)


class KnownSeedsTest(ScriptTest):
    def test_accepts_only_few_failures_of_the_known_kinds(self) -> None:
        for summary, expected_status in (('9 seeds, 2 failed {"late": 1, "stall": 1}', 0),
                                         ('9 seeds, 3 failed {"stall": 3}', 1),
                                         ('9 seeds, 2 failed {"skipped_unit": 1, "stall": 1}', 1),
                                         ("Segmentation fault", 1)):
            status, _ = self.run_script("tests/known_issues/run_seeds.sh", "sh", "late|stall", "2", "-c",
                                        f"echo '{summary}'; exit 1")
            self.assertEqual(status, expected_status, summary)


if __name__ == "__main__":
    unittest.main()

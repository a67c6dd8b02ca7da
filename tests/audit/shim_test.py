"""Checks that the disk faults of shim.py take effect. Usage: shim_test.py PROGRAM"""

import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from shim import Shim, list_missing_effects

DISK_SIZE = 1 << 30
# os.pwrite calls pwrite64, which the nodes do not use and the shim does not replace.
WRITE_SCRIPT = """
import ctypes, os, sys
libc = ctypes.CDLL(None)
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
sys.exit(libc.pwrite(descriptor, bytes(4096), 4096, 0) != 4096 or libc.fdatasync(descriptor))
"""


class ShimTest(unittest.TestCase):
    def setUp(self) -> None:
        data_directory = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve() / "node"
        data_directory.mkdir()
        self.shim = Shim(Path(sys.argv[1]), data_directory, peer_port=0, can_lose_power=False)

    def write_block(self) -> int:
        """Returns the exit status of a process that writes and syncs under the shim."""
        command = [sys.executable, "-c", WRITE_SCRIPT, f"{self.shim.data_directory}/block"]
        return subprocess.run([*self.shim.command_prefix, *command], capture_output=True).returncode

    def test_a_full_disk_refuses_writes_until_it_is_freed(self) -> None:
        self.shim.limit_disk(DISK_SIZE, is_full=True)
        self.assertEqual(list_missing_effects([self.shim]), {"reduced_space"})
        self.assertNotEqual(self.write_block(), 0)
        self.assertEqual(self.shim.list_observed_effects(), {"reduced_space"})
        self.shim.limit_disk(DISK_SIZE)
        self.assertEqual(self.write_block(), 0)

    def test_a_slow_disk_delays_syncs(self) -> None:
        self.shim.limit_disk(DISK_SIZE, sync_duration_s=0.2, bytes_per_second=1 << 20)
        start_time = time.monotonic()
        self.assertEqual(self.write_block(), 0)
        self.assertGreaterEqual(time.monotonic() - start_time, 0.2)
        self.assertEqual(self.shim.list_observed_effects(), {"delayed_sync", "delayed_write"})
        self.assertEqual(list_missing_effects([self.shim]), set())


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])

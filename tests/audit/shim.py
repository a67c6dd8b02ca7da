"""Partitions and disk faults, through the fault shim. The layouts are those of tools/faults/*.h."""

import os
import shutil
import struct
from pathlib import Path

CONNECTED, ONE_WAY, TWO_WAY = range(3)
CONTROL_HEADER = struct.Struct("<4096s4096sH2xII")
# After the partition mode: the sync duration, the disk bandwidth, two unused limits of the network, the disk
# size and the disk quota.
DISK_FIELDS = struct.Struct("<qQ16x2Q")
DISK_FIELDS_OFFSET = CONTROL_HEADER.size + 4
# The shim counts what it does to the node. These counts follow the disk fields and the sync count.
EFFECTS = ("stalled_transfer", "delayed_sync", "delayed_write", "reduced_space")
EFFECT_COUNTS = struct.Struct(f"<{len(EFFECTS)}Q")
EFFECT_COUNTS_OFFSET = DISK_FIELDS_OFFSET + DISK_FIELDS.size + 8
# Sparse, and larger than the shim's ring of sync records.
CONTROL_FILE_SIZE = 1 << 30
UNDO_RANGE = struct.Struct("<3Q")
UNDO_HEADER = struct.Struct("<B7x4Q")
RESTORE_CONTENT, REMOVE_ENTRY, RENAME_ENTRY = range(3)


class Shim:
    def __init__(self, program: Path, data_directory: Path, peer_port: int, can_lose_power: bool) -> None:
        self.data_directory = data_directory
        self.expected_effects: set[str] = set()
        self.control_path = Path(f"{data_directory}.control")
        self.undo_directory = Path(f"{data_directory}.undo/0")
        self.undo_directory.mkdir(parents=True)
        self.control_path.write_bytes(CONTROL_HEADER.pack(
            bytes(data_directory), bytes(self.undo_directory.parent), peer_port, 0, can_lose_power))
        os.truncate(self.control_path, CONTROL_FILE_SIZE)
        # LD_PRELOAD is split at spaces, which the program's directory may contain.
        self.command_prefix = ["env", f"LD_LIBRARY_PATH={program.resolve().parent}",
                               "LD_PRELOAD=libtracksplit_fault_shim.so",
                               f"TRACKSPLIT_FAULT_CONTROL={self.control_path}"]

    def set_partition_mode(self, mode: int) -> None:
        self.expect_effects(stalled_transfer=mode != CONNECTED)
        with self.control_path.open("r+b") as control:
            os.pwrite(control.fileno(), bytes([mode]), CONTROL_HEADER.size)

    def limit_disk(self, size: int, is_full: bool = False, sync_duration_s: float = 0,
                   bytes_per_second: int = 0) -> None:
        """On a full disk, another program also takes whatever the node frees."""
        self.expect_effects(delayed_sync=sync_duration_s > 0, delayed_write=bytes_per_second > 0,
                            reduced_space=is_full)
        with self.control_path.open("r+b") as control:
            fields = DISK_FIELDS.pack(int(sync_duration_s * 1e6), bytes_per_second, size,
                                      1 if is_full else size)
            os.pwrite(control.fileno(), fields, DISK_FIELDS_OFFSET)

    def expect_effects(self, **is_expected: bool) -> None:
        self.expected_effects.update(effect for effect in is_expected if is_expected[effect])

    def list_observed_effects(self) -> set[str]:
        with self.control_path.open("rb") as control:
            fields = os.pread(control.fileno(), EFFECT_COUNTS.size, EFFECT_COUNTS_OFFSET)
        return {effect for effect, count in zip(EFFECTS, EFFECT_COUNTS.unpack(fields)) if count > 0}

    def clear_undo_logs(self) -> None:
        shutil.rmtree(self.undo_directory)
        self.undo_directory.mkdir()

    def drop_unsynced_changes(self) -> int:
        """Returns the number of reverted changes. The node must be down."""
        change_count = self.revert_changes(self.data_directory) if self.data_directory.exists() else 0
        self.clear_undo_logs()
        return change_count

    def read_undo_records(self, path: Path) -> list[tuple[int, int, int, Path, bytes]]:
        log_path = self.undo_directory / str(path.lstat().st_ino)
        log = log_path.read_bytes() if log_path.exists() else b""
        base, begin, end = UNDO_RANGE.unpack_from(log.ljust(UNDO_RANGE.size, b"\0"))
        body = log[UNDO_RANGE.size:][begin - base:end - base]
        records = []
        while body:
            kind, offset, file_size, path_size, data_size = UNDO_HEADER.unpack_from(body)
            body = body[UNDO_HEADER.size:]
            entry_path, data = Path(body[:path_size].decode()), body[path_size:path_size + data_size]
            records.append((kind, offset, file_size, entry_path, data))
            body = body[path_size + data_size:]
        return records

    def revert_changes(self, path: Path) -> int:
        records = self.read_undo_records(path)
        for kind, offset, file_size, entry_path, data in reversed(records):
            if kind == RESTORE_CONTENT:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), data, offset)
                    file.truncate(file_size)
            elif kind == REMOVE_ENTRY and entry_path.is_dir():
                shutil.rmtree(entry_path)
            elif kind == REMOVE_ENTRY:
                entry_path.unlink(missing_ok=True)
            elif os.path.exists(data):
                os.rename(data, entry_path)
        return len(records) + sum(map(self.revert_changes, list(path.iterdir()) if path.is_dir() else []))


def list_missing_effects(shims: list[Shim]) -> set[str]:
    """Returns the kinds of fault that were injected, but that no node noticed."""
    return ({effect for shim in shims for effect in shim.expected_effects}
            - {effect for shim in shims for effect in shim.list_observed_effects()})

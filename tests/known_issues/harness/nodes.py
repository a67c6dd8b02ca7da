"""A cluster of unchanged tracksplit processes in the caller's network namespace, and faults against them."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

from shim import Shim

FIRST_GROUP_ID = 50000
COORDINATORS = ",".join(f"127.0.{slot}.1:7000" for slot in (1, 2, 3))
DEFAULT_COUNTS = dict(merger=5, video=3, audio=3, ingest=2, edge=3)


class Node:
    """`slot` selects the node's address 127.0.SLOT.1, and the group id by which nftables marks its
    sockets."""

    def __init__(self, cluster, role, index, slot):
        self.cluster, self.role, self.index, self.slot = cluster, role, index, slot
        self.host = f"127.0.{slot}.1"
        self.generation = -1
        self.process = None
        self.is_exit_expected = False
        self.is_faulty = False
        self.assign_new_identity()

    def assign_new_identity(self):
        self.generation += 1
        self.name = f"{self.role}-{self.index}" + (f"r{self.generation}" if self.generation else "")
        self.data_directory = self.cluster.directory / "data" / self.name
        self.shim = None
        if self.role == "merger" and self.cluster.uses_shim:
            self.shim = Shim(self.cluster.program, self.data_directory, 7000 + self.generation, True)
        self.slowdown_path = self.cluster.directory / "data" / f"{self.name}.slowdown"
        self.slowdown_path.write_bytes(struct.pack("<dQ", 1, 0))

    def start_process(self):
        cluster = self.cluster
        flags = {
            "coordinator": [
                "coordinator",
                f"--etcd-client-listen={self.host}:7101",
                f"--etcd-peer-listen={self.host}:7102",
                f"--admin-listen={self.host}:7103",
            ],
            "merger": ["merger", f"--machine={self.name}"],
            "video": ["processor", "--pool=video", "--cores=1"],
            "audio": ["processor", "--pool=audio", "--cores=1"],
            "ingest": ["ingest", f"--client-listen={self.host}:7410"],
            "edge": ["edge", f"--client-listen={self.host}:7420", f"--http-listen={self.host}:7430"],
        }
        command = [
            "setpriv",
            "--pdeathsig=KILL",
            f"--regid={FIRST_GROUP_ID + self.slot}",
            "--clear-groups",
            *(self.shim.command_prefix if self.shim else []),
            str(cluster.program),
            *flags[self.role],
            *cluster.extra_flags.get(self.role, []),
            f"--name={self.name}",
            f"--zone=zone-{self.index % cluster.zone_count}",
            f"--config={cluster.directory}/config.toml",
            f"--listen={self.host}:{7000 + self.generation}",
            f"--coordinators={COORDINATORS}",
            f"--metrics-listen={self.host}:7200",
            f"--data-directory={self.data_directory}",
        ]
        with (cluster.directory / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen(
                command,
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                env={**os.environ, "TRACKSPLIT_SYNTHETIC_SLOWDOWN_FILE": str(self.slowdown_path)},
            )
        self.is_exit_expected = False

    def send_signal(self, signal_number):
        if self.process:
            try:
                os.killpg(self.process.pid, signal_number)
            except ProcessLookupError:
                pass

    async def kill_process(self):
        self.is_exit_expected = True
        self.send_signal(signal.SIGKILL)
        await self.wait_for_exit(30)

    async def wait_for_exit(self, timeout_s):
        deadline = time.monotonic() + timeout_s
        while self.process.poll() is None and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        return self.process.returncode

    def set_slowdown(self, factor):
        with self.slowdown_path.open("r+b") as file:
            file.write(struct.pack("<d", factor))

    def erase_data(self):
        shutil.rmtree(self.data_directory, ignore_errors=True)
        if self.shim:
            self.shim.clear_undo_logs()

    def prune_undo_logs(self):
        """The shim keeps the undo logs of files that were removed long ago, which would fill the disk."""
        if self.shim:
            with contextlib.suppress(OSError):
                inodes = {
                    str(path.lstat().st_ino)
                    for path in [self.data_directory, *self.data_directory.rglob("*")]
                }
                for path in self.shim.undo_directory.iterdir():
                    if (
                        path.name.isdigit()
                        and path.name not in inodes
                        and time.time() - path.stat().st_mtime > 15
                    ):
                        path.unlink()

    def get_resource_usage(self):
        """Returns (anonymous resident MiB, descriptor count, CPU seconds)."""
        base = Path(f"/proc/{self.process.pid}")
        status = dict(line.split(":", 1) for line in (base / "status").read_text().splitlines())
        fields = (base / "stat").read_text().rsplit(")", 1)[1].split()
        return (
            int(status["RssAnon"].split()[0]) // 1024,
            len(os.listdir(base / "fd")),
            (int(fields[11]) + int(fields[12])) / 100,
        )


async def run_command(program, *arguments):
    """Returns (exit status, output) of an operator's command."""
    process = await asyncio.create_subprocess_exec(
        str(program),
        *arguments,
        f"--coordinators={COORDINATORS}",
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    output, _ = await process.communicate()
    return process.returncode, output.decode().strip()


class Cluster:
    def __init__(
        self, program, directory, config, counts=None, extra_flags=None, zone_count=3, uses_shim=True
    ):
        self.program, self.directory = Path(program).resolve(), Path(directory)
        self.extra_flags, self.zone_count, self.uses_shim = extra_flags or {}, zone_count, uses_shim
        (self.directory / "data").mkdir(parents=True, exist_ok=True)
        (self.directory / "config.toml").write_text(config)
        self.nodes = []
        for role, count in {"coordinator": 3, **DEFAULT_COUNTS, **(counts or {})}.items():
            for index in range(count):
                self.nodes.append(Node(self, role, index, len(self.nodes) + 1))
        self.drop_rules = {}

    def list_nodes(self, role):
        return [node for node in self.nodes if node.role == role]

    def find_node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def list_addresses(self, role):
        return [f"{node.host}:{7410 if role == 'ingest' else 7420}" for node in self.list_nodes(role)]

    async def query_json(self, *arguments):
        status, output = await run_command(self.program, *arguments, "--json")
        return json.loads(output) if status == 0 else None

    async def start_nodes(self):
        if any(
            line.split()[1] != b"lo" for line in subprocess.check_output(["ip", "-o", "address"]).splitlines()
        ):
            raise RuntimeError("expected a private network namespace: run under `unshare -n`")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        marks = "\n".join(
            f"ct state new meta skgid {FIRST_GROUP_ID + node.slot} ct mark set {node.slot}"
            for node in self.nodes
        )
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            input=(
                "table ip faults {}\ndelete table ip faults\n"
                f"table ip faults {{\nchain marks {{ type filter hook output priority 0;\n{marks}\n}}\n"
                "chain drops { type filter hook input priority 0; }\n}\n"
            ).encode(),
        )
        for node in self.nodes:
            node.start_process()
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            listing = await self.query_json("node", "list")
            if listing and sum(entry["state"] == "up" for entry in listing["nodes"]) >= len(self.nodes) - 3:
                return await asyncio.sleep(1.5)
            await asyncio.sleep(0.3)
        raise RuntimeError(f"the cluster did not form within 40 s: {listing}")

    def set_drop_rules(self, key, directed_pairs, loss_percent=100):
        """Drops packets from sender to receiver for each pair of nodes. `None` stands for all clients."""
        self.drop_rules[key] = (directed_pairs, loss_percent)
        lines = ["flush chain ip faults drops"]
        for pairs, percent in self.drop_rules.values():
            action = "drop" if percent == 100 else f"numgen random mod 100 < {percent} drop"
            original = {f"{a.slot if a else 0} . {b.host}" for a, b in pairs if b}
            reply = {f"{b.slot if b else 0} . {a.host}" for a, b in pairs if a}
            for direction, field, elements in (("original", "daddr", original), ("reply", "saddr", reply)):
                if elements:
                    lines.append(
                        f"add rule ip faults drops ct direction {direction} ct mark . ip {field} "
                        f"{{ {', '.join(elements)} }} {action}"
                    )
        if not directed_pairs:
            del self.drop_rules[key]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines).encode() + b"\n", check=True)

    def stop_nodes(self):
        for node in self.nodes:
            node.is_exit_expected = True
            node.send_signal(signal.SIGKILL)
        for node in self.nodes:
            if node.process:
                node.process.wait()
        shutil.rmtree(self.directory / "data", ignore_errors=True)

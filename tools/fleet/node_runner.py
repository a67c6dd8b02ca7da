"""Runs a node and its replacements. A replaced node goes silent, and an empty one starts 10 s later."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

from fleet_plan import LINGER_S, NODE_START_S, ZONE_COUNT, FleetPlan, NodeSlot

REPLACEMENT_DELAY_S = 10
COORDINATOR_PAUSE_S = 5
ROLE_ARGUMENTS = {
    "coordinator": "coordinator --etcd-client-listen 0.0.0.0:7401 --etcd-peer-listen 0.0.0.0:7402"
    " --admin-listen 0.0.0.0:7081",
    "ingest": "ingest --client-listen 0.0.0.0:{client_port}",
    "merger": "merger --machine {machine_index}",
    "video": "processor --pool video --cores 2",
    "audio": "processor --pool audio --cores 2",
    "edge": "edge --client-listen 0.0.0.0:{client_port}",
}


class NodeRunner:
    def __init__(
        self, plan: FleetPlan, slot: NodeSlot, work_directory: Path, process_ids: dict[str, int]
    ) -> None:
        self.plan = plan
        self.slot = slot
        self.work_directory = work_directory
        self.process_ids = process_ids
        self.host = plan.get_host(plan.options.index)
        self.peer_port = 8000 + slot.slot_index
        self.client_port = 9000 + slot.slot_index
        self.is_paused = False
        self.faults: list[dict[str, Any]] = []
        self.errors: list[str] = []
        self.audit_results: list[Any] = []
        self.final_status: Any = None

    def run(self) -> None:
        self.plan.sleep_until(NODE_START_S)
        failure_times = self.plan.list_failure_times(self.slot)
        for generation in range(len(failure_times) + 1):
            with contextlib.ExitStack() as stack:
                node = self.start_node(generation, stack)
                if generation < len(failure_times):
                    self.plan.sleep_until(failure_times[generation])
                    self.pause_node(node, "replaced", REPLACEMENT_DELAY_S)
                else:
                    self.run_to_end(node)

    def start_node(self, generation: int, stack: contextlib.ExitStack) -> subprocess.Popen[bytes]:
        """Leaves the node's end and the deletion of its data to `stack`."""
        options, role = self.plan.options, self.slot.role
        # A coordinator's replacement must have the same name and address.
        generation = 0 if role == "coordinator" else generation
        name = f"{self.slot.get_name()}-{generation}"
        self.peer_port = 8000 + self.slot.slot_index + 100 * generation
        data_directory = self.work_directory / name
        stack.callback(shutil.rmtree, data_directory, ignore_errors=True)
        is_traced = options.audit and role == "merger"
        launcher = self.start_trace(name, data_directory, stack) if is_traced else [options.program]
        has_browsers = any(group.get("browser") for group in self.plan.scenario.get("viewers", []))
        with open(self.work_directory / f"{self.slot.get_name()}.log", "a") as log_file:
            node = subprocess.Popen(
                [
                    *launcher,
                    *ROLE_ARGUMENTS[role]
                    .format(client_port=self.client_port, machine_index=options.index)
                    .split(),
                    *(
                        [f"--http-listen=0.0.0.0:{self.client_port + 100}"]
                        if role == "edge" and has_browsers
                        else []
                    ),
                    *(
                        ["--credentials", options.credentials / role]
                        if options.credentials
                        else ["--insecure"]
                    ),
                    "--name",
                    name,
                    "--zone",
                    f"zone-{options.index % ZONE_COUNT}",
                    "--listen",
                    f"0.0.0.0:{self.peer_port}",
                    "--advertise-host",
                    self.host,
                    "--coordinators",
                    self.plan.coordinators,
                    "--data-directory",
                    data_directory,
                    "--config",
                    self.work_directory / "nodes.toml",
                ],
                stdout=log_file,
                stderr=log_file,
                process_group=0,
            )
        stack.callback(self.kill_node, name, node)
        self.process_ids[name] = node.pid
        return node

    def start_trace(self, name: str, data_directory: Path, stack: contextlib.ExitStack) -> list[str]:
        """Returns the command that starts the merger."""
        tracer = subprocess.Popen(
            [
                self.plan.options.program,
                "bench-trace",
                "--name",
                name,
                "--data-directory",
                data_directory,
                "--trace-directory",
                self.work_directory / "traces",
                f"--trace-partition-count={self.plan.load_machine_count}",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert tracer.stdout is not None
        stack.callback(lambda: self.audit_results.append(json.loads(tracer.communicate()[0])))
        self.process_ids[f"audit-{name}"] = tracer.pid
        return list(json.loads(tracer.stdout.readline()))

    def kill_node(self, name: str, node: subprocess.Popen[bytes]) -> None:
        if node.poll() is not None:
            self.errors.append(f"{name} exited with status {node.returncode}")
        with contextlib.suppress(ProcessLookupError):
            os.killpg(node.pid, signal.SIGKILL)
        node.wait()

    def pause_node(self, node: subprocess.Popen[bytes], action: str, duration_s: float) -> None:
        self.is_paused = True
        os.killpg(node.pid, signal.SIGSTOP)
        start_s = self.plan.get_time()
        self.faults.append({"node": self.slot.get_name(), "action": action, "time_s": round(start_s, 2)})
        self.plan.sleep_until(start_s + duration_s)
        self.is_paused = False

    def run_to_end(self, node: subprocess.Popen[bytes]) -> None:
        pause_s = self.plan.options.pause_coordinator
        if pause_s is not None and self.slot.role == "coordinator":
            # Asked ahead, so that the successor does not find itself active too.
            self.plan.sleep_until(pause_s - 2)
            if (self.query_status() or {}).get("is_leader"):
                self.plan.sleep_until(pause_s)
                self.pause_node(node, "paused", COORDINATOR_PAUSE_S)
                os.killpg(node.pid, signal.SIGCONT)
        self.plan.sleep_until(self.plan.duration_s + 3)
        self.final_status = self.query_status()
        self.plan.sleep_until(self.plan.duration_s + LINGER_S)

    def query_status(self) -> Any:
        address = f"{self.host}:{self.peer_port}"
        return json.loads(subprocess.check_output([*self.plan.get_status_command(), address]))[0]

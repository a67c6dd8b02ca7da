"""Starts real tracksplit nodes on loopback for the reproduction scripts in this directory."""

import argparse
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path


class SetupError(Exception):
    pass


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns the first true result of predicate, or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_s)
    return None


def send_http_request(port, method, path, body=None, timeout_s=5, headers=None, tls_context=None):
    """Returns (status, body); status is 0 if the connection fails."""
    connection = (
        http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout_s, context=tls_context)
        if tls_context
        else http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    )
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error).encode()
    finally:
        connection.close()


class Node:
    def __init__(self, name, command, directory, environment):
        self.name = name
        self.command = command
        self.data_directory = directory / name
        self.log_path = directory / f"{name}.log"
        self.environment = environment
        self.process = None
        self.ports = {}

    def start_process(self):
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *self.command],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                env=self.environment,
            )

    def kill_process(self):
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
        if self.process:
            self.process.wait()

    def read_log(self):
        return self.log_path.read_text(errors="replace")


class Cluster:
    def __init__(self, program, config="", host="127.0.0.1"):
        self.program = str(Path(program).resolve())
        self.directory = Path(tempfile.mkdtemp(prefix="tracksplit-"))
        self.config_path = self.directory / "config.toml"
        self.config_path.write_text("[storage]\nsegment_size_mib = 1\n" if "[storage]" not in config else "")
        with self.config_path.open("a") as config_file:
            config_file.write(config)
        self.host = host
        self.credentials_directory = None
        self.tls_context = None
        self.reservations = []
        self.nodes = []
        self.environment = {
            name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
        }
        self.coordinator_addresses = [f"{host}:{self.reserve_port()}" for _ in range(3)]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill_process()
        if output_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(output_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, output_directory)
            for path in self.directory.glob("*/etcd.log"):
                shutil.copy(path, Path(output_directory) / f"{path.parent.name}.etcd.log")
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_credentials(self, *flags):
        """Nodes that are added afterwards use the subdirectory of their role."""
        self.credentials_directory = self.directory / "credentials"
        subprocess.run(
            [
                self.program,
                "credentials",
                f"--authority={self.directory / 'authority'}",
                f"--output={self.credentials_directory}",
                *flags,
            ],
            check=True,
            capture_output=True,
        )
        self.tls_context = ssl.create_default_context(cafile=self.credentials_directory / "ca.crt")

    def list_credentials_flags(self, role_directory=""):
        return (
            [f"--credentials={self.credentials_directory / role_directory}"]
            if self.credentials_directory
            else []
        )

    def issue_token(self, *arguments):
        return subprocess.check_output(
            [self.program, "token", *arguments, *self.list_credentials_flags()], text=True
        ).strip()

    def reserve_port(self):
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        self.reservations.append(reservation)
        return reservation.getsockname()[1]

    def add_process(self, name, command):
        node = Node(name, command, self.directory, dict(self.environment))
        self.nodes.append(node)
        return node

    def add_node(self, name, role, *flags, address=None, port_flags=()):
        ports = {flag: self.reserve_port() for flag in (*port_flags, "metrics-listen")}
        node = self.add_process(
            name,
            [
                self.program,
                role,
                "--name",
                name,
                "--zone",
                f"zone-{name[-1]}",
                "--config",
                str(self.config_path),
                "--data-directory",
                str(self.directory / name),
                "--coordinators",
                ",".join(self.coordinator_addresses),
                "--listen",
                address or f"{self.host}:{self.reserve_port()}",
                *(f"--{flag}=127.0.0.1:{port}" for flag, port in ports.items()),
                *self.list_credentials_flags(name.partition("-")[0]),
                *flags,
            ],
        )
        node.ports = ports
        return node

    def add_coordinators(self, *flags):
        has_external_etcd = any(flag.startswith("--etcd-endpoints") for flag in flags)
        etcd_flags = () if has_external_etcd else ("etcd-client-listen", "etcd-peer-listen")
        self.coordinators = [
            self.add_node(
                f"coordinator-{index}",
                "coordinator",
                *flags,
                address=address,
                port_flags=("admin-listen", *etcd_flags),
            )
            for index, address in enumerate(self.coordinator_addresses)
        ]
        return self.coordinators

    def add_data_nodes(self, *flags, merger_count=3):
        self.mergers = [self.add_node(f"merger-{index}", "merger", *flags) for index in range(merger_count)]
        self.processors = [
            self.add_node(f"{pool}-{index}", "processor", f"--pool={pool}", "--cores=2", *flags)
            for pool in ("video", "audio")
            for index in range(2)
        ]
        self.ingest = self.add_node("ingest-0", "ingest", *flags, port_flags=("client-listen", "rtmp-listen"))
        self.edge = self.add_node("edge-0", "edge", *flags, port_flags=("client-listen", "http-listen"))
        return [*self.mergers, *self.processors, self.ingest, self.edge]

    def run_command(self, *arguments, timeout_s=30):
        return subprocess.run(
            [
                self.program,
                *arguments,
                "--coordinators",
                ",".join(self.coordinator_addresses),
                *self.list_credentials_flags(),
            ],
            capture_output=True,
            text=True,
            timeout=timeout_s,
            env=self.environment,
        )

    def query_json(self, *arguments):
        result = self.run_command(*arguments, "--json")
        return json.loads(result.stdout) if result.returncode == 0 else None

    def find_active_coordinator(self):
        for node in self.coordinators:
            _, body = send_http_request(
                node.ports["metrics-listen"], "GET", "/metrics", timeout_s=2, tls_context=self.tls_context
            )
            for line in body.decode(errors="replace").splitlines():
                if line.startswith("tracksplit_active_coordinator") and float(line.split()[-1]) == 1:
                    return node
        return None

    def wait_for_coordinators(self, timeout_s=60):
        def are_ready():
            status = self.query_json("status")
            return status and all(entry["state"] in ("active", "standby") for entry in status["coordinators"])

        if not wait_until(are_ready, timeout_s, 0.3):
            raise SetupError(f"the coordinators are not ready after timeout_s={timeout_s}")

    def wait_for_nodes(self, node_count, timeout_s=60):
        def are_up():
            status = self.query_json("status")
            return status and sum(entry["state"] == "up" for entry in status["nodes"]) >= node_count

        if not wait_until(are_up, timeout_s, 0.3):
            raise SetupError(f"fewer than node_count={node_count} nodes are up after timeout_s={timeout_s}")

    def start_publisher(self, channel, *flags):
        node = self.add_process(
            f"publisher-{len(self.nodes)}",
            [
                self.program,
                "publish",
                channel,
                "--ingests",
                f"127.0.0.1:{self.ingest.ports['client-listen']}",
                "--pipeline=synthetic",
                "--video-kbps=200",
                *flags,
            ],
        )
        node.start_process()
        return node

    def start_viewer(self, channel, *flags):
        node = self.add_process(
            f"viewer-{len(self.nodes)}",
            [
                self.program,
                "watch",
                channel,
                "--edges",
                f"127.0.0.1:{self.edge.ports['client-listen']}",
                "--languages=es",
                "--json",
                "--wait",
                *flags,
            ],
        )
        node.start_process()
        return node


def run_script(run_case, add_arguments=None):
    """run_case(arguments) returns (is_correct, summary)."""
    parser = argparse.ArgumentParser()
    parser.add_argument("program")
    parser.add_argument("--control", action="store_true")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    try:
        is_correct, summary = run_case(arguments)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)

"""Every new link between nodes waits for a fresh DNS lookup, so a silent name server stalls failovers.

Nodes advertise host names, as in deploy/examples/cluster.env. resolv.conf lists two name servers. The
first one stops answering, and then two of the channel's mergers are killed. --control keeps both name
servers running. The script enters its own mount namespace to supply resolv.conf, so it needs root or a
user namespace. """

import json
import os
import socket
import struct
import subprocess
import sys
import threading
import time

from local_cluster import Cluster, SetupError, run_script, wait_until

NAME_SERVER_HOSTS = ("127.0.0.53", "127.0.0.54")
DOMAIN = "tracksplit.test"


class NameServer:
    """Answers every A query with 127.0.0.1 and a TTL of one hour, and every other query with no record."""

    def __init__(self, host):
        self.is_answering = True
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((host, 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self):
        while True:
            query, client = self.socket.recvfrom(512)
            question = query[12:query.index(b"\0", 12) + 5]
            is_address_query = question[-4:-2] == b"\0\1"
            record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 3600, 4, 127, 0, 0, 1) if is_address_query else b""
            if self.is_answering:
                self.socket.sendto(
                    query[:2] + struct.pack(">5H", 0x8580, 1, is_address_query, 0, 0) + question + record,
                    client,
                )


def read_reports(viewer):
    return [
        json.loads(line)
        for line in viewer.read_log().splitlines()
        if line.startswith("{") and line.endswith("}")
    ]


def run_case(arguments):
    name_servers = [NameServer(host) for host in NAME_SERVER_HOSTS]
    with Cluster(arguments.program) as cluster:
        resolver_config = cluster.directory / "resolv.conf"
        resolver_config.write_text("".join(f"nameserver {host}\n" for host in NAME_SERVER_HOSTS))
        subprocess.run(["mount", "--bind", resolver_config, "/etc/resolv.conf"], check=True)
        data_nodes = cluster.add_data_nodes(merger_count=arguments.merger_count)
        coordinators = cluster.add_coordinators()
        named_addresses = ",".join(
            address.replace("127.0.0.1", f"{node.name}.{DOMAIN}")
            for node, address in zip(coordinators, cluster.coordinator_addresses)
        )
        for node in coordinators + data_nodes:
            node.command[node.command.index("--coordinators") + 1] = named_addresses
            node.command.append(f"--advertise-host={node.name}.{DOMAIN}")
            node.start_process()
        cluster.wait_for_nodes(len(data_nodes))
        cluster.wait_for_coordinators()
        cluster.start_publisher("news", "--languages=es")
        viewer = cluster.start_viewer("news")
        if not wait_until(lambda: len(read_reports(viewer)) >= 15, 50):
            raise SetupError("the viewer gets no output")
        name_servers[0].is_answering = arguments.control
        time.sleep(3)
        channel = cluster.query_json("channel", "list")["channels"][0]
        first_report_index = len(read_reports(viewer))
        names = {
            "leader": [channel["leader"]],
            "two-mergers": [
                channel["leader"],
                next(name for name in channel["replicas"] if name != channel["leader"]),
            ],
        }
        for node in cluster.mergers:
            if node.name in names[arguments.fault]:
                node.kill_process()
        time.sleep(25)
        reports = read_reports(viewer)[first_report_index:]
        max_gap_ms = max(report["gap_ms"] for report in reports)
        fallback_count = sum(report["fallback_count"] for report in reports)
        incarnation_count = len({report["incarnation"] for report in reports} | {channel["incarnation"]})
        return (
            max_gap_ms <= 2000,
            (
                f"expected: max_gap_ms <= 2000 after fault={arguments.fault}; actual: "
                f"max_gap_ms={max_gap_ms:.0f} fallback_count={fallback_count} "
                f"incarnation_count={incarnation_count}"
            ),
        )


def add_arguments(parser):
    parser.add_argument("--fault", choices=["leader", "two-mergers"], default="two-mergers")
    parser.add_argument("--merger-count", type=int, default=5)


if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )
run_script(run_case, add_arguments)

#!/usr/bin/env python3
"""Counts the connections of native viewers that share a link which is too slow for them. It needs root."""

import argparse
import json
import subprocess
import sys
import time
from contextlib import closing

from figures import missed_steps, report_figures
from local_cluster import LocalCluster
from lossy_link import LossyLink, enter_network_namespace

LANGUAGES = ("es", "fr", "de", "ja")


def measure_link(options: argparse.Namespace, edges: list[str], link: LossyLink, kbps: int) -> None:
    link.rate_bps.value = 1000 * kbps
    link.connection_count.value = 0
    output = subprocess.check_output(
        [options.program, "watch", "news", "--json", f"--edges={','.join(edges)}",
         f"--languages={','.join(LANGUAGES)}", f"--duration-s={options.duration_s}"], text=True)
    byte_count = sum(json.loads(line)["byte_count"] for line in output.splitlines())
    figures = {"connection_count": link.connection_count.value,
               "received_kbps": round(8 * byte_count / options.duration_s / 1000)}
    # The edge closes each viewer once, when that falls out of its cache.
    report_figures(f"{kbps} kbit/s", figures, {"connection_count": 2 * len(LANGUAGES)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/tracksplit")
    parser.add_argument("--kbps", type=int, nargs="+", default=(8000, 4000, 1000),
                        help="the viewers need 11,000")
    parser.add_argument("--duration-s", type=float, default=20, help="on each link")
    options = parser.parse_args()
    enter_network_namespace()
    with closing(LocalCluster(options.program, "--edges=2")) as cluster:
        edges = cluster.list_client_addresses("edge")
        ingests = ",".join(cluster.list_client_addresses("ingest"))
        with (closing(LossyLink((int(edge.split(":")[1]) for edge in edges), 0.04, 0)) as link,
              subprocess.Popen([options.program, "publish", "news", f"--ingests={ingests}"],
                               stdout=subprocess.DEVNULL) as publisher):
            try:
                for kbps in options.kbps:
                    time.sleep(3)
                    measure_link(options, edges, link, kbps)
            finally:
                publisher.kill()
    sys.exit(1 if missed_steps else 0)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures what one edge with TLS serves on a given number of cores.

The edge is pinned to the first cores, and everything else to the others. `wrk` saturates its HTTP port with
handshakes, and with the mix of playlists and parts that a low-latency viewer requests. With
--browser-viewer-count, `tracksplit bench` measures the delay of that many browser-protocol viewers instead.
"""

import argparse
import json
import os
import re
import ssl
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from measure_viewers import WARMUP_S, measure_used_cores, publish_clip, start_cluster, start_process

DURATION_S = 4
CONNECTIONS_PER_PROCESS = 16
REQUEST_SCRIPT = """
local requests, index = {}, 0
function init(paths) for i, path in ipairs(paths) do requests[i] = wrk.format(nil, path) end end
function request() index = index % #requests + 1; return requests[index] end
"""
# The key exchange and cipher that browsers offer, whatever the system prefers.
OPENSSL_CONFIG = """
openssl_conf = main
[main]
ssl_conf = ssl
[ssl]
system_default = client
[client]
Groups = X25519
Ciphersuites = TLS_AES_128_GCM_SHA256
"""
SCENARIO_WARMUP_S = 11
SCENARIO_FORMAT = """
name = "scaling"
seed = 1
duration_s = 17
warmup_s = {}
cluster.edges = 1
channels = [{{count = 8}}]
viewers = [{{count = {}, browser = true, start_s = 2.5, ramp_s = 7}}]
"""


def read_output(*arguments: str) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def create_credentials(program: str, directory: Path) -> None:
    read_output(program, "credentials", f"--authority={directory}/authority",
                f"--output={directory}/credentials", "--hosts=127.0.0.1")


def pin_threads(process_id: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{process_id}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)


def measure_request_rate(edge_id: int, directory: Path, arguments: list[str],
                         process_count: int) -> dict[str, float]:
    # One thread per process, because OpenSSL's locks would limit the client.
    with ExitStack() as stack:
        (directory / "openssl.cnf").write_text(OPENSSL_CONFIG)
        command = ["env", f"OPENSSL_CONF={directory}/openssl.cnf",
                   "wrk", "-t1", f"-c{CONNECTIONS_PER_PROCESS}", f"-d{DURATION_S}", *arguments]
        clients = [start_process(stack, command) for _ in range(process_count)]
        used_cores = measure_used_cores(edge_id, DURATION_S)
        text = "".join(client.communicate()[0] for client in clients)
    if "Non-2xx" in text:
        raise RuntimeError(f"the edge refused requests: {text}")
    rate = sum(map(float, re.findall(r"Requests/sec: +(\S+)", text)))
    return {"per_s": round(rate), "edge_cores": round(used_cores, 2)}


def measure_handshake_rate(edge_id: int, directory: Path, address: str,
                           process_count: int) -> dict[str, float]:
    arguments = ["-H", "Connection: close", f"https://{address}/"]
    return measure_request_rate(edge_id, directory, arguments, process_count)


def list_request_paths(origin: str, query: str, context: ssl.SSLContext) -> list[str]:
    """Returns the playlist and the latest part of the video, one language and the captions."""
    def fetch_text(path: str) -> str:
        with urllib.request.urlopen(origin + path, context=context) as response:
            return str(response.read().decode())

    index = fetch_text("/live/news/index.m3u8" + query)
    paths = []
    for rendition in ("video", "audio", "captions"):
        directory = "/live/news/" + re.findall(rf"\d+/{rendition}[^/]*/", index)[0]
        paths.append(directory + "playlist.m3u8" + query)
        part_names = re.findall(r'EXT-X-PART:DURATION=0.2.*URI="([^"]+)', fetch_text(paths[-1]))
        paths.append(directory + part_names[-1])
    return paths


def measure_http(stack: ExitStack, program: str, directory: Path, cores: list[int],
                 uses_tokens: bool) -> dict[str, object]:
    credentials = f"--credentials={directory}/credentials"
    edge_id, rtmp_address, http_address = start_cluster(
        stack, program, [credentials, f"--config={directory}/config.toml"])
    pin_threads(edge_id, cores)
    publish_token, playback_token = (
        read_output(program, "token", scope, "news", credentials) for scope in ("publish", "playback"))
    publish_clip(stack, [f"rtmp://{rtmp_address}/live/news?token={publish_token}"])
    origin = f"https://{http_address}"
    process_count = len(os.sched_getaffinity(0)) * 7 // 8
    handshakes = measure_handshake_rate(edge_id, directory, http_address, process_count)
    time.sleep(WARMUP_S)
    paths = list_request_paths(origin, f"?token={playback_token}" if uses_tokens else "",
                               ssl.create_default_context(cafile=directory / "credentials/ca.crt"))
    (directory / "requests.lua").write_text(REQUEST_SCRIPT)
    requests = measure_request_rate(
        edge_id, directory, ["-s", f"{directory}/requests.lua", origin, "--", *paths], process_count)
    return {"handshakes": handshakes, "hls_requests": requests}


def measure_browser_viewers(stack: ExitStack, program: str, directory: Path, cores: list[int],
                            viewer_count: int, adds_handshakes: bool) -> dict[str, object]:
    (directory / "scenario.toml").write_text(SCENARIO_FORMAT.format(SCENARIO_WARMUP_S, viewer_count))
    bench = start_process(stack, [
        program, "bench", f"{directory}/scenario.toml", f"--credentials={directory}/credentials",
        f"--node-config={directory}/config.toml"])
    assert bench.stdout and "nodes are ready" in bench.stdout.readline()
    edge_id = int(read_output("pgrep", "--parent", str(bench.pid), "--full", "name edge-0"))
    pin_threads(edge_id, cores)
    result: dict[str, object] = {}
    if adds_handshakes:
        address = re.findall(r"--http-listen\0([^\0]+)", Path(f"/proc/{edge_id}/cmdline").read_text())[0]
        time.sleep(SCENARIO_WARMUP_S + 1)
        result["handshakes"] = measure_handshake_rate(edge_id, directory, address, 3 * len(cores))
    verdict = bench.stdout.read().splitlines()[-1]
    figures = re.findall(r"(violation_count|peak_viewer\w+|added\w+|viewers_per_core)=(\S+)", verdict)
    return result | {name: float(value) for name, value in figures}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the tracksplit executable")
    parser.add_argument("--core-count", type=int, default=1)
    parser.add_argument("--tokens", action="store_true", help="require playback tokens for HLS")
    parser.add_argument("--browser-viewer-count", type=int)
    parser.add_argument("--handshakes", action="store_true",
                        help="saturate the edge with handshakes while the browser viewers watch")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    edge_cores = cores[:options.core_count]
    # An even count keeps the clients off the edge's sibling hardware thread.
    os.sched_setaffinity(0, cores[options.core_count + options.core_count % 2:])

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        create_credentials(options.program, directory)
        (directory / "config.toml").write_text(
            f"[edge]\nwrite_thread_count = {options.core_count}\n"
            f"request_thread_count = {options.core_count}\n"
            f"[security]\nrequire_playback_tokens = {json.dumps(options.tokens)}\n")
        arguments = (stack, options.program, directory, edge_cores)
        result = (measure_browser_viewers(*arguments, options.browser_viewer_count, options.handshakes)
                  if options.browser_viewer_count else measure_http(*arguments, options.tokens))
    print(json.dumps({"core_count": options.core_count} | result))


if __name__ == "__main__":
    main()

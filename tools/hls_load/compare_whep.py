#!/usr/bin/env python3
"""Loads one core of an edge, and then one of MediaMTX, with more and more encrypted viewers of the same clip.

It needs Debian's golang-go and golang-github-pion-webrtc.v3-dev. MediaMTX sends only the video over WHEP,
because WebRTC does not carry AAC.
"""

import argparse
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from measure_scaling import create_credentials, pin_threads, read_output
from measure_viewers import WARMUP_S, publish_clip, start_cluster, start_process


def build_viewers(directory: Path) -> Path:
    # Go resolves the versioned import paths of Debian's packages only for a module inside GOPATH.
    source_directory = directory / "src/peer_viewers"
    source_directory.mkdir(parents=True)
    (source_directory / "go.mod").write_text("module peer_viewers\ngo 1.19\n")
    shutil.copy(Path(__file__).with_name("peer_viewers.go"), source_directory)
    variables = {"GO111MODULE": "off", "GOPATH": f"{directory}:/usr/share/gocode", "CGO_ENABLED": "0"}
    subprocess.run(["go", "build"], cwd=source_directory, env=os.environ | variables, check=True)
    return source_directory / "peer_viewers"


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def start_edge(stack: ExitStack, program: str, directory: Path, core: int) -> tuple[int, str]:
    """Returns the server's process id and the viewers' URL."""
    credentials = f"--credentials={directory}/credentials"
    (directory / "config.toml").write_text("[edge]\nwrite_thread_count = 1\nrequest_thread_count = 1\n")
    edge_id, rtmp_address, http_address = start_cluster(
        stack, program, [credentials, f"--config={directory}/config.toml"])
    pin_threads(edge_id, [core])
    publish_token, playback_token = (
        read_output(program, "token", scope, "news", credentials) for scope in ("publish", "playback"))
    publish_clip(stack, [f"rtmp://{rtmp_address}/live/news?token={publish_token}"])
    return edge_id, f"wss://{http_address}/live/news/stream?token={playback_token}"


def start_mediamtx(stack: ExitStack, program: str, directory: Path, core: int) -> tuple[int, str]:
    """Returns the server's process id and the viewers' URL."""
    rtmp_address, http_address = find_free_address(), find_free_address()
    (directory / "mediamtx.yml").write_text(json.dumps({
        "logLevel": "error", "rtsp": False, "hls": False, "srt": False, "paths": {"all_others": {}},
        "rtmpAddress": rtmp_address, "webrtcAddress": http_address,
        "webrtcLocalUDPAddress": find_free_address(),
        "webrtcIPsFromInterfaces": False, "webrtcAdditionalHosts": ["127.0.0.1"]}))
    server = start_process(stack, ["taskset", "--cpu-list", str(core), program, f"{directory}/mediamtx.yml"])
    time.sleep(1)
    publish_clip(stack, [f"rtmp://{rtmp_address}/live/news"])
    return server.pid, f"http://{http_address}/live/news/whep"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the tracksplit executable")
    parser.add_argument("mediamtx", help="the MediaMTX executable")
    parser.add_argument("--edge-viewer-counts", nargs="+", default=["1500", "2500"])
    parser.add_argument("--whep-viewer-counts", nargs="+", default=["150", "200", "250", "300"])
    options = parser.parse_args()
    # The second core may be the first one's sibling hardware thread.
    server_core, _, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        create_credentials(options.program, directory)
        viewers_program = build_viewers(directory)
        for start_server, program, viewer_counts in (
                (start_edge, options.program, options.edge_viewer_counts),
                (start_mediamtx, options.mediamtx, options.whep_viewer_counts)):
            with ExitStack() as stack:
                server_id, url = start_server(stack, program, directory, server_core)
                time.sleep(WARMUP_S)
                print(Path(program).name, flush=True)
                subprocess.run([viewers_program, url, directory / "credentials/ca.crt", str(server_id),
                                *viewer_counts], check=True)


if __name__ == "__main__":
    main()

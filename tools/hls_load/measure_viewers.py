#!/usr/bin/env python3
"""Measures how many low-latency HLS viewers one core of an edge serves.

It starts a local cluster, publishes 720p at 2.5 Mbit/s, and lets scripted viewers follow the video, one
language and the captions as hls.js does: a blocking playlist reload and a request for each new part.
"""

import argparse
import json
import multiprocessing
import os
import re
import select
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Generator
from contextlib import ExitStack
from pathlib import Path

LANGUAGES = ("es", "fr", "pt", "it")
WARMUP_S = 4
# The headers that Chromium sends.
REQUEST_FORMAT = (
    "GET {} HTTP/1.1\r\nHost: edge\r\nConnection: keep-alive\r\nsec-ch-ua-platform: \"Linux\"\r\n"
    "User-Agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 "
    "Safari/537.36\r\nsec-ch-ua: \"Chromium\";v=\"156\"\r\nsec-ch-ua-mobile: ?0\r\nAccept: */*\r\n"
    "Sec-Fetch-Site: same-origin\r\nSec-Fetch-Mode: cors\r\nSec-Fetch-Dest: empty\r\n"
    "Referer: http://edge/?channel=news\r\nAccept-Encoding: gzip, deflate, br, zstd\r\n"
    "Accept-Language: en-US,en;q=0.9\r\n\r\n")


def follow_rendition(directory_path: str, counts: Counter[str]) -> Generator[str, bytes, None]:
    """Yields each request target, and receives the body of its response."""
    playlist = yield directory_path + "playlist.m3u8"
    while True:
        first_number = int(playlist.partition(b"SEQUENCE:")[2].partition(b"\n")[0])
        segment_number = first_number + playlist.count(b"#EXTINF")
        part_index = playlist.count(b"#EXT-X-PART:", playlist.rindex(b"#EXTINF"))
        part_name = playlist.rpartition(b'TYPE=PART,URI="')[2].partition(b'"')[0]
        playlist = yield f"{directory_path}playlist.m3u8?_HLS_msn={segment_number}&_HLS_part={part_index}"
        # Later parts that the playlist already lists are due as well.
        for line in playlist[playlist.rindex(b"#EXT-X-PART:", 0, playlist.index(part_name)):].splitlines():
            if line.startswith(b"#EXT-X-PART:"):
                part = yield directory_path + line.split(b'"')[1].decode()
                if not part.startswith(b"WEBVTT") and part[4:8] != b"moof":
                    raise ValueError(f"{line!r} of {directory_path} is neither CMAF nor WebVTT")
                counts["media_us"] += round(1e6 * float(line.partition(b"=")[2].partition(b",")[0]))


class Connection:
    _buffer = memoryview(bytearray(1 << 20))

    def __init__(self, address: tuple[str, int], directory_path: str, counts: Counter[str]) -> None:
        self.socket = socket.create_connection(address)
        self._counts = counts
        self._targets = follow_rendition(directory_path, counts)
        self._send_request(next(self._targets))

    def _send_request(self, target: str) -> None:
        self._input = b""
        self._received_size = 0
        # Of a part, only the start is checked.
        self._max_kept_size = len(self._buffer) if ".m3u8" in target else 512
        self.socket.sendall(REQUEST_FORMAT.format(target).encode())

    def read_input(self) -> None:
        size = self.socket.recv_into(self._buffer)
        if size == 0:
            raise ConnectionError("the edge closed a connection")
        self._counts["byte_count"] += size
        self._received_size += size
        self._input += self._buffer[:min(size, self._max_kept_size - len(self._input))]
        head, separator, body = self._input.partition(b"\r\n\r\n")
        if not separator:
            return
        if not head.startswith(b"HTTP/1.1 200"):
            raise ConnectionError(f"expected status 200, received {self._input[:500]!r}")
        body_size = int(head.partition(b"Content-Length:")[2].partition(b"\r")[0])
        if self._received_size == len(head) + len(separator) + body_size:
            self._counts["request_count"] += 1
            self._send_request(self._targets.send(body))


def run_viewers(address: str, directory_paths: list[str], start_s: float, end_s: float) -> Counter[str]:
    """Returns the counts between two times of the monotonic clock."""
    host, port = address.split(":")
    counts: Counter[str] = Counter()
    poller = select.epoll()
    connections = {}
    for path in directory_paths:
        connection = Connection((host, int(port)), path, counts)
        connections[connection.socket.fileno()] = connection
        poller.register(connection.socket, select.EPOLLIN)
    for deadline_s in (start_s, end_s):
        counts.clear()
        while time.monotonic() < deadline_s:
            # Remote viewers do not make the edge pay for waking them.
            time.sleep(0.005)
            for descriptor, _ in poller.poll(0, len(connections)):
                connections[descriptor].read_input()
    return counts


def measure_used_cores(process_id: int, duration_s: float) -> float:
    def read_cpu_s() -> float:
        paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    first_cpu_s = read_cpu_s()
    time.sleep(duration_s)
    return (read_cpu_s() - first_cpu_s) / duration_s


def start_process(stack: ExitStack, arguments: list[str]) -> "subprocess.Popen[str]":
    process = stack.enter_context(
        subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True))
    stack.callback(process.terminate)
    return process


def start_cluster(stack: ExitStack, program: str, arguments: list[str]) -> tuple[int, str, str]:
    """Returns the edge's process id, and the RTMP and HTTP addresses."""
    cluster = start_process(stack, [program, "local", "--free-ports", "--processor-cores=8", *arguments])
    text = ""
    while cluster.stdout and "is ready" not in (line := cluster.stdout.readline()):
        text += line
        if not line:
            raise SystemExit("the cluster exited")
    rtmp_address, http_address = (re.findall(rf"{name}=(\S+)", text)[0] for name in ("rtmp", "http"))
    return int(re.findall(r"^edge-0 +(\d+)", text, re.MULTILINE)[0]), rtmp_address, http_address


def publish_clip(stack: ExitStack, urls: list[str]) -> None:
    clip_path = stack.enter_context(tempfile.TemporaryDirectory()) + "/clip.flv"
    subprocess.run(
        ["ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=1280x720:r=30", "-f", "lavfi",
         "-i", "sine=r=48000", "-t", "8", "-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency",
         "-g", "60", "-b:v", "2500k", "-c:a", "aac", "-ac", "2", clip_path], check=True)
    for url in urls:
        start_process(stack, ["ffmpeg", "-v", "fatal", "-re", "-stream_loop", "-1", "-i", clip_path,
                              "-c", "copy", "-f", "flv", url])
        # Channels do not complete their parts at the same instant.
        time.sleep(0.27 / len(urls))


def start_channels(stack: ExitStack, rtmp_address: str, http_address: str, channel_count: int) -> list[str]:
    """Returns the path of each channel's incarnation."""
    publish_clip(stack, [f"rtmp://{rtmp_address}/live/channel-{index}" for index in range(channel_count)])
    time.sleep(WARMUP_S)
    paths = []
    for index in range(channel_count):
        with urllib.request.urlopen(f"http://{http_address}/live/channel-{index}/index.m3u8") as response:
            paths.append(f"/live/channel-{index}/" + response.read().decode().split()[-1].split("/")[0])
    return paths


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the tracksplit executable")
    parser.add_argument("--viewer-count", type=int, default=900)
    parser.add_argument("--channel-count", type=int, default=2)
    parser.add_argument("--process-count", type=int, default=10, help="processes that run the viewers")
    parser.add_argument("--duration-s", type=float, default=10)
    options = parser.parse_args()

    with ExitStack() as stack:
        edge_id, rtmp_address, http_address = start_cluster(stack, options.program, [])
        channel_paths = start_channels(stack, rtmp_address, http_address, options.channel_count)
        idle_cores = measure_used_cores(edge_id, 2)

        paths = [f"{channel_paths[index // len(LANGUAGES) % len(channel_paths)]}/{rendition}/"
                 for index in range(options.viewer_count)
                 for rendition in ("video", f"audio-{LANGUAGES[index % len(LANGUAGES)]}", "captions")]
        start_s = time.monotonic() + WARMUP_S
        with multiprocessing.Pool(options.process_count) as pool:
            results = pool.starmap_async(run_viewers, [
                (http_address, paths[index::options.process_count], start_s, start_s + options.duration_s)
                for index in range(options.process_count)])
            time.sleep(start_s - time.monotonic())
            used_cores = measure_used_cores(edge_id, options.duration_s)
            counts: Counter[str] = sum(results.get(), Counter())

    viewer_s = options.viewer_count * options.duration_s
    print(json.dumps({
        "viewers_per_core": round(options.viewer_count / used_cores),
        "edge_cores": round(used_cores, 3),
        "edge_cores_without_viewers": round(idle_cores, 3),
        # Near 1 if the viewers kept up.
        "delivered_fraction": round(counts["media_us"] / 1e6 / options.duration_s / len(paths), 3),
        "requests_per_viewer_s": round(counts["request_count"] / viewer_s, 1),
        "kbps_per_viewer": round(counts["byte_count"] * 8 / 1000 / viewer_s),
        "load_average": round(os.getloadavg()[0]),
    }))


if __name__ == "__main__":
    main()

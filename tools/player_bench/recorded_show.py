"""Publishes a clip whose pictures carry their numbers, and reads them back from a recording."""

import json
import os
import re
import socket
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from local_cluster import wait_until

FRAME_RATE = 30
BIT_COUNT = 16
SPEECH_SOURCE = "flite=text='we have three new products.':voice=slt,apad=pad_dur=1,aloop=-1:999999"
S3_CREDENTIALS = "test-access-key:test-secret-key"
# Its stages pass their input on.
COPY_PIPELINE = """
[[pipelines]]
name = "copy"
format = "h264_aac"
caption_output = ""
audio_output = "audio"
stages = [
  { name = "video", source = "video", kind = "untranslated", cpu_us = 10, max_latency_ms = 500 },
  { name = "audio", per_language = true, kind = "untranslated", cpu_us = 5, max_latency_ms = 500 }]
"""


def make_numbered_clip(path: Path, duration_s: int, size: str = "320x180", kbps: int = 0) -> None:
    """Picture N has a stripe for each bit of N + 1, so a black picture reads as zero. Noise fills `kbps`."""
    luma = "16+200*mod(floor((N+1)/pow(2,X)),2)"
    stripes = f"nullsrc=s={BIT_COUNT}x2:r={FRAME_RATE},geq=lum='{luma}':cb=128:cr=128"
    video_filter = f"scale={size}:flags=neighbor" + (",noise=c0s=12:c0f=t" if kbps else "")
    rate_arguments = f"-b:v {kbps}k -maxrate {kbps}k -bufsize {kbps // 2}k".split() if kbps else []
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", stripes, "-f", "lavfi",
                    "-i", SPEECH_SOURCE, "-t", str(duration_s), "-vf", video_filter, "-c:v", "libx264",
                    "-preset", "veryfast", "-tune", "zerolatency", "-g", "60", *rate_arguments, "-c:a", "aac",
                    "-ar", "48000", str(path)], check=True)


def read_frame_numbers(url: str, stream: str = "0:v:0") -> list[int]:
    """A black picture is -1."""
    pixels = subprocess.check_output(
        ["ffmpeg", "-nostdin", "-v", "error", "-xerror", "-i", url, "-map", stream, "-fps_mode",
         "passthrough",
         "-enc_time_base", "-1", "-vf", f"scale={BIT_COUNT}:1:flags=area,format=gray", "-f", "rawvideo", "-"])
    return [sum(1 << bit for bit in range(BIT_COUNT) if pixels[offset + bit] > 128) - 1
            for offset in range(0, len(pixels), BIT_COUNT)]


def read_audio_samples(url: str, stream: str = "0:a:0") -> bytes:
    """Returns 8,000 unsigned bytes per second."""
    return subprocess.check_output(["ffmpeg", "-nostdin", "-v", "error", "-xerror", "-i", url, "-map", stream,
                                    "-ar", "8000", "-ac", "1", "-f", "u8", "-"])


def send_request(method: str, url: str, body: Any = None, token: str = "") -> tuple[int, bytes]:
    """The status is zero if the server does not answer."""
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), method=method,
                                     headers={"Authorization": f"Bearer {token}"} if token else {})
    try:
        with urllib.request.urlopen(request, timeout=30) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError:
        return 0, b""


def wait_for_json(condition: Callable[[], Any], description: str) -> Any:
    """Like wait_until, for a condition on a JSON document, which has no static type."""
    return wait_until(condition, description)


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


class S3Server:
    """SeaweedFS on loopback, with the bucket "shows"."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        access_key, secret_key = S3_CREDENTIALS.split(":")
        identity = {"name": "test", "credentials": [{"accessKey": access_key, "secretKey": secret_key}],
                    "actions": ["Admin", "Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        ports = {f"{service}.port{suffix}": find_free_port()
                 for service in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")}
        with open(directory / "log", "w") as log:
            self.process = subprocess.Popen(
                [os.environ["SEAWEEDFS"], "server", f"-dir={directory}", "-ip=127.0.0.1",
                 "-ip.bind=127.0.0.1", "-s3",
                 f"-s3.config={directory}/s3.json", "-s3.port.iceberg=0", "-master.telemetry=false",
                 "-master.volumeSizeLimitMB=1024", "-volume.max=100",
                 *(f"-{name}={port}" for name, port in ports.items())], cwd=directory, stdout=log, stderr=log)
        self.bucket_url = f"http://127.0.0.1:{ports['s3.port']}/shows"
        try:
            wait_until(lambda: self.run_curl("", "-X", "PUT") is not None, "the bucket")
            wait_until(lambda: self.run_curl("/probe", "-X", "PUT", "--data-binary", "") is not None,
                       "a write")
        except TimeoutError:
            self.close()
            raise

    def run_curl(self, target: str, *arguments: str) -> bytes | None:
        result = subprocess.run(
            ["curl", "--silent", "--fail", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", S3_CREDENTIALS,
             "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *arguments, self.bucket_url + target],
            stdout=subprocess.PIPE)
        return result.stdout if result.returncode == 0 else None

    def download_directory(self, prefix: str, directory: Path) -> None:
        """Copies up to 1,000 objects below `prefix`."""
        listing = self.run_curl(f"?list-type=2&prefix={urllib.parse.quote(prefix, safe='')}") or b""
        for key in re.findall(r"<Key>(.*?)<", listing.decode()):
            path = directory / Path(key).relative_to(prefix)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self.run_curl(f"/{key}") or b"")

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

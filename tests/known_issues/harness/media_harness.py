"""Shared code of the media scripts: a cluster of separate processes, marked clips, an HLS recorder and its
analysis.

Uses fixed loopback ports, so the caller supplies a network namespace. Needs ffmpeg, etcd and setpriv. Each
picture of a clip shows its frame index as a bar code, and each second of audio starts with a beep whose
length encodes that second modulo 16. """
import array
import dataclasses
import http.client
import os
import pathlib
import re
import select
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

AUDIO, VIDEO = 8, 9
COORDINATOR_ADDRESS = "127.0.0.1:7400"
RTMP_PORTS, SRT_PORTS, HTTP_PORTS, PROXY_PORT = (1935, 1936), (9000, 9001), (8080, 8081), 8088
# The bundled face blur and noise removal, without the speech models, so that several channels fit on few
# cores.
LIGHT_CONFIG = """
[[pipelines]]
name = "light"
format = "h264_aac"
languages = ["fr"]
audio_output = "denoise"
caption_output = ""
[[pipelines.stages]]
name = "video"
source = "video"
kind = "face_blur"
parameters = { detection_interval_ms = 500, detection_size = 64 }
cpu_us = 2000
max_latency_ms = 500
[[pipelines.stages]]
name = "denoise"
kind = "denoise"
cpu_us = 700
max_latency_ms = 500
"""
processes = []


class SetupError(Exception):
    pass


def start_process(command, log_path=None, **options):
    with open(log_path or os.devnull, "ab") as log:
        options = {"stdin": subprocess.DEVNULL, "stdout": log, **options}
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *map(str, command)],
            stderr=log,
            start_new_session=True,
            **options,
        )
    processes.append(process)
    return process


def send_signal(process, signal_number):
    if process.poll() is None:
        os.killpg(process.pid, signal_number)


def kill_process(process):
    send_signal(process, signal.SIGKILL)
    process.wait()


def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout_s={timeout_s} expired while waiting for {description}")
        time.sleep(0.1)
    return result


def fetch_url(port, path, headers=None, timeout_s=20, has_tls=False):
    """Returns the status and the body; status 0 means that the connection failed."""
    connection = (
        http.client.HTTPSConnection(
            "127.0.0.1", port, timeout=timeout_s, context=ssl._create_unverified_context()
        )
        if has_tls
        else http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    )
    try:
        connection.request("GET", path, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


class Cluster:
    def __init__(
        self, program, directory, config=LIGHT_CONFIG, merger_count=3, ingest_flags=(), has_credentials=False
    ):
        self.program, self.directory = program, pathlib.Path(directory)
        self.credentials_directory = self.directory / "credentials" if has_credentials else None
        if has_credentials:
            subprocess.run(
                [
                    program,
                    "credentials",
                    "--authority",
                    self.directory / "authority",
                    "--output",
                    self.credentials_directory,
                    "--hosts",
                    "127.0.0.1",
                ],
                check=True,
                capture_output=True,
            )
        (self.directory / "config.toml").write_text(config)
        self.commands, self.nodes = {}, {}
        self.add_node(
            "coordinator-0",
            "coordinator",
            7400,
            "--etcd-client-listen=127.0.0.1:7401",
            "--etcd-peer-listen=127.0.0.1:7402",
        )
        for index in range(merger_count):
            self.add_node(f"merger-{index}", "merger", 7500 + index, f"--zone=zone-{index}")
        for index in range(2):
            self.add_node(f"video-{index}", "processor", 7600 + index, "--pool=video", "--cores=4")
            self.add_node(f"audio-{index}", "processor", 7610 + index, "--pool=audio", "--cores=4")
            self.add_node(
                f"ingest-{index}",
                "ingest",
                7620 + index,
                f"--client-listen=127.0.0.1:{7410 + index}",
                f"--rtmp-listen=127.0.0.1:{RTMP_PORTS[index]}",
                f"--srt-listen=127.0.0.1:{SRT_PORTS[index]}",
                *ingest_flags,
            )
            self.add_node(
                f"edge-{index}",
                "edge",
                7630 + index,
                f"--client-listen=127.0.0.1:{7420 + index}",
                f"--http-listen=127.0.0.1:{HTTP_PORTS[index]}",
            )
        wait_until(lambda: all(map(self.is_node_ready, self.nodes)), 40, "the nodes")
        time.sleep(2)

    def is_node_ready(self, name):
        return (
            fetch_url(
                9100 + list(self.commands).index(name), "/readyz", has_tls=bool(self.credentials_directory)
            )[0]
            == 200
        )

    def list_credentials_flags(self, role):
        return [f"--credentials={self.credentials_directory / role}"] if self.credentials_directory else []

    def issue_token(self, *arguments):
        return subprocess.check_output(
            [self.program, "token", *arguments, *self.list_credentials_flags("")], text=True
        ).strip()

    def add_node(self, name, role, port, *flags):
        self.commands[name] = [
            self.program,
            role,
            "--name",
            name,
            "--data-directory",
            self.directory / name,
            "--config",
            self.directory / "config.toml",
            f"--listen=127.0.0.1:{port}",
            f"--metrics-listen=127.0.0.1:{9100 + len(self.commands)}",
            "--coordinators",
            COORDINATOR_ADDRESS,
            *self.list_credentials_flags(name.split("-")[0]),
            *flags,
        ]
        self.start_node(name)

    def start_node(self, name):
        self.nodes[name] = start_process(self.commands[name], self.directory / f"{name}.log")

    def restart_node(self, name):
        kill_process(self.nodes[name])
        self.start_node(name)
        wait_until(lambda: self.is_node_ready(name), 30, name)

    def run_command(self, *arguments):
        result = subprocess.run(
            [
                self.program,
                *arguments,
                "--coordinators",
                COORDINATOR_ADDRESS,
                *self.list_credentials_flags(""),
            ],
            capture_output=True,
            text=True,
        )
        return result.stdout + result.stderr

    def find_log_lines(self, name, pattern):
        return [
            line
            for line in (self.directory / f"{name}.log").read_text().splitlines()
            if re.search(pattern, line)
        ]


def start_nginx(directory, replacements=()):
    """Runs deploy/nginx/tracksplit.conf with only its EDIT lines and its file locations changed."""
    repository = pathlib.Path(os.environ.get("TRACKSPLIT_REPOSITORY", "."))
    directory = pathlib.Path(directory) / "nginx"
    directory.mkdir()
    text = (repository / "deploy/nginx/tracksplit.conf").read_text()
    for old, new in [
        *replacements,
        ("control-a.example.com:8080", f"127.0.0.1:{HTTP_PORTS[0]}"),
        ("control-b.example.com:8080", f"127.0.0.1:{HTTP_PORTS[1]}"),
        ("default https;", "default http;"),
        ("listen 8088", f"listen 127.0.0.1:{PROXY_PORT}"),
        ("/var/lib/nginx", str(directory)),
        ("/var/log/nginx", str(directory)),
        ("/etc/nginx/tracksplit-ca.crt", "/etc/ssl/certs/ca-certificates.crt"),
    ]:
        text = text.replace(old, new)
    (directory / "tracksplit.conf").write_text(text)
    temporary_paths = "".join(
        f"{kind}_temp_path {directory}/{kind}; "
        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(
        f"{'user root;' if os.geteuid() == 0 else ''} daemon off; pid {directory}/nginx.pid; events {{}}\n"
        f"http {{ access_log off; {temporary_paths} include {directory}/tracksplit.conf; }}\n"
    )
    process = start_process(
        [
            shutil.which("nginx") or "/usr/sbin/nginx",
            "-e",
            directory / "error.log",
            "-c",
            directory / "nginx.conf",
        ],
        directory / "output.log",
    )
    wait_until(lambda: fetch_url(PROXY_PORT, "/")[0] == 200, 10, "nginx")
    return process


def list_source_arguments(duration_s, size="320x180", frame_rate=30, sample_rate=48000, encoder_id=1):
    """The inputs of a marked clip. 13 bars hold the frame index, and three hold encoder_id."""
    return [
        "-f",
        "lavfi",
        "-i",
        (
            f"color=s=16x2:r={frame_rate}:d={duration_s},format=gray,"
            f"geq=lum='40+170*mod(floor((N+{encoder_id}*8192)/pow(2,X)),2)',scale={size}:flags=neighbor,"
            "setsar=1,format=yuv420p"
        ),
        "-f",
        "lavfi",
        "-i",
        (
            "aevalsrc='0.01*sin(2*PI*220*t)+0.7*sin(2*PI*1000*t)"
            "*between(mod(t,1),0.5,0.54+0.02*mod(floor(t),16))'"
            f":s={sample_rate}:c=stereo:d={duration_s}"
        ),
    ]


H264_AAC = (
    "-c:v",
    "libx264",
    "-preset",
    "veryfast",
    "-tune",
    "zerolatency",
    "-g",
    "60",
    "-sc_threshold",
    "0",
    "-c:a",
    "aac",
)


def generate_clip(path, duration_s, options=H264_AAC, **source):
    result = subprocess.run(
        [
            "ffmpeg",
            "-nostdin",
            "-y",
            "-v",
            "error",
            *list_source_arguments(duration_s, **source),
            *options,
            path,
        ],
        capture_output=True,
        text=True,
    )
    if result.returncode != 0:
        raise SetupError(f"cannot generate path={path}: {result.stderr}")
    return path


def publish_rtmp(path, key, ingest_index=0, input_options=("-re",), options=("-c", "copy"), log_path=None):
    return start_process(
        [
            "ffmpeg",
            "-nostdin",
            "-v",
            "warning",
            *input_options,
            "-i",
            path,
            *options,
            "-f",
            "flv",
            f"rtmp://127.0.0.1:{RTMP_PORTS[ingest_index]}/live/{key}",
        ],
        log_path,
    )


def publish_srt(
    path, key, ingest_index=0, input_options=("-re",), options=("-c", "copy"), query="", log_path=None
):
    return start_process(
        [
            "ffmpeg",
            "-nostdin",
            "-v",
            "warning",
            *input_options,
            "-i",
            path,
            *options,
            "-pes_payload_size",
            "0",
            "-f",
            "mpegts",
            "-srt_streamid",
            key,
            f"srt://127.0.0.1:{SRT_PORTS[ingest_index]}?linger=2{query}",
        ],
        log_path,
    )


@dataclasses.dataclass
class Tag:
    kind: int
    timestamp_ms: int
    body: bytes
    send_time_ms: float

    @property
    def is_header(self):
        return self.body[1] == 0


def read_flv(path):
    data, position, tags = pathlib.Path(path).read_bytes(), 13, []
    while position + 11 <= len(data):
        size = int.from_bytes(data[position + 1:position + 4], "big")
        timestamp_ms = int.from_bytes(
            data[position + 7:position + 8] + data[position + 4:position + 7], "big"
        )
        body = data[position + 11:position + 11 + size]
        if data[position] == AUDIO or (data[position] == VIDEO and body[1] != 2):
            tags.append(Tag(data[position], timestamp_ms, body, timestamp_ms))
        position += size + 15
    return tags


def encode_amf(value):
    if value is None:
        return b"\5"
    if isinstance(value, str):
        return b"\2" + struct.pack(">H", len(value.encode())) + value.encode()
    if isinstance(value, dict):
        return (
            b"\3"
            + b"".join(encode_amf(key)[1:] + encode_amf(item) for key, item in value.items())
            + b"\0\0\11"
        )
    return b"\0" + struct.pack(">d", value)


def publish_tags(tags, key, ingest_index=0, should_unpublish=True):
    """Sends each tag at its send_time_ms. Returns the printable text of the server's replies."""
    connection = socket.create_connection(("127.0.0.1", RTMP_PORTS[ingest_index]))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(b"\3" + bytes(1536))
    connection.sendall(connection.recv(3073, socket.MSG_WAITALL)[1:1537])

    def send_message(kind, body, timestamp_ms=0, stream_id=1):
        timestamp_ms %= 2**32
        extension = struct.pack(">I", timestamp_ms) if timestamp_ms >= 0xFFFFFF else b""
        connection.sendall(
            bytes([2 if kind == 1 else 4])
            + min(timestamp_ms, 0xFFFFFF).to_bytes(3, "big")
            + len(body).to_bytes(3, "big")
            + bytes([kind])
            + struct.pack("<I", stream_id)
            + extension
            + body
        )

    def send_command(*values, stream_id=0):
        send_message(20, b"".join(map(encode_amf, values)), stream_id=stream_id)

    send_message(1, struct.pack(">I", 2**22), stream_id=0)
    send_command("connect", 1, {"app": "live"})
    send_command("createStream", 2, None)
    send_command("publish", 3, None, key, "live", stream_id=1)
    start_time, received = time.monotonic(), b""
    try:
        for tag in sorted(tags, key=lambda tag: tag.send_time_ms):
            while select.select(
                [connection], [], [], max(0, start_time + tag.send_time_ms / 1e3 - time.monotonic())
            )[0]:
                if not (chunk := connection.recv(65536)):
                    raise ConnectionError
                received += chunk
            send_message(tag.kind, tag.body, round(tag.timestamp_ms))
        if should_unpublish:
            send_command("deleteStream", 4, None, 1)
            time.sleep(0.3)
    except ConnectionError:
        received += b" CLOSED"
    connection.close()
    return re.sub(rb"[^ -~]", b"", received.rpartition(b"description")[2]).decode()


class Recorder(threading.Thread):
    """Saves the segments of one incarnation until its playlists end, or until stop_request is set."""

    def __init__(self, channel, directory, port=HTTP_PORTS[0], min_incarnation=0, renditions=None):
        super().__init__(daemon=True)
        self.channel, self.port, self.min_incarnation, self.renditions = (
            channel,
            port,
            min_incarnation,
            renditions,
        )
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix=channel + "-", dir=directory))
        self.stop_request, self.incarnation, self.has_ended = threading.Event(), None, False
        self.errors, self.marks, self.segments, self.headers, self.index = set(), {}, {}, {}, ""
        self.start()

    def run(self):
        base = f"/live/{self.channel}/"
        while self.incarnation is None:
            if self.stop_request.wait(0.2):
                return
            status, body = fetch_url(self.port, base + "index.m3u8")
            if (
                status == 200
                and (incarnation := int(body.split()[-1].split(b"/")[0])) >= self.min_incarnation
            ):
                self.incarnation, self.index = incarnation, body.decode()
        names = set(self.renditions or ["video", re.search(r"/(audio-\w+)/", self.index)[1]])
        while names and not self.stop_request.wait(0.3):
            names = {
                name for name in names if not self.read_playlist(f"{base}{self.incarnation}/{name}/", name)
            }
        self.has_ended = not names

    def read_playlist(self, base, name):
        """Returns True at the end of the playlist."""
        status, body = fetch_url(self.port, base + "playlist.m3u8")
        if status != 200:
            self.errors.add(f"{name}: {status} {body.decode().strip()}")
            return False
        text, header_name = body.decode(), None
        for start, content, rendition in re.findall(
            r'START-DATE="(\S+?)",.*X-CONTENT="(\w+)",X-RENDITION="(\S+)"', text
        ):
            self.marks.setdefault(f"{rendition}:{content}", set()).add(start)
        segments = self.segments.setdefault(name, {})
        for line in text.splitlines():
            if line.startswith("#EXT-X-MAP"):
                header_name = line.split('"')[1]
                if not self.headers.get(header_name):
                    self.headers[header_name] = fetch_url(self.port, base + header_name)[1]
            elif line.startswith("segment-") and (number := int(re.search(r"\d+", line)[0])) not in segments:
                status, segment = fetch_url(self.port, base + line)
                if status == 200:
                    segments[number] = (header_name, segment)
                else:
                    self.errors.add(f"{name}/{line}: {status}")
        return "#EXT-X-ENDLIST" in text

    def finish_recording(self, timeout_s):
        self.join(timeout_s)
        self.stop_request.set()
        self.join()
        return self

    def write_files(self, name):
        """Writes one file for each run of segments with the same header. Video has its parameter sets in
        band."""
        paths, previous_header = [], None
        for number, (header_name, segment) in sorted(self.segments.get(name, {}).items()):
            if not paths or (header_name != previous_header and name.startswith("audio")):
                paths.append(self.directory / f"{name}-{number}.mp4")
                paths[-1].write_bytes(self.headers[header_name])
            previous_header = header_name
            with paths[-1].open("ab") as file:
                file.write(segment)
        return paths

    def decode_pictures(self, name="video"):
        """Returns (media_time_s, encoder_id, frame_index). encoder_id is 0 for black, and -1 for a damaged
        picture."""
        pictures = []
        for path in self.write_files(name):
            result = subprocess.run(
                [
                    "ffmpeg",
                    "-nostdin",
                    "-nostats",
                    "-copyts",
                    "-i",
                    path,
                    "-vf",
                    "scale=16:4:flags=area,format=gray,showinfo",
                    "-vsync",
                    "passthrough",
                    "-enc_time_base",
                    "1/90000",
                    "-f",
                    "rawvideo",
                    "-",
                ],
                capture_output=True,
            )
            for index, ticks in enumerate(re.findall(rb" n: *\d+ pts: *(-?\d+)", result.stderr)):
                rows = [result.stdout[index * 64 + row * 16:][:16] for row in range(4)]
                values = {sum((level > 125) << bit for bit, level in enumerate(row)) for row in rows}
                is_damaged = len(values) > 1 or any(90 < level < 160 for row in rows for level in row)
                value = values.pop()
                pictures.append((int(ticks) / 90000, -1 if is_damaged else value >> 13, value & 8191))
        return pictures

    def decode_beeps(self):
        """Returns (media_time_s, second modulo 16). Audio is timed by its sample count, as browsers do."""
        beeps = []
        for path in self.write_files(next((name for name in self.segments if name.startswith("audio")), "")):
            start_s = float(
                subprocess.run(
                    [
                        "ffprobe",
                        "-v",
                        "quiet",
                        "-show_entries",
                        "packet=pts_time",
                        "-of",
                        "csv=p=0",
                        "-read_intervals",
                        "%+#1",
                        path,
                    ],
                    capture_output=True,
                    text=True,
                )
                .stdout.split()[0]
                .strip(",")
            )
            samples = array.array(
                "h",
                subprocess.run(
                    [
                        "ffmpeg",
                        "-nostdin",
                        "-v",
                        "quiet",
                        "-i",
                        path,
                        "-ac",
                        "1",
                        "-ar",
                        "8000",
                        "-f",
                        "s16le",
                        "-",
                    ],
                    capture_output=True,
                ).stdout,
            )
            runs = []
            for index in (index for index, value in enumerate(samples) if abs(value) > 3000):
                if runs and index - runs[-1][1] < 800:
                    runs[-1][1] = index
                else:
                    runs.append([index, index])
            beeps += [
                (start_s + first / 8000, round(((last - first) / 8000 - 0.04) / 0.02)) for first, last in runs
            ]
        return beeps

    def summarize(self, frame_rate=30):
        """`runs` lists consecutive frame indexes as encoder_id:first-last. A skew is the beep's lateness."""
        pictures, beeps, runs, repeated_count = self.decode_pictures(), self.decode_beeps(), [], 0
        for _, encoder_id, index in pictures:
            if runs and runs[-1][0] == encoder_id and (encoder_id <= 0 or index - runs[-1][2] in (0, 1)):
                repeated_count += encoder_id > 0 and index == runs[-1][2]
                runs[-1][2:] = [index, runs[-1][3] + 1]
            else:
                runs.append([encoder_id, index, index, 1])
        first_showings = {}
        for time_s, encoder_id, index in pictures:
            if encoder_id > 0:
                first_showings.setdefault((encoder_id, index), time_s)
        skews_ms = []
        for time_s, second in beeps if first_showings else []:
            (_, index), picture_time_s = min(first_showings.items(), key=lambda item: abs(item[1] - time_s))
            skew_s = time_s - picture_time_s + index / frame_rate - second - 0.5
            skews_ms.append(round(1e3 * ((skew_s + 8) % 16 - 8)))
        names = {0: "black", -1: "damaged"}
        return {
            "runs": [
                f"{names[id]}*{count}" if id <= 0 else f"{id}:{first}-{last}"
                for id, first, last, count in runs
            ],
            "picture_count": len(first_showings),
            "repeated_count": repeated_count,
            "beep_count": len(beeps),
            "skews_ms": skews_ms,
            "marks": {name: len(starts) for name, starts in self.marks.items()},
            "errors": sorted(self.errors),
            "has_ended": self.has_ended,
        }


def run_script(check):
    """Calls check(program, directory, is_control), which returns (is_correct, description), and exits
    accordingly."""
    if len(sys.argv) < 2:
        sys.exit(f"usage: {sys.argv[0]} PATH_TO_TRACKSPLIT [--control]")
    directory, status = pathlib.Path(tempfile.mkdtemp()), 2
    try:
        is_correct, description = check(os.path.abspath(sys.argv[1]), directory, "--control" in sys.argv)
        print(description)
        status = 0 if is_correct else 1
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
    finally:
        for process in processes:
            kill_process(process)
        if not os.environ.get("KEEP_OUTPUT"):
            shutil.rmtree(directory, ignore_errors=True)
    sys.exit(status)

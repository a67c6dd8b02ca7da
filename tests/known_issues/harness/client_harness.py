"""A cluster of separate tracksplit processes on loopback, and clients of docs/integrating/protocol.md."""

import base64
import hmac
import json
import os
import random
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
from collections import namedtuple
from functools import lru_cache
from pathlib import Path

VIDEO, AUDIO = 0, 1
KEYFRAME, DECODE_ONLY, FALLBACK, WITHHELD = 1, 2, 4, 8
Unit = namedtuple("Unit", "source flags sequence timestamp offset duration checksum payload epochs reason")
Bundle = namedtuple("Bundle", "index audio captions video arrival_time")
Error = namedtuple("Error", "code message retry_after redirect")


class SetupError(Exception):
    pass


def build_crc_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
        table.append(value)
    return table


CRC_TABLE = build_crc_table()


@lru_cache(maxsize=4096)
def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF


def encode_bytes(data):
    data = data.encode() if isinstance(data, str) else data
    return struct.pack("<I", len(data)) + data


def encode_frame(message_type, body=b""):
    return struct.pack("<IHH", len(body), 1, message_type) + body


def encode_publish_request(
    name,
    pipeline="",
    media_format=0,
    languages=(),
    video=(33333, 500),
    audio=(20000, 64),
    playout_delay_us=0,
    token="",
    session_id=1,
    attempt=1,
    resumed_incarnation=0,
    first_sequence=(0, 0),
    timestamp_offset=0,
    lost_incarnation=0,
):
    return encode_frame(
        10,
        b"".join(
            [
                encode_bytes(name),
                encode_bytes(pipeline),
                bytes([media_format]),
                struct.pack("<I", len(languages)),
                *map(encode_bytes, languages),
                struct.pack("<qIqIq", *video, *audio, playout_delay_us),
                encode_bytes(token),
                struct.pack(
                    "<QIQQQqQ",
                    session_id,
                    attempt,
                    resumed_incarnation,
                    *first_sequence,
                    timestamp_offset,
                    lost_incarnation,
                ),
            ]
        ),
    )


def encode_unit(source, flags, sequence, timestamp, duration, payload, offset=0):
    return encode_frame(
        12,
        struct.pack("<BBQqiII", source, flags, sequence, timestamp, offset, duration, compute_crc32c(payload))
        + encode_bytes(payload),
    )


def encode_watch_request(
    channel, language="", token="", cursor=None, is_pinned=False, redirect_count=255, rendition=None
):
    return encode_frame(
        20,
        b"".join(
            [
                encode_bytes(channel),
                encode_bytes(language),
                encode_bytes(token),
                b"\0" if cursor is None else struct.pack("<BQQ", 1, *cursor),
                struct.pack("<?B", is_pinned, redirect_count),
                b"" if rendition is None else struct.pack("<IIBB", 6, 2, 1, rendition),
            ]
        ),
    )


class BodyReader:
    def __init__(self, body):
        self.body, self.offset = body, 0

    def read_fields(self, layout):
        fields = struct.unpack_from(layout, self.body, self.offset)
        self.offset += struct.calcsize(layout)
        return fields

    def read_bytes(self):
        (size,) = self.read_fields("<I")
        self.offset += size
        return self.body[self.offset - size:self.offset]

    def read_list(self, read_element):
        return [read_element() for _ in range(self.read_fields("<I")[0])]

    def read_unit(self):
        return Unit(
            *self.read_fields("<BBQqiII"),
            self.read_bytes(),
            tuple(self.read_list(lambda: self.read_fields("<II"))),
            self.read_fields("<B")[0],
        )

    def read_error(self):
        return Error(
            self.read_fields("<H")[0],
            self.read_bytes().decode(errors="replace"),
            self.read_fields("<q")[0],
            self.read_bytes().decode(),
        )


class Connection:
    def __init__(self, port, tls_context=None, receive_buffer_size=0):
        self.socket = socket.socket()
        if receive_buffer_size:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
        self.socket.connect(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.input = self.socket.makefile("rb")
        self.is_web_socket = False

    def send_bytes(self, data):
        self.socket.sendall(data)

    def open_web_socket(self, target, extra_headers=""):
        """Returns the HTTP status."""
        self.send_bytes(
            (
                f"GET {target} HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\n"
                "Connection: Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
                f"Sec-WebSocket-Version: 13\r\n{extra_headers}\r\n"
            ).encode()
        )
        status = int(self.input.readline().split()[1])
        while self.input.readline().strip():
            pass
        self.is_web_socket = True
        return status

    def read_frame(self):
        """Returns (type, body), or None at the end of the connection."""
        try:
            if self.is_web_socket:
                header = self.input.read(2)
                if len(header) < 2 or header[0] != 0x82:
                    return None
                self.input.read({126: 2, 127: 8}.get(header[1], 0))
            header = self.input.read(8)
            if len(header) < 8:
                return None
            size, _, message_type = struct.unpack("<IHH", header)
            body = self.input.read(size)
            return (message_type, body) if len(body) == size else None
        except (OSError, ValueError):
            return None

    def close(self):
        try:
            socket.socket.shutdown(self.socket, socket.SHUT_RDWR)
        except OSError:
            pass
        self.socket.close()


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True


def start_thread(function, *arguments, **options):
    thread = threading.Thread(target=function, args=arguments, kwargs=options, daemon=True)
    thread.start()
    return thread


class Publisher:
    """One connection of a publisher session. `sent` maps (source, sequence) to (timestamp, send time)."""

    def __init__(self, port, name, tls_context=None, prefix=b"", **request):
        request.setdefault("session_id", random.getrandbits(63) | 1)
        self.request = request
        self.connection = Connection(port, tls_context)
        self.incarnation = self.error = None
        self.is_closed = self.is_ended = self.is_waiting = self.should_stop = False
        self.acknowledged = self.next_sequence = list(request.get("first_sequence", (0, 0)))
        self.rejected, self.sent, self.timestamp_offset = set(), {}, 0
        self.connection.send_bytes(prefix + encode_publish_request(name, **request))
        start_thread(self.read_messages)

    def read_messages(self):
        while frame := self.connection.read_frame():
            message_type, reader = frame[0], BodyReader(frame[1])
            if message_type == 1:
                self.error = reader.read_error()
            elif message_type == 16:
                self.is_waiting = True
            elif message_type in (11, 13):
                incarnation = reader.read_fields("<Q")[0] if message_type == 11 else None
                next_sequence = list(reader.read_fields("<QQ"))
                self.rejected.update(reader.read_list(lambda: reader.read_fields("<BBQQ")))
                self.acknowledged = next_sequence
                self.timestamp_offset, self.is_ended = reader.read_fields("<q?")
                if incarnation:
                    self.next_sequence, self.incarnation = list(next_sequence), incarnation
        self.is_closed = True

    def wait_for_answer(self, timeout_s=10):
        wait_until(lambda: self.incarnation or self.is_closed, timeout_s)
        return self

    def send_unit(self, source, timestamp, duration, payload, flags=KEYFRAME, offset=0):
        sequence = self.next_sequence[source]
        self.next_sequence[source] += 1
        frame = encode_unit(source, flags, sequence, timestamp, duration, payload, offset)
        self.sent[source, sequence] = (timestamp, time.monotonic())
        try:
            self.connection.send_bytes(frame)
        except OSError:
            self.should_stop = True

    def send_stream(self, duration_s, first_timestamp=0, frame_size=500, keyframe_interval=30):
        """Sends the declared sources in real time. Returns the timestamp that follows."""
        intervals = [self.request.get("video", (33333,))[0], self.request.get("audio", (20000,))[0]]
        counts, start_time = [0, 0], time.monotonic()
        while not self.is_closed and not self.should_stop:
            elapsed_us, source = min(
                (counts[each] * intervals[each], each) for each in (VIDEO, AUDIO) if intervals[each]
            )
            if elapsed_us >= duration_s * 1e6:
                return first_timestamp + elapsed_us
            time.sleep(max(start_time + elapsed_us / 1e6 - time.monotonic(), 0))
            is_keyframe = source == AUDIO or counts[VIDEO] % keyframe_interval == 0
            self.send_unit(
                source,
                first_timestamp + elapsed_us,
                intervals[source],
                bytes(frame_size if source == VIDEO else 100),
                KEYFRAME if is_keyframe else 0,
            )
            counts[source] += 1

    def end_stream(self, timeout_s=10):
        try:
            self.connection.send_bytes(encode_frame(14))
        except OSError:
            pass
        return wait_until(lambda: self.is_closed, timeout_s)

    def find_reject_reason(self, source, sequence):
        return next(
            (
                reason
                for each, reason, first, end in list(self.rejected)
                if each == source and first <= sequence < end
            ),
            None,
        )

    def list_acknowledged(self, source):
        return [
            sequence
            for each, sequence in list(self.sent)
            if each == source
            and sequence < self.acknowledged[source]
            and not self.find_reject_reason(source, sequence)
        ]

    def close(self):
        self.should_stop = True
        self.connection.close()


class Viewer:
    """One connection of a viewer. `events` has every message other than bundles, heartbeats and padding."""

    def __init__(self, port, channel, tls_context=None, target=None, keeps_payloads=False, **request):
        self.connection = Connection(port, tls_context)
        self.bundles, self.events, self.accepted = [], [], []
        self.error = None
        self.is_closed = self.is_ended = False
        self.keeps_payloads = keeps_payloads
        self.start_time = time.monotonic()
        self.max_silence_s = 0
        if target is None:
            self.connection.send_bytes(encode_watch_request(channel, **request))
        else:
            self.http_status = self.connection.open_web_socket(f"/live/{channel}/stream{target}")
        start_thread(self.read_messages)

    def read_messages(self):
        last_time = self.start_time
        while frame := self.connection.read_frame():
            message_type, reader, now = frame[0], BodyReader(frame[1]), time.monotonic()
            self.max_silence_s, last_time = max(self.max_silence_s, now - last_time), now
            if message_type == 22:
                index = reader.read_fields("<Q")[0]
                lists = [reader.read_list(reader.read_unit) for _ in range(3)]
                if not self.keeps_payloads:
                    lists = [[unit._replace(payload=len(unit.payload)) for unit in units] for units in lists]
                self.bundles.append(Bundle(index, *lists, now))
            elif message_type not in (2, 27):
                self.events.append((message_type, frame[1][:64], now))
                if message_type == 1:
                    self.error = reader.read_error()
                elif message_type == 21:
                    self.accepted.append((*reader.read_fields("<QQ"), now))
                self.is_ended |= message_type == 23
        self.is_closed = True

    def wait_for_answer(self, timeout_s=10):
        wait_until(lambda: self.accepted or self.is_closed, timeout_s)
        return self

    def compute_max_gap(self, start_time=0):
        times = [bundle.arrival_time for bundle in list(self.bundles)]
        times += [] if self.is_ended else [time.monotonic()]
        return max((end - start for start, end in zip(times, times[1:]) if end >= start_time), default=0)

    def close(self):
        self.connection.close()


class Cluster:
    """Uses fixed loopback ports from 7000, so it needs a network namespace of its own."""

    def __init__(
        self,
        program,
        config="",
        edge_count=1,
        ingest_count=1,
        merger_count=3,
        processor_cores=8,
        has_credentials=False,
    ):
        self.program = str(Path(program).resolve())
        self.directory = Path(tempfile.mkdtemp(prefix="tracksplit-clients-"))
        self.processes, self.commands, self.next_port = {}, {}, 7100
        self.credentials = self.directory / "credentials" if has_credentials else None
        self.tls_context = None
        (self.directory / "config.toml").write_text(config)
        if has_credentials:
            subprocess.run(
                [
                    self.program,
                    "credentials",
                    "--authority",
                    self.directory / "authority",
                    "--output",
                    self.credentials,
                    "--hosts",
                    "127.0.0.1",
                ],
                check=True,
                capture_output=True,
            )
            self.tls_context = ssl.create_default_context(cafile=self.credentials / "ca.crt")
        self.ingest_ports = [7410 + index for index in range(ingest_count)]
        self.edge_ports = [7420 + index for index in range(edge_count)]
        self.http_ports = [7450 + index for index in range(edge_count)]
        self.add_node(
            "coordinator",
            "coordinator",
            "--etcd-client-listen=127.0.0.1:7001",
            "--etcd-peer-listen=127.0.0.1:7002",
            "--admin-listen=127.0.0.1:7003",
            port=7000,
        )
        for index in range(merger_count):
            self.add_node(f"merger-{index}", "merger", "--max-disk-mib=100000")
        for pool in ("video", "audio"):
            for index in range(2):
                self.add_node(f"{pool}-{index}", "processor", f"--pool={pool}", f"--cores={processor_cores}")
        for index, port in enumerate(self.ingest_ports):
            self.add_node(f"ingest-{index}", "ingest", f"--client-listen=127.0.0.1:{port}")
        for index, port in enumerate(self.edge_ports):
            self.add_node(
                f"edge-{index}",
                "edge",
                f"--client-listen=127.0.0.1:{port}",
                f"--http-listen=127.0.0.1:{self.http_ports[index]}",
            )

    def add_node(self, name, role, *flags, port=0):
        self.next_port += 1
        group = name.split("-")[0]
        self.commands[name] = [
            self.program,
            role,
            "--name",
            name,
            "--data-directory",
            str(self.directory / name),
            "--config",
            str(self.directory / "config.toml"),
            "--listen",
            f"127.0.0.1:{port or self.next_port}",
            "--coordinators",
            "127.0.0.1:7000",
            *flags,
            *([f"--credentials={self.credentials / group}"] if self.credentials else []),
        ]

    def start_node(self, name):
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *self.commands[name]],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )

    def signal_node(self, name, signal_number):
        if self.processes[name].poll() is None:
            os.killpg(self.processes[name].pid, signal_number)

    def kill_node(self, name):
        self.signal_node(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    def run_command(self, *arguments):
        flags = [f"--credentials={self.credentials}"] if self.credentials else []
        return subprocess.run(
            [self.program, *arguments, "--coordinators", "127.0.0.1:7000", *flags],
            capture_output=True,
            text=True,
            errors="replace",
        )

    def count_nodes(self):
        result = self.run_command("node", "list", "--json")
        nodes = json.loads(result.stdout) if result.returncode == 0 else []
        nodes = nodes.get("nodes", []) if isinstance(nodes, dict) else nodes
        return sum(node["role"] != "coordinator" for node in nodes)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def list_exited_nodes(self):
        return {
            name: process.returncode for name, process in self.processes.items() if process.poll() is not None
        }

    def issue_token(self, key_name, header=None, **claims):
        secret = (self.credentials / f"{key_name}.key").read_bytes().splitlines()[0]
        return sign_token(secret, claims, header)

    def __enter__(self):
        try:
            for name in self.commands:
                self.start_node(name)
            if (
                not wait_until(
                    lambda: self.list_exited_nodes() or self.count_nodes() >= len(self.commands) - 1, 60
                )
                or self.list_exited_nodes()
            ):
                raise SetupError(
                    "the cluster did not start: "
                    + "".join(self.read_log(name)[-400:] for name in self.list_exited_nodes())
                )
            time.sleep(1.5)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_node(name)
        if log_directory := os.environ.get("TRACKSPLIT_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def open_publisher(self, name, ingest_index=0, **request):
        """Returns an accepted publisher, and retries while the cluster asks for that."""
        for _ in range(15):
            publisher = Publisher(self.ingest_ports[ingest_index], name, self.tls_context, **request)
            if publisher.wait_for_answer().incarnation:
                return publisher
            if publisher.error and publisher.error.code not in (9, 10):
                break
            time.sleep(1)
        raise SetupError(f"channel={name} was not accepted: {publisher.error}")

    def open_viewer(self, channel, edge_index=0, **request):
        ports = self.edge_ports if request.get("target") is None else self.http_ports
        return Viewer(ports[edge_index], channel, self.tls_context, **request)


def sign_token(secret, claims, header=None):
    def encode_part(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    content = b".".join(
        encode_part(json.dumps(part).encode()) for part in (header or {"alg": "HS256", "typ": "JWT"}, claims)
    )
    return (content + b"." + encode_part(hmac.digest(secret, content, "sha256"))).decode()


def run_script(run_case):
    """Calls run_case(program, is_control), which returns (is_correct, summary), and exits."""
    try:
        is_correct, summary = run_case(sys.argv[1], "--control" in sys.argv[2:])
    except Exception as error:
        traceback.print_exc()
        print(f"expected a working set-up, actual: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)

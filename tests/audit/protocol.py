"""The client protocol, implemented from docs/integrating/protocol.md and browser-protocol.md alone."""

import struct
from dataclasses import dataclass
from enum import IntEnum
from functools import cache
from typing import Any, NamedTuple

VIDEO, AUDIO = 0, 1
KEYFRAME, DECODE_ONLY, FALLBACK, WITHHELD, UNTRANSLATED, REPEATED = 0x01, 0x02, 0x04, 0x08, 0x10, 0x20
MAX_SKEW_US = 40_000
MISSING_KEYFRAME, SUSPENDED = 2, 5
UNIT_INTERVALS_US = (33_333, 20_000)
LANGUAGES = ("es", "fr", "de", "ja")
# Of channels with real media.
MEDIA_LANGUAGES = ("es", "fr", "pt", "it")
FRAME_HEADER = struct.Struct("<IHH")
HEARTBEAT_FRAME = FRAME_HEADER.pack(0, 1, 2)

Epoch = tuple[int, int]
FALLBACK_EPOCH: Epoch = (0, 0)


class ErrorCode(IntEnum):
    MALFORMED_MESSAGE = 1
    UNSUPPORTED_VERSION = 2
    MESSAGE_TOO_LARGE = 3
    BAD_CHECKSUM = 4
    TIMESTAMP_REGRESSION = 5
    SEQUENCE_GAP = 6
    INVALID_REQUEST = 7
    CAPACITY_EXHAUSTED = 9
    UNAVAILABLE = 10
    UNKNOWN_CHANNEL = 11
    UNKNOWN_LANGUAGE = 12
    REPLACED = 13
    CURSOR_EXPIRED = 16
    TOO_SLOW = 17


class Unit(NamedTuple):
    source: int
    flags: int
    sequence: int
    timestamp_us: int
    presentation_offset_us: int
    duration_us: int
    checksum: int
    payload: bytes


class OutputUnit(NamedTuple):
    unit: Unit
    epochs: tuple[Epoch, ...]
    fallback_reason: int


class Rejection(NamedTuple):
    source: int
    reason: int
    first_sequence: int
    end_sequence: int


class Cursor(NamedTuple):
    incarnation: int
    next_bundle: int


class Error(NamedTuple):
    code: int
    message: str
    retry_after_us: int = 0
    redirect: str = ""


class PublishRequest(NamedTuple):
    channel: str
    session_id: int
    attempt: int = 1
    resumed_incarnation: int = 0
    first_sequences: tuple[int, ...] = (0, 0)
    timestamp_offset_us: int = 0
    video_kbps: int = 300
    pipeline: str = "synthetic"
    token: str = ""


class Progress(NamedTuple):
    """A PublishAccepted if `incarnation` is set, otherwise a PublishAck."""

    incarnation: int | None
    next_sequences: tuple[int, ...]
    rejections: tuple[Rejection, ...] = ()
    timestamp_offset_us: int = 0
    is_ended: bool = False


class WatchRequest(NamedTuple):
    channel: str
    language: str
    cursor: Cursor | None = None
    is_pinned: bool = False
    # Of the last frame, packet and caption.
    last_timestamps_us: tuple[int | None, ...] = (None, None, None)


class WatchAccepted(NamedTuple):
    cursor: Cursor
    format: int = 0
    write_interval_us: int = 0


class Bundle(NamedTuple):
    bundle_index: int
    audio_packets: tuple[OutputUnit, ...]
    captions: tuple[OutputUnit, ...]
    video_frames: tuple[OutputUnit, ...]

    def list_tracks(self) -> tuple[tuple[OutputUnit, ...], ...]:
        """Returns the frame that is shown, the packets and the captions."""
        return self.video_frames[-1:], self.audio_packets, self.captions


@dataclass(frozen=True)
class EndOfStream:
    """PublishEnd or WatchEnded, depending on the direction."""


class LostRange(NamedTuple):
    source: int
    first_timestamp_us: int
    end_timestamp_us: int


class UnitsLost(NamedTuple):
    ranges: tuple[LostRange, ...]


class SwitchServer(NamedTuple):
    redirect: str


class ServerBusy(NamedTuple):
    extra_silence_us: int


class ChannelSuspension(NamedTuple):
    reason: str


class BundlesSkipped(NamedTuple):
    first_bundle: int
    end_bundle: int


class ChannelDescription(NamedTuple):
    language: str
    source_language: str
    outputs: tuple[tuple[str, int], ...]
    edges: tuple[str, ...]


class OutputDelays(NamedTuple):
    delays_ms: tuple[int, ...]


class TrackHeader(NamedTuple):
    source: int
    codec: str
    header: bytes
    silence: bytes = b""
    sample_rate: int = 0


class VideoFiller(NamedTuple):
    fragment: bytes


ClientMessage = PublishRequest | WatchRequest | Unit | EndOfStream | bytes
ServerMessage = (Error | Progress | WatchAccepted | Bundle | EndOfStream | UnitsLost | SwitchServer
                 | ServerBusy | ChannelSuspension | ChannelDescription | OutputDelays | TrackHeader
                 | VideoFiller | BundlesSkipped)


@cache
def compute_crc_table_entry(value: int) -> int:
    for _ in range(8):
        value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
    return value


@cache
def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = compute_crc_table_entry((crc ^ byte) & 0xFF) ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF


@cache
def intern_payload(payload: bytes) -> bytes:
    """Payloads repeat, and the record keeps every message."""
    return payload


def encode_bytes(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def encode_frame(message_type: int, body: bytes) -> bytes:
    return FRAME_HEADER.pack(len(body), 1, message_type) + body


def encode_message(message: ClientMessage) -> bytes:
    """Returns the frame of `message`. A `bytes` message is already a frame, possibly an invalid one."""
    empty = encode_bytes(b"")
    match message:
        case PublishRequest():
            return encode_frame(10, b"".join([
                encode_bytes(message.channel.encode()), encode_bytes(message.pipeline.encode()), b"\0", empty,
                struct.pack("<qIqIq", UNIT_INTERVALS_US[VIDEO], message.video_kbps, UNIT_INTERVALS_US[AUDIO],
                            64, 0), encode_bytes(message.token.encode()),
                struct.pack("<QIQQQqQ", message.session_id, message.attempt, message.resumed_incarnation,
                            *message.first_sequences, message.timestamp_offset_us, 0)]))
        case WatchRequest():
            return encode_frame(20, b"".join([
                encode_bytes(message.channel.encode()), encode_bytes(message.language.encode()), empty,
                b"\0" if message.cursor is None else struct.pack("<BQQ", 1, *message.cursor),
                struct.pack("<?BI", message.is_pinned, 255, 8),
                encode_bytes(b"".join(b"\0" if each is None else struct.pack("<Bq", 1, each)
                                      for each in message.last_timestamps_us))]))
        case Unit():
            return encode_frame(12, struct.pack("<BBQqiII", *message[:-1]) + encode_bytes(message.payload))
        case EndOfStream():
            return encode_frame(14, b"")
        case bytes():
            return message


class BodyReader:
    def __init__(self, body: bytes) -> None:
        self.body = body
        self.offset = 0

    def read_fields(self, layout: str) -> tuple[Any, ...]:
        fields = struct.unpack_from(layout, self.body, self.offset)
        self.offset += struct.calcsize(layout)
        return fields

    def read_integer(self, layout: str = "<I") -> int:
        return int(self.read_fields(layout)[0])

    def read_bytes(self) -> bytes:
        size = self.read_integer()
        self.offset += size
        return self.body[self.offset - size:self.offset]

    def read_string(self) -> str:
        return self.read_bytes().decode()

    def read_output_unit(self) -> OutputUnit:
        unit = Unit._make((*self.read_fields("<BBQqiII"), intern_payload(self.read_bytes())))
        epochs = tuple((self.read_integer(), self.read_integer()) for _ in range(self.read_integer()))
        return OutputUnit(unit, epochs, self.read_integer("<B"))

    def read_output_units(self) -> tuple[OutputUnit, ...]:
        return tuple(self.read_output_unit() for _ in range(self.read_integer()))

    def read_progress(self, incarnation: int | None) -> Progress:
        next_sequences = self.read_fields("<QQ")
        rejections = tuple(Rejection(*self.read_fields("<BBQQ")) for _ in range(self.read_integer()))
        return Progress(incarnation, next_sequences, rejections, *self.read_fields("<q?"))


def decode_message(frame: bytes) -> ServerMessage | None:
    """Returns None for an ignorable message. Raises an exception for an undocumented one."""
    body_size, version, message_type = FRAME_HEADER.unpack_from(frame)
    reader = BodyReader(frame[FRAME_HEADER.size:])
    message: ServerMessage | None
    match version, message_type:
        case 1, 1:
            message = Error(reader.read_integer("<H"), reader.read_string(), reader.read_integer("<q"),
                            reader.read_string())
        case 1, 2:
            message = None
        case 1, 3:
            message = SwitchServer(reader.read_string())
        case 1, 4:
            message = ServerBusy(reader.read_integer("<q"))
        case 1, 5:
            message = ChannelSuspension(reader.read_string())
        case 1, 11:
            message = reader.read_progress(reader.read_integer("<Q"))
        case 1, 13:
            message = reader.read_progress(None)
        case 1, 21:
            message = WatchAccepted(Cursor(*reader.read_fields("<QQ")), *reader.read_fields("<Bq"))
        case 1, 22:
            message = Bundle(reader.read_integer("<Q"), reader.read_output_units(),
                             reader.read_output_units(), reader.read_output_units())
        case 1, 23:
            message = EndOfStream()
        case 1, 26:
            message = BundlesSkipped(*reader.read_fields("<QQ"))
        case 1, 29:
            reader.read_integer("<q")  # PublishRetention, which a client may ignore.
            message = None
        case 1, 30:
            message = ChannelDescription(
                reader.read_string(), reader.read_string(),
                tuple((reader.read_string(), reader.read_integer("<B"))
                      for _ in range(reader.read_integer())),
                tuple(reader.read_string() for _ in range(reader.read_integer())))
        case 1, 31:
            message = TrackHeader(reader.read_integer("<B"), reader.read_string(), reader.read_bytes(),
                                  reader.read_bytes(), reader.read_integer())
        case 1, 32:
            message = VideoFiller(reader.read_bytes())
        case 1, 34:
            message = OutputDelays(tuple(reader.read_integer() for _ in range(reader.read_integer())))
        case 1, 43:
            message = UnitsLost(tuple(LostRange(*reader.read_fields("<Bqq"))
                                      for _ in range(reader.read_integer())))
        case 1, 45 | 46:
            # BundleCues and TimelineUpdate, which a client may skip.
            for _ in range(reader.read_integer()):
                reader.read_fields("<QqB")
                reader.read_bytes()
            if message_type == 46 and reader.read_integer("<B"):
                reader.read_integer("<q")
            message = None
        case _:
            raise ValueError(f"undocumented frame: {version=} {message_type=}")
    if not reader.offset == body_size == len(reader.body):
        raise ValueError(f"wrong size: {message_type=} {body_size=} {len(reader.body)=} {reader.offset=}")
    return message

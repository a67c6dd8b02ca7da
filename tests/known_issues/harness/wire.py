"""The native client protocol (docs/integrating/protocol.md) and the synthetic payload functions."""

import asyncio
import ctypes
import socket
import struct
import subprocess
import tempfile
import time

VIDEO, AUDIO = 0, 1
KEYFRAME, DECODE_ONLY, FALLBACK, WITHHELD, UNTRANSLATED, REPEATED = 1, 2, 4, 8, 16, 32
(ERROR, HEARTBEAT, SWITCH_SERVER, SERVER_BUSY, SUSPENSION) = range(1, 6)
(
    PUBLISH_REQUEST,
    PUBLISH_ACCEPTED,
    PUBLISH_UNIT,
    PUBLISH_ACK,
    PUBLISH_END,
    PUBLISH_AS_BACKUP,
    PUBLISH_WAITING,
    PUBLISH_AS_CONTINUATION,
) = range(10, 18)
(
    WATCH_REQUEST,
    WATCH_ACCEPTED,
    BUNDLE,
    WATCH_ENDED,
    SALVAGE_AVAILABLE,
    RENDITION_CHANGE,
    BUNDLES_SKIPPED,
    PADDING,
    AWAITED_INCARNATION,
) = range(20, 29)
ERROR_NAMES = dict(
    enumerate(
        "malformed_message unsupported_version message_too_large bad_checksum timestamp_regression"
        " sequence_gap invalid_request unauthorized capacity_exhausted unavailable unknown_channel"
        " unknown_language replaced channel_ended incarnation_lost cursor_expired too_slow".split(),
        1,
    )
)
HEADER = struct.Struct("<IHH")
UNIT = struct.Struct("<BBQqiIII")
MASK = (1 << 64) - 1

NATIVE_SOURCE = r"""
#include <nmmintrin.h>
#include <stdint.h>
#include <string.h>
static uint64_t combine(uint64_t k, uint64_t v) {
  k += (v + 1) * 0x9e3779b97f4a7c15; k = (k ^ (k >> 30)) * 0xbf58476d1ce4e5b9;
  k = (k ^ (k >> 27)) * 0x94d049bb133111eb; return k ^ (k >> 31);
}
uint32_t compute_crc(const uint8_t* data, size_t size) {
  uint64_t crc = 0xffffffff, word;
  for (; size >= 8; size -= 8, data += 8) { memcpy(&word, data, 8); crc = _mm_crc32_u64(crc, word); }
  for (; size; --size) crc = _mm_crc32_u8(crc, *data++);
  return ~crc;
}
static uint64_t buffer[(4 << 20) / 8 + 8];
void* get_buffer(void) { return buffer; }
uint32_t fill_keystream(uint64_t key, size_t size) {
  uint64_t lanes[4], steps[2] = {combine(key, 4) | 1, combine(key, 5) | 1};
  for (int i = 0; i < 4; ++i) lanes[i] = combine(key, i);
  for (size_t word = 0; word * 8 < size; word += 4)
    for (int i = 0; i < 4; ++i) {
      buffer[word + i] = lanes[i] ^ (lanes[i] >> 29);
      lanes[i] += i < 2 ? steps[i]:-steps[i - 2];
    }
  return compute_crc((const uint8_t*)buffer, size);
}
uint32_t compute_result_checksum(uint64_t track_key, uint64_t epoch, uint64_t digest, size_t size) {
  return fill_keystream(combine(combine(track_key, epoch), digest), size);
}
"""


def load_native_library():
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(
            ["cc", "-O2", "-msse4.2", "-shared", "-fPIC", "-xc", "-", "-o", f"{directory}/n.so"],
            input=NATIVE_SOURCE.encode(),
            check=True,
        )
        library = ctypes.PyDLL(f"{directory}/n.so")
    library.compute_crc.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    library.fill_keystream.argtypes = [ctypes.c_uint64, ctypes.c_size_t]
    library.compute_result_checksum.argtypes = [ctypes.c_uint64] * 3 + [ctypes.c_size_t]
    for function in (library.compute_crc, library.fill_keystream, library.compute_result_checksum):
        function.restype = ctypes.c_uint32
    library.get_buffer.restype = ctypes.c_void_p
    return library


native = load_native_library()
BUFFER_ADDRESS = native.get_buffer()
compute_result_checksum = native.compute_result_checksum


def generate_payload(key, size):
    checksum = native.fill_keystream(key, size)
    return ctypes.string_at(BUFFER_ADDRESS, size), checksum


def combine_keys(key, value):
    key = (key + (value + 1) * 0x9E3779B97F4A7C15) & MASK
    key = ((key ^ (key >> 30)) * 0xBF58476D1CE4E5B9) & MASK
    key = ((key ^ (key >> 27)) * 0x94D049BB133111EB) & MASK
    return key ^ (key >> 31)


def derive_track_key(seed, channel, track):
    key = combine_keys(seed, 1)
    for text in (channel.encode(), track.encode()):
        for offset in range(0, len(text), 8):
            key = combine_keys(key, int.from_bytes(text[offset:offset + 8], "little"))
        key = combine_keys(key, len(text))
    return key


def encode_frame(message_type, body=b""):
    return HEADER.pack(len(body), 1, message_type) + body


def encode_string(text):
    return struct.pack("<I", len(text.encode())) + text.encode()


def decode_string(body, offset):
    (size,) = struct.unpack_from("<I", body, offset)
    return body[offset + 4:offset + 4 + size].decode(), offset + 4 + size


def decode_error(body):
    """Returns (name, message, retry_after_s, redirect)."""
    message, offset = decode_string(body, 2)
    return (
        ERROR_NAMES[struct.unpack_from("<H", body)[0]],
        message,
        struct.unpack_from("<q", body, offset)[0] / 1e6,
        decode_string(body, offset + 8)[0],
    )


def decode_progress(body, offset):
    """Returns (next_sequences, rejected_ranges, timestamp_offset_us, is_ended)."""
    video, audio, count = struct.unpack_from("<QQI", body, offset)
    rejected = [struct.unpack_from("<BBQQ", body, offset + 20 + 18 * index) for index in range(count)]
    return ((video, audio), rejected, *struct.unpack_from("<q?", body, offset + 20 + 18 * count))


def decode_bundle(body):
    """Returns (audio, captions, video). A unit is (flags, sequence, timestamp_us, duration_us, checksum,
    size, epochs, fallback_reason, is_checksum_valid); an epoch is term << 32 | counter."""
    offset, lists = 8, []
    for _ in range(3):
        units = []
        offset += 4
        for _ in range(int.from_bytes(body[offset - 4:offset], "little")):
            _, flags, sequence, timestamp, _, duration, checksum, size = UNIT.unpack_from(body, offset)
            offset += 34 + size
            is_valid = native.compute_crc(body[offset - size:offset], size) == checksum
            count = body[offset]
            fields = struct.unpack_from(f"<{2 * count}I", body, offset + 4)
            offset += 5 + 8 * count
            units.append(
                (
                    flags,
                    sequence,
                    timestamp,
                    duration,
                    checksum,
                    size,
                    tuple(fields[i] << 32 | fields[i + 1] for i in range(0, 2 * count, 2)),
                    body[offset - 1],
                    is_valid,
                )
            )
        lists.append(units)
    assert offset == len(body), f"trailing bytes: offset={offset} size={len(body)}"
    return tuple(lists)


class Connection(asyncio.Protocol):
    """Passes each frame to `handle_frame(connection, type, body)`, and closes after `silence_timeout_s`."""

    def __init__(self, address, handle_frame, silence_timeout_s):
        self.address, self.handle_frame, self.silence_timeout_s = address, handle_frame, silence_timeout_s
        self.buffer = bytearray()
        self.extra_silence_s = 0
        self.finished = asyncio.get_running_loop().create_future()
        self.transport = None
        self.is_closed = False
        self.accept_time = None
        self.error = None
        self.read_rate = None
        self.is_reading_paused = False

    async def open(self, receive_buffer_size=0):
        host, port = self.address.rsplit(":", 1)
        loop = asyncio.get_running_loop()
        client_socket = socket.socket()
        client_socket.setblocking(False)
        client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if receive_buffer_size:
            client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
        try:
            await asyncio.wait_for(
                loop.sock_connect(client_socket, (host, int(port))), self.silence_timeout_s
            )
            await loop.create_connection(lambda: self, sock=client_socket)
        except OSError as error:
            client_socket.close()
            self.close("silent" if isinstance(error, TimeoutError) else "refused")
            return False
        self.last_receive_time = time.monotonic()
        loop.call_later(0.05, self.check_silence)
        return True

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, error):
        self.close("closed")

    def check_silence(self):
        if self.is_closed:
            return
        silence_s = time.monotonic() - self.last_receive_time
        if not self.is_reading_paused and silence_s > self.silence_timeout_s + self.extra_silence_s:
            return self.close("silent")
        asyncio.get_running_loop().call_later(0.05, self.check_silence)

    def resume_reading(self):
        self.is_reading_paused, self.last_receive_time = False, time.monotonic()
        if not self.is_closed:
            self.transport.resume_reading()

    def data_received(self, data):
        self.last_receive_time = time.monotonic()
        buffer, offset = self.buffer, 0
        buffer += data
        while len(buffer) - offset >= 8 and not self.is_closed:
            size, _, message_type = HEADER.unpack_from(buffer, offset)
            if len(buffer) - offset < 8 + size:
                break
            body = bytes(buffer[offset + 8:offset + 8 + size])
            offset += 8 + size
            if message_type == SERVER_BUSY:
                self.extra_silence_s = struct.unpack("<q", body)[0] / 1e6
            elif message_type not in (HEARTBEAT, PADDING):
                self.handle_frame(self, message_type, body)
        del buffer[:offset]
        if self.read_rate and not self.is_closed:
            self.is_reading_paused = True
            self.transport.pause_reading()
            asyncio.get_running_loop().call_later(len(data) / self.read_rate, self.resume_reading)

    def send(self, data):
        if not self.is_closed and not self.transport.is_closing():
            self.transport.write(data)

    def finish(self, cause):
        if not self.finished.done():
            self.finished.set_result(cause)

    def close(self, cause, should_flush=False):
        if not self.is_closed and self.transport:
            self.transport.close() if should_flush else self.transport.abort()
        self.is_closed = True
        self.finish(cause)

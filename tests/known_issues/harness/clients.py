"""Publishers and viewers of release 0.4.0, and the record of one channel name."""

import asyncio
import itertools
import pickle
import random
import struct
import time
import zlib
from collections import deque
from dataclasses import dataclass

from wire import (
    AUDIO,
    AWAITED_INCARNATION,
    BUNDLE,
    BUNDLES_SKIPPED,
    Connection,
    ERROR,
    HEARTBEAT,
    KEYFRAME,
    PUBLISH_ACCEPTED,
    PUBLISH_ACK,
    PUBLISH_AS_BACKUP,
    PUBLISH_AS_CONTINUATION,
    PUBLISH_END,
    PUBLISH_REQUEST,
    PUBLISH_UNIT,
    PUBLISH_WAITING,
    RENDITION_CHANGE,
    SUSPENSION,
    SWITCH_SERVER,
    UNIT,
    VIDEO,
    WATCH_ACCEPTED,
    WATCH_ENDED,
    WATCH_REQUEST,
    decode_bundle,
    decode_error,
    decode_progress,
    decode_string,
    encode_frame,
    encode_string,
    generate_payload,
)


@dataclass
class Settings:
    pipeline: str = "synthetic"
    languages: tuple = ("es", "fr", "de", "ja")
    playout_delay_s: float = 0
    video_interval_us: int = 33_333
    audio_interval_us: int = 20_000
    video_kbps: int = 200
    keyframe_interval_s: float = 2


class Record:
    """Appends events (time, kind, client, *fields) of one channel name to a file of pickled lists."""

    def __init__(self, directory, channel):
        self.channel, self.path = channel, directory / f"{channel}.record"
        self.events, self.known_bundles = [], set()
        self.client_numbers, self.session_tags = itertools.count(), itertools.count()

    def add_event(self, *fields):
        self.events.append((time.monotonic(), *fields))

    def flush_events(self):
        events, self.events = self.events, []
        with self.path.open("ab") as file:
            pickle.dump(events, file)


class ReconnectingClient:
    def __init__(self, record, addresses, prefix):
        self.record, self.name = record, f"{prefix}{next(record.client_numbers)}"
        self.addresses = deque(random.sample(addresses, len(addresses)))
        self.can_hedge = random.random() < 0.6
        self.connection = self.previous_connection = None
        self.outcome = None
        self.redirect = ""
        self.redirect_count = 0
        self.receive_buffer_size = 0

    def add_event(self, kind, *fields):
        self.record.add_event(kind, self.name, *fields)

    def finish(self, outcome):
        if self.outcome is None:
            self.outcome = outcome
            self.add_event("finished", outcome)
        for connection in (self.connection, self.previous_connection):
            if connection:
                connection.close("finished")

    def start_hedge(self, redirect=""):
        """Keeps the accepted connection open until another server accepts the request."""
        if self.connection and self.connection.accept_time and not self.connection.finished.done():
            self.previous_connection, self.redirect = self.connection, redirect
            self.connection.finish("hedge")

    def mark_accepted(self, connection):
        connection.accept_time = connection.accept_time or time.monotonic()
        self.redirect_count = 0
        if self.previous_connection and self.previous_connection is not connection:
            self.previous_connection.close("hedged", should_flush=True)
            self.previous_connection = None

    async def run_until_finished(self):
        silence_timeout_s, backoff_s, failure_times = 0.4, 0, {}
        while self.outcome is None:
            failed = {each for each, when in failure_times.items() if time.monotonic() - when < 5}
            if self.redirect and self.redirect not in failed and self.redirect_count <= 4:
                address = self.redirect
            else:
                for _ in range(len(self.addresses)):
                    self.addresses.rotate()
                    if self.addresses[0] not in failed:
                        break
                else:
                    self.addresses.rotate()
                address = self.addresses[0]
            if address not in self.addresses:
                self.addresses.append(address)
            while self.addresses[0] != address:
                self.addresses.rotate()
            self.redirect = ""
            connection = self.connection = Connection(address, self.handle_frame, silence_timeout_s)
            if await connection.open(self.receive_buffer_size):
                if self.outcome:
                    return connection.close("finished")
                self.send_request(connection)
            cause = await connection.finished
            self.add_event("disconnected", address, cause)
            if connection.accept_time and time.monotonic() - connection.accept_time > 2:
                silence_timeout_s, backoff_s = 0.4, 0
            if cause in ("silent", "refused", "closed"):
                failure_times[address] = time.monotonic()
            if cause == "silent":
                silence_timeout_s = min(2 * silence_timeout_s, 3.2)
            if connection.error and connection.error[3]:
                self.redirect, self.redirect_count = connection.error[3], self.redirect_count + 1
            elif cause == "incarnation_lost":
                self.redirect, backoff_s = address, 0
            if connection.error and connection.error[0] == "capacity_exhausted" and not self.redirect:
                await asyncio.sleep(min(connection.error[2], 5))
            elif not self.redirect or self.redirect_count > 4:
                await asyncio.sleep(random.uniform(0, backoff_s))
                backoff_s = min(max(2 * backoff_s, 0.02), 0.5)
            elif self.redirect in failure_times:
                await asyncio.sleep(0.02)


class Publisher(ReconnectingClient):
    """One encoder run. Its units have duration_us = interval - tag, which identifies it in the output."""

    def __init__(
        self, record, addresses, settings, first_timestamp_us=0, is_backup=False, on_incarnation=None
    ):
        super().__init__(record, addresses, "publisher")
        self.settings, self.is_backup, self.on_incarnation = settings, is_backup, on_incarnation
        self.backup_body = b""
        self.tag = next(record.session_tags)
        self.first_timestamp_us = first_timestamp_us
        self.session_id, self.attempt = random.getrandbits(62) + 1, 0
        self.incarnation = self.lost_incarnation = 0
        self.first_sequences, self.requested_offset_us, self.is_continuation = (0, 0), 0, False
        self.acknowledged_offset_us = None
        self.captured, self.sent, self.settled = [0, 0], [0, 0], [0, 0]
        self.unsettled_units = deque()
        self.is_ending = False
        self.is_send_paused = False
        self.capture_task = None
        self.add_event("session", self.tag, vars(settings).copy(), is_backup)

    def send_request(self, connection):
        settings = self.settings
        self.attempt += 1
        connection.rejected, connection.next_sequences, connection.is_end_sent = [], None, False
        body = (
            encode_string(self.record.channel)
            + encode_string(settings.pipeline)
            + b"\0"
            + struct.pack("<I", len(settings.languages))
            + b"".join(map(encode_string, settings.languages))
            + struct.pack(
                "<qIqIq",
                settings.video_interval_us,
                settings.video_kbps if settings.video_interval_us else 0,
                settings.audio_interval_us,
                64 if settings.audio_interval_us else 0,
                int(settings.playout_delay_s * 1e6),
            )
            + encode_string("")
            + struct.pack(
                "<QIQQQqQ",
                self.session_id,
                self.attempt,
                self.incarnation,
                *self.first_sequences,
                self.requested_offset_us,
                self.lost_incarnation,
            )
        )
        connection.send(
            encode_frame(HEARTBEAT) * self.can_hedge
            + encode_frame(PUBLISH_AS_BACKUP, self.backup_body) * self.is_backup
            + encode_frame(PUBLISH_AS_CONTINUATION) * self.is_continuation
            + encode_frame(PUBLISH_REQUEST, body)
        )
        self.add_event("request", connection.address, self.attempt, self.incarnation, self.lost_incarnation)

    def handle_frame(self, connection, message_type, body):
        if message_type == PUBLISH_ACK:
            self.apply_progress(connection, decode_progress(body, 0))
        elif message_type == AWAITED_INCARNATION:
            self.backup_body = struct.pack("<II", 0, len(body)) + body
        elif message_type == PUBLISH_ACCEPTED:
            self.backup_body = b""
            connection.incarnation = struct.unpack_from("<Q", body)[0]
            progress = decode_progress(body, 8)
            self.add_event("accepted", connection.incarnation, progress, connection.address)
            is_behind = any(progress[0][source] < self.settled[source] for source in (VIDEO, AUDIO))
            if is_behind:
                self.add_event(
                    "behind", progress[0], tuple(self.settled), self.previous_connection is not None
                )
                self.mark_accepted(connection)
                return connection.close("behind")
            self.incarnation, self.lost_incarnation, self.is_continuation = connection.incarnation, 0, False
            connection.next_sequences = list(progress[0])
            self.mark_accepted(connection)
            self.apply_progress(connection, progress)
            self.capture_task = self.capture_task or asyncio.create_task(self.capture_units())
            self.send_units()
            if self.on_incarnation:
                self.on_incarnation(connection.incarnation, self.settings)
        elif message_type == SWITCH_SERVER:
            self.add_event("switch", connection.address)
            self.start_hedge(decode_string(body, 0)[0])
        elif message_type == SUSPENSION:
            self.add_event("suspension", decode_string(body, 0)[0])
        elif message_type == PUBLISH_WAITING:
            self.add_event("waiting")
        elif message_type == ERROR:
            self.handle_error(connection, decode_error(body))

    def handle_error(self, connection, error):
        is_current = connection is not self.previous_connection
        self.add_event("error", error, connection.address, is_current, self.incarnation)
        connection.error = error
        connection.close(error[0], should_flush=True)
        if not is_current:
            return
        if error[0] in ("incarnation_lost", "sequence_gap") and self.incarnation:
            if self.previous_connection:
                self.previous_connection.close("incarnation_lost", should_flush=True)
                self.previous_connection = None
            for source in (VIDEO, AUDIO):
                self.add_event(
                    "settled",
                    self.incarnation,
                    source,
                    self.settled[source],
                    self.sent[source],
                    "unknown",
                    None,
                )
            self.first_sequences, self.settled = tuple(self.sent), list(self.sent)
            if self.acknowledged_offset_us is None:
                self.session_id, self.is_continuation = random.getrandbits(62) + 1, True
            else:
                self.lost_incarnation, self.requested_offset_us = (
                    self.incarnation,
                    self.acknowledged_offset_us,
                )
            self.incarnation = 0
        elif error[0] not in ("unavailable", "too_slow") and not (
            error[0] == "capacity_exhausted" and error[2]
        ):
            self.finish(error[0])

    def apply_progress(self, connection, progress):
        next_sequences, rejected, offset_us, is_ended = progress
        if rejected:
            connection.rejected += rejected
            self.add_event("rejected", connection.incarnation, rejected)
        for source in (VIDEO, AUDIO):
            first, end = self.settled[source], next_sequences[source]
            if end <= first:
                continue

            def get_status(sequence):
                return next(
                    (
                        reason
                        for each, reason, low, high in connection.rejected
                        if each == source and low <= sequence < high
                    ),
                    0,
                )

            for status, group in itertools.groupby(range(first, end), get_status):
                group = list(group)
                self.add_event(
                    "settled", connection.incarnation, source, group[0], group[-1] + 1, status, offset_us
                )
                if status == 0:
                    self.acknowledged_offset_us = offset_us
            self.settled[source] = end
        units = self.unsettled_units
        while units and units[0][1] < self.settled[units[0][0]]:
            units.popleft()
        if is_ended:
            self.finish("ended" if self.is_ending else "ended_by_cluster")

    def send_units(self):
        for connection in {self.connection, self.previous_connection}:
            if self.is_send_paused or not connection or connection.is_closed or not connection.accept_time:
                continue
            next_sequences, frames = connection.next_sequences, []
            for source, sequence, frame in self.unsettled_units:
                if sequence >= next_sequences[source]:
                    frames.append(frame)
                    next_sequences[source] = sequence + 1
                    self.sent[source] = max(self.sent[source], sequence + 1)
            if self.is_ending and not connection.is_end_sent:
                connection.is_end_sent = True
                frames.append(encode_frame(PUBLISH_END))
            connection.send(b"".join(frames))

    def end_stream(self):
        self.add_event("ending")
        self.is_ending, self.is_send_paused = True, False
        self.send_units() if self.capture_task else self.finish("abandoned")

    async def capture_units(self):
        settings, start_time = self.settings, time.monotonic()
        intervals = (settings.video_interval_us, settings.audio_interval_us)
        times_us = [0 if interval else float("inf") for interval in intervals]
        keyframe_time_us = 0
        while True:
            source = VIDEO if times_us[VIDEO] <= times_us[AUDIO] else AUDIO
            time_us = times_us[source]
            times_us[source] += intervals[source]
            if (delay_s := start_time + time_us / 1e6 - time.monotonic()) > 0:
                self.send_units()
                await asyncio.sleep(delay_s)
            if self.outcome or self.is_ending:
                return
            flags, size = 0, random.randint(60, 160)
            if source == VIDEO:
                size = int(settings.video_kbps * intervals[VIDEO] / 8000 * random.uniform(0.4, 1.1)) + 16
                if time_us >= keyframe_time_us:
                    flags, size = KEYFRAME, size * 5
                    keyframe_time_us = time_us + settings.keyframe_interval_s * 1e6
            payload, checksum = generate_payload(random.getrandbits(64), size)
            sequence, timestamp_us = self.captured[source], self.first_timestamp_us + time_us
            self.captured[source] += 1
            self.unsettled_units.append(
                (
                    source,
                    sequence,
                    encode_frame(
                        PUBLISH_UNIT,
                        UNIT.pack(
                            source,
                            flags,
                            sequence,
                            timestamp_us,
                            0,
                            intervals[source] - self.tag,
                            checksum,
                            size,
                        )
                        + payload,
                    ),
                )
            )
            self.add_event(
                "unit", source, sequence, timestamp_us, intervals[source] - self.tag, flags, size, checksum
            )


class Viewer(ReconnectingClient):
    """`kind` is live, recorder (pinned, from bundle 0), replay (an old cursor) or adaptive."""

    def __init__(self, record, addresses, kind, language, cursor=None, is_pinned=False, read_rate=None):
        super().__init__(record, addresses, kind)
        self.kind, self.language, self.cursor, self.is_pinned = kind, language, cursor, is_pinned
        self.read_rate, self.rendition = read_rate, 255
        self.receive_buffer_size = 16384 if read_rate else 0
        self.can_hedge &= kind != "adaptive"
        self.has_failed_connection = False
        self.add_event("viewer", kind, language, cursor, is_pinned, read_rate)

    def set_read_rate(self, read_rate):
        self.add_event("read_rate", read_rate)
        self.read_rate = read_rate
        if self.connection:
            self.connection.read_rate = read_rate

    def send_request(self, connection):
        connection.read_rate, connection.incarnation = self.read_rate, None
        cursor = b"\1" + struct.pack("<QQ", *self.cursor) if self.cursor else b"\0"
        redirect_count = min(self.redirect_count, 255) or 254 * self.has_failed_connection
        self.has_failed_connection = False
        connection.requested_cursor = self.cursor
        connection.send(
            encode_frame(HEARTBEAT) * self.can_hedge
            + encode_frame(
                WATCH_REQUEST,
                (
                    encode_string(self.record.channel)
                    + encode_string(self.language)
                    + encode_string("")
                    + cursor
                    + bytes([self.is_pinned, 255 if self.redirect_count >= 4 else redirect_count])
                    + (struct.pack("<IIBB", 6, 2, 1, self.rendition) if self.kind == "adaptive" else b"")
                ),
            )
        )
        self.add_event("request", connection.address, self.cursor)

    def handle_frame(self, connection, message_type, body):
        if message_type == BUNDLE:
            index = int.from_bytes(body[:8], "little")
            if index != connection.next_index:
                self.add_event("index_mismatch", connection.incarnation, connection.next_index, index)
            connection.next_index = index + 1
            if (connection.incarnation, index) < self.cursor:
                return
            key = (connection.incarnation, self.language, index, zlib.crc32(body))
            if key not in self.record.known_bundles:
                self.record.known_bundles.add(key)
                self.record.add_event("content", None, key, decode_bundle(body))
            self.cursor = (connection.incarnation, index + 1)
            self.record.events.append((connection.last_receive_time, "bundle", self.name, key))
        elif message_type == WATCH_ACCEPTED:
            incarnation, index, _, write_interval_us = struct.unpack("<QQBq", body)
            self.add_event(
                "accepted",
                (incarnation, index),
                connection.address,
                connection.requested_cursor if connection.incarnation is None else None,
            )
            if self.cursor and incarnation < self.cursor[0]:
                return connection.close("older_incarnation")
            connection.extra_silence_s = write_interval_us / 1e6
            connection.incarnation, connection.next_index = incarnation, index
            if not self.cursor or incarnation != self.cursor[0]:
                self.cursor, self.rendition = (incarnation, index), 255
            self.has_failed_connection = True
            self.mark_accepted(connection)
        elif message_type == RENDITION_CHANGE:
            self.rendition = body[0]
            self.add_event("rendition", body[0])
        elif message_type == BUNDLES_SKIPPED:
            first, connection.next_index = struct.unpack("<QQ", body)
            self.cursor = (connection.incarnation, connection.next_index)
            self.add_event("skipped", first, connection.next_index)
        elif message_type == SWITCH_SERVER:
            self.add_event("switch", connection.address)
            self.start_hedge(decode_string(body, 0)[0])
        elif message_type == SUSPENSION:
            self.add_event("suspension", decode_string(body, 0)[0])
        elif message_type == WATCH_ENDED:
            self.add_event("watch_ended", self.cursor)
            self.finish("ended")
        elif message_type == ERROR:
            connection.error = error = decode_error(body)
            self.add_event(
                "error", error, connection.address, connection is not self.previous_connection, self.cursor
            )
            connection.close(error[0])
            if error[0] not in ("unavailable", "too_slow", "capacity_exhausted"):
                self.finish(error[0])

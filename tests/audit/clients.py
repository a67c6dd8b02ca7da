"""Clients that follow docs/integrating/protocol.md and record every message except heartbeats."""

import asyncio
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import cache

from protocol import (AUDIO, FALLBACK, FRAME_HEADER, KEYFRAME, UNIT_INTERVALS_US, VIDEO, Bundle,
                      ClientMessage, Cursor, EndOfStream, Error, ErrorCode, Progress, PublishRequest,
                      ServerMessage, Unit, WatchAccepted, WatchRequest, compute_crc32c, decode_message,
                      encode_message)
from record import Client, Event

GOP_FRAME_COUNT = 30
# Payloads repeat with these periods, so that the checker can compare the results for equal inputs.
PAYLOAD_PERIODS = (GOP_FRAME_COUNT, 7)
POPULAR_CHANNEL = "popular"
# An edge splices a write of at least 16 KiB that goes to at least six viewers.
LARGE_KEYFRAME_SIZE = 17_000
FULL_RATE_PREFIX = "full-rate-"
FULL_RATE_KBPS = 2500
FULL_RATE_FRAME_SIZE = 10_000
RETRIED_VIEWER_ERRORS = (ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN_CHANNEL, ErrorCode.CAPACITY_EXHAUSTED,
                         ErrorCode.TOO_SLOW)
# Longer than the 500 ms for which units on the earlier connection may count.
HEDGE_OVERLAP_S = 0.7
CONNECTION_FAILURES = (OSError, asyncio.IncompleteReadError)


@cache
def make_payload(channel: str, source: int, phase: int) -> bytes:
    is_large = (channel, source, phase) == (POPULAR_CHANNEL, VIDEO, 0)
    frame_size = FULL_RATE_FRAME_SIZE if channel.startswith(FULL_RATE_PREFIX) else 400
    size = LARGE_KEYFRAME_SIZE if is_large else (frame_size, 60)[source] + phase
    return random.Random(f"{channel}/{source}/{phase}").randbytes(size)


def make_unit(channel: str, session_index: int, source: int, sequence: int) -> Unit:
    """`duration_us` identifies the session in the output, since sequences and timestamps restart."""
    payload = make_payload(channel, source, sequence % PAYLOAD_PERIODS[source])
    flags = KEYFRAME if source == VIDEO and sequence % GOP_FRAME_COUNT == 0 else 0
    interval_us = UNIT_INTERVALS_US[source]
    return Unit(source, flags, sequence, sequence * interval_us, 0, interval_us - session_index,
                compute_crc32c(payload), payload)


class Connection:
    def __init__(self, client: Client, reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                 silence_timeout_s: float) -> None:
        self.client = client
        self.reader = reader
        self.writer = writer
        self.silence_timeout_s = silence_timeout_s
        self.close_delay_s = 0.0

    def send_message(self, message: ClientMessage) -> None:
        if not self.writer.is_closing():
            self.client.events.append(Event(time.monotonic(), message))
            self.writer.write(encode_message(message))

    async def receive_message(self) -> ServerMessage:
        while True:
            async with asyncio.timeout(self.silence_timeout_s):
                header = await self.reader.readexactly(FRAME_HEADER.size)
                body_size, version, message_type = FRAME_HEADER.unpack(header)
                message = decode_message(version, message_type, await self.reader.readexactly(body_size))
            if message is not None:
                self.client.events.append(Event(time.monotonic(), message))
                return message


@asynccontextmanager
async def open_connection(client: Client, port: int, silence_timeout_s: float) -> AsyncIterator[Connection]:
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    connection = Connection(client, reader, writer, silence_timeout_s)
    try:
        yield connection
    finally:
        asyncio.get_running_loop().call_later(connection.close_delay_s, writer.transport.abort)


class ReconnectingClient:
    """Ignores redirects: it knows every server, and tries them in turn."""

    def __init__(self, client: Client, ports: list[int], seed: int) -> None:
        self.client = client
        self.ports = ports
        self.random = random.Random(f"{seed}/{client.name}")
        self.connection: Connection | None = None
        self.is_finished = False

    async def exchange_messages(self, connection: Connection) -> None:
        raise NotImplementedError

    def drop_connection(self) -> None:
        if self.connection:
            self.connection.writer.transport.abort()

    async def run_until_finished(self) -> None:
        port_index = self.random.randrange(len(self.ports))
        silence_timeout_s = 0.45
        while not self.is_finished:
            port_index = (port_index + 1) % len(self.ports)
            start = time.monotonic()
            try:
                async with open_connection(self.client, self.ports[port_index], silence_timeout_s) as opened:
                    self.connection = opened
                    await self.exchange_messages(opened)
            except TimeoutError:
                silence_timeout_s = min(2 * silence_timeout_s, 3.2)
            except CONNECTION_FAILURES:
                pass
            if time.monotonic() - start > 4:
                silence_timeout_s = 0.45
            else:
                await asyncio.sleep(self.random.uniform(0.02, 0.1))


class Publisher(ReconnectingClient):
    def __init__(self, client: Client, ports: list[int], seed: int, session_index: int) -> None:
        super().__init__(client, ports, seed)
        self.session_index = session_index
        self.request = PublishRequest(client.channel, self.random.getrandbits(63) + 1, attempt=0)
        if client.channel.startswith(FULL_RATE_PREFIX):
            self.request = self.request._replace(video_kbps=FULL_RATE_KBPS)
        self.first_unsent = [0, 0]
        self.timestamp_offset_us = 0
        self.start_time: float | None = None
        self.end_time = float("inf")
        self.is_acknowledged = False
        self.is_hedge_requested = False
        self.senders: list[asyncio.Task[None]] = []

    def get_output_timestamp_us(self) -> float:
        """Returns the timestamp that viewers will see on a unit that is captured now."""
        assert self.start_time is not None
        return (time.monotonic() - self.start_time) * 1e6 + self.timestamp_offset_us

    def end_stream(self) -> None:
        self.end_time = min(self.end_time, time.monotonic())

    def start_hedge(self) -> None:
        """Resumes at the next ingest, and meanwhile sends every unit on the current connection too."""
        self.is_hedge_requested = True

    def abandon_session(self) -> None:
        self.is_finished = self.client.is_abandoned = True
        self.drop_connection()

    async def send_units(self, connection: Connection, next_sequences: list[int]) -> None:
        self.start_time = self.start_time or time.monotonic()
        while True:
            unit = min((make_unit(self.client.channel, self.session_index, source, next_sequences[source])
                        for source in (VIDEO, AUDIO)), key=lambda candidate: candidate.timestamp_us)
            capture_time = self.start_time + unit.timestamp_us / 1e6
            if capture_time > time.monotonic():
                await asyncio.sleep(capture_time - time.monotonic())
            if capture_time > self.end_time:
                connection.send_message(EndOfStream())
                return
            connection.send_message(unit)
            next_sequences[unit.source] += 1
            self.first_unsent[unit.source] = max(self.first_unsent[unit.source], unit.sequence + 1)

    async def exchange_messages(self, connection: Connection) -> None:
        self.request = self.request._replace(attempt=self.request.attempt + 1)
        connection.send_message(self.request)
        sender: asyncio.Task[None] | None = None
        try:
            while isinstance(message := await connection.receive_message(), Progress):
                if message.next_sequences != self.request.first_sequences:
                    self.is_acknowledged = True
                    self.timestamp_offset_us = message.timestamp_offset_us
                if message.is_ended:
                    self.is_finished = True
                    return
                if message.incarnation is not None:
                    self.request = self.request._replace(resumed_incarnation=message.incarnation,
                                                         lost_incarnation=0)
                    sender = asyncio.create_task(self.send_units(connection, list(message.next_sequences)))
                    self.senders.append(sender)
                elif self.is_hedge_requested:
                    self.is_hedge_requested, connection.close_delay_s = False, HEDGE_OVERLAP_S
                    asyncio.get_running_loop().call_later(HEDGE_OVERLAP_S, self.senders[-1].cancel)
                    return
        finally:
            if sender and not connection.close_delay_s:
                sender.cancel()
        assert isinstance(message, Error), message
        self.handle_error(message)

    def handle_error(self, error: Error) -> None:
        if error.code == ErrorCode.INCARNATION_LOST and self.request.resumed_incarnation:
            for sender in self.senders:
                sender.cancel()
            self.request = self.request._replace(
                resumed_incarnation=0, lost_incarnation=self.request.resumed_incarnation,
                first_sequences=tuple(self.first_unsent), timestamp_offset_us=self.timestamp_offset_us)
        elif error.code == ErrorCode.CAPACITY_EXHAUSTED:
            self.is_finished |= self.client.may_be_refused
        else:
            self.is_finished |= error.code != ErrorCode.UNAVAILABLE


class Viewer(ReconnectingClient):
    def __init__(self, client: Client, ports: list[int], seed: int, request: WatchRequest) -> None:
        super().__init__(client, ports, seed)
        self.request = request
        # The latest timestamp of a processed unit and of a fallback unit, for each source.
        self.processed_timestamps_us = [-1, -1]
        self.fallback_timestamps_us = [-1, -1]

    async def exchange_messages(self, connection: Connection) -> None:
        connection.send_message(self.request)
        while isinstance(message := await connection.receive_message(), (WatchAccepted, Bundle)):
            if isinstance(message, WatchAccepted):
                self.request = self.request._replace(cursor=message.cursor)
                continue
            assert self.request.cursor is not None
            self.request = self.request._replace(
                cursor=Cursor(self.request.cursor.incarnation, message.bundle_index + 1))
            for unit, _, _ in message.audio_packets + message.video_frames[-1:]:
                if unit.flags & FALLBACK:
                    self.fallback_timestamps_us[unit.source] = unit.timestamp_us
                else:
                    self.processed_timestamps_us[unit.source] = unit.timestamp_us
        self.is_finished = not isinstance(message, Error) or message.code not in RETRIED_VIEWER_ERRORS


async def send_invalid_input(client: Client, port: int, request: ClientMessage,
                             messages: list[ClientMessage]) -> None:
    """Sends `request`, then `messages` once it is accepted, and records the answers up to an Error."""
    with suppress(*CONNECTION_FAILURES):
        async with open_connection(client, port, 30) as connection:
            connection.send_message(request)
            while not isinstance(answer := await connection.receive_message(), Error):
                if isinstance(answer, Progress) and answer.incarnation is not None:
                    for message in messages:
                        connection.send_message(message)

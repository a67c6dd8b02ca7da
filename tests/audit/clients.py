"""Clients that follow docs/integrating/protocol.md and record every message except heartbeats."""

import asyncio
import random
import time
from collections import deque
from contextlib import suppress
from dataclasses import replace
from functools import cache

from connections import CONNECTION_FAILURES, Connection, Endpoint, open_connection
from protocol import (AUDIO, FALLBACK, KEYFRAME, UNIT_INTERVALS_US, VIDEO, Bundle, ClientMessage, Cursor,
                      EndOfStream, Error, ErrorCode, Progress, PublishRequest, SwitchServer, Unit,
                      WatchAccepted, WatchRequest, compute_crc32c)
from record import Client

GOP_FRAME_COUNT = 30
# Payloads repeat with these periods, so that the checker can compare the results for equal inputs.
PAYLOAD_PERIODS = (GOP_FRAME_COUNT, 7)
POPULAR_CHANNEL = "popular"
# An edge splices a write of at least 16 KiB that goes to at least six viewers.
LARGE_KEYFRAME_SIZE = 17_000
FULL_RATE_PREFIX = "full-rate-"
FULL_RATE_KBPS = 2500
FULL_RATE_FRAME_SIZE = 10_000
# A server that was silent is skipped for this long, unless the others fail too.
SILENCE_MEMORY_S = 5
RETRIED_VIEWER_ERRORS = (ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN_CHANNEL, ErrorCode.CAPACITY_EXHAUSTED,
                         ErrorCode.TOO_SLOW)
# Longer than the 500 ms for which units on the earlier connection may count.
HEDGE_OVERLAP_S = 0.7
# Channels with this prefix use the pipeline of this name.
LANES_PIPELINE = "lanes"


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


class ReconnectingClient:
    """Ignores redirects: it knows every server, and tries them in turn."""

    def __init__(self, client: Client, endpoints: list[Endpoint], seed: int) -> None:
        self.client = client
        # The first is in use, and the last is the next.
        self.endpoints = deque(endpoints)
        self.random = random.Random(f"{seed}/{client.name}")
        self.connection: Connection | None = None
        self.is_finished = False

    async def exchange_messages(self, connection: Connection) -> None:
        raise NotImplementedError

    def drop_connection(self) -> None:
        if self.connection:
            self.connection.writer.transport.abort()

    async def run_until_finished(self) -> None:
        self.endpoints.rotate(self.random.randrange(len(self.endpoints)))
        silence_timeout_s, last_timeout_time = 0.45, 0.0
        skip_end_times: dict[Endpoint, float] = {}
        while not self.is_finished:
            start = time.monotonic()
            skip_end_times = {endpoint: end for endpoint, end in skip_end_times.items() if end > start}
            if start - last_timeout_time > SILENCE_MEMORY_S:
                silence_timeout_s = 0.45
            self.endpoints.rotate()
            while self.endpoints[0] in skip_end_times and len(skip_end_times) < len(self.endpoints):
                self.endpoints.rotate()
            try:
                async with open_connection(self.client, self.endpoints[0], silence_timeout_s) as opened:
                    self.connection = opened
                    await self.exchange_messages(opened)
                answer = self.client.events[-1].message
                if isinstance(answer, Error) and answer.code == ErrorCode.UNAVAILABLE:
                    skip_end_times.clear()
            except TimeoutError:
                last_timeout_time = time.monotonic()
                skip_end_times[self.endpoints[0]] = last_timeout_time + SILENCE_MEMORY_S
                silence_timeout_s = min(2 * silence_timeout_s, 3.2)
            except CONNECTION_FAILURES:
                skip_end_times.clear()
            if time.monotonic() - start > 4:
                silence_timeout_s = 0.45
            else:
                await asyncio.sleep(self.random.uniform(0.02, 0.1))


class Publisher(ReconnectingClient):
    """Keeps no acknowledged unit, like a client of release 0.4.0, so only ingests can replay them."""

    def __init__(self, client: Client, endpoints: list[Endpoint], seed: int, session_index: int) -> None:
        super().__init__(client, endpoints, seed)
        self.session_index = session_index
        self.request = PublishRequest(client.channel, self.random.getrandbits(63) + 1, attempt=0)
        if client.channel.startswith(FULL_RATE_PREFIX):
            self.request = self.request._replace(video_kbps=FULL_RATE_KBPS)
        if client.channel.startswith(LANES_PIPELINE):
            self.request = self.request._replace(pipeline=LANES_PIPELINE)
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
                    self.request = self.request._replace(resumed_incarnation=message.incarnation)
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
        if error.code == ErrorCode.CAPACITY_EXHAUSTED:
            self.is_finished |= self.client.may_be_refused or error.retry_after_us == 0
        else:
            self.is_finished |= error.code != ErrorCode.UNAVAILABLE


class Viewer(ReconnectingClient):
    def __init__(self, client: Client, endpoints: list[Endpoint], seed: int, request: WatchRequest,
                 recorded_viewers: list[Client], tasks: asyncio.TaskGroup) -> None:
        super().__init__(client, endpoints, seed)
        self.request = request
        self.recorded_viewers = recorded_viewers
        self.tasks = tasks
        # The latest timestamp of a processed unit and of a fallback unit, for each source.
        self.processed_timestamps_us = [-1, -1]
        self.fallback_timestamps_us = [-1, -1]

    def start_hedge(self) -> None:
        self.tasks.create_task(self.run_hedge())

    async def run_hedge(self) -> None:
        """Moves to the next edge once that accepts. The hedge is recorded as a viewer, so it is compared."""
        hedged_connection = self.connection
        client = replace(self.client, name=f"{self.client.name}/hedge", is_abandoned=True, events=[])
        self.recorded_viewers.append(client)
        with suppress(*CONNECTION_FAILURES):
            async with (asyncio.timeout(HEDGE_OVERLAP_S),
                        open_connection(client, self.endpoints[-1], HEDGE_OVERLAP_S) as connection):
                connection.send_message(self.request)
                while True:
                    message = await connection.receive_message()
                    if isinstance(message, WatchAccepted) and self.connection is hedged_connection:
                        self.drop_connection()

    def handle_bundle(self, bundle: Bundle) -> None:
        assert self.request.cursor is not None
        self.request = self.request._replace(
            cursor=Cursor(self.request.cursor.incarnation, bundle.bundle_index + 1),
            last_timestamps_us=tuple(outputs[-1].unit.timestamp_us if outputs else last for outputs, last
                                     in zip(bundle.list_tracks(), self.request.last_timestamps_us)))
        for unit, _, _ in bundle.audio_packets + bundle.video_frames[-1:]:
            if unit.flags & FALLBACK:
                self.fallback_timestamps_us[unit.source] = unit.timestamp_us
            else:
                self.processed_timestamps_us[unit.source] = unit.timestamp_us

    async def exchange_messages(self, connection: Connection) -> None:
        connection.send_message(self.request)
        while not isinstance(message := await connection.receive_message(), (Error, EndOfStream)):
            if isinstance(message, WatchAccepted):
                self.request = self.request._replace(cursor=message.cursor)
            elif isinstance(message, Bundle):
                self.handle_bundle(message)
            elif isinstance(message, SwitchServer):
                self.start_hedge()
        self.is_finished = not isinstance(message, Error) or message.code not in RETRIED_VIEWER_ERRORS


async def send_invalid_input(client: Client, endpoint: Endpoint, request: ClientMessage,
                             messages: list[ClientMessage]) -> None:
    """Sends `request`, then `messages` once it is accepted, and records the answers up to an Error."""
    with suppress(*CONNECTION_FAILURES):
        async with open_connection(client, endpoint, 30) as connection:
            connection.send_message(request)
            while not isinstance(answer := await connection.receive_message(), Error):
                if isinstance(answer, Progress) and answer.incarnation is not None:
                    for message in messages:
                        connection.send_message(message)

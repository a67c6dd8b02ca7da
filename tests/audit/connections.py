"""Native and WebSocket connections that record every message except heartbeats."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import NamedTuple
from urllib.parse import urlencode

from wsproto import ConnectionType, WSConnection, events

from credentials import Credentials
from protocol import (FRAME_HEADER, HEARTBEAT_FRAME, ChannelSuspension, ClientMessage, PublishRequest,
                      ServerBusy, ServerMessage, WatchRequest, decode_message, encode_message)
from record import Client, Event

CONNECTION_FAILURES = (OSError, asyncio.IncompleteReadError)


class Endpoint(NamedTuple):
    port: int
    credentials: Credentials | None


class Connection:
    def __init__(self, client: Client, endpoint: Endpoint, reader: asyncio.StreamReader,
                 writer: asyncio.StreamWriter, silence_timeout_s: float) -> None:
        self.client = client
        self.endpoint = endpoint
        self.reader = reader
        self.writer = writer
        self.silence_timeout_s = silence_timeout_s
        self.extra_silence_s = 0.0
        self.close_delay_s = 0.0

    def encode_request(self, message: ClientMessage) -> bytes:
        if isinstance(message, PublishRequest) and self.endpoint.credentials:
            message = message._replace(token=self.endpoint.credentials.issue_token(
                "token", scope="publish", sub=message.channel, unrestricted=True))
        # A Heartbeat before the request asks for SwitchServer.
        return (HEARTBEAT_FRAME if isinstance(message, WatchRequest) else b"") + encode_message(message)

    async def read_frame(self) -> bytes:
        header = await self.reader.readexactly(FRAME_HEADER.size)
        return header + await self.reader.readexactly(FRAME_HEADER.unpack(header)[0])

    def send_message(self, message: ClientMessage) -> None:
        if not self.writer.is_closing():
            self.client.events.append(Event(time.monotonic(), message))
            self.writer.write(self.encode_request(message))

    async def receive_message(self) -> ServerMessage:
        """Only records a ChannelSuspension, as clients that predate it skip it."""
        while True:
            async with asyncio.timeout(self.silence_timeout_s + self.extra_silence_s):
                message = decode_message(await self.read_frame())
            if isinstance(message, ServerBusy):
                self.extra_silence_s = message.extra_silence_us / 1e6
            elif message is not None:
                self.client.events.append(Event(time.monotonic(), message))
                if not isinstance(message, ChannelSuspension):
                    return message


class BrowserConnection(Connection):
    """Follows docs/integrating/browser-protocol.md."""

    def encode_request(self, message: ClientMessage) -> bytes:
        assert isinstance(message, WatchRequest) and not message.is_pinned
        timestamps = zip(("last_frame_us", "last_packet_us", "last_caption_us"), message.last_timestamps_us)
        query = urlencode({"language": message.language, "redirect_count": 255,
                           **{name: value for name, value in timestamps if value is not None},
                           **(message.cursor._asdict() if message.cursor else {})})
        self.websocket = WSConnection(ConnectionType.CLIENT)
        return self.websocket.send(
            events.Request(f"127.0.0.1:{self.endpoint.port}", f"/live/{message.channel}/stream?{query}"))

    async def read_frame(self) -> bytes:
        frame = b""
        while True:
            for event in self.websocket.events():
                if isinstance(event, events.BytesMessage):
                    frame += event.data
                    if event.message_finished:
                        return frame
                elif isinstance(event, events.CloseConnection):
                    raise ConnectionResetError()
                elif not isinstance(event, events.AcceptConnection):
                    raise ValueError(f"undocumented WebSocket event: {event}")
            if not (data := await self.reader.read(1 << 16)):
                raise ConnectionResetError()
            self.websocket.receive_data(data)


@asynccontextmanager
async def open_connection(client: Client, endpoint: Endpoint,
                          silence_timeout_s: float) -> AsyncIterator[Connection]:
    tls_context = endpoint.credentials.tls_context if endpoint.credentials else None
    async with asyncio.timeout(silence_timeout_s):
        reader, writer = await asyncio.open_connection("127.0.0.1", endpoint.port, ssl=tls_context)
    connection_class = BrowserConnection if client.is_browser else Connection
    connection = connection_class(client, endpoint, reader, writer, silence_timeout_s)
    try:
        yield connection
    finally:
        asyncio.get_running_loop().call_later(connection.close_delay_s, writer.transport.abort)

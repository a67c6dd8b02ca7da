"""Decides from a record whether an incarnation ended by a lost quorum, and which output is then optional."""

from collections.abc import Iterator
from typing import NamedTuple

from protocol import Bundle, WatchAccepted, WatchRequest
from record import Event, Record

QUORUM_TIMEOUT_S = 0.7


class LostIncarnation(NamedTuple):
    """`released_timestamp_us` is that of the last frame that a viewer had before a successor could exist."""

    released_timestamp_us: float


def list_viewer_events(record: Record, channel: str) -> Iterator[tuple[int, Event]]:
    """Yields each event of the viewers of `channel`, with the incarnation that the viewer was reading."""
    for client in record.viewers:
        incarnation = 0
        for event in client.events if client.channel == channel else []:
            if isinstance(event.message, (WatchRequest, WatchAccepted)) and event.message.cursor:
                incarnation = event.message.cursor.incarnation
            yield incarnation, event


def find_lost_incarnation(record: Record, channel: str, incarnation: int) -> LostIncarnation | None:
    """Requires an outage of its quorum, and a successor that appeared between the timeout and recovery."""
    for loss in record.quorum_losses:
        if loss.incarnation != incarnation:
            continue
        events = list(list_viewer_events(record, channel))
        timeout_time = loss.interval.start + QUORUM_TIMEOUT_S
        successor_time = min((event.time for each, event in events if each > incarnation), default=None)
        if successor_time is not None and timeout_time <= successor_time <= loss.interval.end:
            return LostIncarnation(max((
                frame.unit.timestamp_us for each, (time, message) in events
                if each == incarnation and time < timeout_time and isinstance(message, Bundle)
                for frame in message.video_frames[-1:]), default=float("-inf")))
    return None

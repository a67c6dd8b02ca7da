"""Decides from a record whether an incarnation ended by a lost quorum, and which output is then optional."""

from collections.abc import Iterator
from typing import NamedTuple

from check_salvage import is_salvage_justified
from protocol import Bundle, SalvageAvailable, WatchAccepted, WatchRequest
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
    """Requires a successor, and either a justified salvage or an outage of the quorum at that time."""
    events = list(list_viewer_events(record, channel))
    successor_time = min((event.time for each, event in events if each > incarnation), default=None)
    if successor_time is None:
        return None
    release_times = [loss.interval.start + QUORUM_TIMEOUT_S for loss in record.quorum_losses
                     if loss.incarnation == incarnation
                     and loss.interval.start + QUORUM_TIMEOUT_S <= successor_time <= loss.interval.end]
    if is_salvage_justified(record, incarnation, successor_time) and any(
            each == incarnation and isinstance(event.message, SalvageAvailable) for each, event in events):
        release_times.append(successor_time)
    if not release_times:
        return None
    return LostIncarnation(max((
        frame.unit.timestamp_us for each, (time, message) in events
        if each == incarnation and time < release_times[0] and isinstance(message, Bundle)
        for frame in message.video_frames[-1:]), default=float("-inf")))

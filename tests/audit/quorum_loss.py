"""Decides from a record whether an incarnation ended by a lost quorum, and which output is then optional."""

from collections.abc import Iterator
from typing import NamedTuple

from check_salvage import is_salvage_justified
from protocol import Bundle, SalvageAvailable, WatchAccepted, WatchRequest
from record import Event, Record

QUORUM_TIMEOUT_S = 0.7


class LostIncarnation(NamedTuple):
    """`released_timestamp_us` is that of the last frame that a viewer had before a successor could exist.

    After a salvage, it is that of the last frame of the shortest output.
    """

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
    frames: list[tuple[float, int]] = []
    # The last copy's output may end before bundles that the lost leader has released.
    salvage_timestamps_us: list[int] = []
    for time, message in (event for each, event in events if each == incarnation):
        if isinstance(message, Bundle):
            frames += [(time, frame.unit.timestamp_us) for frame in message.video_frames[-1:]]
        elif isinstance(message, SalvageAvailable):
            salvage_timestamps_us += [timestamp_us for _, timestamp_us in frames[-1:]]
    if salvage_timestamps_us and is_salvage_justified(record, incarnation, successor_time):
        return LostIncarnation(min(salvage_timestamps_us))
    for loss in record.quorum_losses:
        timeout_time = loss.interval.start + QUORUM_TIMEOUT_S
        if loss.incarnation == incarnation and timeout_time <= successor_time <= loss.interval.end:
            return LostIncarnation(max((timestamp_us for time, timestamp_us in frames if time < timeout_time),
                                       default=float("-inf")))
    return None

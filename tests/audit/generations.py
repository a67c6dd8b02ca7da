"""Relates what viewers have received to broadcasts, whose lossy takeovers each have an id of their own."""

from collections.abc import Iterator
from typing import NamedTuple

from protocol import Bundle, Progress, WatchAccepted, WatchRequest
from record import Client, Record

# The coordinator starts no takeover earlier.
QUORUM_TIMEOUT_S = 0.1


class Delivery(NamedTuple):
    time: float
    # Of the last WatchAccepted.
    generation: int
    bundle: Bundle
    # The edge may have trimmed the bundle for this viewer alone.
    is_spliced: bool


class Cut(NamedTuple):
    """A lossy takeover has replaced a generation. A viewer had this frame before that could start."""

    released_timestamp_us: float


def list_generations(client: Client) -> list[int]:
    return [message.cursor.incarnation for _, message in client.events
            if isinstance(message, (WatchRequest, WatchAccepted)) and message.cursor]


def find_broadcasts(record: Record) -> dict[int, int]:
    """Maps the incarnation of each cursor to the one under which its broadcast has started."""
    started = {(client.channel, message.incarnation) for client in record.publishers
               for _, message in client.events if isinstance(message, Progress) and message.incarnation}
    started |= {(event["channel"], event["incarnation"]) for event in record.followed_events
                if event["type"] == "channel.started"}
    broadcasts = {incarnation: incarnation for _, incarnation in started}
    histories = [(client.channel, generations) for client in record.viewers
                 if (generations := list_generations(client))]
    for channel, (first, *later) in sorted(histories):
        earlier = [incarnation for name, incarnation in started if name == channel and incarnation <= first]
        broadcast = broadcasts.setdefault(first, max(earlier, default=first))
        for generation in later:
            broadcasts.setdefault(generation, broadcast)
    return broadcasts


def list_deliveries(client: Client, broadcasts: dict[int, int]) -> Iterator[Delivery]:
    """After a lossy takeover, a splice lasts from each acceptance until every track has had a unit."""
    generation = 0
    has_cursor = False
    spliced_tracks: set[int] = set()
    for time, message in client.events:
        if isinstance(message, WatchRequest):
            has_cursor |= message.cursor is not None
        elif isinstance(message, WatchAccepted):
            generation = message.cursor.incarnation
            spliced_tracks = {0, 1, 2} if has_cursor and broadcasts[generation] != generation else set()
            has_cursor = True
        elif isinstance(message, Bundle):
            yield Delivery(time, generation, message, bool(spliced_tracks))
            spliced_tracks -= {track for track, outputs in enumerate(message.list_tracks()) if outputs}


def find_cut(record: Record, channel: str, broadcasts: dict[int, int], generation: int) -> Cut | None:
    """Requires that viewers first saw the next generation during an outage of the broadcast's quorum."""
    viewers = [client for client in record.viewers if client.channel == channel]
    cut_time = min((time for client in viewers for time, message in client.events
                    if isinstance(message, WatchAccepted) and message.cursor.incarnation > generation),
                   default=None)
    for loss in record.quorum_losses:
        timeout_time = loss.interval.start + QUORUM_TIMEOUT_S
        if loss.incarnation != broadcasts[generation]:
            continue
        if cut_time and timeout_time <= cut_time <= loss.interval.end:
            return Cut(max((frame.unit.timestamp_us for client in viewers
                            for each in list_deliveries(client, broadcasts)
                            if each.generation == generation and each.time < timeout_time
                            for frame in each.bundle.video_frames[-1:]), default=float("-inf")))
    return None

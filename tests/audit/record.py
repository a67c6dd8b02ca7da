"""What the clients sent and received, and when. The checker reads nothing else."""

from bisect import bisect_left
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from protocol import LANGUAGES, MEDIA_LANGUAGES, ClientMessage, PublishRequest, ServerMessage, WatchRequest

ClusterEvent = dict[str, Any]


class Event(NamedTuple):
    time: float
    message: ClientMessage | ServerMessage


@dataclass
class Client:
    """One publisher session or viewer. Each of its connections starts with a request in `events`."""

    name: str
    channel: str
    events: list[Event] = field(default_factory=list)
    expected_error: int | None = None
    may_be_refused: bool = False
    is_abandoned: bool = False
    is_browser: bool = False

    def get_request(self) -> PublishRequest | WatchRequest | None:
        message = self.events[0].message if self.events else None
        return message if isinstance(message, (PublishRequest, WatchRequest)) else None


class Interval(NamedTuple):
    start: float
    end: float


class TimedFault(NamedTuple):
    """A processor failure or an overload, from its start until recovery, with no other fault."""

    name: str
    interval: Interval
    affected_source: int | None = None
    has_spare_processor: bool = True


class Shortage(NamedTuple):
    """The mergers had `capacity_share` of what the channels need."""

    interval: Interval
    capacity_share: float
    may_suspend: bool


class QuorumLoss(NamedTuple):
    """The scenario killed a majority of the replicas of `incarnation`. `interval` lasts until recovery."""

    incarnation: int
    interval: Interval


class EncoderSession(NamedTuple):
    """One run of ffmpeg. `frame_count` is known only if it ended without an error."""

    channel: str
    frame_count: int | None


class HttpResponse(NamedTuple):
    path: str
    status: int
    cache_control: str
    body: bytes


class ParameterChange(NamedTuple):
    """One run of `channel set`."""

    channel: str
    stage: str
    key: str
    value: int
    interval: Interval
    is_confirmed: bool
    reply: str


@dataclass
class Record:
    publishers: list[Client] = field(default_factory=list)
    viewers: list[Client] = field(default_factory=list)
    timed_faults: list[TimedFault] = field(default_factory=list)
    # Enough nodes were left throughout these, so no live viewer may stall.
    continuous_intervals: list[Interval] = field(default_factory=list)
    quorum_losses: list[QuorumLoss] = field(default_factory=list)
    shortages: list[Shortage] = field(default_factory=list)
    # From the highest channel to the lowest.
    channel_order: list[str] = field(default_factory=list)
    # Both disks of the units that were captured in these may have been lost, so UnitsLost may name them.
    data_loss_intervals: list[Interval] = field(default_factory=list)
    client_stalls: list[Interval] = field(default_factory=list)
    real_channels: set[str] = field(default_factory=set)
    encoder_sessions: list[EncoderSession] = field(default_factory=list)
    http_responses: list[HttpResponse] = field(default_factory=list)
    parameter_changes: list[ParameterChange] = field(default_factory=list)
    # What a cursor returned during the faults, and what a new one returns after them.
    followed_events: list[ClusterEvent] = field(default_factory=list)
    final_events: list[ClusterEvent] | None = None

    def get_languages(self, channel: str) -> tuple[str, ...]:
        return MEDIA_LANGUAGES if channel in self.real_channels else LANGUAGES

    def measure_duration_s(self, interval: Interval) -> float:
        """Excludes the time during which the clients' event loop did not run."""
        index = bisect_left(self.client_stalls, interval.start, key=lambda stall: stall.end)
        stalls = self.client_stalls[index:bisect_left(self.client_stalls, (interval.end,))]
        return interval.end - interval.start - sum(
            min(interval.end, stall.end) - max(interval.start, stall.start) for stall in stalls)

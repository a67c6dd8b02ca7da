"""Limits the gaps and the delay of live viewers while enough nodes are left, whichever of them fail."""

from collections.abc import Iterator

from check_publishers import UnitKey, Violation, get_unit_key
from protocol import AUDIO, VIDEO, Bundle, Unit, WatchRequest
from record import Client, Interval, Record

MAX_RESUME_S = 2.0
# Of the default pipeline's slowest stage.
PROCESSING_TIME_S = 0.15


def measure_overlap_s(first: Interval, second: Interval) -> float:
    return max(0, min(first.end, second.end) - max(first.start, second.start))


def list_capture_times(record: Record, channel: str) -> dict[UnitKey, float]:
    """A session sends its first unit when it is captured, and captures the others in real time."""
    times: dict[UnitKey, float] = {}
    for client in record.publishers:
        origin: float | None = None
        for time, message in client.events if client.channel == channel else []:
            if isinstance(message, Unit):
                origin = time - message.timestamp_us / 1e6 if origin is None else origin
                times[get_unit_key(message)] = origin + message.timestamp_us / 1e6
    return times


def list_waits(record: Record, client: Client, interval: Interval) -> Iterator[tuple[str, Interval]]:
    capture_times = list_capture_times(record, client.channel)
    gap_names = {VIDEO: "video gap", AUDIO: "audio gap"}
    last_times = dict.fromkeys(gap_names, interval.start)
    for time, message in client.events:
        if not isinstance(message, Bundle) or not interval.start < time < interval.end:
            continue
        for unit, _, _ in message.video_frames[-1:] + message.audio_packets[:1]:
            yield gap_names[unit.source], Interval(last_times[unit.source], time)
            last_times[unit.source] = time
            ideal_time = capture_times.get(get_unit_key(unit), time) + PROCESSING_TIME_S
            yield "added delay", Interval(min(ideal_time, time), time)
    for source, time in last_times.items():
        yield gap_names[source], Interval(time, interval.end)


def check_stalls(record: Record, client: Client, interval: Interval, suspensions: list[Interval],
                 longest_s: dict[str, float]) -> Iterator[Violation]:
    """Reports the viewer's longest wait of each kind, and raises `longest_s` to it."""
    request = client.get_request()
    if (not isinstance(request, WatchRequest) or request.is_pinned or client.is_abandoned
            or client.events[0].time > interval.start):
        return
    longest: dict[str, tuple[float, float]] = {}
    for name, wait in list_waits(record, client, interval):
        duration_s = record.measure_duration_s(wait)
        # The added delay of the units on both sides of a suspension is still limited.
        if name.endswith("gap"):
            duration_s -= sum(measure_overlap_s(wait, each) for each in suspensions)
        longest[name] = max(longest.get(name, (0, 0)), (duration_s, wait.start))
    for name, (duration_s, start) in longest.items():
        longest_s[name] = max(longest_s.get(name, 0), round(duration_s, 3))
        if duration_s > MAX_RESUME_S:
            yield Violation("stall", f"{name} {duration_s=:.3f} {start=:.3f}")

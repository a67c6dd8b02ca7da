"""Checks which channels a shortage suspends or ends, and what their clients are told."""

from collections.abc import Iterator
from itertools import combinations, groupby, pairwise

from check_publishers import ACKNOWLEDGED, SourceHistory, Violation
from check_stalls import MAX_RESUME_S, list_capture_times, measure_overlap_s
from protocol import (AUDIO, SUSPENDED, VIDEO, ChannelSuspension, EndOfStream, Error, ErrorCode, Progress,
                      WatchAccepted, WatchRequest)
from record import Client, Interval, Record

MAX_SUSPENSION_S = 10
# A suspension is measured between capture times, which are a few units apart.
MEASUREMENT_ERROR_S = 0.5
# The cutoff rises gradually, and each channel then waits for a keyframe.
MAX_RESUMPTION_DELAY_S = 6
MIN_SERVED_SHARE = 0.7
# Covers a reconnect, and the second by which the channels' keyframes differ.
TOLERANCE_S = 1.5


def find_shortage_end_time(client: Client) -> float | None:
    """Returns when the cluster ended the stream of an admitted publisher for lack of capacity."""
    if not any(isinstance(event.message, Progress) for event in client.events):
        return None
    time, message = client.events[-1]
    is_ended = isinstance(message, Error) and (message.code, message.retry_after_us) == (
        ErrorCode.CAPACITY_EXHAUSTED, 0)
    return time if is_ended else None


def list_suspensions(record: Record, history: SourceHistory, channel: str) -> list[Interval]:
    """Returns the capture times of each run of unacknowledged units that has a suspended one."""
    capture_times = list_capture_times(record, channel)
    units = sorted((capture_times[key], key[0], sent.outcome) for (name, _), units in history.units.items()
                   if name == channel for key, sent in units.items())
    intervals: list[Interval] = []
    for source in (VIDEO, AUDIO):
        for _, group in groupby((unit for unit in units if unit[1] == source),
                                lambda unit: unit[2] == ACKNOWLEDGED):
            run = list(group)
            if any(outcome == SUSPENDED for _, _, outcome in run):
                intervals.append(Interval(run[0][0], run[-1][0]))
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1].end:
            start, end = merged[-1].start, max(end, merged.pop().end)
        merged.append(Interval(start, end))
    return merged


def list_notice_states(viewer: Client) -> Iterator[tuple[Interval, bool]]:
    """Yields whether the viewer had a notice, while a connection was accepted. A new one starts without."""
    changes = [event for event in viewer.events
               if isinstance(event.message, (WatchRequest, WatchAccepted, ChannelSuspension, EndOfStream))]
    for (start, message), (end, _) in pairwise(changes):
        if not isinstance(message, (WatchRequest, EndOfStream)):
            yield Interval(start, end), isinstance(message, ChannelSuspension) and bool(message.reason)


class ShortageChecker:
    def __init__(self, record: Record, history: SourceHistory) -> None:
        self.record = record
        self.suspensions = {channel: list_suspensions(record, history, channel)
                            for channel in {client.channel for client in record.publishers}}
        self.end_times = {client.channel: time for client in record.publishers
                          if (time := find_shortage_end_time(client)) is not None}

    def find_violations(self) -> Iterator[Violation]:
        for channel, suspensions in self.suspensions.items():
            for interval in suspensions:
                if not self.is_in_shortage(interval.start):
                    yield Violation("unjustified_suspension", f"{channel=} {interval}")
                elif not self.is_in_shortage(interval.end, MAX_RESUMPTION_DELAY_S):
                    yield Violation("late_resumption", f"{channel=} {interval}")
        for channel, time in self.end_times.items():
            yield from self.check_end(channel, time)
        for viewer in self.list_live_viewers():
            yield from self.check_notices(viewer)
        yield from self.check_order()
        yield from self.check_served_share()

    def is_in_shortage(self, time: float, max_delay_s: float = MAX_RESUME_S) -> bool:
        """Units that were waiting when the shortage began may be rejected too."""
        return any(each.may_suspend and each.interval.start - MAX_RESUME_S <= time
                   <= each.interval.end + max_delay_s for each in self.record.shortages)

    def list_live_viewers(self) -> list[Client]:
        return [viewer for viewer in self.record.viewers if not viewer.is_abandoned
                and isinstance(request := viewer.get_request(), WatchRequest) and not request.is_pinned]

    def list_unserved_intervals(self, channel: str) -> list[Interval]:
        intervals = self.suspensions.get(channel, [])
        if channel not in self.end_times or not intervals:
            return intervals
        return [*intervals[:-1], Interval(intervals[-1].start, float("inf"))]

    def measure_unserved_s(self, channel: str, interval: Interval) -> float:
        return sum(measure_overlap_s(each, interval) for each in self.list_unserved_intervals(channel))

    def check_end(self, channel: str, time: float) -> Iterator[Violation]:
        suspended_s = self.measure_unserved_s(channel, Interval(time - 2 * MAX_SUSPENSION_S, time))
        if suspended_s < MAX_SUSPENSION_S - MEASUREMENT_ERROR_S or not self.is_in_shortage(time):
            yield Violation("unjustified_end", f"{channel=} {time=:.3f} {suspended_s=:.3f}")
        for viewer in self.list_live_viewers():
            states = [has_notice for _, has_notice in list_notice_states(viewer)]
            if viewer.channel == channel and states[-1:] != [True]:
                yield Violation("missing_reason", f"{viewer.name} has no notice at its end")
        if self.record.final_events is not None and not any(
                event.get("channel") == channel and event.get("reason") == "capacity_exhausted"
                and event["type"] in ("channel.stopping", "channel.ended")
                for event in self.record.final_events):
            yield Violation("missing_reason", f"no event names the reason for the end of {channel=}")

    def check_notices(self, viewer: Client) -> Iterator[Violation]:
        """A viewer is up to MAX_RESUME_S behind the capture times."""
        intervals = self.list_unserved_intervals(viewer.channel)
        for state, has_notice in list_notice_states(viewer):
            if has_notice and state.end - state.start > TOLERANCE_S + sum(
                    measure_overlap_s(state, Interval(start, end + MAX_RESUME_S))
                    for start, end in intervals):
                yield Violation("stale_notice", f"{viewer.name} {state}")
            if not has_notice and any(
                    measure_overlap_s(state, Interval(start + MAX_RESUME_S, end)) > TOLERANCE_S
                    for start, end in intervals):
                yield Violation("missing_notice", f"{viewer.name} {state}")

    def check_order(self) -> Iterator[Violation]:
        """Every channel uses every constrained node, so none is served instead of a higher one."""
        for higher, lower in combinations(self.record.channel_order, 2):
            for interval in self.suspensions.get(higher, []):
                served_s = interval.end - interval.start - self.measure_unserved_s(lower, interval)
                if served_s > 2 * TOLERANCE_S:
                    yield Violation("wrong_order", f"{lower=} has {served_s=:.3f} while {higher=} {interval}")

    def check_served_share(self) -> Iterator[Violation]:
        for interval, capacity_share, _ in self.record.shortages:
            channels = [channel for channel in self.record.channel_order
                        if self.end_times.get(channel, interval.end) > interval.start]
            served_share = 1 - sum(self.measure_unserved_s(channel, interval) for channel in channels) / (
                max(len(channels), 1) * (interval.end - interval.start))
            if served_share < MIN_SERVED_SHARE * capacity_share:
                yield Violation("excess_suspension", f"{served_share=:.2f} {capacity_share=} {interval}")

"""Checks the event log and the changes of stage parameters."""

import json
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from check_publishers import SourceHistory, Violation, get_unit_key
from check_shortages import find_shortage_end_time
from clients import LANES_PIPELINE
from generations import list_deliveries
from protocol import AUDIO, FALLBACK_EPOCH, VIDEO, Epoch, Error, ErrorCode, Unit
from record import ParameterChange, Record

# The source of each stage, and its index in OutputUnit.epochs.
STAGE_POSITIONS = {"video": (VIDEO, 0), "denoise": (AUDIO, 0), "translate": (AUDIO, 1)}
# Every stage is configured with this key, and no change names it.
CONFIGURED_KEY = "delay_us"


def check_events(record: Record, history: SourceHistory, broadcasts: dict[int, int]) -> Iterator[Violation]:
    if record.final_events is None:
        return
    for index, event in enumerate(record.followed_events):
        if record.final_events[index:index + 1] != [event]:
            yield Violation("lost_event", f"{index=} {event} is now {record.final_events[index:index + 1]}")
            break
    for previous, event in pairwise(record.final_events):
        if int(event["id"]) <= int(previous["id"]):
            yield Violation("wrong_event", f"{event} follows {previous}")
    counts = Counter((event["type"], event.get("channel"), event.get("incarnation") or 0)
                     for event in record.final_events)
    for channel, incarnation in history.units:
        start_count = counts["channel.started", channel, incarnation]
        end_count = counts["channel.ended", channel, incarnation]
        if start_count != 1 or end_count > 1 or (
                incarnation in history.ended_incarnations and not end_count):
            yield Violation("wrong_event", f"{channel=} {incarnation=} {start_count=} {end_count=}")
    cut_broadcasts = {broadcast for generation, broadcast in broadcasts.items() if generation != broadcast}
    for incarnation in cut_broadcasts - {key[2] for key in counts if key[0] == "channel.taken_over"}:
        yield Violation("wrong_event", f"no channel.taken_over for {incarnation=}")
    for client in record.publishers:
        answer = client.events[-1].message if client.events else None
        if (isinstance(answer, Error) and answer.code == ErrorCode.CAPACITY_EXHAUSTED
                and find_shortage_end_time(client) is None
                and not counts["channel.refused", client.channel, 0]):
            yield Violation("wrong_event", f"no channel.refused for channel={client.channel}")


def check_parameter_replies(changes: list[ParameterChange]) -> Iterator[Violation]:
    """A reply lists every key. Each has its last confirmed value, or a later one with an unknown outcome."""
    confirmed: set[tuple[str, str, str]] = set()
    possible: dict[tuple[str, str, str], set[int]] = {}
    for change in changes:
        name = (change.channel, change.stage, change.key)
        possible.setdefault(name, set())
        if not change.is_confirmed:
            if "the parameters are unchanged" not in change.reply:
                possible[name].add(change.value)
            continue
        confirmed.add(name)
        possible[name] = {change.value}
        parameters = json.loads(change.reply[change.reply.index("{"):change.reply.rindex("}") + 1])
        if CONFIGURED_KEY not in parameters:
            yield Violation("wrong_parameters", f"{CONFIGURED_KEY} is gone in {change}")
        for other_name, values in possible.items():
            value = parameters.get(other_name[2])
            is_initial = other_name not in confirmed and all(value != each.value for each in changes)
            if other_name[:2] == name[:2] and value not in values and not is_initial:
                yield Violation("wrong_parameters", f"{other_name} {value=} expected={values} in {change}")


def check_parameter_leases(record: Record, channel: str, broadcasts: dict[int, int]) -> Iterator[Violation]:
    """A lease that delivered before a change must process no unit that is sent after its confirmation."""
    send_times = {get_unit_key(message): time for client in record.publishers if client.channel == channel
                  for time, message in reversed(client.events) if isinstance(message, Unit)}
    # For each lease, the first receive time and the last send time of its units.
    leases: dict[tuple[tuple[int, int], int, Epoch], tuple[float, float]] = {}
    deliveries = (each for client in record.viewers if client.channel == channel
                  for each in list_deliveries(client, broadcasts))
    for time, generation, bundle, _ in deliveries:
        for unit, epochs, _ in bundle.video_frames[-1:] + bundle.audio_packets[-1:]:
            send_time = send_times.get(get_unit_key(unit), 0)
            for stage_index, epoch in enumerate(epochs):
                key = ((unit.source, stage_index), broadcasts[generation], epoch)
                first_time, last_time = leases.get(key, (time, send_time))
                leases[key] = (min(first_time, time), max(last_time, send_time))
    for change in record.parameter_changes:
        # Viewers see no epoch of a lane.
        has_lanes = channel.startswith(LANES_PIPELINE) and change.stage == "video"
        if change.channel != channel or not change.is_confirmed or has_lanes:
            continue
        for (position, incarnation, epoch), (first_time, last_time) in leases.items():
            if (position == STAGE_POSITIONS[change.stage] and epoch != FALLBACK_EPOCH
                    and first_time < change.interval.start and last_time > change.interval.end):
                yield Violation("stale_parameters", f"{incarnation=} {epoch=} {last_time=:.3f} {change}")


def check_parameter_changes(record: Record, broadcasts: dict[int, int]) -> Iterator[Violation]:
    yield from check_parameter_replies(record.parameter_changes)
    for channel in sorted({change.channel for change in record.parameter_changes}):
        yield from check_parameter_leases(record, channel, broadcasts)

#include "roles/merger/carried_units.h"

#include <algorithm>

#include "roles/merger/unit_rules.h"

namespace tracksplit {
namespace {

/// What the messages say about one session.
struct CarriedSession {
  /// Ordered by `attempt`.
  std::vector<const CarriedUnits*> connections;
  std::vector<RejectedRange> rejected;
  PerSource<uint64_t> end_sequence;
  std::optional<Duration> timestamp_offset;
  /// The message with the SessionChange that has ended the session.
  const CarriedUnits* successor = nullptr;
};

void raise_sequences(PerSource<uint64_t>& sequences, const PerSource<uint64_t>& minimum) {
  for (const Source source : all_sources) sequences[source] = std::max(sequences[source], minimum[source]);
}

CarriedSession collect_session(const CarriedUnitList& carried, uint64_t session_id) {
  CarriedSession session;
  for (const CarriedUnits& message : carried) {
    if (message.session_id == session_id) {
      session.connections.push_back(&message);
      std::ranges::copy(message.rejected, std::back_inserter(session.rejected));
      raise_sequences(session.end_sequence, message.end_sequence);
      if (message.timestamp_offset) session.timestamp_offset = message.timestamp_offset;
    } else if (message.session_change && message.session_change->previous_session_id == session_id) {
      session.successor = &message;
    }
  }
  if (session.successor != nullptr) {
    const SessionChange& change = *session.successor->session_change;
    session.end_sequence = change.previous_end;
    std::ranges::copy(change.previous_rejected, std::back_inserter(session.rejected));
  }
  std::ranges::sort(session.connections, {}, &CarriedUnits::attempt);
  std::ranges::sort(session.rejected, {}, &RejectedRange::first_sequence);
  return session;
}

void skip_rejected_units(const CarriedSession& session, InputState& input) {
  for (const RejectedRange& range : session.rejected) {
    if (range.source <= Source::audio && range.first_sequence <= input.sources[range.source].next_sequence)
      input.reject_units(range.source, range.reason, range.end_sequence);
  }
}

void append_connection(const CarriedSession& session, const CarriedUnits& message, InputState& input,
                       LogIndex& next_index, UnitWindows& units) {
  for (const Source source : all_sources) {
    if (input.sources[source].next_sequence < message.first_sequence[source]) return;
  }
  for (size_t index = 0; index < message.units.size(); ++index) {
    Unit unit = message.units[index];
    if (unit.source > Source::audio) return;
    const uint64_t next_sequence = input.sources[unit.source].next_sequence;
    if (unit.sequence < next_sequence) continue;
    unit.timestamp += input.timestamp_offset;
    // Only the leader knew how long the publisher had paused, and so which step to accept.
    if (unit.sequence != next_sequence || unit.sequence >= session.end_sequence[unit.source] ||
        find_reject_reason(input, unit, /*tolerated_step=*/Duration::max()) ||
        (unit.source == Source::audio && exceeds_bundle_audio(units, unit)))
      return;
    auto& window = units[unit.source];
    input.apply_record(UnitRecord{window.get_end(), unit});
    const ArrivalStamp arrival = index < message.arrivals.size() ? message.arrivals[index] : ArrivalStamp{};
    window.push_back({std::move(unit), next_index++, arrival});
    skip_rejected_units(session, input);
  }
}

}  // namespace

bool add_carried_units(CarriedUnitList& carried, CarriedUnits message) {
  const auto previous = std::ranges::find_if(carried, [&](const CarriedUnits& item) {
    return item.session_id == message.session_id && item.attempt == message.attempt;
  });
  if (previous != carried.end()) {
    // A salvage that is being served must not lose units when their connection closes.
    raise_sequences(message.end_sequence, previous->end_sequence);
    const auto get_key = [](const Unit& unit) { return std::pair(unit.source, unit.sequence); };
    if (message.end_sequence == previous->end_sequence && (previous->is_ended || !message.is_ended) &&
        std::ranges::equal(previous->units, message.units, {}, get_key, get_key))
      return false;
    carried.erase(previous);
  }
  if (carried.size() == CarriedUnits::max_connection_count) carried.erase(carried.begin());
  carried.push_back(std::move(message));
  return true;
}

bool append_carried_units(const CarriedUnitList& carried, InputState input, LogIndex next_index,
                          UnitWindows& units) {
  while (true) {
    const CarriedSession session = collect_session(carried, input.session_id);
    if (!input.has_session_offset && session.timestamp_offset)
      input.apply_record(TimestampOffsetRecord{*session.timestamp_offset});
    skip_rejected_units(session, input);
    for (const CarriedUnits* message : session.connections) {
      if (input.has_session_offset) append_connection(session, *message, input, next_index, units);
    }
    const CarriedUnits* successor = session.successor;
    if (input.get_next_sequences() != session.end_sequence) return false;
    if (successor == nullptr) return std::ranges::any_of(session.connections, &CarriedUnits::is_ended);
    if (input.has_replaced_session(successor->session_id)) return false;
    input.apply_record(SessionRecord{successor->session_id, successor->session_change->first_sequence});
  }
}

std::vector<UnitRecord> list_carried_records(const CarriedUnitList& carried, const MergeState& state,
                                             const PerSource<std::optional<SourceTime>>& last_timestamps) {
  const UnitWindows& logged_units = state.get_buffers().get_units();
  UnitWindows units;
  PerSource<Position> next;
  for (const Source source : all_sources) {
    next[source] = logged_units[source].get_end();
    units[source] = SlidingWindow<LoggedUnit, Position>(logged_units[source].get_first());
    while (units[source].get_end() < next[source])
      units[source].push_back(LoggedUnit(logged_units[source][units[source].get_end()]));
  }
  append_carried_units(carried, state.get_input(), state.get_next_index(), units);
  std::vector<UnitRecord> records;
  for (LogIndex index = state.get_next_index();; ++index) {
    const bool is_video = units.video.contains(next.video) && units.video[next.video].index == index;
    const Source source = is_video ? Source::video : Source::audio;
    if (!units[source].contains(next[source])) return records;
    const auto& [unit, unit_index, arrival] = units[source][next[source]];
    if (unit.timestamp > last_timestamps[source]) return records;
    records.push_back({next[source]++, unit, arrival});
  }
}

}  // namespace tracksplit

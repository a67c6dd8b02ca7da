#include "roles/merger/playout_clock.h"

#include <algorithm>

#include "base/core/output_delay.h"
#include "channel/merge/merge_state.h"
#include "roles/merger/logged_input.h"

namespace tracksplit {
namespace {

constexpr BundleIndex any_bundle = std::numeric_limits<BundleIndex>::max();
constexpr size_t max_bound_count = 8;

/// Returns the longest stall that `playout_delay` hides. A publisher can imitate a stall by pausing and then
/// sending fast, so an enforced delay hides only the time that a unit has waited in the cluster.
std::optional<Duration> find_max_advance(Duration playout_delay) {
  if (playout_delay == 0us) return std::nullopt;
  return std::max<Duration>(playout_delay / 2, 2s);
}

/// Returns the duration of the units between two states. Unlike their timestamps, it includes no forward
/// step.
Duration compute_media_duration(const InputState& earlier, const InputState& later) {
  Duration duration{};
  if (earlier.session_id != later.session_id) return duration;
  for (const Source source : all_sources) {
    const auto unit_count =
        static_cast<int64_t>(later.sources[source].next_sequence - earlier.sources[source].next_sequence);
    // Bounded, because a suspension can skip any number of sequences.
    duration = std::max(duration,
                        std::clamp<int64_t>(unit_count, 0, INT32_MAX) * later.sources[source].last_duration);
  }
  return duration;
}

/// Returns how far a source that sends between two states is behind the other in both.
Duration compute_source_lag(const InputState& earlier, const InputState& later) {
  Duration lag{};
  for (const Source source : all_sources) {
    const std::optional<SourceTime> first = earlier.sources[source].last_timestamp;
    const std::optional<SourceTime> last = later.sources[source].last_timestamp;
    if (first && first < last)
      lag = std::max(lag,
                     std::min(*earlier.find_last_timestamp() - *first, *later.find_last_timestamp() - *last));
  }
  return lag;
}

bool has_entry(const ReplicaLog& log, EntryId entry) {
  return entry.index >= log.get_base_index() && entry.index <= log.get_last_index() &&
         log.get_entry_term(entry.index) == entry.term;
}

bool has_same_units(const InputState& earlier, const InputState& later) {
  return std::ranges::all_of(all_sources, [&](Source source) {
    return earlier.sources[source].last_timestamp == later.sources[source].last_timestamp;
  });
}

/// Returns the last timestamp whose bundle can hold no unit that follows `input`.
SourceTime find_last_complete_timestamp(const InputState& input) {
  const SourceTime end = std::min(input.sources.video.get_end_time(), input.sources.audio.get_end_time());
  if (end == SourceTime::min()) return end;
  return std::min(end - max_skew - 1us, input.find_last_timestamp().value_or(SourceTime::min()));
}

}  // namespace

bool PlayoutClock::is_needed(const ChannelConfig& config) {
  if (!max_delay_) {
    max_delay_ = compute_max_viewer_delay(config);
    has_playout_delay_ = config.request.playout_delay > 0us;
  }
  return *max_delay_ > 0us;
}

void PlayoutClock::observe_record(const ChannelConfig& config, const Record& record, Instant now,
                                  std::optional<Duration> max_age) {
  if (!is_needed(config)) return;
  track_session(record, now);
  const auto* logged = std::get_if<UnitRecord>(&record);
  if (logged == nullptr || logged->unit.has_flag(unit_flags::decode_only)) return;
  if (histories_ == nullptr) {
    const ArrivalHistory empty(find_max_advance(config.request.playout_delay));
    histories_ = std::make_unique<PerSource<ArrivalHistory>>(empty, empty);
  }
  const Source source = logged->unit.source;
  ArrivalHistory& history = (*histories_)[source];
  if (!has_playout_delay_) max_age.reset();
  if (const auto progress =
          history.add_unit(logged->unit, config.request.rates[source].unit_interval, now, max_age))
    (source == Source::video ? histories_->audio : histories_->video).follow_progress(*progress, now);
  expired_until_ = std::max(expired_until_, history.remove_ranges_before(now - *max_delay_));
}

void PlayoutClock::observe_old_record(const Record& record, Instant now) {
  track_session(record, now);
  // The histories would give the late units the offset of the earlier ones. The log has all their arrivals.
  if (const auto* arrival = std::get_if<ArrivalRecord>(&record); arrival != nullptr && arrival->shift > 0us)
    histories_ = nullptr;
  const auto* logged = std::get_if<UnitRecord>(&record);
  if (logged == nullptr || !has_playout_delay_ || logged->unit.has_flag(unit_flags::decode_only)) return;
  // Otherwise the bundle of a lagging source's unit would count from the other source's earlier arrival.
  if (find_observed_arrival(logged->unit.timestamp, now))
    (*histories_)[logged->unit.source].add_old_unit(logged->unit.timestamp, now);
}

void PlayoutClock::track_session(const Record& record, Instant now) {
  if (std::holds_alternative<UnitRecord>(record)) last_unit_time_ = now;
  if (histories_ == nullptr || !std::holds_alternative<TimestampOffsetRecord>(record)) return;
  for (const Source source : all_sources) (*histories_)[source].start_session();
}

std::vector<ArrivalBound> PlayoutClock::list_bounds(const ReplicaLog& log, Instant now) const {
  std::vector<ArrivalBound> result;
  const auto add_bound = [&](const Bound& bound) {
    result.push_back(
        {bound.last_entry, now - bound.time, bound.input ? encode_to_bytes(*bound.input) : Bytes()});
  };
  std::ranges::for_each(bounds_, add_bound);
  add_bound({log.get_last_entry(), last_unit_time_, replay_cached_input(log)});
  return result;
}

void PlayoutClock::add_bounds(std::span<const ArrivalBound> bounds, Instant now) {
  const auto implies = [](const Bound& left, const Bound& right) {
    return left.last_entry == right.last_entry && left.time <= right.time && (left.input || !right.input);
  };
  for (const ArrivalBound& received : bounds) {
    Bound bound{received.last_entry, now - std::clamp<Duration>(received.age, 0us, 24h)};
    if (!received.input.empty()) bound.input = decode<InputState>(received.input);
    if (std::ranges::any_of(bounds_, [&](const Bound& known) { return implies(known, bound); })) continue;
    std::erase_if(bounds_, [&](const Bound& known) { return implies(bound, known); });
    const auto next = std::ranges::upper_bound(bounds_, bound.last_entry, {}, &Bound::last_entry);
    bounds_.insert(next, std::move(bound));
    if (bounds_.size() > max_bound_count) bounds_.erase(bounds_.begin());
    needs_inference_ = true;
  }
}

void PlayoutClock::infer_arrivals(const ReplicaLog& log, const InputState* last_input, Instant now) {
  needs_inference_ = false;
  if (!is_needed(log.get_config())) return;
  estimates_.clear();
  missing_index_.reset();
  const std::optional<InputState> cached_input =
      last_input == nullptr && has_playout_delay_ ? replay_cached_input(log) : std::nullopt;
  if (cached_input) last_input = &*cached_input;
  for (const Bound& bound : bounds_) {
    if (!has_entry(log, bound.last_entry) || bound.time >= last_unit_time_) continue;
    const bool covers_log =
        bound.last_entry == log.get_last_entry() ||
        (bound.input && last_input != nullptr && has_same_units(*bound.input, *last_input));
    if (covers_log) {
      last_unit_time_ = bound.time;
    } else if (bound.input) {
      estimates_.push_back(build_estimate(log, bound.last_entry.index, &*bound.input, bound.time, now));
      estimates_.back().max_timestamp = find_last_complete_timestamp(*bound.input);
    }
  }
  estimates_.push_back(build_estimate(log, log.get_last_index(), last_input, last_unit_time_, now));
  if (last_input != nullptr && carried_time_ > last_unit_time_)
    estimates_.back().max_timestamp = find_last_complete_timestamp(*last_input);
}

PlayoutClock::Estimate PlayoutClock::build_estimate(const ReplicaLog& log, LogIndex max_index,
                                                    const InputState* last_input, Instant last_unit_time,
                                                    Instant now) {
  Estimate estimate;
  std::vector<InferredArrival>& arrivals = estimate.arrivals;
  InputState later_input;
  Instant time = last_unit_time;
  Duration lag{};
  // Returns false if no earlier state is needed.
  const auto add_state = [&](InputState input) {
    const std::optional<SourceTime> timestamp = input.find_last_timestamp();
    if (!timestamp) return false;
    const ArrivalShift shift = later_input.arrival_shift;
    if (!arrivals.empty()) {
      const Duration distance = *later_input.find_last_timestamp() - *timestamp;
      const Duration step = shift != ArrivalShift{}
                                ? std::max(distance + shift.sum, 0us)
                                : std::min(distance, compute_media_duration(input, later_input));
      time -= step;
      // While the input stalls, the lagging source may have no unit between two checkpoints.
      lag = std::max(compute_source_lag(input, later_input), lag - abs(step));
    }
    InferredArrival arrival{.latest_time = std::min(time + lag + shift.max_sum, last_unit_time)};
    if (const auto observed_time = find_observed_arrival(*timestamp, now)) {
      time = *observed_time;
      lag = 0us;
    }
    arrival.time = std::min(time + lag, last_unit_time);
    // The lagging source's units for the last bundles of `input` may be among the late ones.
    SourceTime max_timestamp = shift.max_sum > 0us ? find_last_complete_timestamp(input) : *timestamp;
    if (max_timestamp == SourceTime::min()) max_timestamp = *timestamp - max_delay_.value();
    if (!arrivals.empty()) max_timestamp = std::min(max_timestamp, arrivals.back().timestamp);
    arrival.timestamp = max_timestamp;
    arrival.latest_time -= *timestamp - max_timestamp;
    arrivals.push_back(arrival);
    later_input = std::move(input);
    return time + lag > now - *max_delay_ && max_timestamp > expired_until_;
  };
  if (last_input != nullptr && !add_state(*last_input)) return estimate;
  while (const std::optional<LogIndex> index = log.find_checkpoint(any_bundle, max_index)) {
    if (*index == LogIndex{} ||
        !add_state(decode<ChannelSnapshot>(log.get_checkpoint(*index).snapshot).input))
      return estimate;
    max_index = *index - 1;
  }
  missing_index_ = std::max(missing_index_, std::optional(max_index));
  return estimate;
}

bool PlayoutClock::can_infer_more(const ReplicaLog& log) const {
  return needs_inference_ || (missing_index_ && log.find_checkpoint(any_bundle, *missing_index_));
}

std::optional<Instant> PlayoutClock::find_observed_arrival(SourceTime timestamp, Instant now) const {
  if (histories_ == nullptr) return std::nullopt;
  // An output delay alone only hides its stages' latency, so it may be too short after a pause.
  return std::max(histories_->video.find_arrival_time(timestamp, now, !has_playout_delay_),
                  histories_->audio.find_arrival_time(timestamp, now, !has_playout_delay_));
}

Instant PlayoutClock::Estimate::find_arrival(SourceTime timestamp) const {
  const auto earlier =
      std::ranges::upper_bound(arrivals, timestamp, std::greater(), &InferredArrival::timestamp);
  if (timestamp > max_timestamp || earlier == arrivals.begin()) return Instant::max();
  const Instant later_time = std::prev(earlier)->time;
  if (earlier == arrivals.end()) return later_time;
  return std::min(later_time, earlier->latest_time + (timestamp - earlier->timestamp));
}

Instant PlayoutClock::find_inferred_arrival(SourceTime timestamp) const {
  Instant time = std::max(last_unit_time_, carried_time_);
  for (const Estimate& estimate : estimates_) time = std::min(time, estimate.find_arrival(timestamp));
  return time;
}

Duration PlayoutClock::compute_hold_time(SourceTime timestamp, Duration delay, Instant now,
                                         Duration max_lateness) const {
  if (delay == 0us && max_lateness == 0us) return 0us;
  std::optional<Instant> arrival_time = find_observed_arrival(timestamp, now);
  if (!arrival_time && timestamp <= expired_until_) return -max_lateness;
  if (!arrival_time) arrival_time = find_inferred_arrival(timestamp);
  return std::clamp(*arrival_time + delay - now, -max_lateness, delay);
}

bool PlayoutClock::is_catching_up(Instant now) const {
  return has_playout_delay_ && histories_ != nullptr &&
         (histories_->video.is_catching_up(now) || histories_->audio.is_catching_up(now));
}

bool PlayoutClock::is_provisional(SourceTime timestamp, Instant now) const {
  return is_catching_up(now) && (histories_->video.is_provisional(timestamp, now) ||
                                 histories_->audio.is_provisional(timestamp, now));
}

}  // namespace tracksplit

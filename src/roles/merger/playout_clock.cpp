#include "roles/merger/playout_clock.h"

#include <algorithm>

#include "base/core/output_delay.h"
#include "channel/merge/merge_state.h"

namespace tracksplit {
namespace {

constexpr BundleIndex any_bundle = std::numeric_limits<BundleIndex>::max();

/// Returns the longest stall that `playout_delay` hides. A publisher can imitate a stall by pausing and then
/// sending fast, so an enforced delay hides only the time that a unit has waited in the cluster.
std::optional<Duration> find_max_advance(Duration playout_delay) {
  if (playout_delay == 0us) return std::nullopt;
  return std::max<Duration>(playout_delay / 2, 2s);
}

std::optional<SourceTime> find_last_timestamp(const InputState& input) {
  return std::max(input.sources.video.last_timestamp, input.sources.audio.last_timestamp);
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
                     std::min(*find_last_timestamp(earlier) - *first, *find_last_timestamp(later) - *last));
  }
  return lag;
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

void PlayoutClock::infer_arrivals(const ReplicaLog& log, const InputState* last_input, Instant now) {
  if (!is_needed(log.get_config())) return;
  inferred_arrivals_.clear();
  missing_index_.reset();
  InputState later_input;
  Instant time = last_unit_time_;
  Duration lag{};
  // Returns false if no earlier state is needed.
  const auto add_state = [&](InputState input) {
    const std::optional<SourceTime> timestamp = find_last_timestamp(input);
    if (!timestamp) return false;
    if (!inferred_arrivals_.empty()) {
      const Duration step = std::min(inferred_arrivals_.back().timestamp - *timestamp,
                                     compute_media_duration(input, later_input));
      time -= step;
      // While the input stalls, the lagging source may have no unit between two checkpoints.
      lag = std::max(compute_source_lag(input, later_input), lag - abs(step));
    }
    const Instant latest_time = std::min(time + lag, last_unit_time_);
    if (const auto observed_time = find_observed_arrival(*timestamp, now)) {
      time = *observed_time;
      lag = 0us;
    }
    inferred_arrivals_.push_back({*timestamp, std::min(time + lag, last_unit_time_), latest_time});
    later_input = std::move(input);
    return time + lag > now - *max_delay_ && *timestamp > expired_until_;
  };
  if (last_input != nullptr && !add_state(*last_input)) return;
  LogIndex max_index = log.get_last_index();
  while (const std::optional<LogIndex> index = log.find_checkpoint(any_bundle, max_index)) {
    if (*index == LogIndex{} ||
        !add_state(decode<ChannelSnapshot>(log.get_checkpoint(*index).snapshot).input))
      return;
    max_index = *index - 1;
  }
  missing_index_ = max_index;
}

bool PlayoutClock::can_infer_more(const ReplicaLog& log) const {
  return missing_index_ && log.find_checkpoint(any_bundle, *missing_index_);
}

std::optional<Instant> PlayoutClock::find_observed_arrival(SourceTime timestamp, Instant now) const {
  if (histories_ == nullptr) return std::nullopt;
  // An output delay alone only hides its stages' latency, so it may be too short after a pause.
  return std::max(histories_->video.find_arrival_time(timestamp, now, !has_playout_delay_),
                  histories_->audio.find_arrival_time(timestamp, now, !has_playout_delay_));
}

Instant PlayoutClock::find_inferred_arrival(SourceTime timestamp) const {
  const auto earlier =
      std::ranges::upper_bound(inferred_arrivals_, timestamp, std::greater(), &InferredArrival::timestamp);
  if (earlier == inferred_arrivals_.begin()) return last_unit_time_;
  const Instant later_time = std::prev(earlier)->time;
  if (earlier == inferred_arrivals_.end()) return later_time;
  return std::min(later_time, earlier->latest_time + (timestamp - earlier->timestamp));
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

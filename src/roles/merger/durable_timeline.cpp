#include "roles/merger/durable_timeline.h"

namespace tracksplit {
namespace {

SourceTime find_reservation_end(SourceTime timestamp) {
  return SourceTime((timestamp.time_since_epoch() / timeline_reservation + 1) * timeline_reservation);
}

}  // namespace

void DurableTimeline::follow_entry(const ChannelEntry& entry) {
  floor_ = entry.timeline_floor;
  limit_ = entry.timeline_limit;
  session_id_ = entry.session_id;
  timestamp_offset_ = entry.timestamp_offset;
  previous_end_ = entry.previous_end;
}

void DurableTimeline::log_possible_loss() {
  if (!log_.input.is_timeline_unconfirmed || floor_ <= log_.input.find_last_timestamp()) return;
  LossRecord loss;
  for (const Source source : all_sources) {
    if (log_.has_source(source)) loss.ranges.push_back({source, log_.get_loss_start(source), *floor_});
  }
  log_.append(std::move(loss));
}

std::optional<SourceTime> DurableTimeline::skip_to_floor() {
  if (!log_.input.is_timeline_unconfirmed) return std::nullopt;
  const std::optional<SourceTime> last_timestamp = log_.input.find_last_timestamp();
  if (floor_ <= last_timestamp) {
    log_.append(TimelineConfirmationRecord{});
    return std::nullopt;
  }
  log_possible_loss();
  for (const Source source : all_sources) {
    if (*floor_ > log_.input.sources[source].gap_until) log_.append(GapRecord{source, *floor_});
  }
  log_.append(TimelineConfirmationRecord{*floor_ - last_timestamp.value_or(*floor_), *floor_});
  return floor_;
}

// After a cut, a restarted encoder continues at the limit in the directory, even if this leader is only cut
// off. A limit that this leader has not seen yet is at least as high as the one that the first committed unit
// asked for.
bool DurableTimeline::reserve_timestamp(SourceTime timestamp) {
  const std::optional<SourceTime> last_timestamp = log_.input.find_last_timestamp();
  if (timestamp < limit_.value_or(last_timestamp ? find_reservation_end(*last_timestamp) : SourceTime::max()))
    return true;
  unreserved_timestamp_ = timestamp;
  return false;
}

void DurableTimeline::record_commit(LogIndex commit_index) {
  const InputState& input = log_.input;
  if (unit_session_id_ != input.session_id &&
      (input.sources.video.has_session_unit || input.sources.audio.has_session_unit)) {
    unit_session_id_ = input.session_id;
    unit_index_ = log_.state.get_next_index() - 1;
  }
  if (unit_index_ <= commit_index) committed_session_id_ = unit_session_id_;
}

bool DurableTimeline::describe_timeline(ChannelReport& report) const {
  const InputState& input = log_.input;
  // After a cut, the directory may know a later session than the log.
  if (committed_session_id_ == 0 || committed_session_id_ != input.session_id ||
      input.is_timeline_unconfirmed)
    return false;
  report.timeline_limit =
      find_reservation_end(*std::max(input.find_last_timestamp(), unreserved_timestamp_)) +
      timeline_reservation;
  report.session_id = input.session_id;
  report.timestamp_offset = input.timestamp_offset;
  return true;
}

}  // namespace tracksplit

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

// The coordinators may have failed before they stored the first limit. See reserve_timestamp.
SourceTime DurableTimeline::find_floor(SourceTime timestamp) const {
  return floor_.value_or(find_reservation_end(log_.input.find_last_timestamp().value_or(timestamp)));
}

void DurableTimeline::log_losses(const PerSource<std::optional<SourceTime>>& ends) {
  LossRecord loss;
  for (const Source source : all_sources) {
    if (const SourceTime start = log_.get_loss_start(source); log_.has_source(source) && start < ends[source])
      loss.ranges.push_back({source, start, *ends[source]});
  }
  if (!loss.ranges.empty()) log_.append(std::move(loss));
}

void DurableTimeline::skip_to(SourceTime time) {
  const SourceTime last_timestamp = log_.input.find_last_timestamp().value_or(time);
  for (const Source source : all_sources) {
    if (time > log_.input.sources[source].gap_until) log_.append(GapRecord{source, time});
  }
  log_.append(TimelineConfirmationRecord{time - last_timestamp, time});
}

void DurableTimeline::log_loss_before_session(SourceTime timestamp) {
  const InputState& input = log_.input;
  if (input.sources.video.has_session_unit || input.sources.audio.has_session_unit ||
      get_generation_number(input.session_term) >= input.cut_generation_number ||
      !has_other_session(input.session_id))
    return;
  const std::vector<LostRange>& losses = log_.state.get_takeovers().losses;
  if (losses.empty() || losses.back().end_timestamp <= input.find_last_timestamp())
    log_losses({timestamp, timestamp});
}

void DurableTimeline::log_possible_loss() {
  const SourceTime floor = find_floor(SourceTime(max_timestamp_magnitude));
  if (log_.input.is_timeline_unconfirmed && floor > log_.input.find_last_timestamp())
    log_losses({floor, floor});
}

std::optional<SourceTime> DurableTimeline::find_lost_session_end() const {
  std::optional<SourceTime> end;
  if (log_.has_unit() || log_.input.replaced_session_ids.empty()) return end;
  for (const Source source : all_sources) {
    const SourceTime gap_until = log_.input.sources[source].gap_until;
    if (log_.has_source(source) && gap_until != SourceTime::min())
      end = std::max(end, std::optional(gap_until));
  }
  return end;
}

std::optional<SourceTime> DurableTimeline::skip_to_floor(SourceTime first_timestamp) {
  const InputState& input = log_.input;
  if (!input.is_timeline_unconfirmed) return find_lost_session_end();
  // It was accepted before the cut, and has told this leader of any acknowledgement.
  const bool is_first_session = !has_started() && input.replaced_session_ids.empty() &&
                                get_generation_number(input.session_term) < input.cut_generation_number;
  const SourceTime floor = find_floor(first_timestamp);
  if (is_first_session || floor <= input.find_last_timestamp()) {
    log_.append(TimelineConfirmationRecord{});
    return std::nullopt;
  }
  log_losses({floor, floor});
  skip_to(floor);
  return floor;
}

void DurableTimeline::handle_offer(const ReplayOffer& offer) {
  const InputState& input = log_.input;
  if (!offer.reported_timestamps || offer.session_id != input.session_id || input.cut_generation_number == 0)
    return;
  const auto& reported = *offer.reported_timestamps;
  if (!reported.video && !reported.audio && !input.is_timeline_unconfirmed) return;
  if (!resumption_ || resumption_->session_id != offer.session_id) {
    resumption_ = {
        .session_id = offer.session_id,
        .logged_timestamps = {input.sources.video.last_timestamp, input.sources.audio.last_timestamp}};
  }
  // A publisher can report any value.
  const SourceTime floor = find_floor(SourceTime(max_timestamp_magnitude));
  for (const Source source : all_sources) {
    auto& end = resumption_->acknowledged_ends[source];
    if (reported[source]) end = std::max(end, std::optional(std::min(*reported[source], floor - 1us) + 1us));
  }
}

std::optional<SourceTime> DurableTimeline::log_unrevealed_loss() {
  const InputState& input = log_.input;
  const std::optional<Resumption> resumption = std::exchange(resumption_, std::nullopt);
  if (!resumption || resumption->session_id != input.session_id) return std::nullopt;
  PerSource<std::optional<SourceTime>> ends = resumption->acknowledged_ends;
  if (!ends.video && !ends.audio) {
    const auto has_continued = [&](Source source) {
      return input.sources[source].last_timestamp != resumption->logged_timestamps[source];
    };
    // A source that has continued shows how far the other one can have come.
    const std::optional<SourceTime> bound = std::ranges::any_of(all_sources, has_continued)
                                                ? input.find_last_timestamp()
                                                : find_floor(SourceTime{});
    for (const Source source : all_sources) {
      if (!has_continued(source)) ends[source] = bound;
    }
  }
  log_losses(ends);
  return std::max(ends.video, ends.audio);
}

void DurableTimeline::prepare_next_session() {
  // Otherwise skip_to_floor covers more.
  if (log_.input.is_timeline_unconfirmed) return;
  const std::optional<SourceTime> last_timestamp = log_.input.find_last_timestamp();
  if (const auto end = log_unrevealed_loss(); end && *end - 1us > last_timestamp) skip_to(*end);
}

// After a cut, a restarted encoder continues at the limit in the directory, even if this leader is only cut
// off. A limit that this leader has not seen yet is at least as high as the one that the first committed unit
// asked for.
bool DurableTimeline::reserve_timestamp(SourceTime timestamp) {
  std::optional<SourceTime> last_timestamp = log_.input.find_last_timestamp();
  if (last_timestamp) last_timestamp = std::max(*last_timestamp, log_.input.last_skip.skip_end);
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

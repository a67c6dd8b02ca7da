#include "roles/merger/replay_logger.h"

#include "roles/merger/unit_rules.h"

namespace tracksplit {

void ReplayLogger::log_session() {
  const InputState& input = log_.input;
  if (input.session_id != offer_.session_id) restore_session();
  const std::optional<Duration> offset = offer_.settled.timestamp_offset
                                             ? offer_.settled.timestamp_offset
                                             : timeline_.find_offset(offer_.session_id);
  if (!input.has_session_offset && offset) log_.append(TimestampOffsetRecord{*offset});
  if (const auto end = replay_.get_deferral_end()) log_.append(PayloadDeferralRecord{log_.term, *end});
  if (input.has_session_offset) log_units();

  for (const Source source : all_sources) {
    std::optional<SourceTime> end;
    // The first session has the offset 0.
    if ((input.has_session_offset || !timeline_.has_started()) && offer_.last_timestamps[source])
      end = *offer_.last_timestamps[source] + 1us;
    skip_units(source, offer_.settled.end_sequence[source], end);
    if (follows_cut_session_[source] && log_.has_source(source))
      log_loss(source, offer_.settled.end_sequence[source], input.find_last_timestamp());
    // The session's next unit would otherwise be a jump.
    if (end && *offer_.last_timestamps[source] > input.sources[source].last_timestamp)
      gaps_.log_gap(source, *end);
  }
  if (offer_.released_time) gaps_.continue_silences(*offer_.released_time);
  if (offer_.is_ended) log_.append(EndRecord{});
}

void ReplayLogger::restore_session() {
  const InputState& input = log_.input;
  // An ingest that no leader has answered yet does not know the replaced sessions.
  const bool has_predecessor = input.session_id != 0 || !offer_.replaced_session_ids.empty() ||
                               timeline_.has_other_session(offer_.session_id);
  follows_cut_session_ = {has_predecessor, has_predecessor};
  // These must stay replaced.
  for (const uint64_t id : offer_.replaced_session_ids) {
    if (id != input.session_id && !input.has_replaced_session(id)) log_.append(SessionRecord{id});
  }
  log_.append(SessionRecord{offer_.session_id, offer_.first_sequence, offer_.settled.term});
  gaps_.start_session(/*is_backup=*/false);
}

void ReplayLogger::log_units() {
  const auto& frames = replay_.get_units(Source::video);
  const auto& packets = replay_.get_units(Source::audio);
  auto frame = frames.begin();
  auto packet = packets.begin();
  while (frame != frames.end() || packet != packets.end()) {
    const bool is_frame_next =
        packet == packets.end() ||
        (frame != frames.end() && frame->second.unit.timestamp <= packet->second.unit.timestamp);
    log_unit((is_frame_next ? frame++ : packet++)->second);
  }
}

// A unit that cannot be output is left to the next skip_units, and so counts as lost.
void ReplayLogger::log_unit(const StampedUnit& stamped) {
  Unit unit = stamped.unit;
  const Source source = unit.source;
  const uint64_t next_sequence = log_.input.sources[source].next_sequence;
  // An ingest also returns the units whose outcome it has not learned.
  const RejectedRange* range = replay_.find_rejected_range(source, unit.sequence);
  if (unit.sequence >= offer_.settled.end_sequence[source] || (range != nullptr && range->contains(unit)))
    return;
  unit.timestamp += log_.input.timestamp_offset;
  const bool needs_keyframe = source == Source::video && unit.sequence > next_sequence;
  if (unit.sequence < next_sequence || (needs_keyframe && !unit.has_flag(unit_flags::keyframe)) ||
      find_reject_reason(log_.input, unit, Duration::max()) || !timeline_.reserve_timestamp(unit.timestamp) ||
      (source == Source::audio && exceeds_bundle_audio(log_.state.get_buffers().get_units(), unit)))
    return;
  skip_units(source, unit.sequence, unit.timestamp);
  if (follows_cut_session_[source]) log_loss(source, unit.sequence, unit.timestamp);
  log_.append_unit(std::move(unit), stamped.arrival);
}

void ReplayLogger::skip_units(Source source, uint64_t end_sequence, std::optional<SourceTime> end_timestamp) {
  const uint64_t& next_sequence = log_.input.sources[source].next_sequence;
  while (next_sequence < end_sequence) {
    const RejectedRange* range = replay_.find_rejected_range(source, next_sequence);
    if (range != nullptr && range->first_sequence <= next_sequence) {
      log_rejections(*range, std::min(range->end_sequence, end_sequence));
    } else {
      log_loss(source, range == nullptr ? end_sequence : std::min(range->first_sequence, end_sequence),
               end_timestamp);
    }
  }
}

void ReplayLogger::log_rejections(const RejectedRange& range, uint64_t end_sequence) {
  const uint64_t& next_sequence = log_.input.sources[range.source].next_sequence;
  if (range.reason == RejectReason::suspended || end_sequence - next_sequence > max_gop_frame_count) {
    SuspensionRecord record;
    record.end_sequence[range.source] = end_sequence;
    return log_.append(std::move(record));
  }
  while (next_sequence < end_sequence) log_.append(RejectionRecord{range.source, range.reason});
}

void ReplayLogger::log_loss(Source source, uint64_t end_sequence, std::optional<SourceTime> end_timestamp) {
  follows_cut_session_[source] = false;
  LossRecord loss;
  loss.end_sequence[source] = end_sequence;
  if (const SourceTime start = log_.get_loss_start(source); start < end_timestamp)
    loss.ranges.push_back({source, start, *end_timestamp});
  log_.append(std::move(loss));
}

}  // namespace tracksplit

#include "roles/ingest/session_history.h"

#include "protocol/peer/cue_messages.h"

namespace tracksplit {
namespace {

/// Of the frames that viewers have received. They serve only a viewer that is behind and leaves its edge, and
/// the live frames wait while they are copied to every replica and edge.
constexpr size_t max_delivered_byte_count = 256 * 1024;

}  // namespace

void SessionHistory::advance_end(const PerSource<uint64_t>& end_sequence) {
  for (const Source source : all_sources)
    offer_.settled.end_sequence[source] = std::max(offer_.settled.end_sequence[source], end_sequence[source]);
}

void SessionHistory::apply_request(const PublishRequest& request) {
  offer_.session_id = request.session.id;
  offer_.first_sequence = request.session.first_sequence;
  if (request.session.resumed_incarnation == ChannelId::none) return;
  was_accepted_ = true;
  if (!request.settled) return;
  SettledInput& settled = offer_.settled;
  advance_end(request.settled->end_sequence);
  settled.term = std::max(settled.term, request.settled->term);
  if (!settled.timestamp_offset) settled.timestamp_offset = request.settled->timestamp_offset;
  for (const Source source : all_sources) {
    offer_.last_timestamps[source] =
        std::max(offer_.last_timestamps[source], request.acknowledged_timestamps[source]);
  }
}

void SessionHistory::apply_progress(const InputProgress& message) {
  was_accepted_ = true;
  advance_end(message.progress.next_sequence);
  offer_.settled.term = std::max(offer_.settled.term, message.term);
  offer_.is_ended = message.progress.is_ended;
  if (!message.replaced_session_ids.empty()) offer_.replaced_session_ids = message.replaced_session_ids;
  if (message.released_time) offer_.released_time = message.released_time;
  ring_.add_rejections(message.progress.rejected);
  ring_.set_replay_duration(message.replay_duration);
  for (const Source source : all_sources) {
    auto& units = abandoned_units_[source];
    for (; !units.empty() && units.begin()->first < ring_.get_summary().expired_end[source];
         units.erase(units.begin()))
      abandoned_byte_count_ -= units.begin()->second.unit.payload.size();
  }
}

void SessionHistory::add_unit(StampedUnit stamped, Duration timestamp_offset, Instant now) {
  const Source source = stamped.unit.source;
  const SourceTime timestamp = stamped.unit.timestamp + timestamp_offset;
  if (!ring_.add_unit(std::move(stamped), now)) return;
  offer_.settled.timestamp_offset = timestamp_offset;
  offer_.last_timestamps[source] = timestamp;
}

void SessionHistory::add_abandoned_unit(StampedUnit stamped) {
  auto& units = abandoned_units_[stamped.unit.source];
  const uint64_t sequence = stamped.unit.sequence;
  const size_t size = stamped.unit.payload.size();
  if (units.size() >= input_window_unit_count || abandoned_byte_count_ >= input_window_size) return;
  if (units.emplace(sequence, std::move(stamped)).second) abandoned_byte_count_ += size;
}

void SessionHistory::settle_before(const Unit& unit, Duration timestamp_offset) {
  offer_.settled.term = {};
  offer_.settled.end_sequence[unit.source] = unit.sequence;
  offer_.last_timestamps[unit.source] = unit.timestamp + timestamp_offset - 1us;
}

void SessionHistory::send_cues(Link& link, const StreamKey& stream) const {
  if (!cues_.get_cues().empty()) link.send(ReplayCues{stream, cues_.get_cues()});
}

void SessionHistory::send_offer(Link& link, const StreamKey& stream, bool has_publisher_ring) const {
  if (!was_accepted_) return;
  ReplayOffer offer = offer_;
  offer.stream = stream;
  offer.has_publisher_ring = has_publisher_ring;
  link.send(offer);
}

void SessionHistory::send_replay(Link& link, const ReplayRequest& request) const {
  PublishReplayRequest range = request.range;
  PublishReplayEnd summary = ring_.get_summary();
  if (const auto offset = offer_.settled.timestamp_offset; offset && request.delivered_time) {
    const uint64_t start =
        ring_.find_replay_start(*request.delivered_time - *offset, max_delivered_byte_count);
    range.first_sequence.video = std::max(range.first_sequence.video, start);
    summary.expired_end.video = std::max(summary.expired_end.video, start);
  }
  for (StampedUnit& stamped : ring_.list_units(range))
    link.send(ReplayUnit{request.stream, request.session_id, std::move(stamped)});
  for (const Source source : all_sources) {
    const auto& units = abandoned_units_[source];
    for (auto item = units.lower_bound(range.first_sequence[source]);
         item != units.end() && item->first < range.end_sequence[source]; ++item)
      link.send(ReplayUnit{request.stream, request.session_id, item->second});
  }
  link.send(ReplayEnd{request.stream, request.session_id, std::move(summary)});
}

}  // namespace tracksplit

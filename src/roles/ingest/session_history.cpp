#include "roles/ingest/session_history.h"

#include "protocol/peer/cue_messages.h"

namespace tracksplit {
namespace {

/// Of the frames that could be deferred: so few delay the live ones less than their fetch would cost.
constexpr size_t max_undeferred_byte_count = 64 * 1024;

}  // namespace

void SessionHistory::advance_end(const PerSource<uint64_t>& end_sequence) {
  for (const Source source : all_sources)
    offer_.settled.end_sequence[source] = std::max(offer_.settled.end_sequence[source], end_sequence[source]);
}

void SessionHistory::apply_request(const PublishRequest& request) {
  offer_.session_id = request.session.id;
  offer_.first_sequence = request.session.first_sequence;
  can_confirm_seal_ = request.settled.has_value();
  if (request.session.resumed_incarnation == ChannelId::none) return;
  was_accepted_ = true;
  if (!request.settled) {
    offer_.reported_timestamps = request.acknowledged_timestamps;
    return;
  }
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
  deferred_payloads_.drop_expired_payloads(now);
  const Source source = stamped.unit.source;
  const SourceTime timestamp = stamped.unit.timestamp + timestamp_offset;
  if (!ring_.add_unit(std::move(stamped), now)) return;
  offer_.settled.timestamp_offset = timestamp_offset;
  offer_.last_timestamps[source] = timestamp;
  if (offer_.reported_timestamps == PerSource<std::optional<SourceTime>>{})
    offer_.reported_timestamps.reset();
}

void SessionHistory::add_abandoned_unit(StampedUnit stamped) {
  auto& units = abandoned_units_[stamped.unit.source];
  const uint64_t sequence = stamped.unit.sequence;
  const size_t size = stamped.unit.payload.size();
  if (units.size() >= input_window_unit_count || abandoned_byte_count_ >= input_window_size) return;
  if (units.emplace(sequence, std::move(stamped)).second) abandoned_byte_count_ += size;
}

PerSource<uint64_t> SessionHistory::get_abandoned_end() const {
  PerSource<uint64_t> end;
  for (const Source source : all_sources) {
    if (!abandoned_units_[source].empty()) end[source] = abandoned_units_[source].rbegin()->first + 1;
  }
  return end;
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

void SessionHistory::send_replay(Link& link, const ReplayRequest& request, Instant now) {
  const PublishReplayRequest& range = request.range;
  const Duration offset = offer_.settled.timestamp_offset.value_or(0us);
  SourceTime deferral_end = SourceTime::min();
  if (request.deferral && offer_.settled.timestamp_offset) {
    deferral_end =
        ring_.find_deferral_end(request.deferral->end_timestamp - offset, max_undeferred_byte_count)
            .value_or(deferral_end);
  }
  for (StampedUnit& stamped : ring_.list_units(range)) {
    ReplayUnit message{request.stream, request.session_id, std::move(stamped)};
    if (Unit& unit = message.stamped.unit; unit.source == Source::video && unit.timestamp < deferral_end) {
      deferred_payloads_.add_payload(request.deferral->term, unit.timestamp + offset,
                                     std::exchange(unit.payload, {}), now);
      message.deferral_end = deferral_end + offset;
    }
    link.send(message);
  }
  for (const Source source : all_sources) {
    const auto& units = abandoned_units_[source];
    for (auto item = units.lower_bound(range.first_sequence[source]);
         item != units.end() && item->first < range.end_sequence[source]; ++item)
      link.send(ReplayUnit{request.stream, request.session_id, item->second});
  }
  link.send(ReplayEnd{request.stream, request.session_id, ring_.get_summary()});
}

}  // namespace tracksplit

#include "roles/merger/input_replay.h"

#include "channel/lease/fallback_schedule.h"

#include <algorithm>

namespace tracksplit {
namespace {

constexpr size_t max_session_count = 16;
constexpr size_t max_holder_count = 16;

bool has_replaced(const ReplayOffer& offer, uint64_t session_id) {
  return std::ranges::count(offer.replaced_session_ids, session_id) != 0;
}

}  // namespace

InputReplay::Session* InputReplay::find_session(uint64_t session_id) {
  const auto found = std::ranges::find(
      sessions_, session_id, [](const Session& item) { return item.replay.get_offer().session_id; });
  return found == sessions_.end() ? nullptr : &*found;
}

bool InputReplay::lacks_input(const ReplayOffer& offer) const {
  const InputState& input = log_.input;
  if (input.is_ended || offer.settled.term > log_.term) return false;
  if (offer.session_id != input.session_id) return is_cut_session(offer);
  return offer.is_ended || (offer.settled.timestamp_offset && !input.has_session_offset) ||
         std::ranges::any_of(all_sources, [&](Source source) {
           return offer.settled.end_sequence[source] > input.sources[source].next_sequence;
         });
}

bool InputReplay::is_cut_session(const ReplayOffer& offer) const {
  const InputState& input = log_.input;
  if (input.has_replaced_session(offer.session_id)) return false;
  // A session has continued in this generation, so the other may have begun on the old side, after the cut.
  if (input.cut_generation_number != 0 && !input.is_timeline_unconfirmed) return false;
  if (has_replaced(offer, input.session_id)) return true;
  // The directory knows of a later session, which may be the log's.
  if (timeline_.is_replaced(offer.session_id) && input.session_id != 0 &&
      !timeline_.is_replaced(input.session_id))
    return false;
  if (!input.is_session_unknown(offer.session_id) && !timeline_.find_offset(offer.session_id)) return false;
  return offer.settled.term != Term{}
             ? input.session_term <= offer.settled.term
             : get_generation_number(input.session_term) < input.cut_generation_number;
}

PerSource<uint64_t> InputReplay::get_next_sequence(const ReplayOffer& offer) const {
  return offer.session_id == log_.input.session_id ? log_.input.get_next_sequences() : offer.first_sequence;
}

std::optional<PayloadDeferralRecord> InputReplay::allow_deferral(const Link& link, const ReplayOffer& offer) {
  const std::pair holder(link.get_id(), offer.session_id);
  if (log_.has_unit() || !offer.released_time || deferring_holder_.value_or(holder) != holder)
    return std::nullopt;
  deferring_holder_ = holder;
  const ChannelConfig& config = log_.state.get_config();
  const ChannelRequest& request = config.request;
  // A viewer reads the bundles of its lagging captions again.
  const LeaseTiming timing;
  Duration overlap = get_video_history_duration(request.format);
  for (const OutputConfig& output : config.outputs) {
    if (output.caption_track)
      overlap =
          std::max(overlap, FallbackSchedule(config, *output.caption_track, timing).get_declared_delay());
  }
  // The last bundles may not have reached the edges, and an edge may fail with those that are not due.
  const SourceTime delivered_time = *offer.released_time - reply_timeout_ / 2 - request.playout_delay;
  return PayloadDeferralRecord{log_.term, delivered_time - overlap};
}

void InputReplay::handle_message(Link& link, const ReplayOffer& offer) {
  if (offer.session_id == log_.input.session_id) offered_session_id_ = offer.session_id;
  if (lacks_input(offer)) return add_holder(link, offer);
  // Another ingest may have acknowledged the units that were in flight at this one.
  if (offer.session_id != log_.input.session_id || !log_.input.is_timeline_unconfirmed ||
      get_generation_number(offer.settled.term) >= log_.input.cut_generation_number)
    return;
  if (find_session(offer.session_id) != nullptr) return add_holder(link, offer);
  if (unused_offers_.size() < max_holder_count) unused_offers_.emplace_back(&link, offer);
}

void InputReplay::add_holder(Link& link, const ReplayOffer& offer) {
  const bool is_connected = offer.stream.serial != 0;
  // Viewers know only from a cut that the bundles of these units change.
  const bool is_log_behind = log_.input.cut_generation_number <= get_generation_number(offer.settled.term);
  if (is_log_behind && !is_connected) return link.send(LogBehind{offer.stream});
  Session* session = find_session(offer.session_id);
  if (session == nullptr) {
    if (sessions_.size() == max_session_count) return;
    session = &sessions_.emplace_back(Session{SessionReplay(offer)});
  }
  session->replay.merge_offer(offer);
  session->last_message_time = log_.runtime.get_observed_time();
  if (session->holders.size() == max_holder_count) session->holders.erase(session->holders.begin());
  session->holders.push_back({&link, offer.stream, offer.has_publisher_ring, is_connected});
  session->is_log_behind |= is_log_behind;
  if (session->is_log_behind) return link.send(LogBehind{offer.stream});
  // Another ingest may yet offer a later end, for units that this one has forwarded.
  link.send(ReplayRequest{.stream = offer.stream,
                          .session_id = offer.session_id,
                          .range = {get_next_sequence(offer), {UINT64_MAX, UINT64_MAX}},
                          .deferral = allow_deferral(link, session->replay.get_offer())});
  for (const auto& [other_link, other_offer] : std::exchange(unused_offers_, {}))
    handle_message(*other_link, other_offer);
}

void InputReplay::handle_message(Link& /*link*/, ReplayUnit message) {
  Session* session = find_session(message.session_id);
  if (session == nullptr) return;
  session->last_message_time = log_.runtime.get_observed_time();
  session->replay.add_unit(std::move(message.stamped), message.deferral_end);
}

void InputReplay::handle_message(Link& link, const ReplayEnd& message) {
  using enum Holder::State;
  Session* session = find_session(message.session_id);
  if (session == nullptr) return;
  session->replay.add_summary(message.summary);
  for (Holder& holder : session->holders) {
    if (holder.link != &link || holder.stream != message.stream) continue;
    holder.state =
        holder.state == ring_requested && holder.has_publisher_ring ? publisher_available : exhausted;
  }
}

void InputReplay::close(const Link& link, std::optional<StreamKey> stream) {
  if (!stream) std::erase_if(unused_offers_, [&](const auto& item) { return item.first == &link; });
  for (auto& [offer_link, offer] : unused_offers_) {
    if (offer_link != &link || offer.stream != stream) continue;
    offer.stream.serial = 0;
    offer.has_publisher_ring = false;
  }
  for (Session& session : sessions_) {
    if (!stream && deferring_holder_ == std::pair(link.get_id(), session.replay.get_offer().session_id))
      session.replay.drop_deferred_frames();
    if (!stream) std::erase_if(session.holders, [&](const Holder& holder) { return holder.link == &link; });
    for (Holder& holder : session.holders) {
      if (holder.link != &link || holder.stream != stream) continue;
      // The ingest still answers from its own ring.
      holder.is_connected = holder.has_publisher_ring = false;
      if (holder.state != Holder::State::ring_requested) holder.state = Holder::State::exhausted;
    }
  }
  std::erase_if(sessions_, [](const Session& session) {
    return session.is_log_behind && std::ranges::none_of(session.holders, &Holder::is_connected);
  });
}

std::vector<InputReplay::Session>::iterator InputReplay::find_earliest_session() {
  return std::ranges::min_element(sessions_, {}, [this](const Session& session) {
    const ReplayOffer& offer = session.replay.get_offer();
    const auto successor_count = std::ranges::count_if(sessions_, [&](const Session& other) {
      return has_replaced(other.replay.get_offer(), offer.session_id);
    });
    return std::tuple(offer.session_id != log_.input.session_id, -successor_count,
                      !timeline_.is_replaced(offer.session_id), offer.settled.term);
  });
}

void InputReplay::log_ready_sessions(const std::function<bool(uint64_t)>& is_awaited) {
  while (is_active()) {
    const auto session = find_earliest_session();
    const ReplayOffer& offer = session->replay.get_offer();
    if (lacks_input(offer)) {
      if (session->is_log_behind || !complete_session(*session, is_awaited(offer.session_id))) return;
      ReplayLogger(log_, timeline_, gaps_, session->replay).log_session();
      offered_session_id_ = offer.session_id;
      if (const auto last_timestamp = log_.input.find_last_timestamp())
        replayed_output_ = {offer.released_time, *last_timestamp};
    }
    sessions_.erase(session);
  }
}

bool InputReplay::complete_session(Session& session, bool is_awaited) {
  using enum Holder::State;
  const ReplayOffer& offer = session.replay.get_offer();
  const auto is_answering = [](const Holder& holder) {
    return holder.state == ring_requested || holder.state == publisher_requested;
  };
  const bool has_timed_out = log_.runtime.get_observed_time() - session.last_message_time >= reply_timeout_;
  if (!has_timed_out && std::ranges::all_of(session.holders, is_answering)) return false;

  const auto missing = session.replay.find_missing_range(get_next_sequence(offer));
  const bool may_follow_other =
      offer.session_id != log_.input.session_id && !session.replay.has_expired_units();
  if ((missing || may_follow_other) && log_.runtime.now() < offer_deadline_) return false;
  if (!missing) return true;
  if (!has_timed_out && std::ranges::any_of(session.holders, is_answering)) return false;

  if (const auto holder = std::ranges::find(session.holders, publisher_available, &Holder::state);
      holder != session.holders.end()) {
    holder->state = publisher_requested;
    holder->link->send(ReplayRequest{holder->stream, offer.session_id, *missing, /*is_for_publisher=*/true});
    session.last_message_time = log_.runtime.get_observed_time();
    return false;
  }
  // A publisher that is away may return with the missing units.
  return ((is_awaited || offer.is_ended) && has_timed_out) ||
         std::ranges::any_of(session.holders, [](const Holder& holder) {
           return holder.is_connected && holder.state == exhausted;
         });
}

}  // namespace tracksplit

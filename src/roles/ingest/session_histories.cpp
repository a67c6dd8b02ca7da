#include "roles/ingest/session_histories.h"

namespace tracksplit {

std::shared_ptr<SessionHistory> SessionHistories::get_history(ChannelId channel, uint64_t session_id) {
  const auto [item, is_new] = sessions_.try_emplace({channel, session_id});
  if (is_new) environment_.leaders.track_channel(channel);
  if (const ChannelEntry* entry = environment_.directory.find_channel(channel))
    item->second.name_watch = environment_.directory.hold_name(entry->name);
  item->second.closure.reset();
  return item->second.history;
}

void SessionHistories::handle_leader(ChannelId channel, Link& link) const {
  for (auto item = sessions_.lower_bound({channel, 0});
       item != sessions_.end() && item->first.first == channel; ++item) {
    if (item->second.is_connected()) continue;
    item->second.history->send_cues(link, {channel});
    item->second.history->send_offer(link, {channel}, /*has_publisher_ring=*/false);
  }
}

void SessionHistories::handle_message(Link& link, const ReplayRequest& request) const {
  const auto item = sessions_.find({request.stream.channel, request.session_id});
  if (item == sessions_.end()) return link.send(ReplayEnd{request.stream, request.session_id});
  item->second.history->send_replay(link, request, environment_.runtime.now());
}

void SessionHistories::handle_message(Link& link, const PayloadRequest& request) const {
  if (const auto item = sessions_.find({request.stream.channel, request.session_id}); item != sessions_.end())
    item->second.history->get_deferred_payloads().send_payloads(link, request, environment_.runtime.now());
}

void SessionHistories::handle_log_behind(ChannelId channel) {
  for (auto item = sessions_.lower_bound({channel, 0});
       item != sessions_.end() && item->first.first == channel; ++item) {
    if (auto& closure = item->second.closure) closure->takeovers.set_log_behind(true);
  }
}

bool SessionHistories::may_confirm_seal(ChannelId channel, const SessionHistory& history,
                                        const TakeoverRequester& takeovers) const {
  const Term term = takeovers.get_generation_term();
  if (history.awaits_seal(term)) return false;
  // A backup or a restarted encoder must be able to replace a publisher that has stopped.
  if (takeovers.is_seal_overdue()) return true;
  return std::none_of(sessions_.lower_bound({channel, 0}), sessions_.upper_bound({channel, UINT64_MAX}),
                      [&](const auto& item) {
                        const Session& other = item.second;
                        return other.is_connected() && other.history->was_accepted() &&
                               other.history->awaits_seal(term);
                      });
}

bool SessionHistories::update_closed_session(ChannelId channel, Session& session) {
  const SessionHistory& history = *session.history;
  const ChannelEntry* entry = environment_.directory.find_channel(channel);
  if (!history.was_accepted() || entry == nullptr) return false;
  const Instant now = environment_.runtime.get_observed_time();
  if (!session.closure) session.closure.emplace(Closure{now, now, now, {environment_, channel}});
  Closure& closure = *session.closure;
  const bool lacks_majority = environment_.leaders.describe_outage(channel, {}).has_failed_majority();
  (lacks_majority ? closure.outage_time : closure.majority_time) = now;

  closure.takeovers.follow_entry();
  // A publisher may continue a live stream at another ingest, so only that one may cause a cut.
  const bool is_final = history.is_ended() || entry->state == ChannelState::stopping;
  if (is_final || may_confirm_seal(channel, history, closure.takeovers))
    closure.takeovers.confirm_seal(history.get_last_timestamp());
  closure.takeovers.report_stall(is_final ? now - closure.majority_time : 0us, history.get_settled().term,
                                 /*is_publishing=*/false);
  if (now >= closure.start_time + publisher_timeout) return false;
  // Otherwise the takeover waits for the next publisher.
  return now < closure.outage_time + min_replay_duration ||
         session.history->get_deferred_payloads().is_in_use(environment_.runtime.now());
}

void SessionHistories::handle_tick() {
  for (auto item = sessions_.begin(); item != sessions_.end();) {
    const ChannelId channel = item->first.first;
    if (item->second.is_connected() || update_closed_session(channel, item->second)) {
      ++item;
      continue;
    }
    item = sessions_.erase(item);
    environment_.leaders.untrack_channel(channel);
  }
}

size_t SessionHistories::count_payload_bytes() const {
  size_t byte_count = 0;
  for (const auto& [key, session] : sessions_) byte_count += session.history->get_payload_byte_count();
  return byte_count;
}

}  // namespace tracksplit

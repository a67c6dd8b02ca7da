#include "roles/ingest/session_histories.h"

namespace tracksplit {

std::shared_ptr<SessionHistory> SessionHistories::get_history(ChannelId channel, uint64_t session_id) {
  const auto [item, is_new] = sessions_.try_emplace({channel, session_id});
  if (is_new) leaders_.track_channel(channel);
  item->second.close_time.reset();
  return item->second.history;
}

void SessionHistories::handle_leader(ChannelId channel, Link& link) const {
  for (auto item = sessions_.lower_bound({channel, 0});
       item != sessions_.end() && item->first.first == channel; ++item) {
    if (!item->second.is_connected())
      item->second.history->send_offer(link, {channel}, /*has_publisher_ring=*/false);
  }
}

void SessionHistories::handle_message(Link& link, const ReplayRequest& request) const {
  const auto item = sessions_.find({request.stream.channel, request.session_id});
  if (item == sessions_.end()) return link.send(ReplayEnd{request.stream, request.session_id});
  item->second.history->send_replay(link, request);
}

// Without a publisher, the takeover waits for the next one.
bool SessionHistories::is_expired(ChannelId channel, Session& session, Instant observed_time) const {
  if (session.is_connected()) return false;
  if (!session.history->was_accepted()) return true;
  if (!session.close_time) session.close_time = session.outage_time = observed_time;
  if (leaders_.describe_outage(channel, {}).has_failed_majority()) session.outage_time = observed_time;
  return observed_time >=
         std::min(session.outage_time + min_replay_duration, *session.close_time + publisher_timeout);
}

void SessionHistories::drop_expired_histories(Instant observed_time) {
  for (auto item = sessions_.begin(); item != sessions_.end();) {
    const ChannelId channel = item->first.first;
    if (!is_expired(channel, item->second, observed_time)) {
      ++item;
      continue;
    }
    item = sessions_.erase(item);
    leaders_.untrack_channel(channel);
  }
}

size_t SessionHistories::count_payload_bytes() const {
  size_t byte_count = 0;
  for (const auto& [key, session] : sessions_) byte_count += session.history->get_payload_byte_count();
  return byte_count;
}

}  // namespace tracksplit

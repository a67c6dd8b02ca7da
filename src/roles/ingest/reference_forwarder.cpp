#include "roles/ingest/reference_forwarder.h"

#include "protocol/peer/handover_messages.h"

namespace tracksplit {

std::shared_ptr<ReferenceFrames> ReferenceForwarder::get_references(const std::string& name,
                                                                    ChannelId channel, uint64_t session_id) {
  Session& session = sessions_[channel];
  if (session.id != session_id) {
    set_successor(session, ChannelId::none);
    session = {name, session_id, std::make_shared<ReferenceFrames>(), runtime_.now()};
  }
  session.interruption_timestamp.reset();
  session.is_incarnation_lost = false;
  return session.references;
}

void ReferenceForwarder::set_interruption(ChannelId channel, uint64_t session_id,
                                          std::optional<SourceTime> last_timestamp) {
  const auto item = sessions_.find(channel);
  if (item != sessions_.end() && item->second.id == session_id)
    item->second.interruption_timestamp = last_timestamp;
}

void ReferenceForwarder::mark_incarnation_lost(ChannelId channel, uint64_t session_id) {
  const auto item = sessions_.find(channel);
  if (item != sessions_.end() && item->second.id == session_id) item->second.is_incarnation_lost = true;
}

void ReferenceForwarder::handle_tick() {
  for (auto item = sessions_.begin(); item != sessions_.end();) {
    auto& [channel, session] = *item;
    const bool is_connected = session.references.use_count() > 1;
    if (is_connected) session.last_use_time = runtime_.now();
    if (runtime_.now() - session.last_use_time >= retention_) {
      set_successor(session, ChannelId::none);
      item = sessions_.erase(item);
      continue;
    }
    // The successor's leader does not wait for the old connection to close.
    const bool is_publishing = is_connected && !session.is_incarnation_lost;
    const ChannelEntry* latest =
        is_publishing ? nullptr : directory_.find_channel_by_name(session.channel_name);
    if (latest != nullptr && latest->is_continuation_of(channel)) {
      set_successor(session, latest->id);
      forward_frames(channel, session);
    }
    ++item;
  }
}

void ReferenceForwarder::forward_frames(ChannelId channel, Session& session) {
  Link* link = leaders_.find_leader_link(session.successor);
  const LinkId link_id = link == nullptr ? LinkId::none : link->get_id();
  const bool is_new_link = std::exchange(session.leader_link, link_id) != link_id;
  if (link == nullptr) return;
  if (is_new_link) session.forwarded_sequences.clear();
  if (is_new_link && session.interruption_timestamp)
    link->send(InterruptedSession{{session.successor}, channel, session.id, *session.interruption_timestamp});
  for (const Unit& frame : session.references->get_frames()) {
    if (session.forwarded_sequences.insert(frame.sequence).second)
      link->send(ReferenceFrame{{session.successor}, session.id, frame});
  }
}

void ReferenceForwarder::set_successor(Session& session, ChannelId successor) {
  if (session.successor == successor) return;
  if (session.successor != ChannelId::none) leaders_.untrack_channel(session.successor);
  if (successor != ChannelId::none) leaders_.track_channel(successor);
  session.successor = successor;
  session.leader_link = LinkId::none;
}

}  // namespace tracksplit

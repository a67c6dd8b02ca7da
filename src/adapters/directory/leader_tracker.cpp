#include "adapters/directory/leader_tracker.h"

#include <algorithm>

#include "protocol/peer/reachability_messages.h"

namespace tracksplit {

LeaderTracker::LeaderTracker(Runtime& runtime, const Directory& directory, LinkPool& links, Handlers handlers)
    : runtime_(runtime),
      directory_(directory),
      links_(links),
      handlers_(std::move(handlers)),
      unused_link_timer_(runtime, 1s, [this] { close_unused_links(); }),
      report_timer_(runtime, unreachable_report_interval, [this] { report_unreachable_members(); }) {}

void LeaderTracker::track_channel(ChannelId channel) {
  Channel& state = channels_[channel];
  if (state.user_count++ != 0) return;
  state.retry_timer = runtime_.create_timer([this, channel] { offer_leader(channel); });
  state.tracking_start_time = runtime_.get_observed_time();
  mark_leaderless(state);
  if (const ChannelEntry* entry = directory_.find_channel(channel)) state.term = entry->get_generation_term();
  update_members(channel, state);
}

void LeaderTracker::untrack_channel(ChannelId channel) {
  Channel* state = find_channel(channel);
  if (state == nullptr || --state->user_count != 0) return;
  for (const NodeId node : state->members) remove_member(channel, node);
  channels_.erase(channel);
}

Link* LeaderTracker::find_leader_link(ChannelId channel) const {
  const auto found = channels_.find(channel);
  return found == channels_.end() ? nullptr : found->second.leader_link;
}

std::vector<Link*> LeaderTracker::list_member_links(ChannelId channel) const {
  std::vector<Link*> links;
  for (const NodeId node : channels_.at(channel).members) {
    if (Link* link = members_.at(node).link; link != nullptr && link->is_up()) links.push_back(link);
  }
  return links;
}

Link* LeaderTracker::dial_merger(NodeId node) {
  Member& member = members_[node];
  member.unused_since = runtime_.now();
  if (member.link == nullptr) dial_member(node, member);
  return member.link;
}

void LeaderTracker::confirm_leader(ChannelId channel) {
  Channel* state = find_channel(channel);
  if (state == nullptr || state->leader_link == nullptr) return;
  state->is_confirmed = true;
  state->leaderless_since.reset();
  state->retry_delay = {};
}

void LeaderTracker::confirm_commit(ChannelId channel) {
  if (Channel* state = find_channel(channel)) state->commit_time = runtime_.get_observed_time();
}

void LeaderTracker::report_unavailable(ChannelId channel) {
  Channel* state = find_channel(channel);
  if (state == nullptr || state->leader_link == nullptr) return;
  state->retry_delay = std::clamp(state->retry_delay * 2, links_.get_timing().get_min_jitter() / 2,
                                  8 * links_.get_timing().get_min_jitter());
  state->retry_timer->start_at(runtime_.now() + state->retry_delay);
  withdraw_leader(channel, state->leader_link);
}

ChannelOutage LeaderTracker::describe_outage(ChannelId id, Duration stall_time) const {
  const Channel& channel = channels_.at(id);
  const Instant now = runtime_.get_observed_time();
  ChannelOutage outage{.stall_time = std::min(stall_time, now - channel.tracking_start_time)};
  outage.is_coordinator_responsive = directory_.is_coordinator_responsive();
  outage.has_responsive_link = links_.has_responsive_link() || directory_.probe_coordinator();
  if (channel.leaderless_since) {
    outage.leaderless_time = std::min(now - *channel.leaderless_since, stall_time);
  } else if (!channel.leader_link->is_up_both_ways()) {
    outage.leaderless_time = stall_time;
  }
  for (const NodeId node : channel.members) {
    const Member& member = members_.at(node);
    if (member.link != nullptr && member.link->is_up_both_ways()) {
      ++outage.reachable_count;
      if (member.link->is_responsive()) ++outage.responsive_count;
      if (member.reconnect_time && now - *member.reconnect_time < links_.get_timing().close_timeout)
        ++outage.restarted_count;
      continue;
    }
    outage.unreachable_mergers.push_back(node);
    const NodeEntry* entry = directory_.find_node(node);
    outage.has_unconfirmed_failure |=
        entry != nullptr && entry->state != NodeState::down && entry->state != NodeState::lost;
  }
  if (outage.restarted_count != 0 && is_quorum_confirmed(channel)) outage.restarted_count = 0;
  return outage;
}

bool LeaderTracker::is_quorum_confirmed(const Channel& channel) const {
  return std::ranges::all_of(channel.members, [&](NodeId node) {
    const Member& member = members_.at(node);
    // A one-way failure has no known start.
    if (member.link != nullptr && member.link->is_up() && !member.link->is_up_both_ways()) return false;
    // An acknowledgement that arrives sooner may be of a commit before the change.
    return channel.commit_time - member.link_change_time >= links_.get_timing().silence_timeout;
  });
}

// A lagging merger gets longer timeouts. Otherwise its clients would reconnect, and their resent units and
// replays would add to its load.
bool LeaderTracker::handle_frame(Link& link, const Frame& frame) {
  return dispatch_frame<LeaderNotice>(frame, [this](const LeaderNotice& notice) { handle_notice(notice); }) ||
         dispatch_frame<MergerLag>(
             frame, [&](const MergerLag& message) { links_.set_peer_lagging(link, message.is_lagging); });
}

void LeaderTracker::handle_link_up(Link& link) {
  Member* member = find_member(link);
  if (member == nullptr) return;
  member->link_change_time = runtime_.get_observed_time();
  if (!std::exchange(member->is_watching, true)) {
    if (std::exchange(member->has_been_connected, true))
      member->reconnect_time = runtime_.get_observed_time();
    for (const ChannelId id : member->channels) link.send(WatchLeader{id});
  }
  // A copy, because handlers may untrack channels.
  for (const ChannelId id : std::set(member->channels)) {
    Channel* channel = find_channel(id);
    if (channel == nullptr || channel->leader != link.get_peer()) continue;
    if (channel->is_confirmed) channel->leaderless_since.reset();
    offer_leader(id);
  }
}

void LeaderTracker::handle_link_down(Link& link, LinkLoss loss) {
  Member* member = find_member(link);
  if (member == nullptr) return;
  member->link_change_time = runtime_.get_observed_time();
  if (loss == LinkLoss::closed) member->is_watching = false;
  for (const ChannelId id : std::set(member->channels)) {
    Channel* channel = find_channel(id);
    if (channel == nullptr || channel->leader_link != &link) continue;
    // A silent link loses no message, so its streams stay open until another leader is announced.
    loss == LinkLoss::closed ? withdraw_leader(id, nullptr)
                             : mark_leaderless(*channel, links_.get_timing().silence_timeout);
  }
}

void LeaderTracker::handle_channel_change(ChannelId channel) {
  Channel* state = find_channel(channel);
  if (state == nullptr) return;
  const ChannelEntry* entry = directory_.find_channel(channel);
  if (entry == nullptr || entry->get_generation_term() <= state->term) return update_members(channel, *state);
  // A takeover has replaced the leader, which may still run, and may still announce itself.
  state->term = entry->get_generation_term();
  follow_leader(channel, *state, NodeId::none, true);
}

void LeaderTracker::handle_node_change(NodeId node) {
  if (const auto found = members_.find(node); found != members_.end()) dial_member(node, found->second);
}

LeaderTracker::Channel* LeaderTracker::find_channel(ChannelId id) {
  const auto found = channels_.find(id);
  return found == channels_.end() ? nullptr : &found->second;
}

LeaderTracker::Member* LeaderTracker::find_member(const Link& link) {
  const auto found = members_.find(link.get_peer());
  return found != members_.end() && found->second.link == &link ? &found->second : nullptr;
}

void LeaderTracker::update_members(ChannelId id, Channel& channel) {
  std::set<NodeId> members;
  if (const ChannelEntry* entry = directory_.find_channel(id)) {
    members.insert(entry->replicas.begin(), entry->replicas.end());
    members.insert(entry->retiring.begin(), entry->retiring.end());
  }
  // The directory view may lag behind the channel's membership.
  if (channel.leader != NodeId::none) members.insert(channel.leader);
  for (const NodeId node : channel.members) {
    if (!members.contains(node)) remove_member(id, node);
  }
  for (const NodeId node : members) {
    if (!channel.members.contains(node)) add_member(id, node);
  }
  channel.members = std::move(members);
}

void LeaderTracker::add_member(ChannelId id, NodeId node) {
  Member& member = members_[node];
  member.channels.insert(id);
  if (member.link == nullptr) dial_member(node, member);
  if (member.is_watching) member.link->send(WatchLeader{id});
}

void LeaderTracker::remove_member(ChannelId id, NodeId node) {
  Member& member = members_.at(node);
  member.channels.erase(id);
  member.unused_since = runtime_.now();
  if (member.is_watching) member.link->send(UnwatchLeader{id});
}

void LeaderTracker::dial_member(NodeId node, Member& member) {
  if (const NodeEntry* entry = directory_.find_node(node)) {
    member.link = &links_.dial_peer(node, entry->peer_address);
  }
}

void LeaderTracker::close_unused_links() {
  std::erase_if(members_, [this](const auto& item) {
    const Member& member = item.second;
    // A link that does not work stays, so that the reports last as long as the partition.
    if (!member.channels.empty() || member.outage.is_active() ||
        runtime_.now() - member.unused_since < links_.get_timing().close_timeout)
      return false;
    if (member.link != nullptr) links_.close_link(member.link->get_id());
    return true;
  });
}

void LeaderTracker::report_unreachable_members() {
  const Instant now = runtime_.get_observed_time();
  for (auto& [node, member] : members_) {
    if (member.link == nullptr) continue;
    member.outage.observe_link(*member.link, directory_, now);
    if (!member.outage.has_lasted(links_.get_timing().silence_timeout, now)) continue;
    size_t sent_count = 0;
    const auto send_report = [&, report = ReportUnreachable{node, directory_.get_self_id()}](NodeId relay) {
      Link* link = members_.at(relay).link;
      if (sent_count >= replication_factor || link == nullptr || !link->is_responsive()) return;
      link->send(report);
      ++sent_count;
    };
    // The other members of one of its channels already have links to it.
    if (!member.channels.empty())
      std::ranges::for_each(channels_.at(*member.channels.begin()).members, send_report);
    if (sent_count != 0) continue;
    for (const auto& item : members_) send_report(item.first);
  }
}

void LeaderTracker::handle_notice(const LeaderNotice& notice) {
  Channel* channel = find_channel(notice.channel);
  if (channel == nullptr || notice.leader == NodeId::none) return;
  if (notice.term < channel->term) return;
  const Term previous_term = std::exchange(channel->term, notice.term);
  follow_leader(notice.channel, *channel, notice.leader, notice.term > previous_term);
  offer_leader(notice.channel);
}

void LeaderTracker::follow_leader(ChannelId id, Channel& channel, NodeId leader, bool is_new_term) {
  const bool has_changed = std::exchange(channel.leader, leader) != leader || is_new_term;
  update_members(id, channel);
  if (!has_changed) return;
  channel.retry_delay = {};
  if (channel.leader_link != nullptr) withdraw_leader(id, channel.leader_link);
  offer_leader(id);
}

void LeaderTracker::offer_leader(ChannelId id) {
  Channel* channel = find_channel(id);
  if (channel == nullptr || channel->leader_link != nullptr || channel->leader == NodeId::none) return;
  const Member& member = members_.at(channel->leader);
  if (!member.is_watching || !member.link->is_up()) return;
  channel->retry_timer->cancel();
  channel->leader_link = member.link;
  handlers_.on_leader(id, *member.link);
}

void LeaderTracker::withdraw_leader(ChannelId id, Link* open_link) {
  Channel& channel = channels_.at(id);
  channel.leader_link = nullptr;
  channel.is_confirmed = false;
  mark_leaderless(channel);
  handlers_.on_leader_lost(id, open_link);
}

void LeaderTracker::mark_leaderless(Channel& channel, Duration age) {
  if (!channel.leaderless_since) channel.leaderless_since = runtime_.get_observed_time() - age;
}

}  // namespace tracksplit

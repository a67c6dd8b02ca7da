#include "roles/edge/feed_pool.h"

#include <fmt/format.h>

#include "adapters/directory/control_link.h"
#include "adapters/directory/holders.h"
#include "adapters/links/sent_arrival.h"

namespace tracksplit {
namespace {

constexpr Duration maintenance_interval = default_timing.heartbeat_interval;
constexpr BundleIndex replay_bundle_count = 64;
/// Viewers that left another edge together have nearly equal cursors, and share a feed that starts at a
/// multiple of this.
constexpr BundleIndex lookahead_alignment = 8;
/// A maintenance tick that is this late means that the process was paused.
constexpr Duration min_pause_duration = default_timing.get_stall_timeout();
/// Time to close the connections that viewers left during a pause, and to discard their feeds.
constexpr Duration pause_recovery_duration = 3 * maintenance_interval;
/// How long after an outage a feed may still be behind.
constexpr Duration stale_feed_duration = default_timing.get_stall_timeout();
/// Longer than a client's backoff: viewers that found no other edge keep asking.
constexpr Duration cursor_request_timeout = 3 * default_timing.get_reply_timeout();
/// Feeds without readers are kept for this long, because viewers of a channel tend to arrive together.
constexpr Duration unused_live_feed_timeout = 5s;
constexpr Duration unused_replay_feed_timeout = 500ms;
/// The viewers of an HLS packager follow its probe at once. Nothing follows a thumbnail.
constexpr Duration unused_probe_feed_timeout = 2 * maintenance_interval;

}  // namespace

FeedPool::FeedPool(Runtime& runtime, const Directory& directory, LinkPool& links, EdgeTopology& topology,
                   const EdgeOptions& options)
    : runtime_(runtime),
      directory_(directory),
      links_(links),
      topology_(topology),
      options_(options),
      leaders_(runtime, directory, links,
               {.on_leader = [this](ChannelId channel, Link& link) { handle_leader(channel, link); },
                .on_leader_lost = [this](ChannelId channel, Link*) { handle_leader_loss(channel); }}),
      last_maintenance_time_(runtime.now()),
      maintenance_timer_(runtime, maintenance_interval, [this] { maintain_feeds(); }) {}

const Feed* FeedPool::find_live_feed(ChannelId channel) const {
  const Route* route = find_live_route(channel);
  return route != nullptr ? route->feed.get() : nullptr;
}

Feed* FeedPool::find_replaced_feed(ChannelId channel, const Cursor& cursor) const {
  for (const auto& [key, route] : get_routes(channel)) {
    Feed& feed = *route->feed;
    if (feed.is_replaced() && !feed.get_range() && !feed.get_error() &&
        feed.get_generations().get_latest() == cursor.incarnation &&
        BundleRange{feed.get_cache()->get_first_index(), feed.get_cache()->get_video_end()}.contains(
            cursor.next_bundle))
      return &feed;
  }
  return nullptr;
}

bool FeedPool::is_relayed(ChannelId channel) const {
  const Route* route = find_live_route(channel);
  return route != nullptr && route->relay != NodeId::none;
}

Feed& FeedPool::get_live_feed(const ChannelEntry& channel, bool has_cursor,
                              std::optional<BundleIndex> resume_bundle) {
  Route* route = find_live_route(channel.id);
  if (route == nullptr)
    return add_feed(channel, std::nullopt, [&](Feed& feed) { feed.set_resume_bundle(resume_bundle); });
  route->last_use_time = runtime_.get_observed_time();
  route->is_probe = false;
  if (has_cursor) route->cursor_demand_end_time = runtime_.now() + cursor_request_timeout;
  return *route->feed;
}

Feed& FeedPool::get_probe_feed(const ChannelEntry& channel) {
  if (const Route* route = find_live_route(channel.id)) return *route->feed;
  Feed& feed = add_feed(channel, std::nullopt);
  find_live_route(channel.id)->is_probe = true;
  return feed;
}

Feed* FeedPool::get_replay_feed(const ChannelEntry& channel, BundleIndex index, bool needs_references,
                                const std::optional<Archive>& archive) {
  return find_or_add_replay_feed(channel, index, index, options_.max_replay_count, needs_references, archive);
}

Feed* FeedPool::get_lookahead_feed(const ChannelEntry& channel, BundleIndex index) {
  return find_or_add_replay_feed(channel, index, index - index % lookahead_alignment,
                                 options_.max_replay_count / 2, false);
}

Feed* FeedPool::find_or_add_replay_feed(const ChannelEntry& channel, BundleIndex index,
                                        BundleIndex first_index, size_t max_feed_count, bool needs_references,
                                        const std::optional<Archive>& archive) {
  for (const auto& [key, route] : get_routes(channel.id)) {
    Feed& feed = *route->feed;
    if (!feed.get_range() || !feed.get_range()->contains(index) || feed.get_error() ||
        feed.get_archive() != archive || (feed.is_replaced() && !archive) ||
        (needs_references && !feed.includes_references()))
      continue;
    // A pending feed that starts before `first_index` is not shared: it may be refused as expired although
    // `index` is retained.
    if (feed.get_cache() != nullptr || feed.get_range()->first >= first_index) return &feed;
  }
  if (replay_feed_count_ >= max_feed_count) return nullptr;
  ++replay_feed_count_;
  BundleRange range{first_index, first_index + replay_bundle_count};
  // Later bundles would arrive twice, here and on the live feed.
  const Feed* live_feed = find_live_feed(channel.id);
  if (const BundleCache* cache = live_feed != nullptr ? live_feed->get_cache() : nullptr;
      cache != nullptr && !needs_references && index < cache->get_first_index())
    range.end = std::min(range.end, cache->get_video_end());
  return &add_feed(channel, range, [&](Feed& feed) {
    if (needs_references) feed.include_references();
    if (archive) feed.read_archive(*archive);
  });
}

bool FeedPool::is_recovering_from_pause() const {
  return runtime_.now() - last_maintenance_time_ >= min_pause_duration ||
         runtime_.get_observed_time() < pause_recovery_end_time_;
}

FeedPool::Statistics FeedPool::get_statistics() const {
  Statistics result = counters_;
  result.replay_feed_count = replay_feed_count_;
  result.live_feed_count = routes_.size() - replay_feed_count_;
  for (const auto& [key, route] : routes_) {
    if (route->relay != NodeId::none) ++result.relayed_feed_count;
    if (const BundleCache* cache = route->feed->get_cache())
      result.cached_byte_count += cache->get_byte_count();
  }
  return result;
}

template <class Message>
void FeedPool::forward_message(Route& route, const Message& message) {
  if constexpr (std::is_same_v<Message, EncodedVideoPart>) {
    std::optional<BundleArrival> arrival;
    if (message.arrival)
      arrival = receive_arrival(clocks_, *message.arrival, runtime_.read_clocks().monotonic_time);
    route.feed->handle_message(message, arrival);
  } else {
    route.feed->handle_message(message);
  }
  if (!route.feed->is_incomplete()) close_subscription(route);
}

bool FeedPool::handle_frame(Link& link, const Frame& frame) {
  const auto handle_message = [&]<class Message>(const Message& message) {
    Route* route = find_route(link, message.stream);
    if (route == nullptr) {
      if constexpr (std::is_same_v<Message, EncodedVideoPart>) handle_probe_part(link, message.stream);
      return;
    }
    if constexpr (std::is_same_v<Message, CloseStream>) {
      handle_close(*route, message.error);
    } else {
      if constexpr (std::is_same_v<Message, SubscribeAccepted>) {
        // A leader of an earlier generation is withdrawn again at once.
        if (route->is_tracking_leader) leaders_.confirm_leader(message.stream.channel);
        if (!accept_generation(*route, message)) return;
        route->relay_accept_deadline.reset();
        route->has_reached_leader = route->is_tracking_leader;
      }
      if constexpr (std::is_constructible_v<ReleaseGate::Part, Message>) {
        if (route->gate != nullptr && route->gate->is_closed()) return route->gate->hold_part(message);
      }
      forward_message(*route, message);
    }
  };
  return dispatch_frame<EncodedAudioPart, EncodedVideoPart, SubscribeAccepted, OutputSuspension, OutputEnded,
                        VideoReferences, CloseStream>(frame, handle_message) ||
         handle_release_frame(link, frame) || leaders_.handle_frame(link, frame);
}

bool FeedPool::handle_release_frame(const Link& link, const Frame& frame) {
  const auto handle_leader_message = [&](const auto& message) {
    Route* route = find_route(link, message.stream);
    if (route == nullptr) return;
    if (route->gate == nullptr) throw ProtocolError("received an early release without a request");
    route->gate->handle_message(message);
    release_held_parts(*route);
  };
  const auto handle_sync = [&](const EntriesSynced& message) {
    Route* route = find_live_route(message.channel);
    if (route == nullptr || route->gate == nullptr) return;
    route->gate->handle_message(link.get_peer(), message);
    release_held_parts(*route);
  };
  return dispatch_frame<ReleaseCondition, EntriesCommitted>(frame, handle_leader_message) ||
         dispatch_frame<EntriesSynced>(frame, handle_sync);
}

void FeedPool::release_held_parts(Route& route) {
  const uint64_t serial = route.serial;
  for (const ReleaseGate::Part& part : route.gate->take_parts()) {
    // A part can end the subscription.
    if (route.link == LinkId::none || route.serial != serial) return;
    std::visit([&](const auto& message) { forward_message(route, message); }, part);
  }
}

void FeedPool::handle_link_up(Link& link) {
  if (link.get_peer_role() != Role::edge) return leaders_.handle_link_up(link);
  for (const auto& [key, route] : routes_) {
    if (route->relay == link.get_peer()) open_subscription(*route, link);
    if (route->awaited_relay == link.get_peer()) move_to_relay(*route, link);
  }
}

void FeedPool::handle_link_down(Link& link, LinkLoss loss) {
  if (link.get_peer_role() != Role::edge) return leaders_.handle_link_down(link, loss);
  handle_link_suspected(link);
}

void FeedPool::handle_link_suspected(const Link& link) {
  for (const auto& [key, route] : routes_) {
    if (route->relay == link.get_peer()) bypass_relay(*route);
    if (route->is_tracking_leader) route->feed->set_status(compute_status(*route));
  }
}

Feed& FeedPool::add_feed(const ChannelEntry& channel, std::optional<BundleRange> range,
                         const std::function<void(Feed&)>& prepare_feed) {
  const Instant now = runtime_.get_observed_time();
  auto& route = routes_[{channel.id, ++last_serial_}];
  route = std::make_unique<Route>(
      Route{.feed = std::make_unique<Feed>(runtime_, channel.id, range, gaps_),
            .channel_name = channel.name,
            .name_watch = directory_.hold_name(channel.name),
            .next_relay_check_time = now + links_.get_timing().get_operation_timeout(),
            .last_use_time = now});
  if (prepare_feed) prepare_feed(*route->feed);
  if (const std::optional<Archive>& archive = route->feed->get_archive()) {
    route->holders.emplace(archive->holders, now);
    ask_holder(*route);
    return *route->feed;
  }
  const NodeEntry* parent = range ? nullptr : topology_.find_parent(channel.name);
  Link* parent_link = parent != nullptr ? &dial_relay(*parent) : nullptr;
  if (parent_link != nullptr && parent_link->is_up() && !parent_link->is_suspected()) {
    follow_relay(*route, *parent_link);
  } else {
    // The feed tries the leader and the parent at once. A running parent answers one round trip earlier, and
    // a failed one then costs no timeout.
    follow_leader(*route);
    if (parent != nullptr) route->awaited_relay = parent->id;
  }
  return *route->feed;
}

FeedPool::Route* FeedPool::find_live_route(ChannelId channel) const {
  for (const auto& [key, route] : get_routes(channel)) {
    if (!route->feed->get_range() && !route->feed->get_error() && !route->feed->is_replaced())
      return route.get();
  }
  return nullptr;
}

FeedPool::Route* FeedPool::find_route(const Link& link, const StreamKey& stream) const {
  for (const auto& [key, route] : get_routes(stream.channel)) {
    if (route->serial == stream.serial && route->link == link.get_id()) return route.get();
  }
  return nullptr;
}

void FeedPool::follow_leader(Route& route) {
  stop_following(route);
  const ChannelId channel = route.feed->get_channel();
  route.is_tracking_leader = true;
  leaders_.track_channel(channel);
  if (Link* link = leaders_.find_leader_link(channel)) open_subscription(route, *link);
}

void FeedPool::follow_relay(Route& route, Link& link) {
  stop_following(route);
  route.relay = link.get_peer();
  route.relay_accept_deadline =
      runtime_.get_observed_time() + links_.get_timing().get_failure_timeout(link.get_jitter());
  open_subscription(route, link);
  route.feed->announce_new_source();
}

void FeedPool::move_to_relay(Route& route, Link& link) {
  const BundleCache* cache = route.feed->get_cache();
  if (cache == nullptr) return follow_relay(route, link);
  route.probe.open(links_, link, {route.feed->get_channel(), ++last_serial_}, route.channel_name,
                   cache->get_video_end());
}

void FeedPool::handle_probe_part(Link& link, const StreamKey& stream) {
  for (const auto& [key, route] : get_routes(stream.channel)) {
    if (route->probe.has_stream(link, stream)) follow_relay(*route, link);
  }
}

void FeedPool::bypass_relay(Route& route) {
  ++counters_.relay_failure_count;
  route.next_relay_check_time = runtime_.get_observed_time() + links_.get_timing().get_operation_timeout();
  follow_leader(route);
}

void FeedPool::stop_following(Route& route) {
  route.probe.close(links_);
  close_subscription(route);
  if (std::exchange(route.is_tracking_leader, false)) leaders_.untrack_channel(route.feed->get_channel());
  route.has_reached_leader = false;
  route.holders.reset();
  route.relay = route.awaited_relay = NodeId::none;
  route.relay_accept_deadline.reset();
}

Link& FeedPool::dial_relay(const NodeEntry& relay) {
  relay_use_times_[relay.id] = runtime_.get_observed_time();
  return links_.dial_peer(relay.id, relay.peer_address);
}

void FeedPool::open_subscription(Route& route, Link& link) {
  if (route.link != LinkId::none || !route.feed->is_incomplete()) return;
  // A feed has one source: the channel leader or a relay.
  TRACKSPLIT_CHECK(route.is_tracking_leader == (route.relay == NodeId::none));
  route.link = link.get_id();
  route.serial = ++last_serial_;
  if (const ChannelEntry* channel = directory_.find_channel(route.feed->get_channel()))
    route.generation_term = channel->get_generation_term();
  route.reported_viewer_count = 0;
  route.gate = nullptr;
  ++counters_.subscription_count;
  Subscribe subscription = route.feed->make_subscription(route.serial);
  if (route.relay != NodeId::none) subscription.channel_name = route.channel_name;
  subscription.requires_root =
      route.relay != NodeId::none && !topology_.outranks_self(route.relay, route.channel_name);
  link.send(subscription);
}

void FeedPool::close_subscription(Route& route) {
  if (route.link == LinkId::none) return;
  if (Link* link = links_.find(std::exchange(route.link, LinkId::none))) {
    link->send(CloseStream{.stream = {route.feed->get_channel(), route.serial},
                           .error = {.code = ErrorCode::unavailable, .message = "closed by the subscriber"}});
  }
}

bool FeedPool::accept_generation(Route& route, const SubscribeAccepted& accepted) {
  if (route.feed->get_archive()) return accept_archive(route, accepted);
  const ChannelId channel = route.feed->get_channel();
  const ChannelId generation = Generations(channel, accepted.cuts).get_latest();
  for (const auto& [key, other] : get_routes(channel)) {
    if (other->feed->get_generations().get_latest() <= generation) continue;
    close_subscription(route);
    handle_close(route, {.code = ErrorCode::unavailable});
    return false;
  }
  if (!accepted.cuts.empty()) replace_feeds(accepted);
  return !route.feed->is_replaced();
}

void FeedPool::replace_feeds(const SubscribeAccepted& accepted) {
  const ChannelId channel = accepted.stream.channel;
  std::vector<Route*> replaced_routes;
  for (const auto& [key, route] : get_routes(channel)) {
    const Feed& feed = *route->feed;
    if (feed.get_cache() != nullptr && !feed.is_replaced() && !feed.get_archive() &&
        feed.get_generations().get_latest() < accepted.cuts.back().generation)
      replaced_routes.push_back(route.get());
  }
  // No viewer may move before every feed of the earlier generation is marked.
  const Route* live_route = find_live_route(channel);
  for (Route* route : replaced_routes) route->feed->mark_replaced();
  const ChannelEntry* entry = directory_.find_channel(channel);
  if (live_route != nullptr && live_route->feed->is_replaced() && entry != nullptr) {
    // The new leader may not have the history yet, and a delay holds many seconds of it.
    add_feed(*entry, std::nullopt,
             [&](Feed& feed) { feed.copy_shared_bundles(*live_route->feed, accepted); });
  }
  for (Route* route : replaced_routes) {
    close_subscription(*route);
    route->feed->notify_all_readers();
  }
}

void FeedPool::handle_close(Route& route, const Error& error) {
  route.link = LinkId::none;
  if (route.holders) {
    if (error.code == ErrorCode::capacity_exhausted) route.feed->mark_unanswered_holder();
    return ask_next_holder(route);
  }
  if (route.relay != NodeId::none) return bypass_relay(route);
  if (error.code == ErrorCode::cursor_expired) return route.feed->fail_readers(error);
  leaders_.report_unavailable(route.feed->get_channel());
}

void FeedPool::handle_leader(ChannelId channel, Link& link) {
  for (const auto& [key, route] : get_routes(channel)) {
    discard_feed_if_stale(*route);
    if (!route->is_tracking_leader) continue;
    if (std::exchange(route->holders, std::nullopt)) close_subscription(*route);
    open_subscription(*route, link);
  }
}

void FeedPool::handle_leader_loss(ChannelId channel) {
  for (const auto& [key, route] : get_routes(channel)) {
    if (route->is_tracking_leader) close_subscription(*route);
  }
}

void FeedPool::maintain_feeds() {
  const Instant now = runtime_.get_observed_time();
  const bool was_paused =
      runtime_.now() - std::exchange(last_maintenance_time_, runtime_.now()) >= min_pause_duration;
  if (was_paused) pause_recovery_end_time_ = now + pause_recovery_duration;
  // Readers may add feeds meanwhile, which invalidates no iterator.
  for (auto item = routes_.begin(); item != routes_.end();) {
    Route& route = *item->second;
    Feed& feed = *route.feed;
    if (!feed.get_error() && feed.is_incomplete() &&
        directory_.is_incarnation_removed(route.channel_name, feed.get_channel())) {
      feed.fail_readers(
          {.code = ErrorCode::cursor_expired,
           .message = fmt::format("incarnation={} has expired", to_integer(feed.get_channel()))});
    }
    if (feed.is_ended() && !feed.get_error() && has_missed_takeover(route))
      feed.fail_readers(
          {.code = ErrorCode::unavailable, .message = "the channel continues after a takeover"});
    feed.is_incomplete() ? maintain_relay(route) : stop_following(route);
    if (feed.is_incomplete()) maintain_holder(route);
    report_audience(route);
    feed.evict_bundles(options_.cache_duration);
    feed.set_status(compute_status(route));
    if (was_paused || feed.get_status().is_cut_off) {
      route.stale_end_time = now + stale_feed_duration;
    } else {
      discard_feed_if_stale(route);
    }
    if (feed.has_readers()) route.last_use_time = now;
    // Its viewers move to that feed when their delay has passed.
    if (Route* live_route =
            feed.is_replaced() && feed.has_readers() ? find_live_route(feed.get_channel()) : nullptr)
      live_route->last_use_time = now;
    const Duration live_timeout = route.is_probe ? unused_probe_feed_timeout : unused_live_feed_timeout;
    if (now - route.last_use_time < (feed.get_range() ? unused_replay_feed_timeout : live_timeout)) {
      ++item;
      continue;
    }
    stop_following(route);
    TRACKSPLIT_CHECK(!feed.has_readers() && (!feed.get_range() || replay_feed_count_ > 0));
    if (feed.get_range()) --replay_feed_count_;
    item = routes_.erase(item);
  }
  std::erase_if(relay_use_times_, [&](const auto& item) {
    if (now - item.second < 2 * links_.get_timing().close_timeout) return false;
    if (const Link* link = links_.find_dialed(item.first)) links_.close_link(link->get_id());
    return true;
  });
}

// Without this:
// 1. This edge is paused or cut off, and the feed's viewers move to other edges.
// 2. The edge recovers, and the feed reads the whole outage from the leader's disk.
// 3. A new viewer starts at the feed's old join point, and waits for that read.
void FeedPool::discard_feed_if_stale(Route& route) {
  Feed& feed = *route.feed;
  if (runtime_.get_observed_time() >= route.stale_end_time || !feed.is_incomplete() ||
      feed.get_cache() == nullptr || feed.has_readers() || runtime_.now() < route.cursor_demand_end_time)
    return;
  feed.fail_readers(
      {.code = ErrorCode::unavailable, .message = "the feed is behind after an outage of this edge"});
}

void FeedPool::report_audience(Route& route) {
  const Instant now = runtime_.get_observed_time();
  if (route.feed->get_range() || now < route.next_audience_report_time) return;
  route.next_audience_report_time = now + audience_report_interval;
  const uint32_t viewer_count = route.feed->count_viewers();
  Link* link = links_.find(route.link);
  if (link != nullptr && std::exchange(route.reported_viewer_count, viewer_count) != viewer_count) {
    link->send(ReportAudience{{route.feed->get_channel(), route.serial}, viewer_count});
  }
  if (options_.early_release_viewer_count != 0 && viewer_count >= options_.early_release_viewer_count)
    request_early_release(route);
}

void FeedPool::request_early_release(Route& route) {
  const BundleCache* cache = route.feed->get_cache();
  if (route.link == LinkId::none || !route.is_tracking_leader || cache == nullptr ||
      cache->get_schedule().has_delay())
    return;
  if (route.gate == nullptr) route.gate = std::make_unique<ReleaseGate>();
  const StreamKey stream{route.feed->get_channel(), route.serial};
  for (Link* link : leaders_.list_member_links(stream.channel)) link->send(RequestEarlyRelease{stream});
}

void FeedPool::maintain_relay(Route& route) {
  const Instant now = runtime_.get_observed_time();
  if (route.relay != NodeId::none) relay_use_times_[route.relay] = now;
  if (route.relay_accept_deadline && now >= *route.relay_accept_deadline) bypass_relay(route);
  // The relay may be on the side of the replaced mergers.
  if (route.relay != NodeId::none && route.feed->get_idle_time() >= links_.get_timing().silence_timeout &&
      has_missed_takeover(route))
    return bypass_relay(route);
  if (route.feed->get_range() || now < route.next_relay_check_time) return;
  route.next_relay_check_time = now + links_.get_timing().get_operation_timeout();
  const NodeEntry* parent = topology_.find_parent(route.channel_name);
  if (parent == nullptr) {
    if (route.relay != NodeId::none) follow_leader(route);
  } else if (parent->id != route.relay) {
    if (Link& link = dial_relay(*parent); link.is_up() && !link.is_suspected()) move_to_relay(route, link);
  }
}

bool FeedPool::has_missed_takeover(const Route& route) const {
  const ChannelEntry* channel = directory_.find_channel(route.feed->get_channel());
  return channel != nullptr && channel->state == ChannelState::live &&
         channel->get_generation_term() > route.generation_term;
}

FeedStatus FeedPool::compute_status(const Route& route) const {
  const Feed& feed = *route.feed;
  const Timing& timing = links_.get_timing();
  const ChannelEntry* channel = directory_.find_channel(feed.get_channel());
  FeedStatus status;
  if (channel == nullptr || !feed.is_incomplete() || feed.get_archive()) return status;
  const ChannelEntry* latest = directory_.find_channel_by_name(route.channel_name);
  status.is_abandoned = latest != nullptr && latest->id > channel->id &&
                        latest->state != ChannelState::starting && route.link == LinkId::none &&
                        feed.get_idle_time() >= timing.close_timeout;
  status.is_lost = channel->state == ChannelState::ended &&
                   list_remaining_holders(*channel, directory_.get_nodes()).empty();
  if (!status.is_lost && route.is_tracking_leader && feed.get_idle_time() >= timing.heartbeat_interval)
    evaluate_outage(route, status);
  return status;
}

void FeedPool::evaluate_outage(const Route& route, FeedStatus& status) const {
  const Feed& feed = *route.feed;
  ChannelOutage outage = leaders_.describe_outage(feed.get_channel(), feed.get_idle_time());
  const Timing& timing = links_.get_timing();
  // A false is_cut_off disconnects all viewers, so it waits for a slow election, or else for the
  // coordinator to mark the failed mergers as down. A partitioned edge would not learn of that.
  Duration resolution_time = 8 * timing.silence_timeout;
  if (outage.is_partitioned()) {
    outage.leaderless_time = outage.stall_time;
    resolution_time /= 2;
  } else if (outage.has_failed_majority()) {
    resolution_time += 2 * control_timing.silence_timeout;
  }
  // Without a coordinator the view may lack an edge that has started since, and that the viewers know.
  status.is_cut_off = outage.is_cut_off(timing, resolution_time) &&
                      (topology_.choose_other_edge() != nullptr || !directory_.is_coordinator_reachable());
  status.is_probably_cut_off = outage.is_probably_cut_off(timing) && topology_.choose_other_edge() != nullptr;
  status.is_probably_behind =
      outage.has_failed_majority() && outage.stall_time >= max_output_delay && topology_.has_down_edge();
  // All of the mergers may be on this side of a partition, and have been taken over on the other one.
  const bool may_be_replaced = !outage.is_coordinator_responsive &&
                               outage.stall_time >= 2 * timing.silence_timeout && !feed.get_range() &&
                               feed.get_suspension_reason().empty();
  // The links of a new feed may still be connecting, and so may those of one that has just lost its relay.
  // A false alarm there would make all edges and viewers below that relay reconnect.
  Duration connect_time = timing.get_handshake_timeout();
  if (feed.get_cache() != nullptr)
    connect_time = !route.has_reached_leader && outage.has_responsive_link ? timing.get_reply_timeout() : 0us;
  status.may_be_cut_off =
      outage.stall_time >= connect_time && (outage.may_be_cut_off(timing) || may_be_replaced);
}

}  // namespace tracksplit

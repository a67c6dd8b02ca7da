// The feeds that read a log without its leader: an archived one, or one that has lost its quorum.

#include "adapters/directory/holders.h"
#include "roles/edge/feed_pool.h"

namespace tracksplit {
namespace {

constexpr Duration holder_retry_delay = default_timing.get_reply_timeout();

}  // namespace

void FeedPool::maintain_holder(Route& route) {
  const Instant now = runtime_.get_observed_time();
  const Feed& feed = *route.feed;
  if (route.holders && route.link != LinkId::none) {
    const Link* link = links_.find(route.link);
    // Otherwise it may be slow, but the next one would read the same bundles.
    const bool has_failed = link == nullptr || !link->is_up() ||
                            std::min(feed.get_idle_time(), route.holders->get_holder_age(now)) >=
                                links_.get_timing().close_timeout;
    if (has_failed) {
      route.feed->mark_unanswered_holder();
      return ask_next_holder(route);
    }
    leaders_.dial_merger(link->get_peer());
  }
  if (route.link != LinkId::none) return;
  if (route.holders && route.holders->is_exhausted() &&
      route.holders->get_holder_age(now) >= holder_retry_delay)
    route.holders.reset();
  const ChannelEntry* channel = directory_.find_channel(feed.get_channel());
  if (!route.holders && channel != nullptr && route.is_tracking_leader && has_lost_quorum(feed))
    route.holders.emplace(list_remaining_holders(*channel, directory_.get_nodes()), now);
  if (route.holders) ask_holder(route);
}

// A takeover would have followed long before, if one were possible.
bool FeedPool::has_lost_quorum(const Feed& feed) const {
  const ChannelOutage outage = leaders_.describe_outage(feed.get_channel(), feed.get_idle_time());
  return outage.has_failed_majority() && !outage.has_unconfirmed_failure &&
         leaders_.find_leader_link(feed.get_channel()) == nullptr;
}

void FeedPool::ask_next_holder(Route& route) {
  close_subscription(route);
  route.holders->advance_holder(runtime_.get_observed_time());
  if (route.feed->is_incomplete()) ask_holder(route);
}

void FeedPool::ask_holder(Route& route) {
  Feed& feed = *route.feed;
  const std::optional<Archive>& archive = feed.get_archive();
  if (Link* link = route.holders->find_link(leaders_, directory_, runtime_.get_observed_time())) {
    route.link = link->get_id();
    route.serial = ++last_serial_;
    ++counters_.subscription_count;
    link->send(ReadHolder{archive ? std::optional(archive->range) : std::nullopt,
                          feed.make_subscription(route.serial)});
  } else if (archive && route.holders->is_exhausted()) {
    if (route.holders->has_unreachable_holder()) feed.mark_unanswered_holder();
    feed.mark_replaced();
    feed.notify_all_readers();
  }
}

bool FeedPool::accept_archive(Route& route, const SubscribeAccepted& accepted) {
  const Feed& feed = *route.feed;
  const ChannelId generation = Generations(feed.get_channel(), accepted.cuts).get_latest();
  if (feed.get_cache() != nullptr ? generation == feed.get_generations().get_latest()
                                  : generation >= feed.get_archive()->generation)
    return true;
  ask_next_holder(route);
  return false;
}

}  // namespace tracksplit

#include "roles/edge/relay_server.h"

#include "adapters/links/sent_arrival.h"
#include "protocol/peer/timeline_announcer.h"

namespace tracksplit {
namespace {

/// Subscribers wait in the cache, not in the link's queue, so that heartbeats are not delayed.
constexpr size_t max_link_queue_size = 1024 * 1024;
constexpr Duration blocked_retry_interval = 10ms;

void refuse_stream(Link& link, const StreamKey& stream, const char* reason) {
  link.send(CloseStream{.stream = stream, .error = {.code = ErrorCode::unavailable, .message = reason}});
}

}  // namespace

class RelayServer::Subscriber final : public FeedReader {
 public:
  Subscriber(RelayServer& server, Link& link, const Subscribe& subscription, Feed& feed)
      : server_(server),
        link_(link),
        subscription_(subscription),
        feed_(feed),
        retry_timer_(server.runtime_.create_timer([this] { handle_feed_change(); })) {
    feed.attach_reader(*this);
  }

  /// May destroy this object.
  void handle_feed_change() override {
    if (feed_.get_error() || feed_.get_status().is_cut_off || feed_.get_status().may_be_cut_off)
      return close("the relay has no source");
    if (feed_.is_replaced()) return close("a takeover has replaced the relay's generation");
    if (subscription_.requires_root && server_.feeds_.is_relayed(feed_.get_channel()))
      return close("the relay does not read from the leader");
    const BundleCache* cache = feed_.get_cache();
    if (cache == nullptr) return;
    if (next_audio_.empty()) {
      const std::optional<BundleIndex> first_index = find_first_index(*cache);
      if (!first_index && !feed_.is_ended()) return;
      if (first_index < cache->get_first_index()) return close("the relay does not cache first_bundle");
      accept(*cache, *first_index);
    }
    if (std::ranges::min(next_audio_) < cache->get_first_index()) return close("the subscriber is too slow");

    for (; next_video_ < cache->get_video_end() && has_queue_space(); ++next_video_) {
      // Audio goes out as soon as it can, so that a backlog does not put all video first.
      send_audio(*cache);
      send_video(*cache, next_video_);
    }
    send_audio(*cache);
    const std::string& reason = feed_.get_suspension_reason();
    if (std::exchange(is_suspended_, !reason.empty()) == reason.empty())
      link_.send(OutputSuspension{subscription_.stream, reason});
    if (next_video_ < cache->get_video_end()) {
      retry_timer_->start_at(server_.runtime_.now() + blocked_retry_interval);
    } else if (feed_.is_ended()) {
      link_.send(OutputEnded{.stream = subscription_.stream});
      destroy_stream();
    }
  }

  uint32_t get_viewer_count() const override { return viewer_count_; }
  void set_viewer_count(uint32_t viewer_count) { viewer_count_ = viewer_count; }

  /// Destroys this object.
  void close(const char* reason) {
    refuse_stream(link_, subscription_.stream, reason);
    destroy_stream();
  }

 private:
  std::optional<BundleIndex> find_latest_join_point(const BundleCache& cache) const {
    return std::max(cache.find_join_point(0), feed_.get_skipped_join_point());
  }

  bool can_skip_join_point(const BundleCache& cache) const {
    return !cache.get_schedule().has_delay() && feed_.get_generations().get_cuts().empty() &&
           find_latest_join_point(cache);
  }

  std::optional<BundleIndex> find_first_index(const BundleCache& cache) const {
    if (subscription_.first_bundle) return subscription_.first_bundle;
    if (subscription_.resume_bundle && can_skip_join_point(cache))
      return std::clamp(*subscription_.resume_bundle, cache.get_first_index(), cache.get_video_end());
    std::optional<BundleIndex> index = cache.find_join_point(0);
    for (size_t output = 1; output < feed_.get_languages().size(); ++output) {
      index = std::min(index, cache.find_join_point(output));
    }
    return index;
  }

  void accept(const BundleCache& cache, BundleIndex first_index) {
    next_video_ = first_index;
    next_audio_.assign(feed_.get_languages().size(), first_index);
    SubscribeAccepted accepted{subscription_.stream, first_index, feed_.get_format(), feed_.get_languages(),
                               cache.get_output_delays()};
    for (size_t output = 0; output < accepted.output_delays.size(); ++output) {
      if (const auto join_point = cache.find_join_point(output); join_point > first_index)
        accepted.backlog_end = std::max(accepted.backlog_end, *join_point + 1);
    }
    accepted.playout_delay = cache.get_schedule().get_playout_delay();
    accepted.caption_outputs = feed_.get_caption_outputs();
    accepted.cuts = feed_.get_generations().get_cuts();
    if (subscription_.resume_bundle && can_skip_join_point(cache) &&
        find_latest_join_point(cache) < first_index)
      accepted.skipped_join_point = find_latest_join_point(cache);
    link_.send(accepted);
  }

  void send_video(const BundleCache& cache, BundleIndex index) {
    EncodedVideoPart part = cache.make_video_part(index, timeline_);
    part.stream = subscription_.stream;
    if (cache.get_schedule().has_delay())
      part.arrival = make_sent_arrival(server_.feeds_.get_clocks(), cache.get_schedule().get_arrival(index));
    link_.send(part);
  }

  void send_audio(const BundleCache& cache) {
    for (size_t output = 0; output < next_audio_.size(); ++output) {
      const BundleIndex end = std::min(next_video_, cache.get_received_end(output));
      for (BundleIndex& index = next_audio_[output]; index < end; ++index) {
        link_.send(EncodedAudioPart{subscription_.stream,
                                    index,
                                    static_cast<uint8_t>(output),
                                    {cache.get_entry(index).get_audio(output)}});
      }
    }
  }

  bool has_queue_space() const { return link_.get_queued_size() < max_link_queue_size; }
  void destroy_stream() { server_.subscribers_.erase({link_.get_id(), subscription_.stream.serial}); }

  RelayServer& server_;
  Link& link_;
  Subscribe subscription_;
  Feed& feed_;
  std::unique_ptr<Timer> retry_timer_;
  uint32_t viewer_count_ = 0;
  TimelineAnnouncer timeline_;
  bool is_suspended_ = false;
  BundleIndex next_video_ = 0;
  /// By output; empty until the subscription is accepted.
  std::vector<BundleIndex> next_audio_;
};

RelayServer::RelayServer(Runtime& runtime, const Directory& directory, FeedPool& feeds)
    : runtime_(runtime), directory_(directory), feeds_(feeds) {}

RelayServer::~RelayServer() = default;

bool RelayServer::handle_frame(Link& link, const Frame& frame) {
  return dispatch_frame<Subscribe, ReportAudience, CloseStream>(
      frame, [&](const auto& message) { handle_message(link, message); });
}

void RelayServer::handle_link_close(const Link& link) {
  lookups_.erase(lookups_.lower_bound({link.get_id(), 0}), lookups_.upper_bound({link.get_id(), UINT64_MAX}));
  subscribers_.erase(subscribers_.lower_bound({link.get_id(), 0}),
                     subscribers_.upper_bound({link.get_id(), UINT64_MAX}));
}

void RelayServer::start_drain() {
  is_draining_ = true;
  while (!subscribers_.empty()) subscribers_.begin()->second->close("the relay is draining");
}

void RelayServer::handle_message(Link& link, const Subscribe& subscription) {
  if (is_draining_ || directory_.is_name_known(subscription.channel_name))
    return add_subscriber(link, subscription);
  const std::pair key{link.get_id(), subscription.stream.serial};
  directory_.watch_name(subscription.channel_name,
                        lookups_[key].guard_callback([this, &link, key, subscription] {
                          lookups_.erase(key);
                          add_subscriber(link, subscription);
                        }));
}

void RelayServer::add_subscriber(Link& link, const Subscribe& subscription) {
  if (is_draining_) return refuse_stream(link, subscription.stream, "the relay is draining");
  const ChannelEntry* channel = directory_.find_channel(subscription.stream.channel);
  if (channel == nullptr)
    return refuse_stream(link, subscription.stream, "the relay does not know the channel");
  auto& subscriber = subscribers_[{link.get_id(), subscription.stream.serial}];
  subscriber = std::make_unique<Subscriber>(
      *this, link, subscription,
      feeds_.get_live_feed(*channel, subscription.first_bundle.has_value(), subscription.resume_bundle));
  subscriber->handle_feed_change();
}

void RelayServer::handle_message(Link& link, const ReportAudience& report) {
  const auto found = subscribers_.find({link.get_id(), report.stream.serial});
  if (found != subscribers_.end()) found->second->set_viewer_count(report.viewer_count);
}

void RelayServer::handle_message(Link& link, const CloseStream& close) {
  lookups_.erase({link.get_id(), close.stream.serial});
  subscribers_.erase({link.get_id(), close.stream.serial});
}

}  // namespace tracksplit

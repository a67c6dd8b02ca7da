#pragma once

#include "base/core/lifetime.h"
#include "roles/edge/feed_pool.h"

namespace tracksplit {

/// Serves other edges' subscriptions from this edge's live feeds, with the messages that a merger would send.
/// Whatever it cannot serve from the cache it closes with `unavailable`, and the subscriber asks the merger.
class RelayServer {
 public:
  RelayServer(Runtime& runtime, const Directory& directory, FeedPool& feeds);
  ~RelayServer();

  /// Returns false if `frame` is not a subscriber's message.
  bool handle_frame(Link& link, const Frame& frame);
  /// Call it before `link` is destroyed.
  void handle_link_close(const Link& link);
  /// Closes all subscriptions and refuses new ones.
  void start_drain();
  size_t get_subscriber_count() const { return subscribers_.size(); }

 private:
  class Subscriber;

  void handle_message(Link& link, const Subscribe& subscription);
  void add_subscriber(Link& link, const Subscribe& subscription);
  void handle_message(Link& link, const ReportAudience& report);
  void handle_message(Link& link, const CloseStream& close);

  Runtime& runtime_;
  const Directory& directory_;
  FeedPool& feeds_;
  bool is_draining_ = false;
  /// By link and serial.
  std::map<std::pair<LinkId, uint64_t>, std::unique_ptr<Subscriber>> subscribers_;
  /// The subscriptions that wait for the lookup of their channel's name. Erasing one cancels it.
  std::map<std::pair<LinkId, uint64_t>, Lifetime> lookups_;
};

}  // namespace tracksplit

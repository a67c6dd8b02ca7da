#pragma once

#include "roles/edge/edge_load.h"

namespace tracksplit {

/// Consecutive viewers that are passed on to the same edge, so that its feed is worth relaying.
inline constexpr size_t min_overflow_group_size = 4;

/// Empty if `edge` does not serve `protocol`.
inline const std::string& get_viewer_address(const NodeEntry& edge, ViewerProtocol protocol) {
  return protocol == ViewerProtocol::native ? edge.client_address : edge.http_address;
}

/// Decides whether this edge serves a viewer, and otherwise where the viewer should go.
class ViewerAdmission {
 public:
  ViewerAdmission(Runtime& runtime, const FeedPool& feeds, EdgeTopology& topology, EdgeLoad& load,
                  const EdgeOptions& options);

  /// Returns the refusal, or counts the viewer until release_viewer.
  std::optional<Error> admit_viewer(const WatchRequest& request, ChannelId channel, ViewerProtocol protocol,
                                    bool is_internal);
  static bool is_first_request(const WatchRequest& request) {
    return request.redirect_count == 0 || request.redirect_count == redirect_counts::after_failure;
  }
  void release_viewer(const std::string& channel_name) { load_.remove_viewer(channel_name); }
  /// Returns an `unavailable` error that names another edge, if there is one.
  Error make_redirect(ViewerProtocol protocol, std::string reason);
  /// The same for a viewer of `channel_name` that this edge can no longer serve. A small audience stays
  /// together, so that no further edges must carry the channel.
  Error make_failover_redirect(ViewerProtocol protocol, std::string reason, const std::string& channel_name);
  /// Like EdgeTopology::find_substitute, but a crowd spreads over all edges.
  const NodeEntry* find_substitute(const std::string& channel_name);
  void start_draining() { is_draining_ = true; }

  bool is_draining() const { return is_draining_; }

 private:
  const NodeEntry* find_steering_target(const WatchRequest& request, ChannelId channel, bool is_full);
  /// The viewers of one channel that this edge may send to its entry edge at once.
  size_t get_gathering_share();
  /// Returns the viewers of the current window, this one included.
  size_t count_gathered_viewer(const std::string& channel_name);
  /// Returns the limit that one more viewer would exceed.
  std::optional<std::string> find_exceeded_limit(const WatchRequest& request, ChannelId channel);
  Error refuse_for_capacity(const WatchRequest& request, ViewerProtocol protocol, std::string reason);

  Runtime& runtime_;
  const FeedPool& feeds_;
  EdgeTopology& topology_;
  EdgeLoad& load_;
  const EdgeOptions& options_;
  bool is_draining_ = false;
  /// The viewers that were sent to each channel's first edges in the current window.
  std::map<std::string, size_t> gathered_counts_;
  Instant gathering_window_end_;
  /// When the last refused viewer is due to return.
  Instant last_retry_time_;
};

}  // namespace tracksplit

#pragma once

#include "roles/edge/feed_pool.h"

namespace tracksplit {

/// Empty if `edge` does not serve `protocol`.
inline const std::string& get_viewer_address(const NodeEntry& edge, ViewerProtocol protocol) {
  return protocol == ViewerProtocol::native ? edge.client_address : edge.http_address;
}

/// Decides whether this edge serves a viewer, and otherwise where the viewer should go.
class ViewerAdmission {
 public:
  ViewerAdmission(Runtime& runtime, const FeedPool& feeds, EdgeTopology& topology,
                  const EdgeOptions& options);

  /// Returns the refusal, or counts the viewer until release_viewer.
  std::optional<Error> admit_viewer(const WatchRequest& request, ChannelId channel, ViewerProtocol protocol);
  static bool is_first_request(const WatchRequest& request) {
    return request.redirect_count == 0 || request.redirect_count == redirect_counts::after_failure;
  }
  void release_viewer(const std::string& channel_name);
  /// Returns an `unavailable` error that names another edge, if there is one.
  Error make_redirect(ViewerProtocol protocol, std::string reason);
  void start_draining() { is_draining_ = true; }

  bool is_draining() const { return is_draining_; }
  size_t get_viewer_count() const { return viewer_count_; }

 private:
  const NodeEntry* find_steering_target(const WatchRequest& request, ChannelId channel);
  Error refuse_for_capacity(const WatchRequest& request, ViewerProtocol protocol, std::string reason);
  void measure_loop_lag();

  Runtime& runtime_;
  const FeedPool& feeds_;
  EdgeTopology& topology_;
  const EdgeOptions& options_;
  bool is_draining_ = false;
  size_t viewer_count_ = 0;
  std::map<std::string, size_t> viewer_counts_by_channel_;
  /// How late timers run, smoothed.
  Duration loop_lag_{};
  Instant last_measurement_time_;
  PeriodicTimer measurement_timer_;
};

}  // namespace tracksplit

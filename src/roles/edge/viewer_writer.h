#pragma once

#include "roles/edge/viewer_context.h"

namespace tracksplit {

/// Writes one viewer's bundles, descriptions and heartbeats in its protocol, within the connection's buffer
/// limit.
class ViewerWriter {
 public:
  /// `connection` must outlive the writer.
  ViewerWriter(ViewerContext& context, Connection& connection, ViewerOrigin origin)
      : context_(context), connection_(connection), last_send_time_(context.runtime.now()), origin_(origin) {}

  template <class Message>
  void send_message(const Message& message) {
    send_to_viewer(connection_, get_protocol(), message);
  }
  /// Adapts the rendition to the viewer's link, starting at `rendition`.
  void enable_adaptation(RenditionIndex rendition);
  /// Returns where a viewer without a cursor starts, or nothing if `cache` has no join point.
  std::optional<BundleIndex> choose_first_bundle(const BundleCache& cache, size_t output_index);
  /// Sends WatchAccepted and, to a browser, the ChannelDescription.
  void start_stream(const Feed& feed, Cursor cursor, const std::string& language);
  /// Sends the released bundles of the stream's generation, and advances `next_bundle` over them. Returns
  /// whether it sent any.
  bool send_bundles(Feed& feed, size_t output_index, BundleIndex& next_bundle);
  /// Sends ChannelSuspension if the channel was suspended or has resumed since the previous call.
  void announce_suspension(const Feed& feed, size_t output_index);
  void send_heartbeat_if_due();

  void clear_blocked() { is_blocked_ = false; }
  /// From entry to exit, a WriteGroup writes the bundles and heartbeats instead.
  void handle_group_entry() { encoder_.reset_audio_format(); }
  void handle_group_exit(Instant last_send_time) { last_send_time_ = last_send_time; }
  bool can_share_writes() { return !is_adaptive() || adaptive_sender_->can_share_writes(); }
  BundleEncoder& get_encoder() { return encoder_; }

  ViewerProtocol get_protocol() const {
    return origin_ == ViewerOrigin::browser ? ViewerProtocol::browser : ViewerProtocol::native;
  }
  bool is_internal() const { return origin_ == ViewerOrigin::internal; }
  bool is_adaptive() const { return adaptive_sender_ != nullptr; }
  /// Released bundles are waiting for the connection's queue to drain.
  bool is_blocked() const { return is_blocked_; }
  /// The writer waits for its link, which gives no event, so a timer must call send_bundles.
  bool is_polling() const { return is_blocked_ || (is_adaptive() && adaptive_sender_->is_probing()); }
  bool is_suspended() const { return is_suspended_; }
  Instant get_last_send_time() const { return last_send_time_; }

 private:
  void send_channel_description(const Feed& feed, const std::string& selected_language);
  void send_feed_description(const Feed& feed, size_t output_index);

  ViewerContext& context_;
  Connection& connection_;
  std::unique_ptr<AdaptiveSender> adaptive_sender_;
  Instant last_send_time_;
  const ViewerOrigin origin_;
  bool is_blocked_ = false;
  bool is_feed_described_ = false;
  /// Since the latest WatchAccepted.
  bool is_timeline_described_ = false;
  bool is_suspended_ = false;
  /// Of the latest WatchAccepted.
  ChannelId generation_ = ChannelId::none;
  BundleEncoder encoder_{get_protocol()};
};

}  // namespace tracksplit

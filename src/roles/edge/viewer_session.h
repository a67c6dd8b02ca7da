#pragma once

#include "base/core/lifetime.h"
#include "roles/edge/switch_advisor.h"
#include "roles/edge/viewer_reader.h"

namespace tracksplit {

/// One viewer's connection. The viewer is a cursor into a feed: its backlog stays in the shared cache, and it
/// is too slow when the cache evicts its next bundle. While it keeps up, a WriteGroup serves it.
class ViewerSession final : public FeedReader, public WriteGroup::Member {
 public:
  ViewerSession(ViewerContext& context, uint64_t id, std::unique_ptr<Connection> connection,
                ViewerOrigin origin);
  ~ViewerSession() override;

  /// For a browser, whose request is in its URL.
  void handle_request(WatchRequest request);
  void handle_feed_change() override;
  /// The edge's own readers, such as the HLS packager, are no audience.
  uint32_t get_viewer_count() const override { return writer_.is_internal() ? 0 : 1; }
  void handle_group_exit(BundleIndex next_bundle, Instant last_send_time) override;
  bool can_share_writes() override { return writer_.can_share_writes(); }
  /// Sends `error` after the queued output and finishes later. Does nothing if the session is closing.
  void close(const Error& error);
  /// Closes the session with the address of another edge.
  void redirect_viewer(std::string reason);
  /// Closes the session if it reads `channel`.
  void handle_channel_stop(ChannelId channel);
  /// Closes the session if its token was refused or has been revoked since.
  void enforce_token_verdict();
  /// Sends SwitchServer, or returns false if the viewer would not understand it.
  bool send_switch_server();
  /// Advises a viewer of `channel` that can switch to continue at `edge`.
  void advise_relocation(ChannelId channel, const NodeEntry& edge);

 private:
  /// Exactly while it is `watching`, the viewer counts as admitted.
  enum class State : uint8_t { awaiting_request, awaiting_channel, watching, closing };

  void handle_frame(const Frame& frame);
  void handle_browser_input(const Bytes& input);
  void await_name();
  void handle_timer();
  void schedule_timer();
  void resolve_channel();
  void release_admission();

  void advance_state();
  void join_write_group();
  void leave_write_group();
  void set_state(State state);
  void start_closing();

  ViewerContext& context_;
  std::unique_ptr<Connection> connection_;
  ViewerWriter writer_;
  WatchRequest request_;
  NameWatch name_watch_;
  /// Only for the few sessions that arrive before the channel's entry.
  std::unique_ptr<Lifetime> lookup_lifetime_;
  ViewerPosition position_{context_, request_, writer_, *this};
  /// While set, the session is detached from its feed, its timer is stopped and its next bundle is stale.
  WriteGroup* write_group_ = nullptr;
  uint64_t id_;
  State state_ = State::awaiting_request;
  bool can_switch_;

  web_socket::ControlReader control_reader_;
  /// Null unless the edge requires tokens.
  std::unique_ptr<const TokenVerdict> token_verdict_;
  /// In observed time.
  Instant state_start_time_;
  SwitchAdvisor switch_advisor_{context_, writer_};
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit

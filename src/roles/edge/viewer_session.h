#pragma once

#include "roles/edge/overlap_filter.h"
#include "roles/edge/switch_advisor.h"
#include "roles/edge/viewer_writer.h"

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

 private:
  enum class State : uint8_t { awaiting_request, awaiting_channel, watching, closing };

  /// The viewer's position when it requested a live salvage.
  struct SalvageRequest {
    /// Under which the viewer gets the salvage. Without WatchRequest::accepts_salvage, only a change of the
    /// incarnation may interrupt its indexes.
    ChannelId incarnation = ChannelId::none;
    BundleIndex origin = 0;
    /// Of the bundle before `origin`, if that was cached.
    std::optional<SourceTime> previous_timestamp;
    /// Zero until the merger has named it.
    BundleIndex start = 0;
    bool is_pending = true;
    Instant answer_time;
  };

  void handle_frame(const Frame& frame);
  void handle_browser_input(const Bytes& input);
  void handle_timer();
  void schedule_timer();
  void resolve_channel();
  void start_incarnation(ChannelId channel, std::optional<BundleIndex> first_bundle);

  void advance_state();
  /// These return true if the session has moved to another feed, which is then read at once.
  bool read_feed();
  bool update_feed();
  bool handle_feed_error();
  bool move_to_successor();
  /// At the end of its feed: the output, or a live salvage of a log that has become shorter or longer,
  /// continues in one.
  bool has_further_salvage() const;
  /// Requests the units after the viewer's last bundle, which the incarnation cannot output any more.
  /// The last request was for the same bundle, and its answer is probably still current.
  bool is_salvage_answer_current() const;
  /// Returns none if the viewer needs a further reserved id, and none is left.
  ChannelId choose_salvage_incarnation(const ChannelEntry& channel) const;
  bool move_to_salvage();
  /// Closes the session if it returns null, so that the viewer resumes instead of missing the salvage.
  Feed* find_salvage_feed(const ChannelEntry& channel, BundleIndex index);
  /// Skips to the requested salvage once its first bundle has arrived, or returns to the output.
  bool await_salvage();
  /// A new viewer starts with the predecessor while a delay holds this incarnation's first bundle.
  const ChannelEntry* find_playing_predecessor() const;
  bool is_awaiting_first_part() const;
  /// Returns the number of outputs if the language is unknown.
  size_t find_output_index() const;

  const ChannelEntry* find_successor() const;
  /// The feed has ended for good, and `successor` has a publisher session of its own.
  bool is_next_broadcast(const ChannelEntry& successor) const;
  /// The viewer follows successors, and the coordinator still waits for one if the incarnation is
  /// interrupted.
  bool may_continue() const;
  bool awaits_successor() const;
  /// Returns false while the viewer's first bundle in a successor is unknown.
  bool skip_overlap();
  bool accept_request();
  void join_write_group();
  void leave_write_group();
  void attach_to_feed(Feed& feed);
  void start_closing();
  void close_as_too_slow();

  ViewerContext& context_;
  std::unique_ptr<Connection> connection_;
  ViewerWriter writer_;
  Feed* feed_ = nullptr;
  /// Empty until the join point is known.
  std::optional<BundleIndex> next_bundle_;
  Instant last_send_time_;
  /// While set, the session is detached from its feed, its timer is stopped and next_bundle_ is stale.
  WriteGroup* write_group_ = nullptr;
  uint64_t id_;
  size_t output_index_ = 0;
  State state_ = State::awaiting_request;
  /// WatchAccepted has been sent for the current incarnation.
  bool is_accepted_ = false;
  /// The same for any incarnation.
  bool has_started_stream_ = false;
  bool can_switch_;
  /// An error costs the HLS packager more than a reconnect.
  const bool is_internal_;
  bool is_admitted_ = false;
  bool has_changed_incarnation_ = false;

  web_socket::ControlReader control_reader_;
  WatchRequest request_;
  /// Null unless the edge requires tokens.
  std::unique_ptr<const TokenVerdict> token_verdict_;
  ChannelId channel_ = ChannelId::none;
  /// The incarnation that the request has selected. A new viewer may start before it.
  ChannelId resolved_channel_ = ChannelId::none;
  /// Of the latest WatchAccepted: `channel_`, or an id of its live salvage.
  ChannelId stream_incarnation_ = ChannelId::none;
  /// When the state or the feed last changed, in observed time.
  Instant transition_time_;
  /// The latest one in the current incarnation.
  std::unique_ptr<SalvageRequest> salvage_;
  /// Set from the move to a successor until its first bundle is known.
  std::unique_ptr<OverlapFilter> overlap_filter_;
  SwitchAdvisor switch_advisor_{context_, writer_};
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit

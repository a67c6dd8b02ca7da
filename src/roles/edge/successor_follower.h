#pragma once

#include "roles/edge/splice.h"
#include "roles/edge/viewer_position.h"

namespace tracksplit {

/// Moves one viewer along the incarnations of a broadcast that has lost its quorum.
class SuccessorFollower {
 public:
  explicit SuccessorFollower(ViewerPosition& position) : position_(position) {}

  /// The request has selected `channel`. A new viewer may start before it.
  void set_resolved_channel(ChannelId channel) { resolved_channel_ = channel; }
  /// Returns false if there is no successor that has started.
  bool move_to_successor();

  // Steps of a pass over the feed, in their order.
  std::optional<ReadResult> handle_feed_error();
  /// For a viewer that is not streaming. Returns nothing if it may be accepted at its position.
  std::optional<ReadResult> choose_start();
  /// The viewer could not be accepted yet.
  ReadResult handle_pending_start();
  /// The viewer has all bundles of a feed that has ended. Returns nothing if the broadcast ends there.
  std::optional<ReadResult> handle_feed_end();
  /// The viewer has all bundles so far. `is_switch_advised` and `can_switch` are those of its RouteVerdict.
  ReadResult handle_idle_feed(bool is_switch_advised, bool can_switch);

  /// Returns the id under which the viewer is accepted.
  ChannelId choose_stream_incarnation() const;

 private:
  /// From the move to a successor until the viewer's first bundle there is known. A log that keeps its quorum
  /// beyond a partition can accept a takeover, and then covers the same source time as its successor.
  struct Overlap {
    TrackTimestamps last_timestamps;
    /// Set once the successor has shown that it repeats them.
    std::optional<Splice> splice;
  };

  const Directory& get_directory() const { return position_.get_context().directory; }
  const ChannelEntry* find_successor() const;
  ReadResult read_successor() { return move_to_successor() ? ReadResult(ReadAgain{}) : AwaitFeed{}; }
  /// The feed has ended for good, and `successor` has a publisher session of its own.
  bool is_next_broadcast(const ChannelEntry& successor) const;
  /// The viewer follows successors, and the coordinator still waits for one if the incarnation is
  /// interrupted.
  bool may_continue() const;
  bool awaits_successor() const;
  /// A new viewer starts with the predecessor while a delay holds this incarnation's first bundle.
  const ChannelEntry* find_playing_predecessor() const;
  bool is_awaiting_first_part() const;
  void record_last_timestamps();
  std::optional<ReadResult> skip_overlap();
  /// Advances past the received bundles that the viewer must skip. Returns true if it can start there.
  bool skip_repeated_bundles(size_t output_index);

  ViewerPosition& position_;
  ChannelId resolved_channel_ = ChannelId::none;
  std::unique_ptr<Overlap> overlap_;
  bool has_changed_incarnation_ = false;
};

}  // namespace tracksplit

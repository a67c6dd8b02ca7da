#pragma once

#include <map>
#include <set>

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"
#include "roles/ingest/cutoff_controller.h"
#include "roles/ingest/pause_allowance.h"
#include "roles/ingest/send_queue.h"

namespace tracksplit {

/// An ingest's view of the overloaded nodes: itself, and the mergers that announce it. The backlog of a
/// channel that waits for such a merger stays in the ingest, where it can be rejected, and not in a socket or
/// a disk queue, where it delays all channels. A channel at or after the cutoff of one of them is suspended.
class OverloadControl {
 public:
  static constexpr Duration update_interval = max_output_delay / 20;

  /// `list_own_channels` returns those that this ingest receives.
  OverloadControl(Runtime& runtime, const Directory& directory, LinkPool& links,
                  std::function<std::vector<ChannelId>()> list_own_channels)
      : runtime_(runtime),
        directory_(directory),
        links_(links),
        list_own_channels_(std::move(list_own_channels)) {}

  /// Each returns true if the message is news.
  bool handle_message(NodeId merger, const MergerLag& message);
  bool handle_message(NodeId merger, const MergerCutoff& message);
  void handle_message(NodeId merger, MergerChannels message) {
    merger_channels_[merger] = std::move(message);
  }
  /// Leaders that took this ingest for silent would hand their channels over. It only sends.
  void announce_overrun(bool is_overrunning);
  void handle_link_up(NodeId merger);
  void handle_link_down(NodeId merger, LinkLoss loss);
  /// Call it before the samples of each update.
  void detect_own_pause();
  /// See CutoffController. A node that is not overloaded ignores these.
  void add_sample(NodeId node, LatenessSample sample);
  void add_waiting_channel(NodeId node);
  void record_progress(NodeId node);
  /// Updates the cutoffs, and sends each merger its changed proposal.
  void update_cutoffs();

  /// Returns the queue of the streams to `leader` that wait for `mergers`, or null if that is empty.
  SendQueue* find_queue(NodeId leader, const std::vector<NodeId>& mergers);
  ChannelRank get_cutoff(NodeId node) const;
  /// Returns the overloaded mergers that the commits of `channel` wait for.
  std::vector<NodeId> list_limiting_mergers(const ChannelEntry& channel, NodeId leader) const {
    return list_limiting_mergers(channel.replicas, leader);
  }
  /// Returns this ingest or one of `mergers` if its cutoff suspends `channel`, and otherwise none.
  NodeId find_suspending_node(const ChannelEntry& channel, const std::vector<NodeId>& mergers) const;
  /// The node still measures its overload, so its cutoff is not merely on its way up.
  bool is_overloaded(NodeId node) const;
  /// `node` has lost so much capacity that a channel without an acknowledgement may be queued, not stalled.
  bool has_long_queue(NodeId node) const;
  /// The commits of `channel` may wait for a merger that catches up, which fewer channels would not shorten.
  bool is_quorum_recovering(const ChannelEntry& channel) const;
  /// A new incarnation could avoid the overloaded mergers.
  bool has_spare_mergers() const { return has_spare_mergers_; }

 private:
  struct Node {
    MergerLag lag;
    CutoffController controller;
    ChannelRank sent_proposal = no_cutoff;
    /// Neither its loop nor its disk is saturated, so its channels are late for another reason.
    bool has_idle_time = false;

    bool lacks_capacity() const { return !has_idle_time || controller.get_cutoff() != no_cutoff; }
  };

  /// Lowers a merger's cutoff to the overdue channel `id`, unless that is its highest.
  void suspend_overdue_channel(ChannelId id, NodeId leader);
  /// Returns null unless the input that waits for `merger` must be paced.
  const Node* find_limiting_node(NodeId merger) const;
  std::vector<NodeId> list_limiting_mergers(const std::vector<NodeId>& replicas, NodeId leader) const;
  std::vector<ChannelRank> list_ranks(NodeId node) const;
  Duration get_pause_allowance(NodeId node) const;

  Runtime& runtime_;
  const Directory& directory_;
  LinkPool& links_;
  std::function<std::vector<ChannelId>()> list_own_channels_;
  std::map<NodeId, Node> nodes_;
  /// From the mergers that have been overloaded.
  std::map<NodeId, MergerChannels> merger_channels_;
  std::map<NodeId, SendQueue> queues_;
  bool has_spare_mergers_ = false;
  std::set<NodeId> connected_mergers_;
  bool is_overrun_announced_ = false;
  /// Until when each merger that has been away may be catching up; the maximum while it is away.
  std::map<NodeId, Instant> recovery_end_times_;
  /// Of the mergers whose links are silent, in observed time.
  std::map<NodeId, Instant> silence_start_times_;
  PauseAllowance pauses_;
  /// By how much this node's observed time was behind at the last update.
  Duration unobserved_time_ = runtime_.now() - runtime_.get_observed_time();
};

}  // namespace tracksplit

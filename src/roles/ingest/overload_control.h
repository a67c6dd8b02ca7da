#pragma once

#include <map>

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"
#include "roles/ingest/cutoff_controller.h"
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
  void remove_merger(NodeId merger) { nodes_.erase(merger); }
  /// See CutoffController. A node that is not overloaded ignores these.
  void add_sample(NodeId node, const LatenessSample& sample);
  void record_progress(NodeId node);
  /// Updates the cutoffs, and sends each merger its changed proposal.
  void update_cutoffs();

  SendQueue& get_queue(NodeId leader) { return queues_.try_emplace(leader, runtime_).first->second; }
  ChannelRank get_cutoff(NodeId node) const;
  /// Returns the overloaded mergers that the commits of `channel` wait for.
  std::vector<NodeId> list_limiting_mergers(const ChannelEntry& channel, NodeId leader) const;
  /// Returns this ingest or one of `mergers` if its cutoff suspends `channel`, and otherwise none.
  NodeId find_suspending_node(const ChannelEntry& channel, const std::vector<NodeId>& mergers) const;

 private:
  struct Node {
    MergerLag lag;
    CutoffController controller;
    ChannelRank sent_proposal = no_cutoff;
  };

  std::vector<ChannelRank> list_ranks(NodeId node) const;

  Runtime& runtime_;
  const Directory& directory_;
  LinkPool& links_;
  std::function<std::vector<ChannelId>()> list_own_channels_;
  std::map<NodeId, Node> nodes_;
  std::map<NodeId, SendQueue> queues_;
};

}  // namespace tracksplit

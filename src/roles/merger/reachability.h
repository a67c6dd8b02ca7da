#pragma once

#include <map>

#include "adapters/directory/link_outage.h"
#include "protocol/peer/replication_messages.h"

namespace tracksplit {

/// Detects a partial partition: a merger that still has its quorums, so that no follower replaces it, but
/// lacks links to most of its ingests, its edges or a pool of processors.
class Reachability {
 public:
  struct Verdict {
    CutOffMask cut_off_mask = 0;
    /// Also counts processors that may have failed, which every merger would be about to notice.
    CutOffMask suspected_cut_off_mask = 0;
  };

  Reachability(const Runtime& runtime, LinkPool& links, const Directory& directory)
      : runtime_(runtime), links_(links), directory_(directory) {}

  void handle_link_up(const Link& link);
  void handle_link_down(const Link& link, LinkLoss loss);
  /// An ingest or an edge has said that it cannot reach this merger, perhaps without ever having done so.
  void handle_report(NodeId reporter);
  /// Judges the nodes that the directory lists as up. Call it periodically.
  Verdict check_links();

 private:
  struct Peer {
    Role role = Role::edge;
    LinkId link = LinkId::none;
    bool is_silent = false;
    Instant report_end_time;
    /// Processors only.
    LinkOutage outage;
  };

  void add_dialed_processors();
  Verdict judge_peers();

  const Runtime& runtime_;
  LinkPool& links_;
  const Directory& directory_;
  std::map<NodeId, Peer> peers_;
  Verdict verdict_;
  Instant next_check_time_;
  Instant next_discovery_time_;
};

}  // namespace tracksplit

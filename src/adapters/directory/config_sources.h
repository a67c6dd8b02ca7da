#pragma once

#include "adapters/directory/directory_view.h"

namespace tracksplit {

/// The mergers that a node must still ask for configurations after it has fetched its view from one merger,
/// which has current ones only for its own replicas. A merger asks all that share a channel with it. An
/// ingest needs one answer for each channel.
class ConfigSources {
 public:
  /// Returns whether a needed merger has not been asked yet.
  bool record_answer(NodeId merger, const DirectoryView& view, const NodeEntry& self);
  /// Returns each needed merger once, and then null.
  const NodeEntry* take_next_source(const DirectoryView& view);
  bool is_needed(NodeId merger) const { return needed_.contains(merger); }

 private:
  std::set<NodeId> needed_;
  std::set<NodeId> asked_;
  std::set<NodeId> answered_;
};

}  // namespace tracksplit

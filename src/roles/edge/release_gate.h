#pragma once

#include <deque>
#include <map>
#include <variant>

#include "protocol/peer/early_release_messages.h"

namespace tracksplit {

/// Holds the parts of one subscription that its leader has sent before their commit.
class ReleaseGate {
 public:
  using Part = std::variant<EncodedVideoPart, EncodedAudioPart>;

  /// Each part must then go through hold_part, so that the parts keep their order.
  bool is_closed() const { return !items_.empty(); }
  void hold_part(Part part) { items_.emplace_back(std::move(part)); }
  /// Returns the held parts whose entries are known as committed.
  std::vector<Part> take_parts();

  void handle_message(const ReleaseCondition& condition) { items_.emplace_back(condition); }
  void handle_message(const EntriesCommitted& message) { commit_index_ = message.index; }
  void handle_message(NodeId follower, const EntriesSynced& message) { last_syncs_[follower] = message; }

 private:
  bool is_met(const ReleaseCondition& condition) const;

  std::deque<std::variant<ReleaseCondition, Part>> items_;
  LogIndex commit_index_{};
  std::map<NodeId, EntriesSynced> last_syncs_;
};

}  // namespace tracksplit

#pragma once

#include "adapters/directory/directory_view.h"

namespace tracksplit {

/// The versions of the directory that one view includes, as a version vector.
///
/// Coordinators that start from an outdated store reuse and overtake the nodes' version numbers, so a number
/// does not show whether a directory includes a view. A coordinator that cannot rule this out therefore
/// starts a branch, and records where the previous one ends. The first branch has the id of the cluster.
class ViewHistory {
 public:
  explicit ViewHistory(const DirectoryView& view);
  explicit ViewHistory(const DirectoryUpdate& snapshot);

  /// Zero for an uninitialized view.
  uint64_t get_branch_id() const { return branch_id_; }
  bool includes_version(uint64_t branch_id, uint64_t version_number) const;
  bool includes_view(const ViewHistory& other) const {
    return includes_version(other.branch_id_, other.get_end().version_number);
  }
  /// Each of the two views has changes that the other lacks.
  bool has_diverged_from(const ViewHistory& other) const {
    return !includes_view(other) && !other.includes_view(*this);
  }
  /// This view has never known the channels of `other` from the returned id on, and so has not removed them.
  ChannelId get_first_unknown_id(const ViewHistory& other) const;
  /// Returns this view's last version on a branch that `other` has too.
  uint64_t get_fork_version(const ViewHistory& other) const;

  /// Returns the blocks that start a branch, which includes all of `parents`.
  static std::vector<AccessBlock> make_branch_blocks(const std::vector<ViewHistory>& parents,
                                                     uint64_t random);

 private:
  struct BranchEnd {
    uint64_t version_number = 0;
    ChannelId next_channel_id = ChannelId::none;
  };

  template <class Blocks>
  ViewHistory(ViewVersion version, ChannelId next_channel_id, const Blocks& blocks);
  const BranchEnd& get_end() const { return ends_.at(branch_id_); }

  uint64_t branch_id_;
  /// The upper half of the id of each later branch. The view is on the branch with the highest such id.
  uint64_t generation_ = 0;
  /// By branch id, including the current one.
  std::map<uint64_t, BranchEnd> ends_;
};

}  // namespace tracksplit

#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "adapters/directory/config_copies.h"

namespace tracksplit {

class ClusterState;
class ViewSigner;

/// No cluster reaches this version number, and the next ones do not overflow.
inline constexpr uint64_t max_reported_version = uint64_t{1} << 62;

/// Returns the version number of the commit after `number`. It rises by a large step if `is_verified`, which
/// says that most mergers have accepted the store, and else by one. So a store that was rolled back does not
/// overtake the nodes' versions while it waits for them.
uint64_t compute_next_version(uint64_t number, bool is_verified);
/// True if a commit after `earlier_number`, up to `number`, has taken that large step.
bool has_verified_commit(uint64_t earlier_number, uint64_t number);

AccessBlock make_superseded_cluster_block(uint64_t cluster_id);

/// Rebuilds the directory from the nodes' views, after every copy of the metadata store was erased or rolled
/// back. Publishing the store's own, older directory would reuse channel ids and drop live channels.
class DirectoryRecovery {
 public:
  /// With `requires_signature`, it ignores the views that `signer`, which must outlive it, has not signed.
  DirectoryRecovery(uint64_t cluster_id, Instant now, const ViewSigner& signer, bool requires_signature);

  uint64_t get_cluster_id() const { return cluster_id_; }
  bool has_view_from(NodeId node) const { return contributors_.contains(node); }
  void add_config(ChannelConfigNotice notice);
  void add_view(const NodeEntry& node, DirectoryUpdate snapshot, Instant now);
  /// A view is trusted if it has a valid signature, or comes from a merger.
  bool has_trusted_view() const { return trusted_version_ != 0; }

  /// Every running node has had the time to send its view.
  bool is_complete(Instant now, bool is_view_pending) const;
  /// The views lack a block of `state`, and only a trusted view can lift it. A merger's is awaited for at
  /// most the lost timeout.
  bool awaits_merger_view(const ClusterState& state);
  /// Returns the newest view, with the newest configuration of each channel; empty if no node sent a view.
  /// It also has the blocks of the newest trusted view, so that the key of an ingest or an edge, which
  /// face the internet, cannot undo a stop or a revocation.
  std::optional<DirectoryUpdate> take_snapshot();

 private:
  uint64_t cluster_id_;
  Instant deadline_;
  const ViewSigner& signer_;
  bool requires_signature_;
  std::set<NodeId> contributors_;
  std::optional<DirectoryUpdate> newest_;
  /// Of the newest trusted view.
  uint64_t trusted_version_ = 0;
  std::vector<AccessBlock> trusted_blocks_;
  bool has_disputed_block_ = false;
  ConfigCopies configs_;
};

}  // namespace tracksplit

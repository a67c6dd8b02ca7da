#include "roles/coordinator/metadata/directory_recovery.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/control_link.h"
#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/metadata/unverified_edits.h"
#include "roles/coordinator/metadata/view_signer.h"

namespace tracksplit {
namespace {

constexpr Duration collection_time = 10 * control_timing.heartbeat_interval;
constexpr uint64_t verified_version_step = uint64_t{1} << 20;

}  // namespace

uint64_t compute_next_version(uint64_t number, bool is_verified) {
  return is_verified ? (number / verified_version_step + 1) * verified_version_step : number + 1;
}

bool has_verified_commit(uint64_t earlier_number, uint64_t number) {
  return number / verified_version_step > earlier_number / verified_version_step;
}

AccessBlock make_superseded_cluster_block(uint64_t cluster_id) {
  return {BlockKind::superseded_cluster, std::to_string(cluster_id)};
}

DirectoryRecovery::DirectoryRecovery(uint64_t cluster_id, Instant now, const ViewSigner& signer,
                                     bool requires_signature)
    : cluster_id_(cluster_id),
      deadline_(now + collection_time),
      signer_(signer),
      requires_signature_(requires_signature) {}

bool DirectoryRecovery::is_complete(Instant now, bool is_view_pending) const {
  return now >= deadline_ + (is_view_pending ? view_transfer_timeout : 0us);
}

bool DirectoryRecovery::awaits_merger_view(const ClusterState& state) {
  if (!newest_ || has_trusted_view() || state.now() >= deadline_ + state.get_policy().lost_timeout)
    return false;
  if (has_disputed_block_) return true;
  const std::set<AccessBlock>& stored_blocks = state.get_view().get_blocks();
  std::set<AccessBlock> kept_blocks(newest_->blocks.begin(), newest_->blocks.end());
  kept_blocks.merge(list_missing_edits(stored_blocks, kept_blocks));
  has_disputed_block_ = std::ranges::any_of(stored_blocks, [&](const AccessBlock& block) {
    return block.kind <= BlockKind::credential && !kept_blocks.contains(block);
  });
  if (has_disputed_block_)
    spdlog::warn(
        "the restore waits for a merger, because the store has stops or revocations that nodes lack");
  return has_disputed_block_;
}

void DirectoryRecovery::add_config(ChannelConfigNotice notice) {
  configs_.add_copy(notice.channel, std::move(notice.config));
}

void DirectoryRecovery::add_view(const NodeEntry& node, DirectoryUpdate snapshot, Instant now) {
  const bool has_empty_placement = std::ranges::any_of(
      snapshot.channels, [](const ChannelEntry& channel) { return channel.replicas.empty(); });
  if (!snapshot.is_snapshot || snapshot.version.cluster_id != cluster_id_ || has_empty_placement ||
      snapshot.version.number > max_reported_version)
    return;
  contributors_.insert(node.id);
  const bool is_signed = signer_.has_valid_signature(snapshot);
  if (requires_signature_ && !is_signed) {
    return spdlog::warn("ignored a directory without a valid signature: node={:?} version={}", node.name,
                        snapshot.version.number);
  }
  if ((is_signed || node.role == Role::merger) && snapshot.version.number > trusted_version_) {
    // The other mergers are probably returning too, perhaps with newer views.
    if (has_disputed_block_ && !has_trusted_view()) deadline_ = now + collection_time;
    trusted_version_ = snapshot.version.number;
    trusted_blocks_ = snapshot.blocks;
    // The restored directory has only the history of the newest view.
    std::erase_if(trusted_blocks_,
                  [](const AccessBlock& block) { return block.kind == BlockKind::branch_end; });
  }
  configs_.take_copies(snapshot);
  if (!newest_ || snapshot.version.number > newest_->version.number) newest_ = std::move(snapshot);
}

std::optional<DirectoryUpdate> DirectoryRecovery::take_snapshot() {
  if (!newest_) return std::nullopt;
  for (ChannelEntry& channel : newest_->channels) configs_.update_entry(channel);
  // An epoch makes the restore drop blocks, so only that of a trusted view counts.
  std::erase_if(newest_->blocks,
                [](const AccessBlock& block) { return block.kind == BlockKind::edit_epoch; });
  newest_->blocks.insert(newest_->blocks.end(), trusted_blocks_.begin(), trusted_blocks_.end());
  return std::exchange(newest_, std::nullopt);
}

}  // namespace tracksplit

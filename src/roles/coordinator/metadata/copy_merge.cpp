#include "roles/coordinator/metadata/copy_merge.h"

#include <fmt/format.h>

#include "adapters/directory/holders.h"
#include "base/wire/codec.h"
#include "roles/coordinator/channels/access_control.h"
#include "roles/coordinator/metadata/copy_publisher.h"
#include "roles/coordinator/metadata/entry_merge.h"

namespace tracksplit {

void CopyMerge::add_inventory(NodeId merger, const CopyInventory& inventory) {
  std::vector<ChannelId>& ids = inventories_[merger].channel_ids = {};
  for (const CopyInventory::Channel& channel : inventory.channels) ids.push_back(channel.id);
  std::ranges::sort(ids);
  if (!ids.empty()) state_.reserve_channel_id(ids.back());
}

CopyMerge::Result CopyMerge::merge_report(NodeId merger, CommitId commit, CopyReport report) {
  const IntentStore& intents = state_.get_intents();
  const RecordSigner& signer = intents.get_signer();
  // After a change of the key, or in an erased store, nothing shows which key has signed the copies.
  const bool requires_signature = signer.has_key() && history_.get_key_id() == signer.get_key_id();
  Result result;
  for (IntentRecord& record : report.records) {
    if (!intents.is_newer(record)) continue;
    if (requires_signature && !intents.has_valid_signature(record)) {
      result.has_invalid_signature = true;
      return result;
    }
    state_.adopt_record(record);
    result.adopted_records.push_back(std::move(record));
    ++adopted_record_count_;
  }
  if (!result.adopted_records.empty()) registry_.apply_lost_records();
  for (const ChannelCopy& copy : report.channels) {
    if (requires_signature && !signer.matches_signature(copy.signature, sign_channel_copy(signer, copy))) {
      result.has_invalid_signature = true;
      return result;
    }
    merge_channel(merger, decode<CopiedEntry>(copy.value));
  }
  if (report.has_more) return result;
  history_.record_merge(commit);
  if (commit.number > latest_commit_number_ && !report.mergers.empty()) {
    latest_commit_number_ = commit.number;
    latest_mergers_ = {report.mergers.begin(), report.mergers.end()};
  }
  return result;
}

void CopyMerge::merge_channel(NodeId merger, const CopiedEntry& copy) {
  if (copy.channel.replicas.empty() || copy.channel.id > max_channel_id)
    throw ProtocolError(fmt::format("the copy of incarnation={} is invalid", to_integer(copy.channel.id)));
  const ChannelEntry* known = state_.get_view().find_channel(copy.channel.id);
  if (known != nullptr ? known->name != copy.channel.name : is_obsolete(copy.channel)) return;
  ChannelEntry channel = known != nullptr ? merge_entries(*known, copy.channel) : copy.channel;
  // Its publisher may have been accepted since, and the withdrawal of a start deletes the log.
  if (known == nullptr) channel.state = std::max(channel.state, ChannelState::live);
  // The placement may come from an outdated store that has never known this holder.
  if (known != nullptr && !contains_node(list_holders(channel), merger) && !channel.is_log_lost &&
      copy.channel.get_generation_term() == channel.get_generation_term()) {
    channel.retiring.push_back(merger);
    ++channel.placement_version;
  }
  if (known != nullptr && channel == *known) return;
  for (const NodeId holder : list_holders(channel)) {
    const auto node = std::ranges::find(copy.mergers, holder, &NodeEntry::id);
    registry_.add_unregistered_node(
        node != copy.mergers.end()
            ? *node
            : NodeEntry{.id = holder, .role = Role::merger, .name = fmt::format("{:x}", to_integer(holder))});
  }
  adopted_channels_.insert(channel.id);
  const bool is_unchanged_copy = channel == copy.channel;
  is_unchanged_copy ? state_.adopt_channel(std::move(channel)) : state_.put_channel(std::move(channel));
}

bool CopyMerge::is_obsolete(const ChannelEntry& channel) const {
  const bool has_entry = state_.get_view().find_channel(channel.id) != nullptr;
  int holding_count = 0;
  int lacking_count = 0;
  int departed_count = 0;
  for (const NodeId merger : list_holders(channel)) {
    const auto inventory = inventories_.find(merger);
    const bool is_replica = contains_node(channel.replicas, merger);
    if (inventory == inventories_.end()) {
      departed_count += is_replica && has_left(merger, channel) ? 1 : 0;
    } else if ((has_entry || inventory->second.is_waiting) &&
               std::ranges::binary_search(inventory->second.channel_ids, channel.id)) {
      ++holding_count;
    } else if (is_replica) {
      ++lacking_count;
    }
  }
  return lacking_count > holding_count ||
         (holding_count == 0 && departed_count == std::ssize(channel.replicas));
}

bool CopyMerge::has_left(NodeId merger, const ChannelEntry& channel) const {
  return channel.revision < latest_commit_number_ && !latest_mergers_.contains(merger);
}

void CopyMerge::complete_merge() {
  std::vector<ChannelId> obsolete_ids;
  for (const auto& [id, channel] : state_.get_view().get_channels()) {
    // The inventories are older than the placements that this coordinator has made or seen in use.
    const bool is_current =
        state_.is_issued_in_tenure(id) || state_.get_status(id).term != Term{} ||
        (is_takeover_pending(channel) && state_.is_issued_in_tenure(channel.generations.back().id));
    if (!is_current && channel.state != ChannelState::starting && is_obsolete(channel))
      obsolete_ids.push_back(id);
  }
  for (const ChannelId id : obsolete_ids) {
    state_.forget_channel(id);
    adopted_channels_.erase(id);
  }
  // Otherwise a holder that returns later would take the absence of the entry for a removal.
  if (!obsolete_ids.empty()) history_.forget_earlier_tenures();
  for (const AccessBlock& block : state_.get_view().get_blocks()) {
    if (block.kind == BlockKind::channel) stop_incarnations(state_, block.name);
  }
  if (adopted_record_count_ == 0 && adopted_channels_.empty() && obsolete_ids.empty()) return;
  state_.record_event(fmt::format(
      "the metadata store was behind the mergers; restored record_count={} and channel_count={}, and dropped "
      "obsolete_channel_count={}",
      std::exchange(adopted_record_count_, 0), std::exchange(adopted_channels_, {}).size(),
      obsolete_ids.size()));
}

}  // namespace tracksplit

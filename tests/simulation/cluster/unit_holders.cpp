#include "simulation/cluster/unit_holders.h"

namespace tracksplit {
namespace {

/// A viewer's gap at a lost quorum is shorter.
constexpr Duration min_reachable_time = 2s;
/// Leaves a margin for the drift of the holder's clock.
constexpr Duration max_replay_age = min_replay_duration * 9 / 10;

std::set<SourceTime> list_restored_times(const SimulatedDisk::Replica& replica) {
  std::set<SourceTime> times;
  for (const LogEntry& entry : replica.entries) {
    const auto* record = std::get_if<FramePayloadsRecord>(&entry.record);
    if (record == nullptr) continue;
    for (const FramePayload& frame : record->frames) times.insert(frame.timestamp);
  }
  return times;
}

}  // namespace

BundleIndex find_first_bundle(const SimulatedDisk::Replica& replica) {
  if (replica.find_entry(LogIndex{1}) != nullptr) return 0;
  for (const LogEntry& entry : replica.entries) {
    const auto* checkpoint = std::get_if<CheckpointRecord>(&entry.record);
    if (checkpoint != nullptr && checkpoint->replay_from >= replica.get_first_index())
      return checkpoint->next_bundle;
  }
  return UINT64_MAX;
}

void UnitHolders::sample_faults() {
  const auto sample_host = [this](const SimulatedRuntime& host, bool is_running) {
    if (!is_running || host.is_paused() || simulation_.get_network().has_block(host))
      last_fault_times_[host.get_name()] = simulation_.get_time();
  };
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    sample_host(node.host, node.process != nullptr);
    if (node.start_time == 0us) continue;
    Duration& fault_time = last_fault_times_[node.host.get_name()];
    fault_time = std::max(fault_time, node.start_time);
  }
  sample_host(publisher_host_, true);
}

void UnitHolders::record_acknowledgement(const Unit& unit) {
  last_acknowledgement_ = {simulation_.get_time(), unit.timestamp.time_since_epoch(), publisher_index_,
                           ingest_name_};
  acknowledgements_.emplace(UnitKey(unit), last_acknowledgement_);
}

void UnitHolders::record_takeover(ChannelId channel, const GenerationRecord& generation) {
  sample_faults();
  stored_units_.clear();
  BundleIndex first_bundle = UINT64_MAX;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    const auto replica = node.data.disk.replicas.find(channel);
    if (replica == node.data.disk.replicas.end() || !is_reachable(node.host.get_name())) continue;
    first_bundle = std::min(first_bundle, find_first_bundle(replica->second));
    const std::set<SourceTime> restored_times = list_restored_times(replica->second);
    for (const LogEntry& entry : replica->second.entries) {
      const auto* record = std::get_if<UnitRecord>(&entry.record);
      // See PayloadDeferralRecord.
      if (record != nullptr && !record->unit.has_flag(unit_flags::decode_only) &&
          (!record->unit.payload.empty() || restored_times.contains(record->unit.timestamp)))
        stored_units_.emplace(UnitKey(record->unit), node.host.get_name());
    }
  }
  if (!generation.is_lossless) cuts_.push_back({channel, generation.cut.generation, first_bundle});
}

bool UnitHolders::was_unreachable(ChannelId channel, const Cursor& cursor) const {
  return std::ranges::any_of(cuts_, [&](const Cut& cut) {
    return cut.channel == channel && cursor.incarnation < cut.generation &&
           cursor.next_bundle < cut.first_reachable_bundle;
  });
}

std::optional<std::string> UnitHolders::find_holder(UnitKey unit) const {
  if (const auto stored = stored_units_.find(unit); stored != stored_units_.end()) return stored->second;
  const auto found = acknowledgements_.find(unit);
  if (found == acknowledgements_.end()) return std::nullopt;
  const Acknowledgement& acknowledgement = found->second;
  if (acknowledgement.publisher_index == publisher_index_ && is_reachable(publisher_host_.get_name()) &&
      last_acknowledgement_.timestamp - acknowledgement.timestamp < max_replay_age)
    return publisher_host_.get_name();
  // Only the ingest that the takeover seals is asked.
  const auto fault = last_fault_times_.find(ingest_name_);
  const bool has_ring = acknowledgement.ingest_name == ingest_name_ && is_reachable(ingest_name_) &&
                        (fault == last_fault_times_.end() || fault->second < acknowledgement.time);
  if (has_ring && simulation_.get_time() - acknowledgement.time < max_replay_age) return ingest_name_;
  return std::nullopt;
}

bool UnitHolders::is_reachable(const std::string& host_name) const {
  const auto fault = last_fault_times_.find(host_name);
  return fault == last_fault_times_.end() || simulation_.get_time() - fault->second > min_reachable_time;
}

}  // namespace tracksplit

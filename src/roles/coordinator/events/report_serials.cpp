#include "roles/coordinator/events/report_serials.h"

#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

constexpr const char* store_key = "report_serials";

}  // namespace

ReportSerials::ReportSerials(const ClusterState& state, const std::vector<StoreWrite>& stored_entries)
    : state_(state) {
  const auto stored = std::ranges::find(stored_entries, store_key, &StoreWrite::key);
  if (stored == stored_entries.end()) return;
  for (const Entry& entry : decode_value<StoredEntries>(*stored).entries) entries_[entry.node] = entry;
}

bool ReportSerials::record_serial(NodeId node, uint64_t serial) {
  if (serial == 0 || state_.get_view().find_node(node) == nullptr) return true;
  const Duration start_time = state_.get_status(node).start_time.value_or(0us);
  Entry& entry = entries_[node];
  if (entry.start_time == start_time && serial <= entry.serial) return false;
  entry = {node, start_time, serial};
  has_changed_ = true;
  return true;
}

void ReportSerials::take_writes(std::vector<StoreWrite>& writes) {
  if (!std::exchange(has_changed_, false)) return;
  std::erase_if(entries_,
                [this](const auto& item) { return state_.get_view().find_node(item.first) == nullptr; });
  StoredEntries stored;
  for (const auto& [node, entry] : entries_) stored.entries.push_back(entry);
  writes.push_back({store_key, encode_value(stored)});
}

}  // namespace tracksplit

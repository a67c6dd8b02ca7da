#include "roles/ingest/ingest_context.h"

namespace tracksplit {

bool IngestContext::should_refuse_resumption(ChannelId channel) {
  if (!runtime.is_overrunning() || directory.find_channel(channel) == nullptr) return false;
  const Instant now = runtime.now();
  std::erase_if(refused_resumptions,
                [&](const auto& item) { return now - item.second > options.links.get_operation_timeout(); });
  return refused_resumptions.try_emplace(channel, now).second;
}

const ZoneLayout& IngestContext::get_layout() {
  if (!layout) layout.emplace(directory.get_nodes());
  return *layout;
}

std::string IngestContext::choose_failover_ingest(ChannelId channel) {
  const ChannelEntry* entry = directory.find_channel(channel);
  if (entry == nullptr || entry->entry_edges.empty()) return choose_other_ingest(options.node.zone);
  for (const NodeId id : entry->replicas) {
    const NodeEntry* merger = directory.find_node(id);
    if (merger == nullptr || merger->zone == options.node.zone) continue;
    if (const NodeEntry* ingest =
            directory.find_node(get_layout().choose_neighbor(*merger, Role::ingest, channel)))
      return ingest->client_address;
  }
  return choose_other_ingest(options.node.zone);
}

std::string IngestContext::choose_other_ingest(std::optional<std::string_view> suspect_zone) {
  std::vector<const NodeEntry*> candidates;
  for (const auto& [id, node] : directory.get_nodes()) {
    if (node.role == Role::ingest && node.state == NodeState::up && !node.is_avoided &&
        id != directory.get_self_id()) {
      candidates.push_back(&node);
    }
  }
  const auto is_suspect = [&](const NodeEntry* node) { return node->zone == suspect_zone; };
  if (!std::ranges::all_of(candidates, is_suspect)) std::erase_if(candidates, is_suspect);
  return candidates.empty() ? "" : candidates[runtime.generate_random() % candidates.size()]->client_address;
}

}  // namespace tracksplit

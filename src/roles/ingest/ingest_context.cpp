#include "roles/ingest/ingest_context.h"

namespace tracksplit {

bool IngestContext::should_refuse_resumption(ChannelId channel) {
  if (!runtime.is_overrunning() || directory.find_channel(channel) == nullptr) return false;
  const Instant now = runtime.now();
  std::erase_if(refused_resumptions,
                [&](const auto& item) { return now - item.second > options.links.get_operation_timeout(); });
  return refused_resumptions.try_emplace(channel, now).second;
}

std::string IngestContext::choose_other_ingest() {
  std::vector<const NodeEntry*> candidates;
  for (const auto& [id, node] : directory.get_nodes()) {
    if (node.role == Role::ingest && node.state == NodeState::up && !node.is_avoided &&
        id != directory.get_self_id()) {
      candidates.push_back(&node);
    }
  }
  return candidates.empty() ? "" : candidates[runtime.generate_random() % candidates.size()]->client_address;
}

}  // namespace tracksplit

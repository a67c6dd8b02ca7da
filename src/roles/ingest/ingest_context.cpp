#include "roles/ingest/ingest_context.h"

namespace tracksplit {

std::string IngestContext::choose_other_ingest() {
  std::vector<const NodeEntry*> candidates;
  for (const auto& [id, node] : directory.get_nodes()) {
    if (node.role == Role::ingest && node.state == NodeState::up && id != directory.get_self_id()) {
      candidates.push_back(&node);
    }
  }
  return candidates.empty() ? "" : candidates[runtime.generate_random() % candidates.size()]->client_address;
}

}  // namespace tracksplit

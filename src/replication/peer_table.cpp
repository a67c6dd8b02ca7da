#include "replication/peer_table.h"

namespace tracksplit {
namespace {

constexpr long background_slot_count = 2;
constexpr long urgent_slot_count = 16;
constexpr float busy_utilization = 0.75F;
constexpr Duration max_chunk_spacing = 60ms;
constexpr Duration unused_link_timeout = 10s;

}  // namespace

Link* PeerTable::get_link(NodeId node) {
  auto found = peers_.find(node);
  if (found == peers_.end()) {
    const NodeEntry* entry = directory_.find_node(node);
    if (entry == nullptr || entry->state == NodeState::lost) return nullptr;
    found = peers_.emplace(node, Peer{.link = &links_.dial(node, entry->peer_address)}).first;
  }
  found->second.last_use_time = runtime_.get_observed_time();
  return found->second.link;
}

bool PeerTable::is_lost(NodeId node) const {
  const NodeEntry* entry = directory_.find_node(node);
  return entry != nullptr && entry->state == NodeState::lost;
}

std::shared_ptr<void> PeerTable::acquire_catch_up_slot(NodeId node, ReadPriority priority) {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return nullptr;
  const bool is_urgent = priority == ReadPriority::urgent;
  const std::shared_ptr<void>& slots =
      is_urgent ? found->second.urgent_slots : found->second.background_slots;
  return slots.use_count() > (is_urgent ? urgent_slot_count : background_slot_count) ? nullptr : slots;
}

bool PeerTable::try_start_catch_up_chunk() {
  if (runtime_.now() < next_chunk_time_) return false;
  const float excess = (runtime_.get_utilization() - busy_utilization) / (1 - busy_utilization);
  next_chunk_time_ =
      runtime_.now() + std::chrono::duration_cast<Duration>(excess * excess * excess * max_chunk_spacing);
  return true;
}

void PeerTable::update_address(NodeId node) {
  const NodeEntry* entry = directory_.find_node(node);
  if (entry != nullptr && peers_.contains(node)) links_.dial(node, entry->peer_address);
}

void PeerTable::hang_up_unused_links() {
  std::erase_if(peers_, [&](const auto& item) {
    if (runtime_.get_observed_time() - item.second.last_use_time < unused_link_timeout) return false;
    links_.hang_up(item.second.link->get_id());
    return true;
  });
}

}  // namespace tracksplit

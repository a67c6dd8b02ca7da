#include "replication/peer_table.h"

namespace tracksplit {
namespace {

constexpr long slot_count = 2;
constexpr long needed_slot_count = 16;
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

std::shared_ptr<void> PeerTable::acquire_transfer_slot(NodeId node, Transfer transfer) {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return nullptr;
  std::shared_ptr<void>& slots = found->second.slots[transfer];
  if (slots == nullptr) slots = std::make_shared<char>();
  return slots.use_count() > (transfer == Transfer::needed_head ? needed_slot_count : slot_count) ? nullptr
                                                                                                  : slots;
}

bool PeerTable::try_start_history_chunk() {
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

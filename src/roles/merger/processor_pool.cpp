#include "roles/merger/processor_pool.h"

#include <algorithm>

#include "adapters/directory/zone_layout.h"

namespace tracksplit {
namespace {

/// A window grows from the minimum to the preferred size as long as at most `max_window_overlap` mergers
/// share a processor: each link costs heartbeats, and the fewer tracks it carries, the fewer messages batch.
constexpr size_t min_window_size = 6;
constexpr size_t preferred_window_size = 12;
constexpr size_t min_window_overlap = 3;
constexpr size_t max_window_overlap = 12;
constexpr Duration window_shrink_delay = 60s;
constexpr Duration balance_interval = 100ms;
constexpr Duration window_settle_time = 5 * balance_interval;

}  // namespace

size_t compute_window_size(size_t processor_count, size_t merger_count) {
  return std::max(
      std::clamp(max_window_overlap * processor_count / merger_count, min_window_size, preferred_window_size),
      min_window_overlap * processor_count / merger_count);
}

ProcessorPool::ProcessorPool(Runtime& runtime, LinkPool& links, const Directory& directory, Role role)
    : runtime_(runtime), links_(links), directory_(directory), role_(role) {}

void ProcessorPool::handle_directory_change() {
  is_window_stale_ = true;
  placement_.set_covers_pool(false);
}

void ProcessorPool::handle_link_up(NodeId node) {
  if (const ProcessorHandle processor = placement_.find_processor(node)) {
    processor->health = ProcessorHealth::responsive;
    processor->up_time = runtime_.get_observed_time();
  }
}

void ProcessorPool::handle_link_down(NodeId node, LinkLoss loss) {
  const ProcessorHandle processor = placement_.find_processor(node);
  if (processor == nullptr) return;
  processor->down_time = runtime_.get_observed_time();
  processor->health = loss == LinkLoss::closed ? ProcessorHealth::disconnected : ProcessorHealth::silent;
  if (loss == LinkLoss::silent) return;
  processor->load.reset();
}

void ProcessorPool::handle_load(NodeId node, const ProcessorLoad& load) {
  if (const ProcessorHandle processor = placement_.find_processor(node)) {
    if (processor->load && processor->load->is_saturated)
      processor->last_saturation_time = runtime_.get_observed_time();
    processor->load = load;
    processor->offered = processor->offered_duplicates = processor->leaving = {};
  }
}

void ProcessorPool::add_inherited_processor(NodeId node) {
  const NodeEntry* entry = directory_.find_node(node);
  if (entry == nullptr || entry->state == NodeState::lost) return;
  if (placement_.find_processor(node) == nullptr) {
    const NodeEntry* self = directory_.find_node(directory_.get_self_id());
    ProcessorView& processor = dial_processor(*entry);
    processor.is_inherited = true;
    processor.is_in_own_zone = self != nullptr && self->zone == entry->zone;
  }
  ProcessorPlacement::delay_return(*placement_.find_processor(node), runtime_.get_observed_time());
}

ProcessorView& ProcessorPool::dial_processor(const NodeEntry& entry) {
  ProcessorHandle& processor = placement_.get_processors()[entry.id];
  if (processor == nullptr) {
    processor = std::make_shared<ProcessorView>(
        ProcessorView{.dial_time = runtime_.get_observed_time(), .entry = entry});
  }
  processor->link = &links_.dial_peer(entry.id, entry.peer_address);
  return *processor;
}

void ProcessorPool::refresh_links() {
  for (const auto& [id, processor] : placement_.get_processors()) {
    processor->queued_size = processor->link->get_queued_size();
    processor->jitter = processor->link->get_jitter();
    if (!processor->is_up()) continue;
    processor->receives_input = processor->link->is_up_both_ways();
    const bool is_suspected = processor->link->is_suspected() || !processor->receives_input;
    processor->health = is_suspected ? ProcessorHealth::suspected : ProcessorHealth::responsive;
  }
}

bool ProcessorPool::has_suspected_processor() const {
  return std::ranges::any_of(placement_.get_processors(), [](const auto& item) {
    return item.second->health == ProcessorHealth::suspected;
  });
}

void ProcessorPool::handle_tick(bool has_replicas) {
  const Instant now = runtime_.get_observed_time();
  if (std::exchange(has_replicas_, has_replicas) != has_replicas && !covers_pool_) {
    is_window_stale_ = true;
    // Links that are still opening are no shortage.
    window_scale_time_ = now;
  }
  refresh_links();
  // The processors that were added last must have had time to report their load.
  const bool is_too_full = now >= next_balance_time_ && now - window_scale_time_ >= window_settle_time &&
                           !placement_.has_failover_capacity();
  if (placement_.take_shortage() || is_too_full) {
    if (!covers_pool_ && now - window_scale_time_ >= balance_interval) {
      window_scale_ *= 2;
      window_scale_time_ = now;
      is_window_stale_ = true;
    }
  } else if (window_scale_ > 1 && now - window_scale_time_ > window_shrink_delay) {
    window_scale_ /= 2;
    window_scale_time_ = now;
    is_window_stale_ = true;
  }
  if (std::exchange(is_window_stale_, false)) update_window();
  if (now < next_balance_time_) return;
  next_balance_time_ = now + balance_interval;

  std::erase_if(placement_.get_processors(), [&](const auto& item) {
    ProcessorView& processor = *item.second;
    if (processor.is_in_window || item.second.use_count() > 1) return false;
    links_.close_link(std::exchange(processor.link, nullptr)->get_id());
    return true;
  });
  placement_.update_move_budget(sharing_merger_count_,
                                static_cast<double>(runtime_.generate_random() % 1024) / 1024, now);
}

void ProcessorPool::update_window() {
  std::vector<const NodeEntry*> pool;
  size_t merger_count = 0;
  size_t own_rank = 0;
  for (const auto& [id, entry] : directory_.get_nodes()) {
    if (entry.role == role_ && entry.state != NodeState::lost) pool.push_back(&entry);
    if (entry.role == Role::merger && entry.state != NodeState::lost) {
      ++merger_count;
      if (id < directory_.get_self_id()) ++own_rank;
    }
  }
  for (const auto& [id, processor] : placement_.get_processors()) {
    processor->is_in_window = false;
    if (const NodeEntry* entry = directory_.find_node(id)) processor->entry = *entry;
  }

  merger_count = std::max<size_t>(merger_count, 1);
  size_t size = window_scale_ * compute_window_size(pool.size(), merger_count);
  // A window into a larger pool shifts with every node that joins. In a starting cluster, the handshakes
  // of mergers that have no use for it yet would starve the registrations.
  if (!has_replicas_ && size < pool.size()) size = 0;
  const NodeEntry* self = directory_.find_node(directory_.get_self_id());
  const ZoneLayout layout(directory_.get_nodes());
  const bool has_local_share = self != nullptr && layout.has_zone_share(role_, self->zone);
  const auto is_local = [&](const NodeEntry* entry) { return has_local_share && entry->zone == self->zone; };
  const auto remote_begin = std::ranges::stable_partition(pool, is_local).begin();
  const std::span local(pool.begin(), remote_begin);
  const std::span remote(remote_begin, pool.end());
  const double position = has_local_share ? layout.get_position(*self, 0)
                                          : static_cast<double>(own_rank) / static_cast<double>(merger_count);
  for (const std::span<const NodeEntry*> ring : {local, remote}) {
    std::ranges::rotate(ring, ring.begin() + static_cast<ptrdiff_t>(position * std::ssize(ring)));
  }
  // Two thirds of the window are in this zone. The rest is for when those processors are busy or fail.
  const size_t remote_size = std::min(size / 3, remote.size());
  auto local_end = pool.begin();
  for (size_t count = 0; local_end != remote_begin && count < size - remote_size; ++local_end)
    count += ZoneLayout::is_usable(**local_end) ? 1 : 0;
  std::rotate(local_end, remote_begin, pool.end());

  for (const auto& [id, processor] : placement_.get_processors())
    processor->is_in_own_zone = is_local(&processor->entry);
  size_t offset = 0;
  // The coordinator's `down` is only a hint, so such a node is dialed too, without counting toward the size.
  for (size_t up_count = 0; offset < pool.size() && up_count < size; ++offset) {
    const NodeEntry& entry = *pool[offset];
    if (ZoneLayout::is_usable(entry)) ++up_count;
    ProcessorView& processor = dial_processor(entry);
    processor.is_in_window = true;
    processor.is_in_own_zone = is_local(&entry);
    processor.is_inherited = false;
  }
  covers_pool_ = offset == pool.size() && self != nullptr;
  placement_.set_covers_pool(covers_pool_);
  sharing_merger_count_ =
      std::max(1.0, static_cast<double>(merger_count * offset) / static_cast<double>(pool.size() + 1));
}

}  // namespace tracksplit

#include "lease/processor_pool.h"

#include <algorithm>

namespace tracksplit {
namespace {

/// A window grows from the minimum to the preferred size as long as at most `max_window_overlap` mergers
/// share a processor: each link costs heartbeats, and the fewer tracks it carries, the fewer messages batch.
constexpr size_t min_window_size = 6;
constexpr size_t preferred_window_size = 12;
constexpr size_t min_window_overlap = 3;
constexpr size_t max_window_overlap = 12;
constexpr Duration window_shrink_delay = 60s;
constexpr Duration connect_timeout = 500ms;
constexpr Duration suspicion_period = 10s;
/// A processor that has just joined or woken must stay up this long before tracks move to it.
constexpr Duration min_uptime_for_moves = 1s;
constexpr Duration balance_interval = 100ms;
/// Moves start when a processor is this far, relatively, from the mean utilization.
constexpr double imbalance_threshold = 0.2;
constexpr uint32_t max_warming_count_per_processor = 8;

double compute_utilization(const ProcessorView& processor, uint64_t added_microcores, uint32_t added_count) {
  const uint64_t microcores =
      processor.load.reserved_microcores + processor.offered_microcores + added_microcores;
  const uint32_t count = processor.load.track_count + processor.offered_count + added_count;
  const NodeEntry& entry = processor.entry;
  return std::max(
      static_cast<double>(microcores) / static_cast<double>(std::max<uint64_t>(entry.capacity_microcores, 1)),
      entry.max_item_count == 0 ? 0.0 : static_cast<double>(count) / entry.max_item_count);
}

/// Judges by the reported load alone; the processor itself has the last word.
bool has_room(const ProcessorView& processor, const PlacementRequest& request) {
  const double limit = request.is_failover ? failover_utilization_limit : planned_utilization_limit;
  const NodeEntry& entry = processor.entry;
  return static_cast<double>(processor.load.reserved_microcores + request.cost_microcores) <=
             limit * static_cast<double>(entry.capacity_microcores) &&
         (entry.max_item_count == 0 || processor.load.track_count < entry.max_item_count);
}

bool is_usable(const ProcessorView& processor) {
  return processor.is_up() && processor.has_load && !processor.is_draining();
}

bool contains(std::span<const NodeId> nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

ProcessorHandle count_offer(ProcessorHandle processor, const PlacementRequest& request) {
  processor->offered_microcores += request.cost_microcores;
  ++processor->offered_count;
  return processor;
}

}  // namespace

size_t compute_window_size(size_t processor_count, size_t merger_count) {
  return std::max(
      std::clamp(max_window_overlap * processor_count / merger_count, min_window_size, preferred_window_size),
      min_window_overlap * processor_count / merger_count);
}

ProcessorPool::ProcessorPool(Runtime& runtime, LinkPool& links, const Directory& directory, Role role)
    : runtime_(runtime), links_(links), directory_(directory), role_(role) {}

void ProcessorPool::handle_link_up(NodeId node) {
  if (const auto found = processors_.find(node); found != processors_.end()) {
    found->second->is_connected = true;
    found->second->up_time = runtime_.get_observed_time();
  }
}

void ProcessorPool::handle_link_down(NodeId node, LinkLoss loss) {
  if (const auto found = processors_.find(node); found != processors_.end() && loss == LinkLoss::closed) {
    found->second->is_connected = false;
    found->second->has_load = false;
  }
}

void ProcessorPool::handle_load(NodeId node, const ProcessorLoad& load) {
  const auto found = processors_.find(node);
  if (found == processors_.end()) return;
  ProcessorView& processor = *found->second;
  processor.has_load = true;
  processor.load = load;
  processor.offered_microcores = 0;
  processor.offered_count = 0;
}

bool ProcessorPool::is_healthy(const ProcessorView& processor) const {
  return is_usable(processor) && runtime_.get_observed_time() >= processor.suspect_until;
}

void ProcessorPool::mark_suspect(ProcessorView& processor) {
  processor.suspect_until = runtime_.get_observed_time() + suspicion_period;
}

bool ProcessorPool::has_quiet_processor() const {
  return std::ranges::any_of(processors_, [](const auto& item) { return item.second->is_quiet(); });
}

void ProcessorPool::tick() {
  const Instant now = runtime_.get_observed_time();
  if (std::exchange(needs_wider_window_, false)) {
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

  std::erase_if(processors_, [&](const auto& item) {
    ProcessorView& processor = *item.second;
    if (processor.is_candidate || item.second.use_count() > 1) return false;
    links_.hang_up(std::exchange(processor.link, nullptr)->get_id());
    return true;
  });
  update_move_budget();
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
  for (const auto& [id, processor] : processors_) {
    processor->is_candidate = false;
    if (const NodeEntry* entry = directory_.find_node(id)) processor->entry = *entry;
  }

  merger_count = std::max<size_t>(merger_count, 1);
  const size_t size = window_scale_ * compute_window_size(pool.size(), merger_count);
  size_t offset = 0;
  // The coordinator's `down` is only a hint, so such a node is dialed too, without counting toward the size.
  for (size_t up_count = 0; offset < pool.size() && up_count < size; ++offset) {
    const NodeEntry& entry = *pool[(own_rank * pool.size() / merger_count + offset) % pool.size()];
    if (entry.state == NodeState::up) ++up_count;
    ProcessorHandle& processor = processors_[entry.id];
    if (processor == nullptr) {
      processor = std::make_shared<ProcessorView>(
          ProcessorView{.entry = entry, .dial_time = runtime_.get_observed_time()});
    }
    processor->link = &links_.dial(entry.id, entry.peer_address);
    processor->is_candidate = true;
  }
  covers_pool_ = offset == pool.size() && directory_.find_node(directory_.get_self_id()) != nullptr;
  sharing_merger_count_ =
      std::max(1.0, static_cast<double>(merger_count * offset) / static_cast<double>(pool.size() + 1));
}

void ProcessorPool::update_move_budget() {
  const Instant now = runtime_.get_observed_time();
  most_loaded_ = nullptr;
  move_budget_ = 0;
  double sum = 0;
  double lowest = 1;
  double highest = 0;
  size_t count = 0;
  for (const auto& [id, processor] : processors_) {
    if (!is_usable(*processor) || now < processor->suspect_until ||
        now - processor->up_time < min_uptime_for_moves) {
      continue;
    }
    const double utilization = compute_utilization(*processor, 0, 0);
    sum += utilization;
    ++count;
    if (processor->is_candidate) lowest = std::min(lowest, utilization);
    if (processor.use_count() > 1 && utilization > highest) {
      highest = utilization;
      most_loaded_ = processor.get();
    }
  }
  if (most_loaded_ == nullptr) return;
  const double mean = sum / static_cast<double>(count);
  if (highest <= mean ||
      (lowest >= mean * (1 - imbalance_threshold) && highest <= mean * (1 + imbalance_threshold))) {
    return;
  }
  // Every merger sees the same imbalance, so each corrects a fraction of its share and rounds at random.
  const double surplus_count = (highest - lowest) / (2 * highest) * most_loaded_->load.track_count;
  const double rounding = static_cast<double>(runtime_.generate_random() % 1024) / 1024;
  move_budget_ = static_cast<uint32_t>(surplus_count / (4 * sharing_merger_count_) + rounding);
}

ProcessorHandle ProcessorPool::find_best(const PlacementRequest& request, uint32_t max_warming_count) const {
  const Instant now = runtime_.get_observed_time();
  const ProcessorHandle* best = nullptr;
  std::tuple<bool, bool, bool, double> best_rank;
  for (const auto& [id, processor] : processors_) {
    const bool is_suspect = now < processor->suspect_until || processor->is_quiet();
    const bool is_previous = id == request.previous_holder;
    if (!is_usable(*processor) || (is_suspect && !request.allows_suspect) || contains(request.excluded, id) ||
        !(is_previous || (processor->is_candidate && has_room(*processor, request)))) {
      continue;
    }
    const std::tuple rank(is_suspect, !is_previous, contains(request.avoided, id),
                          compute_utilization(*processor, request.cost_microcores, 1));
    if (best == nullptr || rank < best_rank) {
      best = &processor;
      best_rank = rank;
    }
  }
  return best == nullptr || (*best)->warming_count >= max_warming_count ? nullptr : *best;
}

ProcessorHandle ProcessorPool::choose_processor(const PlacementRequest& request) {
  if (ProcessorHandle best = find_best(request, std::numeric_limits<uint32_t>::max()))
    return count_offer(best, request);
  needs_wider_window_ = true;
  return nullptr;
}

ProcessorHandle ProcessorPool::choose_move_target(const ProcessorView& holder, PlacementRequest request) {
  // A draining node is about to leave, so its tracks may use the headroom as after a failure.
  request.is_failover = request.allows_suspect = holder.is_draining();
  const ProcessorHandle target = find_best(request, max_warming_count_per_processor);
  if (target == nullptr || target.get() == &holder) return nullptr;
  if (!holder.is_draining()) {
    // The margin of one more track keeps a lease from moving back and forth.
    if (contains(request.avoided, target->entry.id) ||
        runtime_.get_observed_time() - target->up_time < min_uptime_for_moves ||
        compute_utilization(*target, 2 * request.cost_microcores, 2) > compute_utilization(holder, 0, 0)) {
      return nullptr;
    }
    --move_budget_;
  }
  return count_offer(target, request);
}

bool ProcessorPool::is_exhaustion_certain() const {
  return covers_pool_ && !is_window_stale_ && std::ranges::none_of(processors_, [&](const auto& item) {
           const ProcessorView& processor = *item.second;
           if (processor.is_connected) return !processor.is_up() || !processor.has_load;
           return runtime_.get_observed_time() - processor.dial_time < connect_timeout;
         });
}

}  // namespace tracksplit

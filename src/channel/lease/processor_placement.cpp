#include "channel/lease/processor_placement.h"

#include <algorithm>

#include "base/core/hash.h"
#include "base/core/timing.h"
#include "channel/lease/packing_model.h"

namespace tracksplit {
namespace {

constexpr Duration penalty_duration = 2 * default_timing.close_timeout;
/// A processor that has just joined or woken must stay up this long before tracks move to it.
constexpr Duration min_uptime_for_moves = default_timing.get_stall_timeout();
/// How long a lease stays on a processor outside this merger's window or zone. The leadership often returns
/// within this time, which makes the move unnecessary.
constexpr Duration return_delay = 30s;
/// After such leases have found no better processor.
constexpr Duration return_retry_delay = 5s;
/// Moves start when a processor is this far, relatively, from the mean utilization.
constexpr double imbalance_threshold = 0.2;
constexpr size_t min_local_replay_processor_count = 3;
constexpr uint32_t max_warming_count_per_processor = 8;
/// A renderer is small if one of its lanes costs this many times more.
constexpr uint64_t small_renderer_ratio = 8;
/// Up to this utilization a replay finds an idle core.
constexpr double max_idle_utilization = 0.5;

/// Leases return to this merger's zone only up to this utilization, so that none moves back and forth.
constexpr double max_return_utilization = 0.4;
/// Idle processors lose nothing by a smaller imbalance than this factor.
constexpr double min_idle_imbalance_ratio = 1.75;
/// A first lease on an idle processor counts as this many, up to this utilization, so that a merger's
/// messages batch on few links.
constexpr uint64_t new_link_track_count = 5;
constexpr double max_new_link_utilization = 0.02;

/// What the processor will have reserved once the offers and moves in progress are complete.
LeaseUsage predict_usage(const ProcessorView& processor) {
  const LeaseUsage usage = processor.load->reserved + processor.offered;
  const LeaseUsage leaving = processor.load->leaving + processor.leaving;
  return usage - LeaseUsage{std::min(usage.microcores, leaving.microcores),
                            std::min(usage.track_count, leaving.track_count)};
}

double to_share(const ProcessorView& processor, uint64_t microcores) {
  return static_cast<double>(microcores) /
         static_cast<double>(std::max<uint64_t>(processor.entry.capacity_microcores, 1));
}

/// The share of time for which the cores will be busy. `added` is expected to exceed its declared cost by the
/// same factor as the present tracks, but a nearly idle processor measures mostly its fixed overhead.
double predict_busy_share(const ProcessorView& processor, LeaseUsage added = {}) {
  const double reserved = to_share(processor, predict_usage(processor).microcores);
  const double unreserved = to_share(processor, processor.load->unreserved_microcores);
  const double cost_factor = 1 + unreserved / std::max(reserved, max_idle_utilization);
  return reserved + unreserved + to_share(processor, added.microcores) * cost_factor;
}

bool would_saturate(const ProcessorView& processor, LeaseUsage added = {}) {
  return predict_busy_share(processor, added) >= saturation_utilization;
}

/// The weight of the measured load rises as it nears saturation. On an idle processor that load is mostly the
/// replays of earlier moves, so balancing it would cause further moves.
double compute_utilization(const ProcessorView& processor, LeaseUsage added = {}) {
  const LeaseUsage usage = predict_usage(processor) + added;
  const uint32_t max_track_count = processor.entry.max_item_count;
  return std::max({to_share(processor, usage.microcores),
                   (predict_busy_share(processor, added) - max_idle_utilization) / (1 - max_idle_utilization),
                   max_track_count == 0 ? 0.0 : static_cast<double>(usage.track_count) / max_track_count});
}

/// An estimate from the reported load; the processor may still refuse the offer. Measured utilization
/// excludes only duplicates, because any other track is better on a busy processor than on none.
bool has_capacity(const ProcessorView& processor, const PlacementRequest& request) {
  const ProcessorLoad& load = *processor.load;
  // A standby is of use only where its failover would fit.
  const Reservation reservation =
      request.reservation == Reservation::standby ? Reservation::failover : request.reservation;
  LeaseUsage usage = load.reserved + LeaseUsage{request.cost_microcores, 1};
  if (reservation == Reservation::failover) usage = usage - load.reclaimable;
  // The factor keeps channels with similar audiences from preempting each other in turn.
  if (reservation == Reservation::duplicate && request.viewer_count / 2 < load.min_duplicate_viewer_count) {
    usage = usage + load.duplicates;
  }
  if (reservation == Reservation::duplicate) usage.microcores += load.unreserved_microcores;
  const NodeEntry& entry = processor.entry;
  return usage.is_within(get_limit_microcores(reservation, entry.capacity_microcores), entry.max_item_count);
}

bool displaces_lane(const ProcessorView& processor, const PlacementRequest& request) {
  if (request.lane_microcores <= request.cost_microcores) return false;
  const uint64_t reserved_microcores = predict_usage(processor).microcores;
  return std::ranges::any_of(
      std::array{Reservation::planned, Reservation::failover}, [&](Reservation reservation) {
        const uint64_t limit = get_limit_microcores(reservation, processor.entry.capacity_microcores);
        const uint64_t free_microcores = limit - std::min(limit, reserved_microcores);
        return free_microcores % request.lane_microcores < request.cost_microcores;
      });
}

LeaseUsage get_added_usage(const ProcessorView& processor, const PlacementRequest& request) {
  const LeaseUsage added{request.cost_microcores, 1};
  return request.reservation == Reservation::duplicate
             ? added + processor.load->duplicates + processor.offered_duplicates
             : added;
}

/// The processor with the lowest score is preferred.
std::tuple<double, uint64_t, uint64_t> compute_score(const ProcessorView& processor,
                                                     const PlacementRequest& request, bool is_new_link) {
  const uint64_t hash = combine_keys(request.spreading_key, to_integer(processor.entry.id));
  if (request.reservation == Reservation::standby) return {0, 0, hash};
  const LeaseUsage added = get_added_usage(processor, request);
  // All mergers react to a failure at once and see the same least loaded processor, where their replays would
  // queue. Each therefore takes the processors with idle cores in turn.
  if (request.has_replay && predict_busy_share(processor, added) <= max_idle_utilization)
    return {0, processor.last_replay_number, hash};
  // Small renderers would all gather on the processor that has one lane fewer, and fill the space for it.
  if (request.cost_microcores * small_renderer_ratio < request.lane_microcores) return {1, 0, hash};
  const double utilization = compute_utilization(processor, added);
  if (!is_new_link || request.reservation != Reservation::planned) return {utilization, 0, 0};
  const double link_cost = to_share(processor, new_link_track_count * request.cost_microcores);
  return {utilization + std::min(link_cost, max_new_link_utilization), 0, 0};
}

bool is_idle_and_local(const ProcessorView& processor, const PlacementRequest& request) {
  return processor.is_in_own_zone && !processor.load->is_saturated && !displaces_lane(processor, request) &&
         compute_utilization(processor, get_added_usage(processor, request)) <= max_idle_utilization;
}

bool is_usable(const ProcessorView& processor) {
  return processor.is_up() && processor.load && !processor.is_draining();
}

bool is_lowest_priority(const ProcessorView& processor, Instant now) {
  return now < processor.penalty_end || (processor.load && processor.load->is_loading);
}

bool takes_part_in_moves(const ProcessorView& processor, Instant now) {
  return is_usable(processor) && !is_lowest_priority(processor, now) && !processor.entry.is_avoided &&
         now - processor.up_time >= min_uptime_for_moves;
}

bool accepts_returns(const ProcessorView& processor, Instant now, LeaseUsage added = {}) {
  return processor.is_in_window && processor.is_in_own_zone && !processor.load->is_saturated &&
         now - processor.up_time >= return_delay &&
         compute_utilization(processor, added) <= max_return_utilization;
}

bool contains(std::span<const NodeId> nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

/// True if a lease may move there although it could stay where it is.
bool accepts_optional_move(const ProcessorView& target, Instant now) {
  return !target.load->is_saturated && !target.entry.is_avoided &&
         now - target.up_time >= min_uptime_for_moves;
}

/// A processor of peer protocol 2 lists no cost classes, and evicts nothing.
bool supports_eviction(const ProcessorView& processor) {
  return processor.is_in_window && is_usable(processor) && processor.is_responsive() &&
         (!processor.load->cost_classes.empty() ||
          processor.load->reserved.track_count == processor.load->leaving.track_count);
}

/// The offers that the processor has not reported yet count as immovable.
PackedProcessor get_packing(const ProcessorView& processor, Reservation reservation) {
  const uint64_t limit = get_limit_microcores(reservation, processor.entry.capacity_microcores);
  PackedProcessor packing{
      ProcessorLimit::create(static_cast<int64_t>(limit - std::min(limit, processor.offered.microcores)),
                             processor.entry.max_item_count)};
  packing.limit.track_count -= processor.offered.track_count;
  for (const CostClass& item : processor.load->cost_classes)
    packing.tracks[item.cost_microcores] = item.track_count;
  return packing;
}

/// Returns the highest channel that `request` would preempt there, if the lowest ones go first.
std::optional<ChannelRank> find_highest_preempted_rank(const ProcessorView& processor,
                                                       const PlacementRequest& request) {
  std::vector<std::pair<ChannelRank, uint64_t>> leases;
  for (const CostClass& item : processor.load->cost_classes) {
    for (const ChannelRank& rank : item.last_ranks) leases.emplace_back(rank, item.cost_microcores);
  }
  std::ranges::sort(leases, std::greater());
  LeaseUsage usage = processor.load->reserved + processor.offered + LeaseUsage{request.cost_microcores, 1};
  const uint64_t limit = get_limit_microcores(Reservation::failover, processor.entry.capacity_microcores);
  for (const auto& [rank, cost_microcores] : leases) {
    usage = usage - LeaseUsage{cost_microcores, 1};
    if (usage.is_within(limit, processor.entry.max_item_count)) return rank;
  }
  return std::nullopt;
}

}  // namespace

ProcessorHandle ProcessorPlacement::find_processor(NodeId node) const {
  const auto found = processors_.find(node);
  return found == processors_.end() ? nullptr : found->second;
}

void ProcessorPlacement::penalize_processor(ProcessorView& processor, Instant now) {
  processor.penalty_end = now + penalty_duration;
}

void ProcessorPlacement::delay_return(ProcessorView& processor, Instant now) {
  processor.return_time = now + return_delay;
}

size_t ProcessorPlacement::count_local_processors() const {
  return std::ranges::count_if(processors_, [](const auto& item) {
    const ProcessorView& processor = *item.second;
    return processor.is_in_own_zone && processor.is_in_window && processor.is_responsive() &&
           is_usable(processor);
  });
}

bool ProcessorPlacement::has_failover_capacity() const {
  // Only large tracks run out of capacity in a window, and a merger has few of them on one processor.
  constexpr uint64_t min_spare_track_count = 3;
  if (last_cost_microcores_ == 0) return true;
  uint64_t spare_track_count = 0;
  for (const auto& [id, processor] : processors_) {
    if (!processor->is_in_window || !is_usable(*processor)) continue;
    const uint64_t limit = get_limit_microcores(Reservation::failover, processor->entry.capacity_microcores);
    spare_track_count +=
        (limit - std::min(limit, predict_usage(*processor).microcores)) / last_cost_microcores_;
  }
  return spare_track_count >= min_spare_track_count;
}

bool ProcessorPlacement::choose_vacated_processor(double rounding, Instant now) {
  // These get only half of the calls, so that they do not block the balancing.
  if (rounding >= 0.5) return false;
  const bool has_local_capacity = std::ranges::any_of(processors_, [&](const auto& item) {
    return takes_part_in_moves(*item.second, now) && accepts_returns(*item.second, now);
  });
  for (const auto& [id, processor] : processors_) {
    if (processor.use_count() == 1 || now < processor->return_time || !takes_part_in_moves(*processor, now) ||
        !(processor->is_inherited || (has_local_capacity && !processor->is_in_own_zone)))
      continue;
    processor->return_time = now + return_retry_delay;
    shedding_processor_ = processor.get();
    move_budget_ = 1;
    return true;
  }
  return false;
}

void ProcessorPlacement::update_move_budget(double sharing_merger_count, double rounding, Instant now) {
  shedding_processor_ = nullptr;
  move_budget_ = 0;
  is_vacating_ = choose_vacated_processor(rounding, now);
  if (is_vacating_) return;
  // While this zone's processors are idle, only they are compared.
  const bool is_zone_idle =
      count_local_processors() != 0 && std::ranges::none_of(processors_, [](const auto& item) {
        const ProcessorView& processor = *item.second;
        return processor.is_in_own_zone && is_usable(processor) &&
               (processor.load->is_saturated || compute_utilization(processor) > max_idle_utilization);
      });
  double sum = 0;
  double lowest = 1;
  double highest = 0;
  size_t count = 0;
  for (const auto& [id, processor] : processors_) {
    if (!takes_part_in_moves(*processor, now) ||
        (is_zone_idle && !processor->is_in_own_zone && !would_saturate(*processor)))
      continue;
    const double utilization = compute_utilization(*processor);
    sum += utilization;
    ++count;
    if (processor->is_in_window) lowest = std::min(lowest, utilization);
    const bool may_shed = now >= processor->return_time || utilization > max_idle_utilization;
    if (processor.use_count() > 1 && may_shed && utilization > highest) {
      highest = utilization;
      shedding_processor_ = processor.get();
    }
  }
  if (shedding_processor_ == nullptr) return;
  if (would_saturate(*shedding_processor_)) move_budget_ = rounding < 0.5 ? 1 : 0;
  if (highest <= max_return_utilization && highest < min_idle_imbalance_ratio * lowest) return;
  const double mean = sum / static_cast<double>(count);
  if (highest <= mean || (lowest >= mean * (1 - imbalance_threshold) &&
                          highest <= std::min(mean * (1 + imbalance_threshold), 1.0))) {
    return;
  }
  // All mergers see the same imbalance and would overcorrect together. Each therefore moves only a fraction
  // of its share of the leases, rounded at random.
  const double surplus_count =
      (highest - lowest) / (2 * highest) * shedding_processor_->load->reserved.track_count;
  move_budget_ =
      std::max(move_budget_, static_cast<uint32_t>(surplus_count / (4 * sharing_merger_count) + rounding));
}

ProcessorHandle ProcessorPlacement::find_best(const PlacementRequest& request, Instant now) const {
  const ProcessorHandle* best = nullptr;
  std::tuple<bool, bool, bool, bool, ptrdiff_t, bool, bool, bool, std::tuple<double, uint64_t, uint64_t>>
      best_rank;
  const size_t local_count = count_local_processors();
  // A standby has no traffic. Languages need several processors, and so do the replays of a failed one.
  const bool prefers_zone = request.reservation != Reservation::standby &&
                            (!request.is_language || local_count > 1) &&
                            (!request.has_replay || local_count >= min_local_replay_processor_count);
  for (const auto& [id, processor] : processors_) {
    const bool is_penalized = is_lowest_priority(*processor, now);
    if (!is_usable(*processor) ||
        ((is_penalized || !processor->is_responsive()) && !request.allows_suspect) ||
        contains(request.excluded, id) || !processor->is_in_window || !has_capacity(*processor, request)) {
      continue;
    }
    // A duplicate lease on an avoided processor would be ended immediately.
    if (request.reservation == Reservation::duplicate && processor->entry.is_avoided) continue;
    const bool is_remote = !prefers_zone || !is_idle_and_local(*processor, request);
    // Languages share processors to stay in the zone.
    const std::tuple rank(!processor->is_responsive(), is_penalized, processor->entry.is_avoided,
                          is_remote && request.is_language, std::ranges::count(request.avoided, id),
                          displaces_lane(*processor, request), processor->load->is_saturated, is_remote,
                          compute_score(*processor, request, !covers_pool_ && processor.use_count() == 1));
    if (best == nullptr || rank < best_rank) {
      best = &processor;
      best_rank = rank;
    }
  }
  return best == nullptr ? nullptr : *best;
}

ProcessorHandle ProcessorPlacement::count_offer(ProcessorHandle processor, const PlacementRequest& request) {
  if (request.reservation == Reservation::standby) return processor;
  LeaseUsage& offered =
      request.reservation == Reservation::duplicate ? processor->offered_duplicates : processor->offered;
  offered = offered + LeaseUsage{request.cost_microcores, 1};
  if (!is_preemptible(request.reservation))
    last_cost_microcores_ = std::max(request.cost_microcores, request.lane_microcores);
  if (request.has_replay) processor->last_replay_number = ++replay_count_;
  return processor;
}

ProcessorHandle ProcessorPlacement::choose_processor(const PlacementRequest& request, Instant now) {
  if (const ProcessorHandle best = find_best(request, now)) {
    if (!is_preemptible(request.reservation) && !best->is_in_own_zone && count_local_processors() != 0)
      delay_return(*best, now);
    return count_offer(best, request);
  }
  has_shortage_ |= !is_preemptible(request.reservation);
  return nullptr;
}

ProcessorHandle ProcessorPlacement::find_displacement_target(const PlacementRequest& request,
                                                             Instant now) const {
  std::vector<PackedProcessor> packing;
  ProcessorHandle best;
  std::tuple<bool, bool, int64_t, size_t> best_rank;
  for (const auto& [id, processor] : processors_) {
    if (!supports_eviction(*processor)) continue;
    packing.push_back(get_packing(*processor, Reservation::failover));
    if (contains(request.excluded, id) ||
        !get_packing(*processor, request.reservation).accepts_track(request.cost_microcores)) {
      continue;
    }
    const std::tuple rank(is_lowest_priority(*processor, now), processor->entry.is_avoided,
                          -packing.back().compute_free_microcores(), packing.size() - 1);
    if (best == nullptr || rank < best_rank) {
      best = processor;
      best_rank = rank;
    }
  }
  if (best == nullptr) return nullptr;
  return can_displace_tracks(std::move(packing), std::get<size_t>(best_rank), request.cost_microcores)
             ? best
             : nullptr;
}

ProcessorHandle ProcessorPlacement::choose_displacement_target(const PlacementRequest& request, Instant now) {
  const ProcessorHandle target = find_displacement_target(request, now);
  return target == nullptr ? nullptr : count_offer(target, request);
}

ProcessorHandle ProcessorPlacement::find_preemption_target(const PlacementRequest& request) const {
  if (!covers_pool_) return nullptr;
  ProcessorHandle best;
  ChannelRank best_rank = request.rank;
  for (const auto& [id, processor] : processors_) {
    if (!supports_eviction(*processor) || contains(request.excluded, id)) continue;
    if (const auto rank = find_highest_preempted_rank(*processor, request); rank && *rank > best_rank) {
      best = processor;
      best_rank = *rank;
    }
  }
  return best;
}

ProcessorHandle ProcessorPlacement::choose_preemption_target(const PlacementRequest& request) {
  const ProcessorHandle target = find_preemption_target(request);
  return target == nullptr ? nullptr : count_offer(target, request);
}

bool ProcessorPlacement::has_pending_changes() const {
  return std::ranges::any_of(processors_, [](const auto& item) {
    const ProcessorView& processor = *item.second;
    return supports_eviction(processor) &&
           (processor.offered.track_count != 0 || processor.load->leaving.track_count != 0 ||
            !processor.load->displaced.empty());
  });
}

ProcessorHandle ProcessorPlacement::choose_move_target(const ProcessorView& holder, PlacementRequest request,
                                                       Instant now) {
  request.allows_suspect = holder.is_draining();
  // Balancing leaves the headroom free.
  if (request.reservation == Reservation::optional_move) request.reservation = Reservation::planned;
  const ProcessorHandle target = find_best(request, now);
  if (target == nullptr || target.get() == &holder ||
      target->warming_count >= max_warming_count_per_processor) {
    return nullptr;
  }
  if (!holder.is_draining()) {
    // The margin of one more track keeps a lease from moving back and forth.
    const bool improves_balance =
        holder.load &&
        compute_utilization(*target, {2 * request.cost_microcores, 2}) <= compute_utilization(holder);
    // Only the move of a lane can end the saturation. That of a renderer would free too little, and use up
    // the capacity that a lane needs for its move.
    const bool ends_saturation = request.cost_microcores >= request.lane_microcores && holder.load &&
                                 would_saturate(holder) &&
                                 !would_saturate(*target, {request.cost_microcores, 1});
    const bool is_vacated = is_vacating_ && &holder == shedding_processor_;
    const bool returns_to_zone =
        is_vacated && !holder.is_in_own_zone && accepts_returns(*target, now, {request.cost_microcores, 1});
    // Sharing a processor with another language costs less than one that stutters.
    const bool joins_sibling = std::ranges::count(request.avoided, target->entry.id) >
                                   std::ranges::count(request.avoided, holder.entry.id) &&
                               !holder.entry.is_avoided && !(returns_to_zone && count_local_processors() > 1);
    const bool is_needed = is_vacated ? holder.is_inherited || returns_to_zone
                                      : holder.entry.is_avoided || improves_balance || ends_saturation;
    if (joins_sibling || displaces_lane(*target, request) || !accepts_optional_move(*target, now) ||
        !is_needed) {
      return nullptr;
    }
    if (is_vacated) processors_.at(holder.entry.id)->return_time = now;
    if (!holder.entry.is_avoided) --move_budget_;
    ++(holder.entry.is_avoided ? move_counters_.avoidance_count
       : is_vacated            ? move_counters_.locality_count
                               : move_counters_.balance_count);
  }
  return count_offer(target, request);
}

ProcessorHandle ProcessorPlacement::choose_backlog_move_target(const ProcessorView& holder,
                                                               PlacementRequest request, Duration claim_delay,
                                                               Instant now) {
  request.allows_suspect = false;
  const ProcessorHandle target = find_best(request, now);
  if (target == nullptr || !holder.load || !accepts_optional_move(*target, now)) return nullptr;
  if (now - target->last_saturation_time < claim_delay) return nullptr;
  // The target may become as full as the holder is. In a full pool the free capacity thus passes from node to
  // node, and each drains its backlog in turn.
  const bool is_less_loaded =
      predict_busy_share(*target, {request.cost_microcores / 2}) < predict_busy_share(holder);
  return is_less_loaded ? count_offer(target, request) : nullptr;
}

bool ProcessorPlacement::is_exhaustion_certain(Instant now, Duration connect_timeout) const {
  return covers_pool_ && std::ranges::none_of(processors_, [&](const auto& item) {
           const ProcessorView& processor = *item.second;
           if (processor.health == ProcessorHealth::disconnected)
             return now - processor.dial_time < connect_timeout;
           return !processor.is_up() || !processor.load;
         });
}

}  // namespace tracksplit

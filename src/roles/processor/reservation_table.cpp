#include "roles/processor/reservation_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "channel/lease/packing_model.h"

namespace tracksplit {
namespace {

/// Per cost class. It bounds the size of a load report, and what one offer is expected to preempt.
constexpr size_t max_reported_rank_count = 8;

LeaseUsage get_usage(const ReserveLease& request) { return {request.cost_microcores, 1}; }

}  // namespace

ReservationTable::Outcome ReservationTable::reserve(const ReserveLease& request, Eviction eviction) {
  // A running track keeps its reservation even if its higher cost does not fit, because it does that work
  // anyway. Mergers then see the load and move tracks away.
  const bool is_irrevocable = !is_preemptible(request.reservation) && is_track_running(request);
  release(request.lease);
  LeaseUsage& total = get_total(request.reservation);
  Outcome outcome;
  if (!is_irrevocable) outcome.refusal = check_capacity(request, total);
  if (outcome.refusal) {
    LeaseUsage remaining = total;
    for (const ReserveLease* other : list_preemptible(request, eviction)) {
      outcome.preempted.push_back(other->lease);
      remaining = remaining - get_usage(*other);
      outcome.refusal = check_capacity(request, remaining);
      if (!outcome.refusal) break;
    }
    if (outcome.refusal && eviction == Eviction::smaller_tracks) {
      LeaseUsage costlier;
      for (const ReserveLease* other : list_staying()) {
        if (other->cost_microcores >= request.cost_microcores) costlier = costlier + get_usage(*other);
      }
      outcome.refusal = check_capacity(request, costlier);
    }
    if (outcome.refusal) return {.refusal = std::move(outcome.refusal)};
    if (eviction == Eviction::lower_channels) spare_leases(request, remaining, outcome.preempted);
  }
  for (const LeaseKey& key : outcome.preempted) release(key);
  reservations_.emplace(request.lease, request);
  total = total + get_usage(request);
  return outcome;
}

void ReservationTable::spare_leases(const ReserveLease& request, LeaseUsage remaining,
                                    std::vector<LeaseKey>& preempted) const {
  for (auto key = preempted.end(); key != preempted.begin();) {
    const LeaseUsage usage = remaining + get_usage(reservations_.at(*--key));
    if (check_capacity(request, usage)) continue;
    remaining = usage;
    key = preempted.erase(key);
  }
}

bool ReservationTable::is_track_running(const ReserveLease& request) const {
  const LeaseKey& key = request.lease;
  for (auto entry = reservations_.lower_bound({key.channel, key.track});
       entry != reservations_.end() && entry->first.channel == key.channel && entry->first.track == key.track;
       ++entry) {
    if (is_preemptible(entry->second.reservation)) continue;
    if (entry->first == key || (request.reservation == Reservation::failover && entry->second.is_leaving))
      return true;
  }
  return false;
}

std::vector<const ReserveLease*> ReservationTable::list_staying() const {
  std::vector<const ReserveLease*> leases;
  for (const auto& [key, lease] : reservations_) {
    if (!is_preemptible(lease.reservation) && !lease.is_leaving) leases.push_back(&lease);
  }
  std::ranges::stable_sort(leases, std::greater(), [](const ReserveLease* lease) {
    return std::tie(lease->cost_microcores, lease->rank);
  });
  return leases;
}

void ReservationTable::release(const LeaseKey& key) {
  const auto entry = reservations_.extract(key);
  if (entry.empty()) return;
  LeaseUsage& total = get_total(entry.mapped().reservation);
  total = total - get_usage(entry.mapped());
}

std::optional<std::string> ReservationTable::check_capacity(const ReserveLease& request,
                                                            LeaseUsage usage) const {
  if (max_track_count_ != 0 && usage.track_count >= max_track_count_) {
    return fmt::format("track_count has reached max_track_count={}", max_track_count_);
  }
  const uint64_t limit = get_limit_microcores(request.reservation, capacity_microcores_);
  const uint64_t cost = request.cost_microcores;
  if (request.reservation == Reservation::standby || (cost <= limit && usage.microcores <= limit - cost)) {
    return std::nullopt;
  }
  return fmt::format("cost_microcores={} with reserved_microcores={} exceeds limit_microcores={}", cost,
                     usage.microcores, limit);
}

std::vector<const ReserveLease*> ReservationTable::list_preemptible(const ReserveLease& request,
                                                                    Eviction eviction) const {
  std::vector<const ReserveLease*> leases;
  if (request.reservation == Reservation::standby) return leases;
  for (const auto& [key, other] : reservations_) {
    if (other.reservation == Reservation::duplicate &&
        (request.reservation != Reservation::duplicate || other.viewer_count < request.viewer_count)) {
      leases.push_back(&other);
    }
  }
  std::ranges::stable_sort(leases, {}, &ReserveLease::viewer_count);
  if (request.reservation != Reservation::failover) return leases;
  // The leases of a failed merger can be preempted too, because its channels' new leaders need that capacity.
  for (const auto& [key, other] : reservations_) {
    if (is_reclaimable(other)) leases.push_back(&other);
  }
  if (eviction != Eviction::lower_channels) return leases;
  const auto first_lower_index = std::ssize(leases);
  for (const ReserveLease* other : list_staying()) {
    if (other->rank > request.rank && !is_reclaimable(*other)) leases.push_back(other);
  }
  std::ranges::stable_sort(leases.begin() + first_lower_index, leases.end(), std::greater(),
                           &ReserveLease::rank);
  return leases;
}

bool ReservationTable::is_reclaimable(const ReserveLease& lease) const {
  return lease.reservation == Reservation::optional_move ||
         (!is_preemptible(lease.reservation) && is_orphan_(lease.lease));
}

ProcessorLoad ReservationTable::compute_load() const {
  ProcessorLoad load;
  for (const auto& [key, lease] : reservations_) {
    if (lease.is_leaving) load.leaving = load.leaving + get_usage(lease);
    if (lease.reservation == Reservation::duplicate) {
      if (load.duplicates.track_count == 0 || lease.viewer_count < load.min_duplicate_viewer_count) {
        load.min_duplicate_viewer_count = lease.viewer_count;
      }
      load.duplicates = load.duplicates + get_usage(lease);
    } else if (is_reclaimable(lease)) {
      load.reclaimable = load.reclaimable + get_usage(lease);
    }
  }
  load.reserved = usage_ - load.duplicates;
  ProcessorLimit remaining = ProcessorLimit::create(
      static_cast<int64_t>(get_limit_microcores(Reservation::failover, capacity_microcores_)),
      max_track_count_);
  const auto check_displacement = [&](const ReserveLease& lease) {
    if (remaining.take_tracks(lease.cost_microcores, 1) == 0) load.displaced.push_back(lease.lease);
  };
  for (const ReserveLease* lease : list_staying()) {
    if (load.cost_classes.empty() || load.cost_classes.back().cost_microcores != lease->cost_microcores)
      load.cost_classes.push_back({lease->cost_microcores});
    CostClass& cost_class = load.cost_classes.back();
    ++cost_class.track_count;
    if (cost_class.last_ranks.size() < max_reported_rank_count) cost_class.last_ranks.push_back(lease->rank);
    check_displacement(*lease);
  }
  for (const auto& [key, lease] : reservations_) {
    if (lease.is_leaving && !lease.is_handing_over) check_displacement(lease);
  }
  return load;
}

}  // namespace tracksplit

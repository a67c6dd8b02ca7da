#include "roles/processor/reservation_table.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {
namespace {

LeaseUsage get_usage(const ReserveLease& request) { return {request.cost_microcores, 1}; }

}  // namespace

ReservationTable::Outcome ReservationTable::reserve(const ReserveLease& request) {
  // A running track keeps its reservation even if its higher cost does not fit, because it does that work
  // anyway. Mergers then see the load and move tracks away.
  const bool is_irrevocable = !is_preemptible(request.reservation) && is_track_running(request);
  release(request.lease);
  LeaseUsage& total = get_total(request.reservation);
  Outcome outcome;
  if (!is_irrevocable) outcome.refusal = check_capacity(request, total);
  if (outcome.refusal) {
    LeaseUsage remaining = total;
    for (const ReserveLease* other : list_preemptible(request)) {
      outcome.preempted.push_back(other->lease);
      remaining = remaining - get_usage(*other);
      outcome.refusal = check_capacity(request, remaining);
      if (!outcome.refusal) break;
    }
    if (outcome.refusal) return {.refusal = std::move(outcome.refusal)};
  }
  for (const LeaseKey& key : outcome.preempted) release(key);
  reservations_.emplace(request.lease, request);
  total = total + get_usage(request);
  return outcome;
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

std::vector<const ReserveLease*> ReservationTable::list_preemptible(const ReserveLease& request) const {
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
  return load;
}

}  // namespace tracksplit

#pragma once

#include <functional>
#include <map>

#include "protocol/peer/lease_messages.h"

namespace tracksplit {

/// Divides one processor's capacity among its leases. It performs no I/O.
class ReservationTable {
 public:
  /// Tells whether a lease's leader is silent or gone.
  using OrphanPredicate = std::function<bool(const LeaseKey&)>;

  /// A `max_track_count` of zero is unlimited. It applies to the standbys and to the other leases separately.
  ReservationTable(uint64_t capacity_microcores, uint32_t max_track_count, OrphanPredicate is_orphan)
      : capacity_microcores_(capacity_microcores),
        max_track_count_(max_track_count),
        is_orphan_(std::move(is_orphan)) {}

  struct Outcome {
    /// Empty if the request was granted. Otherwise its lease has no reservation any more.
    std::optional<std::string> refusal;
    /// These leases have lost their reservations, and must end.
    std::vector<LeaseKey> preempted;
  };

  /// Adds or replaces the reservation of a lease.
  Outcome reserve(const ReserveLease& request, Eviction eviction = Eviction::none);
  void release(const LeaseKey& key);

  Reservation get_reservation(const LeaseKey& key) const { return reservations_.at(key).reservation; }
  ProcessorLoad compute_load() const;

 private:
  std::optional<std::string> check_capacity(const ReserveLease& request, LeaseUsage usage) const;
  /// True if a failover, and only that, may preempt `lease`.
  bool is_reclaimable(const ReserveLease& lease) const;
  /// Returns the leases that `request` may preempt, in that order.
  std::vector<const ReserveLease*> list_preemptible(const ReserveLease& request, Eviction eviction) const;
  /// Removes the leases from `preempted` that still fit beside `request` and `remaining`, the last one first.
  void spare_leases(const ReserveLease& request, LeaseUsage remaining,
                    std::vector<LeaseKey>& preempted) const;
  /// True if the track already runs here, under this lease or under one that `request` takes over from.
  bool is_track_running(const ReserveLease& request) const;
  /// Returns the planned and failover reservations that are not leaving: the highest cost first, and then the
  /// lowest channel.
  std::vector<const ReserveLease*> list_staying() const;
  LeaseUsage& get_total(Reservation reservation) {
    return reservation == Reservation::standby ? standby_usage_ : usage_;
  }

  const uint64_t capacity_microcores_;
  const uint32_t max_track_count_;
  const OrphanPredicate is_orphan_;
  std::map<LeaseKey, ReserveLease> reservations_;
  LeaseUsage usage_;
  LeaseUsage standby_usage_;
};

}  // namespace tracksplit

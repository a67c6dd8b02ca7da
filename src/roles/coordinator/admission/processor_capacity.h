#pragma once

#include <map>

#include "base/core/channel_config.h"
#include "channel/lease/packing_model.h"
#include "protocol/peer/lease_messages.h"

namespace tracksplit {

/// The failure that each processor pool must absorb is the largest of these.
struct HeadroomPolicy {
  uint32_t spare_node_count = 1;
  uint32_t spare_zone_count = 0;
  /// A share of the pool, from 0 to below 1. About this much is missing at any time if each node is replaced
  /// once an hour, and that takes a minute.
  double fraction = 0.02;
  /// Admission plans no processor fuller, even after that failure. The rest, up to
  /// failover_utilization_limit, allows for placement that is less even than planned.
  double max_node_utilization = 0.98;
};

/// The tracks of one pool.
struct PoolUsage {
  /// Adds `count` such tracks, or releases them if it is negative.
  void count_track(const TrackConfig& track, int64_t count);

  int64_t microcores = 0;
  int64_t track_count = 0;
  TrackCounts track_counts_by_cost;
};

struct PoolNode {
  int64_t capacity_microcores = 0;
  /// NodeLoad::unreserved_microcores.
  int64_t unreserved_microcores = 0;
  /// Zero is unlimited.
  int64_t max_track_count = 0;
  std::string zone;
};

/// Decides which tracks a pool of processors can carry, now and after a failure. It performs no I/O.
class ProcessorCapacity {
 public:
  struct Shortage {
    const char* resource = "CPU";
    std::string detail;
  };

  ProcessorCapacity(std::vector<PoolNode> nodes, const HeadroomPolicy& policy);

  size_t get_node_count() const { return nodes_.size(); }
  /// What admission may reserve.
  int64_t get_usable_microcores() const { return usable_microcores_; }
  /// Empty if some node has no track limit.
  std::optional<int64_t> get_usable_track_count() const { return usable_track_count_; }

  std::optional<Shortage> find_shortage(const PoolUsage& usage) const;
  /// Returns how many channels with the video tracks of `config` fit beside `usage`, or zero if fewer than
  /// `min_count` do.
  int64_t count_channels(const ChannelConfig& config, const PoolUsage& usage, int64_t min_count) const;

 private:
  struct Sum {
    int64_t total = 0;
    /// The part that the worst failure within the policy takes.
    int64_t lost = 0;
    int64_t max_per_node = 0;
  };

  template <class GetAmount>
  Sum sum_nodes(GetAmount get_amount) const;
  /// `reservation` is `planned` for the whole pool, or `failover` for what the worst failure leaves of it.
  std::optional<uint64_t> find_unplaceable_cost(const PoolUsage& usage, Reservation reservation) const;

  std::vector<PoolNode> nodes_;
  HeadroomPolicy policy_;
  int64_t usable_microcores_ = 0;
  std::optional<int64_t> usable_track_count_;
  std::map<Reservation, ProcessorLimit> max_limits_;
  /// Choosing lanes asks for the same measures hundreds of times, and each takes a pass over the nodes.
  mutable std::map<std::pair<Reservation, PackingMeasure>, PoolSpace> space_cache_;
};

/// Returns a result of expand_request with the lanes that fit the most such channels into the space that
/// `usage` leaves in `video_pool`.
ChannelConfig choose_lanes(const ChannelConfig& config, const ProcessorCapacity& video_pool,
                           const PoolUsage& usage);

}  // namespace tracksplit

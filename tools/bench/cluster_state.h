#pragma once

#include <atomic>
#include <mutex>

#include "bench/channel_service.h"
#include "bench/run_plan.h"

namespace tracksplit::bench {

enum class ChannelPhase : uint8_t { pending, live, ended };

enum class NodeEffect : uint8_t {
  /// The node can carry no channel.
  unavailable,
  /// The node has less capacity, or is draining.
  degraded,
  added,
};

/// What a fault does to one node for a time.
struct NodeChange {
  std::string name;
  Role role = Role::coordinator;
  NodeEffect effect = NodeEffect::unavailable;
  Duration start{};
  Duration end = unbounded_time;
  /// Into RunPlan::faults.
  size_t fault_index = 0;
};

/// Whether that many nodes can carry a channel. It needs no processor, because its tracks can fall back.
constexpr bool can_carry_channel(int64_t ingest_count, int64_t merger_count, int64_t edge_count) {
  return ingest_count >= 1 && merger_count >= 2 && edge_count >= 1;
}

/// What the load threads know about the cluster as a whole. Thread-safe.
class ClusterState {
 public:
  /// Without `has_fault_records`, faults are injected externally and are unknown here, so none permits a raw
  /// track.
  ClusterState(const RunPlan& plan, bool has_fault_records);

  ChannelPhase get_phase(uint32_t channel_index) const;
  void record_admission(uint32_t channel_index, Duration now) {
    channels_[channel_index].admission_time = now;
  }
  void record_end(uint32_t channel_index, Duration now) { channels_[channel_index].end_time = now; }
  /// Empty also for a channel that another shard publishes.
  std::optional<Duration> get_admission_time(uint32_t channel_index) const;
  /// When the publisher stops sending: as planned, or earlier if the cluster has ended the channel.
  Duration get_last_send_time(const ChannelModel& channel) const;
  /// Returns the time within `interval` during which the publisher was sending.
  Duration get_sending_time(const ChannelModel& channel, TimeInterval interval) const;

  std::string get_ingest_address(uint32_t channel_index) const;
  void set_ingest_address(uint32_t channel_index, const std::string& address);

  /// Calls `update` with the channel's record while no other thread can access it.
  template <class Update>
  void update_service(uint32_t channel_index, Update update) {
    const std::lock_guard lock(mutex_);
    update(services_[channel_index]);
  }
  /// Of the admitted channels.
  std::vector<ChannelService> list_services() const;

  void add_node_change(NodeChange change);
  void end_node_changes(size_t fault_index, Duration now);
  /// A degraded node, such as a draining one, is unavailable once its process has exited.
  void record_node_exit(const std::string& name, Duration now);

  /// Starts or ends a shortage: a time in which too few nodes are left to carry a channel. Node changes do
  /// this by themselves.
  void set_shortage(bool is_short, Duration time);
  /// Disjoint and in order. Each includes the time in which the node that ends it starts.
  std::vector<TimeInterval> get_shortages() const;

  /// Whether the healthy processors of `pool` could carry all of its tracks from `start` to `end`.
  bool has_capacity(Source pool, Duration start, Duration end) const;
  /// Whether at most one of several edges is impaired, so that the others must have room for its viewers.
  bool has_edge_reserve(TimeInterval interval) const;
  /// Whether the cluster has grounds to suspend or end the admitted `channel` at `now`.
  bool may_end_channel(const ChannelModel& channel, Duration now) const;
  /// Whether a merger failed before the cluster could repair the failure of another.
  bool may_lose_majority() const;

 private:
  struct ChannelTimes {
    std::atomic<Duration> admission_time{unbounded_time};
    std::atomic<Duration> end_time{unbounded_time};
  };

  /// Counts the nodes of `role` that existed throughout `interval` without an effect up to `max_effect`.
  int64_t count_nodes(Role role, TimeInterval interval, NodeEffect max_effect) const;
  void update_shortage(Duration now);

  const RunPlan& plan_;
  bool has_fault_records_;
  std::vector<ChannelTimes> channels_;
  mutable std::recursive_mutex mutex_;
  /// Empty for a channel that was never admitted.
  std::vector<std::string> ingest_addresses_;
  std::vector<ChannelService> services_;
  std::vector<NodeChange> node_changes_;
  std::vector<TimeInterval> shortages_;
};

}  // namespace tracksplit::bench

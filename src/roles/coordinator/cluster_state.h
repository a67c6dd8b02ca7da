#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>

#include "adapters/directory/directory_view.h"
#include "adapters/directory/zone_layout.h"
#include "protocol/peer/activity_messages.h"
#include "protocol/stored/cluster_event.h"
#include "roles/coordinator/admission/network_capacity.h"
#include "roles/coordinator/channel_index.h"
#include "roles/coordinator/cluster_policy.h"
#include "roles/coordinator/metadata/intent_store.h"
#include "roles/coordinator/nodes/load_signal.h"
#include "roles/coordinator/nodes/stutter_history.h"

namespace tracksplit {

/// What one replica of a channel needs of its merger.
struct ReplicaDemand {
  int64_t kbps = 0;
  int64_t disk_bytes = 0;
  /// Bandwidth and record rate in one figure, for balancing.
  int64_t weight = 0;
  /// The entries of its delay, which a replica keeps in memory.
  int64_t delay_bytes = 0;
};

ReplicaDemand compute_replica_demand(const ChannelConfig& config);

struct MergerUsage {
  /// Retiring replicas count for capacity, but not for `demand.weight`.
  int64_t replica_count = 0;
  int64_t starting_count = 0;
  int64_t live_count = 0;
  ReplicaDemand demand;
  /// The part of `demand.kbps` that flows only while another follower is late or away.
  int64_t standby_kbps = 0;
  int64_t leader_count = 0;
  int64_t leader_weight = 0;
  /// Of the channels in which it is the first follower, which gets the payloads.
  int64_t follower_weight = 0;
  /// The number of channels that it shares with each other merger.
  std::map<NodeId, int64_t> replica_peers;
  /// Of the channels that it leads, how many have each first follower.
  std::map<NodeId, int64_t> successor_counts;

  /// What counts against NodeEntry::max_kbps. Slow disks are often slow together, so for them standbys count
  /// in full.
  int64_t get_reserved_kbps() const { return demand.kbps - standby_kbps / 2; }
};

/// What the active coordinator knows of a node beyond its entry. It is not stored.
struct NodeStatus {
  bool is_connected = false;
  /// The node is connected, but has missed its last heartbeats.
  bool is_suspected = false;
  Instant connect_time;
  Instant disconnect_time;
  /// While it is disconnected, its replicas move from this time on.
  Instant repair_time;
  /// Mergers: why leaderships and replicas must move elsewhere although it runs, or null.
  const char* ineligibility_reason = nullptr;
  /// Channels have left this merger because of a recent overload, so it looks more idle than it is.
  bool was_evacuated = false;
  /// The load that an overloaded merger may keep until `weight_limit_end_time`.
  int64_t weight_limit = 0;
  Instant weight_limit_end_time;
  /// When it last registered after it had been down.
  std::optional<Instant> return_time;
  /// From the node's latest RegisterNode.
  std::optional<Duration> start_time;
  NodeLoad load;
  /// When `load` arrived, and the latest report with a `sync_delay` of at least slow_sync_delay.
  Instant report_time = Instant::min();
  Instant slow_sync_time = Instant::min();
  /// Since then, has_slow_disk has held without interruption, if it holds now.
  Instant first_slow_sync_time = Instant::min();
  LoadSignal signal;
  /// Mergers: empty until one has reported on its current connection.
  std::optional<StorageActivity> storage;
  /// Mergers: the running mergers to which it has no working link in some direction; see connectivity.h.
  std::set<NodeId> unreachable_mergers;
  /// This merger, rather than its peers, is the likely cause of that.
  bool is_partitioned = false;
  /// When it was last disconnected or suspected, and when a start on it last timed out.
  Instant unresponsive_time;
  Instant failed_start_time = Instant::min();
  MergerUsage usage;
  StutterHistory stutter;
};

/// What the active coordinator knows of a channel beyond its entry. It is not stored.
struct ChannelStatus {
  /// The sender and the content of the latest report.
  NodeId leader = NodeId::none;
  Term term{};
  uint32_t settled_placement_version = 0;
  size_t complete_voter_count = 0;
  NodeId lagging_voter = NodeId::none;
  Instant lagging_since;
  std::vector<NodeId> backfilling_voters;
  /// A leader has committed the replicas as its voters. A change of their order does not clear this.
  bool are_voters_settled = false;
  Instant state_time;
  /// For how long since its end viewers could not read all of the output. The retention does not count it.
  Duration unavailable_time{};
  Instant placement_time;
  /// Until then, a leader other than the preferred one is expected to hand over.
  Instant handover_deadline;
  /// Of its configuration; zero without one.
  ReplicaDemand demand;
};

/// A vote and the first commit take up to three syncs. With these, a takeover is faster than a failover.
inline constexpr Duration slow_sync_delay = 200ms;

inline constexpr std::array channel_state_names{"starting", "live", "stopping", "ended"};

/// The text of each event names its subject, and continues with `predicate`.
ClusterEvent make_channel_event(const char* type, const ChannelEntry& channel, std::string_view predicate,
                                std::string_view reason = "");
ClusterEvent make_node_event(const char* type, const NodeEntry& node, std::string_view predicate);

/// What one commit changes.
struct CommitChanges {
  /// Its blocks follow from `intents`.
  DirectoryUpdate directory;
  IntentChanges intents;
  /// Those of DirectoryUpdate::removed_channels whose logs must stay; see ClusterState::forget_channel.
  std::set<ChannelId> forgotten_channels;
  /// Of `intents`.
  std::vector<StoreWrite> intent_writes;
};

/// The directory as the active coordinator intends it, including changes that are not committed yet, and the
/// reservations that follow from it. Every change goes through here, so the two cannot diverge.
class ClusterState {
 public:
  ClusterState(ClusterPolicy policy, DirectoryUpdate committed_snapshot, IntentStore intents = {});

  ClusterState(const ClusterState&) = delete;
  ClusterState& operator=(const ClusterState&) = delete;

  /// The clock for the active coordinator's decisions. It starts at zero with the election, and does not
  /// advance while the coordinator cannot commit, so its own outage causes no timeout of a node or a channel.
  Instant now() const { return now_; }
  void advance_time(Duration duration) { now_ += duration; }

  /// For ids and timestamps. It may step in either direction.
  Duration get_unix_time() const { return unix_clock ? std::max(unix_clock(), 0us) : 0us; }

  const ClusterPolicy& get_policy() const { return policy_; }
  /// Applies to the broadcasts that start from now on.
  void set_pipelines(std::vector<PipelineConfig> pipelines) { policy_.pipelines = std::move(pipelines); }
  const DirectoryView& get_view() const { return view_; }
  const ChannelIndex& get_index() const { return index_; }
  IntentStore& get_intents() { return intents_; }
  const IntentStore& get_intents() const { return intents_; }
  const PoolUsage& get_pool_usage(Source pool) const { return pools_[pool]; }
  /// The node or channel must be in the view.
  NodeStatus& get_status(NodeId node) { return node_statuses_.at(node); }
  const NodeStatus& get_status(NodeId node) const { return node_statuses_.at(node); }
  ChannelStatus& get_status(ChannelId channel) { return channel_statuses_.at(channel); }
  const ChannelStatus& get_status(ChannelId channel) const { return channel_statuses_.at(channel); }

  /// The node is connected, and neither draining nor lost.
  bool is_available(NodeId node) const;
  /// The merger is available, and has no ineligibility_reason.
  bool is_eligible(NodeId merger) const {
    return is_available(merger) && get_status(merger).ineligibility_reason == nullptr;
  }
  /// The channels that cause the load of `node`; for a processor, those of its whole pool.
  int64_t count_channels(const NodeEntry& node) const;
  /// Returns how many channels `node` can get before it has measured those that it has.
  int64_t count_allowed_starts(const NodeEntry& node) const;
  /// `node`, if it is in the view, is about to receive the units of one more channel.
  void count_start(NodeId node);
  /// The node suspends channels, or its overload has lasted. Only then does load refuse a channel.
  bool is_overloaded(NodeId node) const;
  /// A report has only the fastest sync of its interval, so one good report does not clear a slow disk.
  bool has_slow_disk(NodeId merger) const {
    return now_ < get_status(merger).slow_sync_time + 4 * load_report_interval;
  }
  /// Messages queue in the network of `node`, by its last two reports.
  bool has_busy_network(NodeId node) const {
    return get_status(node).signal.get_network().get_confirmed_level() >= LoadLevel::high;
  }
  /// They do by its last report, or did at some time in the last 10 s.
  bool had_busy_network(NodeId node) const {
    return get_status(node).signal.get_network().was_recently_high();
  }
  bool is_avoided(NodeId id) const {
    const NodeEntry* node = view_.find_node(id);
    return node != nullptr && node->is_avoided;
  }
  /// Returns the state of `node`, which counts as lost if it has no entry.
  NodeState get_node_state(NodeId node) const;

  /// Increases whenever the entry of a node is added, changed or removed.
  uint64_t get_node_change_count() const { return node_change_count_; }
  const ZoneLayout& get_layout() const;
  void put_node(const NodeEntry& node);
  void set_node_state(NodeId id, NodeState state);
  /// A merger must hold no replica.
  void remove_node(NodeId id);

  ChannelId add_channel(const ChannelConfig& config, std::vector<NodeId> replicas);
  /// For the fields that have no method of their own.
  void put_channel(ChannelEntry channel);
  /// Returns an id that no channel or generation has.
  ChannelId allocate_channel_id();
  void set_channel_state(ChannelId id, ChannelState state);
  /// Also increases the placement version.
  void set_placement(ChannelId id, std::vector<NodeId> replicas, std::vector<NodeId> retiring);
  void remove_channel(ChannelId id);
  /// Removes the entry of a channel that may live on elsewhere. Its logs stay, and its id becomes unknown.
  void forget_channel(ChannelId id);
  /// Stores an entry from a merger's copy with the revision that it has.
  void adopt_channel(ChannelEntry channel);
  /// Writes a new record, even if `block` is in that state already.
  void set_blocked(const AccessBlock& block, bool is_blocked);
  /// Adopts a trusted copy if it is newer than the record of its key.
  void adopt_record(const IntentRecord& record);

  /// Call it at the election. The store may be a backup, so the ids continue above those that it may lack.
  void skip_channel_ids(uint64_t random);
  /// Makes every later channel id exceed `id`.
  void reserve_channel_id(ChannelId id);
  bool is_issued_in_tenure(ChannelId id) const { return id >= first_channel_id_; }
  /// Lets ingests and edges take the unknown ids for removed, once their mergers have had the lost timeout.
  void expire_unknown_ids();

  uint16_t get_cluster_version() const { return cluster_version_; }
  /// Raises it to the lowest protocol version among `own_version` and the nodes that are not lost.
  void raise_cluster_version(uint16_t own_version = peer_protocol_version);

  bool has_changes() const {
    return !changed_nodes_.empty() || !changed_channels_.empty() || intents_.has_changes() ||
           next_channel_id_ != taken_next_channel_id_ || cluster_version_ != taken_cluster_version_ ||
           unknown_ids_ != taken_unknown_ids_;
  }
  /// Returns a delta of `version` with at most `max_entry_count` changed nodes and channels. Its channels
  /// take at most `max_size` bytes, unless there is only one. Any prefix of these deltas gives a valid
  /// directory.
  CommitChanges take_changes(ViewVersion version, size_t max_entry_count, size_t max_size);

  /// Logs `event`, and passes it to `on_event`.
  void record_event(ClusterEvent event) const;
  void record_event(std::string text) const {
    record_event(ClusterEvent{.type = event_types::cluster_notice, .text = std::move(text)});
  }
  std::function<void(ClusterEvent)> on_event;
  std::function<Duration()> unix_clock;

  /// After an election, a node that was up has neither registered nor used up its grace period.
  bool is_awaiting_nodes = false;
  NetworkCapacity network;
  /// See ChannelEntry::revision.
  uint64_t min_revision = 0;

 private:
  /// The reservations of an earlier entry must have been released.
  void store_channel(ChannelEntry channel);
  void add_unknown_ids(ChannelIdRange range);
  /// Returns how many channels of the cluster's mean demand `node` carries unless it is throttled.
  int64_t count_nominal_channels(const NodeEntry& node) const;
  /// Adds (`sign` 1) or releases (`sign` -1) the reservations of `channel`.
  void update_usage(const ChannelEntry& channel, int sign);
  /// Records the start or the end of the broadcast, if the new state of `channel` is one.
  void announce_state(const ChannelEntry& channel) const;

  ClusterPolicy policy_;
  Instant now_;
  DirectoryView view_;
  ChannelIndex index_{view_};
  IntentStore intents_;
  ChannelId next_channel_id_;
  ChannelId taken_next_channel_id_;
  ChannelId first_channel_id_ = next_channel_id_;
  std::vector<ChannelIdRange> unknown_ids_;
  std::vector<ChannelIdRange> taken_unknown_ids_ = unknown_ids_;
  Instant unknown_ids_time_;
  uint16_t cluster_version_;
  uint16_t taken_cluster_version_ = cluster_version_;
  std::set<NodeId> changed_nodes_;
  uint64_t node_change_count_ = 0;
  /// Empty from a change of a node until the next use.
  mutable std::optional<ZoneLayout> layout_;
  std::set<ChannelId> changed_channels_;
  std::set<ChannelId> forgotten_channels_;
  // Never iterated, so that a simulation replays exactly.
  absl::node_hash_map<NodeId, NodeStatus> node_statuses_;
  absl::node_hash_map<ChannelId, ChannelStatus> channel_statuses_;
  PerSource<PoolUsage> pools_;
  /// Of one replica of each starting or live channel.
  ReplicaDemand running_demand_;
  int64_t running_channel_count_ = 0;
};

inline bool contains_node(const std::vector<NodeId>& nodes, NodeId node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

}  // namespace tracksplit

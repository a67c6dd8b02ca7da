#pragma once

// The cluster directory: the desired state that the coordinator publishes and the other roles act on.

#include <algorithm>

#include "base/core/channel_config.h"
#include "base/core/generation.h"
#include "base/core/parameter_change.h"
#include "protocol/peer/disk_load.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

inline constexpr size_t replication_factor = 3;
/// A broadcast ends when it has had no publisher for this long.
inline constexpr Duration publisher_timeout = 60s;
/// Ids are exact as JSON numbers.
inline constexpr ChannelId max_channel_id{uint64_t{1} << 53};
/// The step of ChannelEntry::timeline_limit. A channel can advance this far without a coordinator.
inline constexpr Duration timeline_reservation = std::chrono::days(30);

enum class NodeState : uint8_t {
  up,
  /// Being removed on purpose: it keeps working until its work has moved.
  draining,
  /// Not heard from by the coordinator. A hint only: each node judges its own links.
  down,
  /// Its disk is gone for good: it was replaced by an empty one, or declared lost. Never reverts.
  lost,
};

struct NodeEntry {
  static constexpr size_t base_field_count = 11;
  NodeId id = NodeId::none;
  Role role = Role::coordinator;
  NodeState state = NodeState::up;
  std::string name;
  std::string zone;
  /// "host:port" for other nodes.
  std::string peer_address;
  /// "host:port" for publishers or viewers; empty for other roles.
  std::string client_address;
  /// Processors: work threads, in millionths of a core.
  uint64_t capacity_microcores = 0;
  /// Processors: tracks; mergers: replicas; edges: viewers. Zero is unlimited.
  uint32_t max_item_count = 0;
  /// Mergers: the bandwidth of units and results that the node can log. Zero is unlimited.
  uint64_t max_kbps = 0;
  /// Mergers: disk space for the log. Zero is unlimited.
  uint64_t max_disk_bytes = 0;
  /// Edges: "host:port" for browsers, or empty.
  std::string http_address;
  /// Mergers: equal for those that share a machine; empty if unknown.
  std::string machine;
  /// The node has finished its drain, so its exit is no failure.
  bool is_drained = false;
  /// The node stutters more than the others of its role, so work that viewers wait for moves away.
  bool is_avoided = false;
  /// Its peer_protocol_version; the default is that of the formats that did not store it.
  uint16_t protocol_version = 2;
  /// Ingests and edges: "scheme://host:port" of each port for encoders or browsers.
  std::vector<std::string> base_urls;
  /// Mergers: random and nonzero for each process.
  uint64_t boot_id = 0;
  /// Edges: the recordings and pushes that it can run at one time.
  uint32_t max_export_count = 0;

  bool operator==(const NodeEntry&) const = default;
};

enum class ChannelState : uint8_t {
  /// The listed mergers create the log. The placement does not change in this state.
  starting,
  live,
  /// The leader must end the stream: an operator stopped it, or the cluster lacks capacity.
  stopping,
  /// All output is in the log. The entry is removed after the retention time.
  ended,
};

/// Keeps the index of a field that formats 1 to 4 have stored, and discards its value.
template <class Value>
struct RetiredField {
  Value value;

  void finish_decoding() { value = {}; }
  bool operator==(const RetiredField&) const = default;
};

/// What a log that a takeover has cut must not go back on.
struct TimelineEnd {
  static constexpr size_t base_field_count = 2;
  RetiredField<PerSource<std::optional<SourceTime>>> last_timestamps{};
  /// The latest sessions that another one has taken over from.
  std::vector<uint64_t> replaced_session_ids;

  void add_replaced_session(uint64_t id) {
    constexpr size_t max_session_count = 32;
    if (id == 0 || has_replaced_session(id)) return;
    if (replaced_session_ids.size() >= max_session_count)
      replaced_session_ids.erase(replaced_session_ids.begin());
    replaced_session_ids.push_back(id);
  }
  bool has_replaced_session(uint64_t id) const {
    return std::ranges::find(replaced_session_ids, id) != replaced_session_ids.end();
  }
  bool operator==(const TimelineEnd&) const = default;
};

struct GenerationVoter {
  NodeId id = NodeId::none;
  /// NodeEntry::boot_id when the generation was created. That process has forgotten nothing of the
  /// generation, so it votes in it without the restart rule.
  uint64_t boot_id = 0;

  bool operator==(const GenerationVoter&) const = default;
};

/// A forced takeover. In the same change, the coordinator increases ChannelEntry::placement_version, sets
/// `replicas` to `voters`, and moves all other holders to `retiring`. The takeover has ended when a leader
/// reports a term of this generation. If the recovery leader fails before that, only a further one helps.
struct GenerationEntry {
  static constexpr size_t base_field_count = 8;
  /// See OutputCut::generation. It is taken from the counter of channel ids, and has no entry.
  ChannelId id = ChannelId::none;
  /// From make_first_term, with a number above that of every term that a node has reported.
  Term term{};
  /// The first is the recovery leader. It fetches the most current log if it does not hold it.
  std::vector<GenerationVoter> voters;
  /// ChannelEntry::placement_version after the change.
  uint32_t placement_version = 0;
  /// The holders that the coordinator does not hear from. A lossy takeover does not await their answers.
  std::vector<NodeId> silent_mergers;
  /// The ingest that has requested the takeover. Its IngestSealed permits a lossy one. Without that, the
  /// recovery leader waits until the takeover is lossless, or every voter has answered or is lost, or the
  /// most current log has the end of the stream.
  NodeId ingest = NodeId::none;
  /// A leader has reported that the generation's record is committed.
  bool is_established = false;
  /// See RequestTakeover::is_log_behind. No cursor of an earlier generation stays valid.
  bool is_log_behind = false;
  /// The holders of the log before this takeover. They keep what it has cut, and serve it to edges.
  std::vector<NodeId> former_holders;
  /// Of the last range that this generation has announced as lost.
  std::optional<SourceTime> loss_end;

  NodeId get_recovery_leader() const { return voters.front().id; }
  bool operator==(const GenerationEntry&) const = default;
};

struct ChannelEntry {
  static constexpr size_t base_field_count = 8;
  ChannelId id = ChannelId::none;
  std::string name;
  ChannelState state = ChannelState::starting;
  /// Increases with each change of `replicas` or `retiring`.
  uint32_t placement_version = 0;
  /// The desired voters. The first is the preferred leader.
  std::vector<NodeId> replicas;
  /// Former members that keep their data until the leader reports `replicas` as the committed membership.
  std::vector<NodeId> retiring;
  /// Present at least for ingests and the mergers in `replicas` when the entry comes from a coordinator.
  std::optional<ChannelConfig> config;
  /// Ranks the channel by age. It is `id`, unless release 0.4.0 or earlier has forked the broadcast.
  ChannelId timeline_start = ChannelId::none;
  RetiredField<bool> is_interrupted{};
  RetiredField<bool> follows_interruption{};
  /// Above every timestamp of the earlier generations; empty if none has reported a unit.
  std::optional<SourceTime> timeline_floor;
  /// The same including the latest generation. Its leader keeps it at least timeline_reservation ahead, and
  /// rejects units that reach it.
  std::optional<SourceTime> timeline_limit;
  /// The publisher session of the latest reported unit of the timeline, and its offset.
  uint64_t session_id = 0;
  Duration timestamp_offset{};

  /// An operator has stopped the channel, so no viewer may receive any more of this incarnation.
  bool is_stopped = false;
  /// What edges, which get no `config`, need of it to label the outputs.
  std::string source_language;
  bool has_per_language_captions = false;
  /// Why the cluster ends the channel for lack of capacity; otherwise empty.
  std::string shed_reason;
  RetiredField<NodeId> last_copy{};
  RetiredField<bool> has_lost_majority{};
  RetiredField<bool> has_two_voters{};
  /// Granted by an operator. These two fields and the age give the channel's ChannelRank.
  int16_t priority = 0;
  /// The publisher sends more than it reserved, and the cluster has no capacity for a larger reservation.
  bool exceeds_reservation = false;
  /// With `has_per_language_captions`, the outputs whose captions are in the source language all the same.
  std::vector<std::string> source_caption_outputs;
  RetiredField<Term> final_term{};
  RetiredField<LogIndex> final_index{};
  /// `channel end` has ended the broadcast, so no publisher may continue it or inherit its settings.
  bool is_ended_by_operator = false;
  /// Increases with each `channel create`, which restarts the leader's publisher_timeout.
  uint32_t hold_version = 0;
  /// The sessions before `session_id`.
  TimelineEnd previous_end;
  RetiredField<ChannelId> unconfirmed_predecessor{};
  /// No merger has the log any more, and no takeover will replace it.
  bool is_log_lost = false;
  /// Only in formats 1 to 4: the entry has no log, and only keeps the settings of `channel create`.
  bool is_expired = false;
  /// Its pipeline hides less of the picture than security.publish_pipeline, so no later broadcast inherits
  /// it.
  bool is_privacy_exemption = false;
  RetiredField<ChannelId> salvage_incarnation{};
  RetiredField<TimelineEnd> acknowledged_end{};
  /// Where backups wait to take over.
  std::vector<NodeId> backup_ingests;
  /// The takeovers, the oldest first. Mergers need `voters` from the last established one on.
  std::vector<GenerationEntry> generations;
  /// The end of the latest lost range that an event has announced.
  std::optional<SourceTime> announced_loss_end;
  /// Unix microseconds of the latest `channel priority`, so that the later of two copies wins.
  uint64_t priority_timestamp = 0;
  /// Increases with each change of the entry, to at least the Unix time in microseconds of the coordinator's
  /// election. A store that was rolled back therefore repeats no value.
  uint64_t revision = 0;
  /// The edge at which viewers gather, and the one for its failure. The zone of the first is the channel's
  /// home zone, in which its leader, ingest and processors belong. Empty in a cluster with few edges.
  std::vector<NodeId> entry_edges;

  /// The first term of the latest generation. Ingests accept no progress of a lower term.
  Term get_generation_term() const { return generations.empty() ? Term{} : generations.back().term; }
  bool is_broadcast_running() const {
    return !is_stopped && !is_ended_by_operator && state <= ChannelState::live;
  }

  bool operator==(const ChannelEntry&) const = default;
};

/// The state of a replica that has had no leader for a while.
struct ReplicaReport {
  Term last_term{};
  LogIndex last_index{};
  /// The replica has completed the restart rule, or needs none.
  bool is_trusted = false;
  /// It is the recovery leader of the generation of ChannelReport::term, and still works on that takeover.
  bool is_taking_over = false;
  /// The replica's log has the EndRecord, so a takeover from it loses no unit.
  bool has_stream_end = false;

  auto operator<=>(const ReplicaReport&) const = default;
};

enum class BlockKind : uint8_t {
  channel,
  credential,
  /// The id of a merger that was declared lost. It outlasts the merger's entry.
  lost_merger,
  /// What `channel create` has set for a name; see operator_settings.h. Formats 1 to 4 have used 3 to 6.
  settings = 7,
};

/// A decision that every node enforces, such as the stop of a channel or the revocation of a token.
struct AccessBlock {
  static constexpr size_t base_field_count = 2;
  BlockKind kind = BlockKind::channel;
  std::string name;
  /// Only for BlockKind::settings. It is no part of the order.
  std::string value{};

  bool operator==(const AccessBlock&) const = default;
  bool operator<(const AccessBlock& other) const {
    return kind != other.kind ? kind < other.kind : name < other.name;
  }
};

inline AccessBlock make_lost_merger_block(NodeId merger) {
  return {BlockKind::lost_merger, std::to_string(to_integer(merger))};
}

inline constexpr const char* stopped_channel_message = "an operator has stopped this channel";

/// A channel leader's account of its channel, from which the coordinator advances the entry.
struct ChannelReport {
  static constexpr size_t base_field_count = 13;
  ChannelId channel = ChannelId::none;
  Term term{};
  /// The placement version whose `replicas` are the committed membership.
  uint32_t settled_placement_version = 0;
  /// Every track has had a lease accepted or a stage error, which completes admission.
  bool is_started = false;
  /// While starting: the pool in which no processor accepts a track.
  std::optional<Source> exhausted_pool;
  /// The end of the stream and all decisions are committed.
  bool is_ended = false;
  /// The voters that are reachable, caught up, may vote and hold the history.
  uint8_t complete_voter_count = 0;
  /// The values for the entry, once the current session has logged a unit.
  std::optional<SourceTime> timeline_limit;
  uint64_t session_id = 0;
  Duration timestamp_offset{};
  /// The voter that is unreachable or behind, if it is the only one.
  NodeId lagging_voter = NodeId::none;
  /// The followers that are caught up, but still fetch history.
  std::vector<NodeId> backfilling_voters;
  /// Set once the pending ParameterChange has succeeded or failed.
  std::optional<ParameterResult> parameter_result;
  /// With is_ended: why the cluster has ended the stream; empty if the publisher or an operator has.
  std::string end_reason;
  /// With timeline_limit, the value for the entry.
  std::vector<NodeId> backup_ingests;
  /// If set, the sender does not lead, and the fields after `term` are unused.
  std::optional<ReplicaReport> replica;
  /// GenerationRecord::is_lossless of the generation of `term`.
  bool is_takeover_lossless = false;
  /// Of the log's latest LossRecords, the oldest first.
  std::vector<LostRange> losses;

  bool operator==(const ChannelReport&) const = default;
};

inline constexpr Duration load_report_interval = 250ms;
/// The event loop's queueing delay at which larger batches can hardly raise a node's throughput any more.
inline constexpr Duration max_queueing_delay = 20ms;
/// No viewer's gap or added delay may exceed this.
inline constexpr Duration max_output_delay = 2s;
/// How long a unit may queue on lagging mergers before its commit. Its result queues as long again.
inline constexpr Duration max_commit_queue_time = max_output_delay / 6;

struct ChannelProgress {
  ChannelId channel = ChannelId::none;
  /// The publisher's timestamp of its latest acknowledged unit; empty before its connection has sent one.
  std::optional<SourceTime> acknowledged_time;
};

/// Measured load, for admission and steering.
struct NodeLoad {
  static constexpr size_t base_field_count = 7;
  /// Tracks, led channels or clients, by role.
  uint32_t item_count = 0;
  /// Utilization of the node's scarcest resource, from 0 to 1.
  float pressure = 0;
  /// Runtime::get_lag().
  Duration queueing_delay{};
  /// Runtime::is_starved().
  bool is_starved = false;
  /// Mergers only.
  DiskLoad disk;
  /// Ingests only: the channels whose units queue, in the ingest or after it.
  std::vector<ChannelProgress> delayed_channels;
  /// Processors only: what their stages have lately used beyond their reservations.
  uint64_t unreserved_microcores = 0;
  /// The share of the time since the previous report for which the process was paused.
  float paused_share = 0;
  /// LinkPool::compute_late_echo_share().
  float late_echo_share = 0;
  /// The node's cutoff suspends channels, so it takes no new one.
  bool has_cutoff = false;
  /// Mergers only: the running mergers that it has dialed in vain.
  std::vector<NodeId> unreachable_mergers;
  /// Mergers only: it lacks links to most of its ingests, its edges or a pool of processors.
  bool is_cut_off = false;
  /// LinkPool::get_network_delay().
  Duration network_delay{};
  /// StealMeter::measure_share(), since the previous report.
  float stolen_share = 0;
};

}  // namespace tracksplit

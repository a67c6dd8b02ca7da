#include "roles/coordinator/cluster_state.h"

#include <spdlog/spdlog.h>

#include "adapters/stage/media_stage_configs.h"
#include "base/core/channel_settings.h"
#include "base/core/check.h"
#include "base/core/payload_copies.h"
#include "roles/coordinator/admission/merger_bandwidth.h"
#include "roles/coordinator/metadata/block_records.h"
#include "roles/coordinator/placement/entry_edges.h"

namespace tracksplit {
namespace {

/// Headers of one log record, and the bandwidth that costs a merger as much as one record per second.
constexpr int64_t record_overhead_bytes = 48;
constexpr int64_t weight_per_record = 20;
/// What one core and a third of a gigabit link carry: about 575 replicas of 30 frames and 50 audio packets a
/// second with four languages.
constexpr int64_t nominal_weight = 5'000'000;
constexpr int64_t nominal_kbps = 333'000;
/// See ReplicaLog.
constexpr int64_t max_delay_cache_size = 64 * 1024 * 1024;
/// The log outlives the retention time by up to one checkpoint interval and one segment.
constexpr Duration truncation_lag = 10s;
/// Keeps ids below max_channel_id, even if a clock is wrong.
constexpr Duration max_unix_time = 8'000'000'000s;
/// As many ids as there are microseconds in a second, so the clock soon passes them again.
constexpr uint64_t max_random_id_step = uint64_t{1} << 20;
constexpr size_t max_unknown_range_count = 16;

template <class Key>
void add_count(std::map<Key, int64_t>& counts, Key key, int64_t amount) {
  counts[key] += amount;
  if (counts[key] == 0) counts.erase(key);
}

}  // namespace

ReplicaDemand compute_replica_demand(const ChannelConfig& config) {
  ReplicaDemand demand;
  int64_t lane_kbps = 0;
  for (const Source source : all_sources) {
    const SourceRate& rate = config.request.rates[source];
    if (!rate.is_present()) continue;
    // The log holds each source unit, and one result of about its size per track. An analyser adds a small
    // result per frame, and each of its lanes a copy that the leader sends.
    int64_t copy_count = 1;
    int64_t analyser_count = 0;
    for (const TrackConfig& track : config.tracks) {
      if (track.source != source) continue;
      if (track.lane) {
        analyser_count += track.lane->index == 0 ? 1 : 0;
        // The leader sends each logged copy to two followers, but this one only once.
        lane_kbps += rate.kbps / 2;
      } else {
        ++copy_count;
        demand.kbps += get_lower_rendition_kbps(track.stage, config.request.get_picture_size());
      }
    }
    const int64_t record_rate = (copy_count + analyser_count) * 1s / rate.unit_interval;
    demand.kbps += copy_count * rate.kbps + record_rate * record_overhead_bytes * 8 / 1000;
    demand.weight += record_rate * weight_per_record;
  }
  demand.weight += demand.kbps;
  demand.disk_bytes = demand.kbps * ((config.retention + truncation_lag) / 1ms) / 8;
  demand.delay_bytes =
      std::min<int64_t>(demand.kbps * (compute_max_viewer_delay(config) / 1ms) / 8, max_delay_cache_size);
  demand.kbps += lane_kbps;
  demand.weight += lane_kbps;
  return demand;
}

ClusterEvent make_channel_event(const char* type, const ChannelEntry& channel, std::string_view predicate,
                                std::string_view reason) {
  return {
      .type = type,
      .channel = channel.name,
      .incarnation = channel.id,
      .reason = std::string(reason),
      .text = fmt::format("channel {:?} incarnation={} {}", channel.name, to_integer(channel.id), predicate)};
}

ClusterEvent make_node_event(const char* type, const NodeEntry& node, std::string_view predicate) {
  return {.type = type, .node = node.name, .text = fmt::format("node {:?} {}", node.name, predicate)};
}

ClusterState::ClusterState(ClusterPolicy policy, DirectoryUpdate committed_snapshot, IntentStore intents)
    : policy_(std::move(policy)),
      intents_(std::move(intents)),
      next_channel_id_(committed_snapshot.next_channel_id),
      taken_next_channel_id_(next_channel_id_),
      unknown_ids_(committed_snapshot.unknown_ids),
      cluster_version_(std::max(committed_snapshot.cluster_version, min_peer_protocol_version)) {
  for (const NodeEntry& node : committed_snapshot.nodes) put_node(node);
  for (ChannelEntry& channel : committed_snapshot.channels) store_channel(std::move(channel));
  for (const AccessBlock& block : committed_snapshot.blocks) view_.set_blocked(block, true);
  changed_nodes_.clear();
  changed_channels_.clear();
}

bool ClusterState::is_available(NodeId node) const {
  return get_node_state(node) == NodeState::up && get_status(node).is_connected;
}

int64_t ClusterState::count_channels(const NodeEntry& node) const {
  if (node.role == Role::merger) return get_status(node.id).usage.live_count;
  return node.role == Role::ingest ? get_status(node.id).load.item_count : pools_.video.track_count;
}

int64_t ClusterState::count_nominal_channels(const NodeEntry& node) const {
  // Reservations limit the channels of processors.
  if (node.role != Role::merger && node.role != Role::ingest) return INT64_MAX;
  if (running_demand_.kbps == 0) return 0;
  return std::min(nominal_weight * running_channel_count_ / running_demand_.weight,
                  nominal_kbps * running_channel_count_ / running_demand_.kbps);
}

int64_t ClusterState::count_allowed_starts(const NodeEntry& node) const {
  const NodeStatus& status = get_status(node.id);
  const int64_t count = status.signal.count_allowed_starts(
      count_channels(node), compute_disk_start_window(status), count_nominal_channels(node));
  return std::max<int64_t>(count - status.usage.starting_count, 0);
}

void ClusterState::count_start(NodeId node) {
  if (view_.find_node(node) != nullptr) get_status(node).signal.count_start();
}

bool ClusterState::is_overloaded(NodeId node) const {
  return get_status(node).load.has_cutoff || get_status(node).signal.is_overloaded();
}

NodeState ClusterState::get_node_state(NodeId node) const {
  const NodeEntry* entry = view_.find_node(node);
  return entry == nullptr ? NodeState::lost : entry->state;
}

const ZoneLayout& ClusterState::get_layout() const {
  if (!layout_) layout_.emplace(view_.get_nodes());
  return *layout_;
}

void ClusterState::put_node(const NodeEntry& node) {
  node_statuses_.try_emplace(node.id,
                             NodeStatus{.disconnect_time = now_, .repair_time = now_ + policy_.repair_delay});
  if (!view_.put_node(node)) return;
  changed_nodes_.insert(node.id);
  ++node_change_count_;
  layout_.reset();
}

void ClusterState::set_node_state(NodeId id, NodeState state) {
  NodeEntry node = *view_.find_node(id);
  // Other nodes fence a lost merger for good.
  TRACKSPLIT_CHECK(node.state != NodeState::lost || state == NodeState::lost);
  node.state = state;
  put_node(node);
}

void ClusterState::remove_node(NodeId id) {
  TRACKSPLIT_CHECK(get_status(id).usage.replica_count == 0);
  view_.erase_node(id);
  node_statuses_.erase(id);
  changed_nodes_.insert(id);
  ++node_change_count_;
  layout_.reset();
}

ChannelId ClusterState::allocate_channel_id() {
  return std::exchange(next_channel_id_, ChannelId{to_integer(next_channel_id_) + 1});
}

ChannelId ClusterState::add_channel(const ChannelConfig& config, std::vector<NodeId> replicas) {
  const ChannelId id = allocate_channel_id();
  network.count_start();
  bool has_per_language_captions = false;
  std::vector<std::string> source_caption_outputs;
  for (const OutputConfig& output : config.outputs) {
    if (!output.caption_track) continue;
    const bool has_own_captions = config.tracks[*output.caption_track].name.ends_with('.' + output.language);
    has_per_language_captions |= has_own_captions;
    if (!has_own_captions) source_caption_outputs.push_back(output.language);
  }
  if (!has_per_language_captions) source_caption_outputs.clear();
  const bool is_privacy_exemption =
      config.request.format == MediaFormat::h264_aac && policy_.publish_pipeline &&
      lacks_video_privacy(policy_.pipelines, get_effective_settings(config).pipeline,
                          *policy_.publish_pipeline);
  std::vector<NodeId> entry_edges = choose_entry_edges(*this, id, replicas, {});
  put_channel({.id = id,
               .name = config.request.name,
               .placement_version = 1,
               .replicas = std::move(replicas),
               .config = config,
               .timeline_start = id,
               .is_stopped = view_.get_blocks().contains({BlockKind::channel, config.request.name}),
               .source_language = config.source_language,
               .has_per_language_captions = has_per_language_captions,
               .source_caption_outputs = std::move(source_caption_outputs),
               .is_privacy_exemption = is_privacy_exemption,
               .entry_edges = std::move(entry_edges)});
  return id;
}

void ClusterState::set_channel_state(ChannelId id, ChannelState state) {
  ChannelEntry channel = *view_.find_channel(id);
  const ChannelState previous_state = std::exchange(channel.state, state);
  TRACKSPLIT_CHECK(state >= previous_state);
  put_channel(std::move(channel));
  get_status(id).state_time = now_;
  if (state != previous_state) announce_state(*view_.find_channel(id));
}

void ClusterState::set_placement(ChannelId id, std::vector<NodeId> replicas, std::vector<NodeId> retiring) {
  ChannelEntry channel = *view_.find_channel(id);
  TRACKSPLIT_CHECK(!replicas.empty() && replicas.size() <= replication_factor);
  for (const NodeId merger : replicas)
    TRACKSPLIT_CHECK(std::ranges::count(replicas, merger) == 1 && !contains_node(retiring, merger));
  get_status(id).are_voters_settled &= std::ranges::is_permutation(replicas, channel.replicas);
  channel.replicas = std::move(replicas);
  channel.retiring = std::move(retiring);
  ++channel.placement_version;
  put_channel(std::move(channel));
  get_status(id).placement_time = now_;
}

void ClusterState::remove_channel(ChannelId id) {
  update_usage(*view_.find_channel(id), -1);
  view_.erase_channel(id);
  channel_statuses_.erase(id);
  changed_channels_.insert(id);
}

void ClusterState::forget_channel(ChannelId id) {
  remove_channel(id);
  forgotten_channels_.insert(id);
  unknown_ids_.clear();
  add_unknown_ids({ChannelId{1}, std::max(first_channel_id_, ChannelId{to_integer(id) + 1})});
}

void ClusterState::adopt_channel(ChannelEntry channel) {
  const ChannelEntry* previous = view_.find_channel(channel.id);
  // Nodes ignore an entry whose revision does not exceed the one that they have.
  if (previous != nullptr && previous->revision >= channel.revision) return put_channel(std::move(channel));
  if (previous != nullptr) update_usage(*previous, -1);
  store_channel(std::move(channel));
}

void ClusterState::set_blocked(const AccessBlock& block, bool is_blocked) {
  intents_.write_value(make_block_key(block), is_blocked ? std::optional(block.value) : std::nullopt,
                       get_unix_time());
  view_.set_blocked(block, is_blocked);
}

void ClusterState::adopt_record(const IntentRecord& record) {
  if (!intents_.merge_record(record)) return;
  if (const std::optional<AccessBlock> block = parse_block(record))
    view_.set_blocked(*block, record.value.has_value());
}

void ClusterState::skip_channel_ids(uint64_t random) {
  const uint64_t time = std::min(get_unix_time(), max_unix_time) / 1us;
  const uint64_t next_id = to_integer(next_channel_id_);
  // A clock that was set back would repeat the ids of an earlier restore of the same backup.
  reserve_channel_id(ChannelId{time > next_id ? time : next_id + random % max_random_id_step});
  min_revision = time;
}

void ClusterState::reserve_channel_id(ChannelId id) {
  if (id < next_channel_id_ || id >= max_channel_id) return;
  add_unknown_ids({next_channel_id_, ChannelId{to_integer(id) + 1}});
  // Until the tenure has issued an id, all lower ones are of other tenures.
  if (first_channel_id_ == next_channel_id_) first_channel_id_ = unknown_ids_.back().end;
  next_channel_id_ = unknown_ids_.back().end;
}

void ClusterState::add_unknown_ids(ChannelIdRange range) {
  unknown_ids_time_ = now_;
  if (!unknown_ids_.empty() && unknown_ids_.back().end == range.first) {
    unknown_ids_.back().end = range.end;
    return;
  }
  unknown_ids_.push_back(range);
  if (unknown_ids_.size() <= max_unknown_range_count) return;
  unknown_ids_[1].first = unknown_ids_[0].first;
  unknown_ids_.erase(unknown_ids_.begin());
}

void ClusterState::expire_unknown_ids() {
  if (now_ - unknown_ids_time_ >= policy_.lost_timeout) unknown_ids_.clear();
}

void ClusterState::raise_cluster_version(uint16_t own_version) {
  uint16_t version = own_version;
  for (const auto& [id, node] : view_.get_nodes()) {
    if (node.state != NodeState::lost) version = std::min(version, node.protocol_version);
  }
  if (version <= cluster_version_) return;
  cluster_version_ = version;
  record_event(fmt::format("every node is upgraded: cluster_version={}", version));
}

CommitChanges ClusterState::take_changes(ViewVersion version, size_t max_entry_count, size_t max_size) {
  CommitChanges changes{{.version = version,
                         .cluster_version = taken_cluster_version_ = cluster_version_,
                         .unknown_ids = taken_unknown_ids_ = unknown_ids_}};
  DirectoryUpdate& update = changes.directory;
  changes.intents = intents_.take_writes(changes.intent_writes, version.number);
  for (const IntentRecord& record : changes.intents.records) {
    if (std::optional<AccessBlock> block = parse_block(record))
      (record.value ? update.blocks : update.removed_blocks).push_back(std::move(*block));
  }
  size_t entry_count = 0;
  // Nodes precede channels, so that a committed channel never names a merger that is not committed.
  for (; entry_count < max_entry_count && !changed_nodes_.empty(); ++entry_count) {
    const NodeId id = changed_nodes_.extract(changed_nodes_.begin()).value();
    const NodeEntry* node = view_.find_node(id);
    node != nullptr ? update.nodes.push_back(*node) : update.removed_nodes.push_back(id);
  }
  for (size_t size = 0; entry_count < max_entry_count && !changed_channels_.empty(); ++entry_count) {
    const ChannelId id = *changed_channels_.begin();
    const ChannelEntry* channel = view_.find_channel(id);
    size += channel != nullptr ? encode_to_bytes(*channel).size() : 0;
    if (size > max_size && !update.channels.empty()) break;
    changed_channels_.erase(id);
    if (forgotten_channels_.erase(id) != 0) changes.forgotten_channels.insert(id);
    channel != nullptr ? update.channels.push_back(*channel) : update.removed_channels.push_back(id);
  }
  // Nodes take an id below next_channel_id that has no entry for a removed channel. next_channel_id must
  // therefore not exceed the id of a new channel that a later delta will add.
  const ChannelId first_pending = changed_channels_.empty() ? next_channel_id_ : *changed_channels_.begin();
  update.next_channel_id = taken_next_channel_id_ = std::max(taken_next_channel_id_, first_pending);
  return changes;
}

void ClusterState::record_event(ClusterEvent event) const {
  spdlog::info("{}", event.text);
  if (on_event) on_event(std::move(event));
}

void ClusterState::announce_state(const ChannelEntry& channel) const {
  if (channel.state == ChannelState::live) {
    record_event(make_channel_event(event_types::channel_started, channel, "has started"));
  } else if (channel.state == ChannelState::ended) {
    const char* reason = channel.is_stopped            ? "stopped"
                         : channel.is_log_lost         ? "interrupted"
                         : channel.shed_reason.empty() ? ""
                                                       : "capacity_exhausted";
    record_event(make_channel_event(
        event_types::channel_ended, channel,
        channel.shed_reason.empty() ? "has ended" : "has ended: " + channel.shed_reason, reason));
  }
}

void ClusterState::put_channel(ChannelEntry channel) {
  const ChannelEntry* previous = view_.find_channel(channel.id);
  // A copy that a node has returned keeps its revision.
  const bool is_newer_copy = channel.revision > (previous != nullptr ? previous->revision : 0);
  if (previous != nullptr) {
    channel.revision = std::max(channel.revision, previous->revision);
    if (channel == *previous) return;
    update_usage(*previous, -1);
    if (previous->config && channel.config && channel.config != previous->config)
      channel.config->revision = std::max(channel.config->revision, previous->config->revision + 1);
  }
  if (!is_newer_copy) channel.revision = std::max(channel.revision + 1, min_revision);
  store_channel(std::move(channel));
}

void ClusterState::store_channel(ChannelEntry channel) {
  // An adopted entry may have higher ids, and take_changes can commit a generation before the counter.
  reserve_channel_id(channel.id);
  if (!channel.generations.empty()) reserve_channel_id(channel.generations.back().id);
  channel_statuses_.try_emplace(channel.id, ChannelStatus{.state_time = now_, .placement_time = now_});
  get_status(channel.id).demand = channel.config ? compute_replica_demand(*channel.config) : ReplicaDemand{};
  update_usage(channel, 1);
  changed_channels_.insert(channel.id);
  view_.put_channel(std::move(channel));
}

void ClusterState::update_usage(const ChannelEntry& channel, int sign) {
  sign > 0 ? index_.add_channel(channel) : index_.remove_channel(channel);
  const bool is_running = channel.state == ChannelState::starting || channel.state == ChannelState::live;
  ReplicaDemand demand = get_status(channel.id).demand;
  if (!is_running) demand.kbps = demand.weight = 0;

  const size_t copy_count = channel.config ? count_payload_copies(*channel.config) : replication_factor;
  const NodeId standby = channel.replicas.size() > copy_count ? channel.replicas.back() : NodeId::none;
  const auto reserve_capacity = [&](NodeId merger) -> MergerUsage& {
    MergerUsage& usage = node_statuses_[merger].usage;
    usage.replica_count += sign;
    usage.demand.kbps += sign * demand.kbps;
    if (merger == standby) usage.standby_kbps += sign * demand.kbps;
    usage.demand.delay_bytes += sign * demand.delay_bytes;
    usage.demand.disk_bytes += sign * demand.disk_bytes;
    TRACKSPLIT_CHECK(usage.replica_count >= 0 && usage.demand.kbps >= 0 && usage.demand.disk_bytes >= 0);
    return usage;
  };
  for (const NodeId merger : channel.retiring) reserve_capacity(merger);
  for (const NodeId merger : channel.replicas) {
    MergerUsage& usage = reserve_capacity(merger);
    if (!is_running) continue;
    (channel.state == ChannelState::live ? usage.live_count : usage.starting_count) += sign;
    usage.demand.weight += sign * demand.weight;
    if (merger == channel.replicas.front()) {
      usage.leader_count += sign;
      usage.leader_weight += sign * demand.weight;
      if (channel.replicas.size() > 1) add_count(usage.successor_counts, channel.replicas[1], sign);
    } else if (merger == channel.replicas[1]) {
      usage.follower_weight += sign * demand.weight;
    }
    for (const NodeId peer : channel.replicas) {
      if (peer != merger) add_count(usage.replica_peers, peer, sign);
    }
  }
  if (!is_running || !channel.config) return;
  running_demand_.kbps += sign * demand.kbps;
  running_demand_.weight += sign * demand.weight;
  running_channel_count_ += sign;
  for (const TrackConfig& track : channel.config->tracks) pools_[track.source].count_track(track, sign);
}

}  // namespace tracksplit

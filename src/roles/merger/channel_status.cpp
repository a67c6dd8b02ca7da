#include "roles/merger/channel_status.h"

#include <fmt/format.h>

#include "adapters/status/status_document.h"

namespace tracksplit {
namespace {

using nlohmann::json;

json get_node_name(const Directory& directory, NodeId node) {
  const NodeEntry* entry = directory.find_node(node);
  return entry == nullptr ? json() : json(entry->name);
}

const char* get_replica_state_name(const Replica& replica) {
  if (replica.is_taking_over()) return "taking_over";
  if (replica.is_detached()) return "detached";
  if (replica.is_recovering()) return "recovering";
  if (replica.get_role() == ReplicaRole::follower) return "follower";
  return replica.is_leader() ? "leader" : "candidate";
}

json get_reason_name(FallbackReason reason) {
  constexpr std::array names{"deadline", "no_processor", "stage_error"};
  return reason == FallbackReason::none ? json() : json(names.at(to_integer(reason) - 1));
}

json get_processor_name(const Lease* lease) {
  return lease == nullptr ? json() : json(lease->get_processor().entry.name);
}

json describe_track(const ChannelLeader& leader, TrackIndex index) {
  const MergeState& state = leader.get_state();
  const TrackConfig& config = state.get_config().tracks[index];
  const Track& track = leader.get_lease_table().get_tracks()[index];
  const Lease* lease = track.get_holder() != nullptr ? track.get_holder() : track.get_candidate();
  const Epoch epoch = lease == nullptr ? Epoch{} : lease->get_epoch();
  const auto [watermark, end] = get_track_times(state, index);
  const Position source_end = state.get_buffers().get_units()[config.source].get_end();
  return {{"name", config.name},
          {"state", get_state_name(track.get_state())},
          {"processor", get_processor_name(lease)},
          {"successor", get_processor_name(track.get_successor() != lease ? track.get_successor() : nullptr)},
          {"standby", get_processor_name(track.get_successor() == nullptr ? track.get_candidate() : nullptr)},
          {"epoch", {epoch.term, epoch.counter}},
          {"watermark_us", watermark.time_since_epoch().count()},
          {"lag_us", (end - watermark).count()},
          {"pending_count", source_end - std::min(source_end, state.get_buffers().get_watermark(index))},
          {"is_in_fallback", track.get_fallback_reason() != FallbackReason::none},
          {"fallback_count", track.get_fallback_count()},
          {"last_fallback_reason", get_reason_name(track.get_last_fallback_reason())},
          {"last_lease_end", track.get_last_lease_end()}};
}

json describe_move(const LeaseMove& move, const ChannelConfig& config, const Directory& directory,
                   Instant now) {
  return {{"track", config.tracks[move.track].name},
          {"from", get_node_name(directory, move.from)},
          {"to", get_node_name(directory, move.to)},
          {"reason", move.reason},
          {"age_ms", (now - move.time) / 1ms}};
}

json describe_cause(DelayCause cause, const Directory& directory) {
  const bool is_own = cause.hop == Hop::leader || cause.hop == Hop::commit;
  const NodeEntry* node = directory.find_node(is_own ? directory.get_self_id() : cause.node);
  return {{"hop", hop_names.at(to_integer(cause.hop))}, {"node", node == nullptr ? "" : node->name}};
}

}  // namespace

void add_late_frames(StatusDocument& status, const LateFrameTotals& totals, const Directory& directory) {
  for (size_t hop = 0; hop < hop_names.size(); ++hop) {
    status.counters[fmt::format("late_{}_frame_count", hop_names.at(hop))] =
        totals.get_hop_count(static_cast<Hop>(hop));
  }
  // Nodes without an entry share the empty name.
  std::map<json, uint64_t> counts;
  for (const auto& [cause, count] : totals.get_cause_counts())
    counts[describe_cause(cause, directory)] += count;
  json& rows = status.details["late_frames"] = json::array();
  for (const auto& [row, count] : counts) rows.emplace_back(row)["count"] = count;
}

size_t count_fallback_tracks(const ChannelLeader& leader) {
  return std::ranges::count_if(leader.get_lease_table().get_tracks(), [](const Track& track) {
    return track.get_fallback_reason() != FallbackReason::none;
  });
}

Duration compute_watermark_lag(const ChannelLeader& leader) {
  Duration lag{};
  for (size_t track = 0; track < leader.get_state().get_config().tracks.size(); ++track) {
    const auto [watermark, end] = get_track_times(leader.get_state(), track);
    lag = std::max(lag, end - watermark);
  }
  return lag;
}

json describe_channel(const HostedChannel& channel, const Directory& directory, const Runtime& runtime) {
  const Replica& replica = channel.get_replica();
  const ReplicaLog& log = replica.get_log();
  json status{{"name", log.get_config().request.name},    {"incarnation", to_integer(channel.get_id())},
              {"state", get_replica_state_name(replica)}, {"term", replica.get_term()},
              {"base_index", log.get_base_index()},       {"commit_index", replica.get_commit_index()},
              {"last_index", log.get_last_index()},       {"voters", json::array()}};
  constexpr std::array duty_names{"holder", "substitute", "standby", "head_holder"};
  status["duty"] = duty_names.at(to_integer(replica.get_duty()));
  for (const NodeId voter : log.get_membership().voters)
    status["voters"].push_back(get_node_name(directory, voter));

  const ChannelLeader* leader = channel.get_leader();
  if (leader == nullptr) return status;
  status["has_publisher"] = leader->get_input().has_publisher();
  status["subscriber_count"] = leader->get_outputs().size();
  for (size_t track = 0; track < log.get_config().tracks.size(); ++track) {
    status["tracks"].push_back(describe_track(*leader, track));
  }
  status["recent_moves"] = json::array();
  for (const LeaseMove& move : leader->get_lease_table().get_recent_moves()) {
    status["recent_moves"].push_back(
        describe_move(move, log.get_config(), directory, runtime.get_observed_time()));
  }
  json& spans = status["late_frames"] = json::array();
  for (const LateSpan& span : leader->get_late_spans()) {
    spans.emplace_back(describe_cause(span.cause, directory))
        .update({{"count", span.frame_count},
                 {"max_lateness_ms", span.max_lateness / 1ms},
                 {"age_ms", (runtime.now() - span.end_time) / 1ms}});
  }
  return status;
}

}  // namespace tracksplit

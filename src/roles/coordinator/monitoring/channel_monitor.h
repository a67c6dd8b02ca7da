#pragma once

#include "adapters/etcd/metadata_store.h"
#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/monitoring/channel_health.h"
#include "roles/coordinator/monitoring/playback_statistics.h"

namespace tracksplit {

/// The results of ChannelMonitor's getters for one channel.
struct ChannelVerdict {
  ChannelId id = ChannelId::none;
  const ChannelEntry* channel = nullptr;
  const char* condition = nullptr;
  std::vector<ChannelProblem> problems;
  uint32_t viewer_count = 0;
};

/// Keeps the one verdict on each live channel that commands, the API, the dashboard and the metrics show, and
/// records an event when it changes. What was announced is stored with those events, so that the next active
/// coordinator neither repeats a problem nor omits its recovery.
class ChannelMonitor {
 public:
  /// Further changes are announced with the next transaction.
  static constexpr size_t max_write_count = 256;

  ChannelMonitor(ClusterState& state, const std::vector<StoreWrite>& stored_entries);

  /// `now` is the observed time, here and below.
  void add_report(NodeId node, const ReportActivity& report, Instant now);
  void check_channels(Instant now);
  void take_writes(std::vector<StoreWrite>& writes);

  /// Returns the share of the channels whose output is stalled, suspended or behind.
  float compute_late_share() const;
  /// Null unless the channel is live and has been checked.
  const ChannelHealth* find_health(const ChannelEntry& channel) const;
  /// The worst first. After an election they are the predecessor's, until the channel has been judged again.
  std::vector<ChannelProblem> list_problems(const ChannelEntry& channel) const;
  /// Also of an ended channel, which has viewers until its delayed output is sent. Empty without a report.
  std::optional<uint32_t> get_viewer_count(const ChannelEntry& channel) const;
  const PlaybackStatistics& get_playbacks() const { return playbacks_; }
  /// See AdminAction::locate_publisher.
  AdminReply locate_publisher(const std::string& name) const;
  /// The name of its worst problem, or else "healthy", "unknown", "stopped", "playing_out" or the name of its
  /// state.
  const char* get_condition(const ChannelEntry& channel) const;
  /// In the order of the ids. One pass costs a fraction of the getters' lookups.
  std::vector<ChannelVerdict> list_verdicts() const;

 private:
  /// The problems that a channel has had since it last recovered.
  struct Incident {
    std::vector<std::string> problem_names;
    /// Since then, none of them has been present.
    std::optional<Instant> improvement_time;
    /// An earlier coordinator announced it, and this one has no verdict yet.
    bool is_inherited = false;
  };

  struct ViewerReport {
    uint32_t viewer_count = 0;
    Instant time;
  };

  void update_problems(ChannelId id, ChannelHealth& health, Instant now);
  /// Returns null unless the channel is live.
  ChannelHealth* find_or_add_health(const ChannelEntry* channel, Instant now);
  /// In these three, `health` is the result of find_health.
  std::vector<ChannelProblem> list_problems(const ChannelEntry& channel, const ChannelHealth* health) const;
  std::optional<uint32_t> get_viewer_count(const ChannelEntry& channel, const ChannelHealth* health) const;
  const char* get_condition(const ChannelEntry& channel, const ChannelHealth* health) const;
  ReplicaHealth assess_replicas(const ChannelEntry& channel) const;
  void announce_changes(const ChannelEntry& channel, const ChannelHealth& health, Instant now);

  ClusterState& state_;
  /// Of live channels, and of others while their delay holds output.
  std::map<ChannelId, ChannelHealth> healths_;
  std::set<ChannelId> late_channels_;
  /// The recent reports of ended channels, by edge.
  std::map<std::pair<ChannelId, NodeId>, ViewerReport> viewer_reports_;
  PlaybackStatistics playbacks_;
  std::map<ChannelId, Incident> incidents_;
  std::set<ChannelId> changed_incidents_;
  ChannelId next_checked_id_ = ChannelId::none;
};

}  // namespace tracksplit

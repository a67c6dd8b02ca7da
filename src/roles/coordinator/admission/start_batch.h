#pragma once

#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/placement/merger_shortlist.h"

namespace tracksplit {

/// How many starts most processors of a pool allow, and one that allows no more.
struct PoolWindow {
  int64_t start_count = INT64_MAX;
  NodeId limiting_node = NodeId::none;
};

/// Admits consecutive starts from one pass over the nodes. A batch serves a number of starts in proportion to
/// the nodes, so that the cost of a start does not grow with the cluster. Its owner also ends it with each
/// periodic check, which bounds the age of the loads that it has seen.
class StartBatch {
 public:
  explicit StartBatch(ClusterState& state);
  ~StartBatch();
  StartBatch(const StartBatch&) = delete;
  StartBatch& operator=(const StartBatch&) = delete;

  /// Returns false once the batch is used up, or a node's entry has changed.
  bool take_turn();

  const ProcessorCapacity& get_video_capacity() { return get_pools().video.capacity; }
  /// These two are like the free functions.
  /// Returns `config` with the lanes for an empty pool.
  ChannelConfig choose_usual_lanes(const ChannelConfig& config);
  /// Returns the tracks of `config` with the lanes for the space that is free now.
  std::vector<TrackConfig> choose_fitting_tracks(const ChannelConfig& config);
  std::optional<Error> check_processor_capacity(const ChannelConfig& config);
  std::variant<std::vector<NodeId>, Error> choose_replicas(const ReplicaDemand& demand, NodeId ingest);
  /// Returns a node that must report its load before a channel of `config` starts, or none if admission can
  /// decide now. `ingest` is none for a channel without a publisher.
  NodeId find_unmeasured_node(const ChannelConfig& config, NodeId ingest);
  /// The state has got `channel`, whose publisher is at `ingest`.
  void record_start(const ChannelEntry& channel, NodeId ingest);

 private:
  /// The search for lanes is most of a start's cost, and the starts of a burst mostly have equal tracks.
  struct LaneChoice {
    std::vector<TrackConfig> unsplit_tracks;
    SourceRate video_rate;
    std::vector<TrackConfig> tracks;

    bool is_for(const ChannelConfig& config) const {
      return video_rate == config.request.rates.video && unsplit_tracks == config.tracks;
    }
  };

  const PerSource<PoolSummary>& get_pools();
  NodeId find_unmeasured_processor();
  /// Counts the batch's starts against the window of each processor.
  void count_processor_starts();

  ClusterState& state_;
  uint64_t node_change_count_;
  size_t remaining_turn_count_;
  int64_t start_count_ = 0;
  std::optional<PerSource<PoolSummary>> pools_;
  std::optional<PerSource<PoolWindow>> windows_;
  std::optional<MergerShortlist> shortlist_;
  std::vector<LaneChoice> usual_lanes_;
  std::vector<LaneChoice> fitting_lanes_;
};

}  // namespace tracksplit

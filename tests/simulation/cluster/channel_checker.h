#pragma once

#include "client/publisher.h"
#include "roles/coordinator/pipelines/pipeline.h"
#include "simulation/cluster/log_checker.h"
#include "simulation/simulated_log_store.h"

namespace tracksplit {

/// What one viewer has seen so far.
struct ViewerHistory {
  struct LastUnit {
    SourceTime timestamp;
    ChannelId incarnation = ChannelId::none;
    UnitKey key;
  };

  size_t output_index = 0;
  ChannelId incarnation = ChannelId::none;
  /// By track.
  std::map<TrackIndex, LastUnit> last_units;
  std::map<TrackIndex, Epoch> highest_epochs;
  /// The epoch of the frames that the viewer's decoder can reference; zero for raw frames.
  std::optional<Epoch> decoder_epoch;

  /// A new incarnation is a discontinuity for everything except timestamps.
  void enter_incarnation(ChannelId new_incarnation);
};

/// Compares what the viewers of one channel receive with what its publisher sent and was told. It recomputes
/// each payload from the source and the epochs that the unit claims.
class ChannelChecker {
 public:
  ChannelChecker(ChannelConfig config, const LogChecker& log, Violations& violations);

  const ChannelConfig& get_config() const { return config_; }
  /// Units must be recorded in sequence order per source and session.
  void record_published_unit(const Unit& unit);
  void record_outcome(ChannelId incarnation, const Unit& unit, UnitOutcome outcome);
  void record_bundle(ViewerHistory& viewer, const Bundle& bundle);
  /// `viewer` leaves the incarnation of `replica`, from which it could have got every acknowledged unit.
  void record_departure(const ViewerHistory& viewer, const SimulatedDisk::Replica& replica);
  bool is_acknowledged(const Unit& unit) const {
    return source_units_.at(UnitKey(unit)).outcome == UnitOutcome::acknowledged;
  }
  /// Checks each viewer by itself. Call it once the publisher has all outcomes.
  void check_skipped_units() const;
  /// Whether every disk of some acknowledged unit of `incarnation` was lost.
  bool has_lost_unit(ChannelId incarnation) const;
  /// Call it once every incarnation of the output has been read to its end.
  void check_output_completeness(size_t output_index) const;

 private:
  struct SourceUnit {
    Unit unit;
    /// What a stage that reads the source derives its result from.
    uint64_t digest = 0;
    std::optional<UnitOutcome> outcome;
    /// The incarnation that gave the outcome.
    ChannelId incarnation = ChannelId::none;
  };

  void record_salvage(size_t output_index, const Bundle& bundle);
  void check_unit(ViewerHistory& viewer, TrackIndex track, const OutputUnit& output, bool is_first_delivery);
  void check_timestamp(ViewerHistory& viewer, TrackIndex track, const Unit& unit, const Unit& source);
  void check_content(TrackIndex track, const OutputUnit& output, const SourceUnit& source);
  void check_video(ViewerHistory& viewer, const Bundle& bundle, bool is_first_delivery);
  std::string describe_unit(TrackIndex track, uint64_t sequence) const;

  const ChannelConfig config_;
  const LogChecker& log_;
  Violations& violations_;
  /// By track: the tracks from the source to it.
  std::vector<std::vector<TrackIndex>> chains_;
  /// By track.
  std::vector<uint64_t> track_keys_;
  std::map<UnitKey, SourceUnit> source_units_;
  uint64_t decoder_state_ = 0;
  /// By incarnation and session.
  std::map<std::pair<ChannelId, uint32_t>, Duration> timestamp_offsets_;
  std::map<std::tuple<ChannelId, size_t, BundleIndex>, Bundle> bundles_;
  std::map<std::pair<ChannelId, BundleIndex>, BundleVideo> videos_;
  /// Output index, track and unit.
  std::set<std::tuple<size_t, TrackIndex, UnitKey>> deliveries_;
  std::set<std::tuple<size_t, TrackIndex, UnitKey>> salvaged_units_;
  std::set<UnitKey> live_salvage_units_;
  /// That some viewer has passed without getting them.
  std::set<UnitKey> skipped_units_;
};

/// What the coordinator makes of a request whose stages are too cheap for more lanes than they require.
ChannelConfig predict_channel_config(const ChannelRequest& request,
                                     const std::vector<PipelineConfig>& pipelines, Duration retention);
/// The tracks whose units an output carries.
std::vector<TrackIndex> list_output_tracks(const OutputConfig& output);
/// The tracks from the source to `track`, in that order.
std::vector<TrackIndex> list_track_chain(const ChannelConfig& config, TrackIndex track);

}  // namespace tracksplit

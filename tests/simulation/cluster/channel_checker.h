#pragma once

#include "client/publisher.h"
#include "roles/coordinator/pipelines/pipeline.h"
#include "simulation/cluster/log_checker.h"
#include "simulation/simulated_log_store.h"

namespace tracksplit {

/// What one viewer has seen so far.
struct ViewerHistory {
  struct Track {
    /// Without decode-only frames.
    std::set<UnitKey> units;
    SourceTime last_timestamp;
  };

  /// For the messages of violations.
  size_t viewer_index = 0;
  size_t output_index = 0;
  /// The viewer starts at the first bundle of its channel.
  bool is_recording = false;
  /// Of the last WatchAccepted: the id of a channel, or of one of its generations.
  ChannelId incarnation = ChannelId::none;
  std::map<TrackIndex, Track> tracks;
  /// The tracks that have had no unit since an acceptance after a lossy takeover, and whose bundles a splice
  /// may trim.
  std::set<TrackIndex> spliced_tracks;
  std::map<TrackIndex, Epoch> highest_epochs;
  /// The epoch of the frames that the viewer's decoder can reference; zero for raw frames.
  std::optional<Epoch> decoder_epoch;
  /// What UnitsLost has told the viewer.
  std::vector<LostRange> announced_losses;
};

/// Compares what the viewers of one channel receive with what its publisher sent and was told. It recomputes
/// each payload from the source and the epochs that the unit claims.
///
/// Each viewer must get each acknowledged unit once and in order, with its own timestamp, unless a LossRecord
/// names it, no reachable node held it, and the viewer was told. Two viewers may differ only beyond the
/// shared length of a lossy takeover.
class ChannelChecker {
 public:
  /// Returns the name of a reachable host that holds the unit, if there is one.
  using HolderLookup = std::function<std::optional<std::string>(UnitKey)>;

  ChannelChecker(ChannelConfig config, const LogChecker& log, Violations& violations);

  const ChannelConfig& get_config() const { return config_; }
  /// Units must be recorded in sequence order per source and session.
  void record_published_unit(const Unit& unit);
  void record_outcome(ChannelId incarnation, const Unit& unit, UnitOutcome outcome);
  /// The log of `channel` has a LossRecord with `range`.
  void record_loss(ChannelId channel, const LostRange& range, const HolderLookup& find_holder);
  void record_acceptance(ViewerHistory& viewer, ChannelId incarnation) const;
  void record_bundle(ViewerHistory& viewer, const Bundle& bundle);
  bool is_acknowledged(const Unit& unit) const {
    return source_units_.at(UnitKey(unit)).outcome == UnitOutcome::acknowledged;
  }
  /// The acknowledged units that a LossRecord names.
  std::set<UnitKey> list_lost_units() const;
  /// Reports the acknowledged units that `viewer` has passed, or has not got before a regular end, and the
  /// rejected units that it has got.
  void check_completeness(const ViewerHistory& viewer, bool has_regular_end) const;

 private:
  struct SourceUnit {
    Unit unit;
    /// What a stage that reads the source derives its result from.
    uint64_t digest = 0;
    std::optional<UnitOutcome> outcome;
    /// The incarnation that gave the outcome.
    ChannelId incarnation = ChannelId::none;
    bool is_in_loss_record = false;
    /// Of the first LossRecord that names the unit: a host that could have supplied it and its references.
    std::optional<std::string> holder;
  };

  /// Returns true if no viewer has received this bundle before.
  bool check_bundle_version(const ViewerHistory& viewer, const Bundle& bundle);
  /// Returns the kind and the cause of the violation if `viewer` lacks the acknowledged `source`.
  std::optional<Violation> judge_omission(const ViewerHistory& viewer, TrackIndex track,
                                          const SourceUnit& source) const;
  void check_track_completeness(const ViewerHistory& viewer, TrackIndex track, bool has_regular_end) const;
  void check_unit(ViewerHistory& viewer, BundleIndex index, TrackIndex track, const OutputUnit& output,
                  bool is_first_delivery);
  void check_order(ViewerHistory& viewer, TrackIndex track, const Unit& unit, const Unit& source);
  void check_content(TrackIndex track, const OutputUnit& output, const SourceUnit& source);
  void check_video(ViewerHistory& viewer, const Bundle& bundle, bool is_first_delivery);
  std::string describe_unit(TrackIndex track, uint64_t sequence) const;
  static std::string describe_viewer(const ViewerHistory& viewer);

  const ChannelConfig config_;
  const LogChecker& log_;
  Violations& violations_;
  /// By track: the tracks from the source to it.
  std::vector<std::vector<TrackIndex>> chains_;
  /// By track.
  std::vector<uint64_t> track_keys_;
  std::map<UnitKey, SourceUnit> source_units_;
  uint64_t decoder_state_ = 0;
  /// By channel and session.
  std::map<std::pair<ChannelId, uint32_t>, Duration> timestamp_offsets_;
  /// By LogChecker::find_bundle_origin, output and index. Without the bundles that a splice may have trimmed.
  std::map<std::tuple<ChannelId, size_t, BundleIndex>, Bundle> bundles_;
  std::map<std::pair<ChannelId, BundleIndex>, BundleVideo> videos_;
  /// Likewise by origin, output, track and unit, for the bundles after a lossy takeover.
  std::map<std::tuple<ChannelId, size_t, TrackIndex, UnitKey>, std::pair<BundleIndex, OutputUnit>>
      unit_versions_;
};

/// What the coordinator makes of a request whose stages are too cheap for more lanes than they require.
ChannelConfig predict_channel_config(const ChannelRequest& request,
                                     const std::vector<PipelineConfig>& pipelines, Duration retention);
/// The tracks whose units an output carries.
std::vector<TrackIndex> list_output_tracks(const OutputConfig& output);
/// The tracks from the source to `track`, in that order.
std::vector<TrackIndex> list_track_chain(const ChannelConfig& config, TrackIndex track);

}  // namespace tracksplit

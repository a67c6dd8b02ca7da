#pragma once

#include <memory>

#include "bench/cluster_state.h"
#include "bench/history_table.h"
#include "bench/measurements.h"
#include "bench/timeline.h"

namespace tracksplit::bench {

/// Bystander figures cover this time after each fault starts or ends.
inline constexpr Duration bystander_window = 2s;

/// What the targets of a fault held of one channel.
struct ChannelImpact {
  /// The channel's leader, ingest or publisher is a target.
  bool affects_all_outputs = false;
  /// The epoch of each track on a target, by track name.
  std::map<std::string, Epoch, std::less<>> held_tracks;
};

/// Tells the load threads that a fault starts or ends.
struct FaultNotice {
  /// Into RunPlan::faults.
  size_t fault_index = 0;
  bool is_start = true;
  Duration time{};
  /// When the action was complete; set while the threads already hold the notice.
  std::atomic<Duration> applied_time{unbounded_time};
  std::vector<std::string> edge_addresses;
  std::map<uint32_t, ChannelImpact> channels;
};

/// Collects the measurements of one thread.
class Recorder {
 public:
  /// One thread's state of a channel, shared by its viewers there.
  struct ChannelState {
    struct CachedFrame {
      uint64_t sequence = UINT64_MAX;
      FrameTimes times;
    };
    struct Output {
      std::array<CachedFrame, 8> frames;
      /// Until when the output, or only its captions, is not a bystander.
      Duration affected_until{};
      Duration captions_affected_until{};
    };

    std::vector<Output> outputs;
    Histogram added_delay;
    /// When a viewer was first told that the broadcast had ended.
    Duration first_end_time = unbounded_time;
  };

  /// `timeline` may be null.
  Recorder(const RunPlan& run_plan, ClusterState& cluster_state, HistoryTable& history_table,
           Timeline* timeline);

  /// The reference stays valid.
  ChannelState& get_channel_state(const ChannelModel& channel);
  /// Marks the affected outputs and opens a bystander window.
  void handle_fault(const FaultNotice& notice);
  bool is_in_bystander_window(Duration now) const { return now < bystander_window_end_; }

  void record_frame(ChannelState& channel, Duration now, Duration delay, Duration added_delay,
                    bool is_bystander);
  void record_gap(Duration start, Duration end, Duration gap);
  void record_fallback(Duration now, bool is_bystander);
  /// Passes the samples of the current interval to the timeline.
  void flush_timeline();

  const RunPlan& plan;
  ClusterState& cluster;
  HistoryTable& histories;
  /// Without the added delay, which get_channel_states() has by channel.
  Measurements measurements;
  uint64_t connected_viewer_count = 0;
  std::optional<Duration> last_eviction_time;

  const std::map<uint32_t, ChannelState>& get_channel_states() const { return channel_states_; }

 private:
  std::map<uint32_t, ChannelState> channel_states_;
  Duration bystander_window_end_ = Duration::min();
  Timeline* timeline_;
  std::optional<Timeline::Samples> timeline_samples_;
};

/// Merges the measurements of all threads of a process.
Measurements merge_recorders(const std::vector<const Recorder*>& recorders);

}  // namespace tracksplit::bench

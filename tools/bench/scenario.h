#pragma once

// A benchmark scenario as specified in docs/operating/benchmarking.md. Times count from the moment that the
// cluster is ready; tools/bench calls that clock "scenario time" and represents it as a Duration.

#include <optional>
#include <string>
#include <vector>

#include "adapters/stage/synthetic_work.h"
#include "app/config/config_table.h"
#include "faults/fault.h"

namespace tracksplit::bench {

struct ClusterSpec {
  /// Indexed by Role.
  std::array<uint32_t, 6> node_counts{3, 2, 4, 4, 4, 2};
  /// Indexed by Role: the cores that each node has to itself. With zero, it shares the remaining ones.
  std::array<uint32_t, 6> pinned_core_counts{};
  bool has_tls = false;
  uint32_t zones = 3;
  Duration retention = 60s;
  std::optional<uint32_t> payload_copy_count;
  std::optional<uint32_t> processor_cores;
  PerSource<std::optional<uint32_t>> tracks_per_node;
  Duration edge_write_interval{};
  std::optional<uint32_t> early_release_viewer_count;
  /// In bytes; zero leaves the size of the real disk.
  uint64_t merger_disk_size = 0;

  uint32_t get_node_count(Role role) const { return node_counts[to_integer(role)]; }
};

struct FrameRate {
  int64_t numerator = 30;
  int64_t denominator = 1;

  /// Returns the duration of `frame_count` frames.
  Duration get_duration(int64_t frame_count = 1) const {
    // Split so that neither product overflows.
    const int64_t tick_count = frame_count * denominator;
    return Duration(1s) * (tick_count / numerator) + Duration(1s) * (tick_count % numerator) / numerator;
  }
};

struct ChannelGroup {
  uint32_t count = 10;
  Duration start{};
  Duration ramp = 2s;
  std::optional<Duration> stop;
  bool may_be_refused = false;
  /// Granted as an operator would, after the admission.
  int16_t priority = 0;
  std::vector<std::string> languages{"es", "fr", "de", "ja"};
  FrameRate frame_rate;
  PerSource<double> kbps{2500, 64};
  Duration keyframe_interval = 2s;
  double keyframe_size_ratio = 8;
  bool keyframes_aligned = false;
  Duration audio_packet_duration = 20ms;
  Duration first_timestamp{};
  double clock_drift_ppm = 0;
  Duration send_jitter{};
  Duration playout_delay{};
  Duration audio_send_lag{};
  /// The publisher sends a cue with one in this many frames; zero sends none.
  uint32_t cue_interval_frames = 0;
  /// What the request states instead of the rates that are sent.
  std::optional<double> declared_video_kbps;
  std::optional<FrameRate> declared_frame_rate;
  /// The stream time at which a new session takes over, and the rate that it declares and sends.
  std::optional<Duration> restart;
  std::optional<FrameRate> restart_frame_rate;

  /// Whether the channels ever send more than their first request reserved.
  bool exceeds_reservation() const;
};

struct WorkSpec {
  SyntheticWork video = default_video_work;
  SyntheticWork denoise = default_audio_work;
  SyntheticWork captions = default_audio_work;
  SyntheticWork translate = default_audio_work;
};

struct ViewerGroup {
  uint32_t count = 100;
  Duration start{};
  Duration ramp = 2s;
  double zipf_exponent = 1;
  std::optional<uint32_t> channel;
  std::vector<double> language_weights;
  std::optional<Duration> mean_session;
  std::optional<double> read_kbps;
  std::optional<Duration> stop;
  bool is_browser = false;
  /// The rates of each viewer's own link, each for `link_step`, in a cycle. Such viewers are adaptive.
  std::vector<double> link_kbps;
  Duration link_step = 30s;

  bool is_adaptive() const { return !link_kbps.empty(); }
};

/// Indexed by FaultAction.
inline constexpr std::array<std::string_view, 11> action_names{"kill",  "power_loss", "wipe",  "rollback",
                                                               "pause", "partition",  "slow",  "drain",
                                                               "add",   "fill_disk",  "starve"};
/// Indexed by Role.
inline constexpr std::array<std::string_view, 6> role_names{"coordinator",     "ingest",          "merger",
                                                            "video_processor", "audio_processor", "edge"};

struct ScenarioFault : FaultSpec {
  /// If set, `role` is empty and the load generator applies the fault.
  bool targets_publishers = false;
};

/// A bound on one number of the report.
struct Expectation {
  /// As written in the scenario, such as "max_peak_rss_mb.merger".
  std::string key;
  /// A JSON pointer into the report.
  std::string pointer;
  bool is_maximum = true;
  double limit = 0;
};

struct Scenario {
  std::string name;
  uint64_t seed = 1;
  Duration duration = 60s;
  Duration warmup = 5s;
  ClusterSpec cluster;
  std::vector<ChannelGroup> channels;
  WorkSpec work;
  std::vector<ViewerGroup> viewers;
  std::vector<ScenarioFault> faults;
  std::vector<Expectation> expectations;

  uint32_t get_channel_count() const;
  bool has_browser_viewers() const { return std::ranges::any_of(viewers, &ViewerGroup::is_browser); }
  /// Sets the seed of the scenario and of its stages.
  void set_seed(uint64_t new_seed);
};

inline std::string get_channel_name(uint32_t index) { return "channel-" + std::to_string(index); }

/// Returns the source that processors of `role` work on, or nothing for another role.
inline std::optional<Source> get_processor_pool(std::optional<Role> role) {
  if (role == Role::video_processor) return Source::video;
  return role == Role::audio_processor ? std::optional(Source::audio) : std::nullopt;
}

/// Throws ConfigError, which names the offending key.
Scenario read_scenario(const ConfigTable& root);

}  // namespace tracksplit::bench

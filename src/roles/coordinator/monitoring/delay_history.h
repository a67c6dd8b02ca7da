#pragma once

#include <array>
#include <deque>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "base/core/identifiers.h"
#include "base/core/time.h"

namespace tracksplit {

class DirectoryView;

/// The parts of a sampled frame's delay, in the order of its way.
enum class Segment : uint8_t { uplink, to_leader, video, audio, commit, to_edge };
inline constexpr std::array segment_names{"uplink", "to_leader", "video", "audio", "commit", "to_edge"};

/// The recent delays of a channel or of the cluster: a plot by segment, and the hops that were late.
class DelayHistory {
 public:
  static constexpr Duration retention = 30min;
  static constexpr Duration interval = 15s;

  /// A hop at one node. `hop` is one of segment_names or hop_names.
  using Location = std::pair<std::string_view, NodeId>;

  explicit DelayHistory(size_t max_late_hop_count) : max_late_hop_count_(max_late_hop_count) {}

  void add_duration(Segment segment, Duration duration, Instant now);
  void add_lateness(Location location, ChannelId channel, Duration lateness, Instant now);
  /// True while some hop keeps being late, as opposed to a single pause.
  bool is_late(Instant now) const;
  nlohmann::json describe(const DirectoryView& view, Instant now) const;

 private:
  /// Floats halve the memory of 20,000 channels' plots.
  struct Point {
    int64_t index = 0;
    std::array<float, segment_names.size()> sums_ms{};
    std::array<uint32_t, segment_names.size()> counts{};
  };
  /// The latest series of late frames at a location.
  struct LateHop {
    Instant start_time;
    Instant end_time;
    Duration max_lateness{};
    /// That of `max_lateness`.
    ChannelId channel = ChannelId::none;
    uint32_t report_count = 0;

    /// Viewers may notice it.
    bool is_severe() const;
    bool is_lasting(Instant now) const;
  };

  size_t max_late_hop_count_;
  std::deque<Point> points_;
  std::map<Location, LateHop> late_hops_;
};

}  // namespace tracksplit

#pragma once

// The times at which single video frames pass each point of their way. Every process samples the same frames
// by a hash, so the timings need no field in any message, and a reader joins them by channel and timestamp.
// Like the log, the record is global to the process, and nothing in a role depends on it.

#include <array>
#include <string>
#include <vector>

#include "base/core/hash.h"
#include "base/core/identifiers.h"
#include "base/core/time.h"

namespace tracksplit {

/// In the order of a frame's way.
enum class FramePoint : uint8_t {
  published,
  ingest_received,
  leader_received,
  processor_received,
  processor_finished,
  leader_decided,
  /// The audio of the frame's first output is decided too.
  leader_released,
  leader_committed,
  edge_received,
  /// Of no frame: the timestamps that follow have another offset from the clocks.
  session_started,
};
inline constexpr std::array frame_point_names{
    "published",      "ingest_received", "leader_received",  "processor_received", "processor_finished",
    "leader_decided", "leader_released", "leader_committed", "edge_received",      "session_started"};

struct FrameSample {
  FramePoint point = FramePoint::published;
  ChannelId channel = ChannelId::none;
  SourceTime timestamp;
  Instant time;
};

/// A part of a frame's way to the output of its leader.
enum class Hop : uint8_t {
  /// From the publisher through the ingest.
  input,
  /// The leader's own process was paused.
  leader,
  processing,
  /// Two replicas sync the entry that releases the frame.
  commit,
};
inline constexpr std::array hop_names{"input", "leader", "processing", "commit"};

/// The frames of a channel that a leader has found late for one cause. These are counted, not sampled.
struct LateFrames {
  ChannelId channel = ChannelId::none;
  Hop hop = Hop::input;
  /// The ingest or the processor; none for the leader's own hops.
  NodeId node = NodeId::none;
  uint32_t count = 0;
  Duration max_lateness{};
};

/// One frame in this many is sampled, which is one every 4 s of a channel.
inline constexpr uint64_t frame_sample_period = 128;
/// A process keeps this many of its latest samples.
inline constexpr size_t max_frame_sample_count = 8192;

constexpr bool is_sampled_frame(ChannelId channel, SourceTime timestamp) {
  return combine_keys(to_integer(channel), timestamp.time_since_epoch().count()) % frame_sample_period == 0;
}

/// Reads the clock, so that the time spent earlier in a loop iteration counts. Thread-safe.
void record_frame_sample(FramePoint point, ChannelId channel, SourceTime timestamp);

inline void sample_frame(FramePoint point, ChannelId channel, SourceTime timestamp) {
  if (is_sampled_frame(channel, timestamp)) [[unlikely]] {
    record_frame_sample(point, channel, timestamp);
  }
}

/// Thread-safe, like the functions that follow.
void sample_late_frame(ChannelId channel, Hop hop, NodeId node, Duration lateness);
/// These two return what was recorded since their last call.
std::vector<LateFrames> take_late_frames();
std::vector<FrameSample> take_new_frame_samples();

/// Returns the samples of this process, oldest first.
std::vector<FrameSample> list_frame_samples();
/// Returns them as a JSON array of [point, channel, timestamp_us, monotonic_time_us].
std::string format_frame_samples();

}  // namespace tracksplit

#include "base/core/frame_samples.h"

#include <fmt/format.h>

#include <deque>
#include <map>
#include <mutex>
#include <utility>

namespace tracksplit {
namespace {

std::mutex samples_mutex;
size_t new_sample_count = 0;

std::deque<FrameSample>& get_samples() {
  static std::deque<FrameSample> samples;
  return samples;
}

auto& get_late_frames() {
  static std::map<std::tuple<ChannelId, Hop, NodeId>, LateFrames> late_frames;
  return late_frames;
}

}  // namespace

void record_frame_sample(FramePoint point, ChannelId channel, SourceTime timestamp) {
  const Instant now = std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  const std::lock_guard lock(samples_mutex);
  std::deque<FrameSample>& samples = get_samples();
  if (samples.size() == max_frame_sample_count) samples.pop_front();
  samples.push_back({point, channel, timestamp, now});
  new_sample_count = std::min(new_sample_count + 1, samples.size());
}

void sample_late_frame(ChannelId channel, Hop hop, NodeId node, Duration lateness) {
  const std::lock_guard lock(samples_mutex);
  auto& late_frames = get_late_frames();
  if (late_frames.size() == max_frame_sample_count) return;
  LateFrames& frames = late_frames[{channel, hop, node}];
  frames = {channel, hop, node, frames.count + 1, std::max(frames.max_lateness, lateness)};
}

std::vector<LateFrames> take_late_frames() {
  const std::lock_guard lock(samples_mutex);
  std::vector<LateFrames> result;
  for (const auto& [key, frames] : std::exchange(get_late_frames(), {})) result.push_back(frames);
  return result;
}

std::vector<FrameSample> take_new_frame_samples() {
  const std::lock_guard lock(samples_mutex);
  return {get_samples().end() - static_cast<ptrdiff_t>(std::exchange(new_sample_count, 0)),
          get_samples().end()};
}

std::vector<FrameSample> list_frame_samples() {
  const std::lock_guard lock(samples_mutex);
  return {get_samples().begin(), get_samples().end()};
}

std::string format_frame_samples() {
  std::vector<std::string> rows;
  for (const FrameSample& sample : list_frame_samples()) {
    rows.push_back(fmt::format(R"(["{}",{},{},{}])", frame_point_names.at(to_integer(sample.point)),
                               to_integer(sample.channel), sample.timestamp.time_since_epoch().count(),
                               sample.time.time_since_epoch().count()));
  }
  return fmt::format("[{}]", fmt::join(rows, ","));
}

}  // namespace tracksplit

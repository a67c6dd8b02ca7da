#include "base/core/frame_samples.h"

#include <fmt/format.h>

#include <deque>
#include <mutex>

namespace tracksplit {
namespace {

std::mutex samples_mutex;

std::deque<FrameSample>& get_samples() {
  static std::deque<FrameSample> samples;
  return samples;
}

}  // namespace

void record_frame_sample(FramePoint point, ChannelId channel, SourceTime timestamp) {
  const Instant now = std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  const std::lock_guard lock(samples_mutex);
  std::deque<FrameSample>& samples = get_samples();
  if (samples.size() == max_frame_sample_count) samples.pop_front();
  samples.push_back({point, channel, timestamp, now});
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

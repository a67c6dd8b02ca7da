#include "roles/coordinator/progress_tracker.h"

#include <algorithm>

namespace tracksplit {

void ProgressTracker::add_report(NodeId ingest, const std::vector<ChannelProgress>& channels, Instant now) {
  for (const auto& [id, acknowledged_time] : channels) {
    DelayedChannel& channel = channels_[id];
    if (channel.is_omitted && channel.ingest == ingest) channel = {};
    channel.ingest = ingest;
    Duration step{};
    if (acknowledged_time)
      step = *acknowledged_time -
             std::exchange(channel.acknowledged_time, acknowledged_time).value_or(*acknowledged_time);
    auto& samples = channel.samples;
    // A restarted publisher's timestamps may go back by any time, but a hedge's only by its backlog.
    if (step < -max_output_delay) step = {};
    // An ingest first reports a channel when it is about one interval behind.
    const Duration lag =
        samples.empty() ? load_report_interval : samples.back().lag + (now - samples.back().time) - step;
    samples.push_back({now, std::max(lag, 0us)});
    while (samples.size() > 2 && now - samples.front().time > speed_window + load_report_interval / 2)
      samples.pop_front();
  }
  for (auto& [id, channel] : channels_) {
    if (channel.ingest == ingest) channel.is_omitted = channel.samples.back().time != now;
  }
}

void ProgressTracker::expire_reports(Instant now) {
  std::erase_if(channels_,
                [&](const auto& item) { return now - item.second.samples.back().time > speed_window; });
}

NodeId ProgressTracker::find_ingest(ChannelId channel) const {
  const auto found = channels_.find(channel);
  return found == channels_.end() || found->second.is_omitted ? NodeId::none : found->second.ingest;
}

ProgressTracker::Progress ProgressTracker::measure_progress(
    std::span<const ChannelEntry* const> channels) const {
  const auto compute_loss = [](const Sample& first, const Sample& last) {
    return std::chrono::duration<double>(last.lag - first.lag) /
           std::max(last.time - first.time, load_report_interval);
  };
  Duration lag_sum{};
  double loss_sum = 0;
  double recent_loss_sum = 0;
  int measured_count = 0;
  for (const ChannelEntry* channel : channels) {
    const auto delayed = channels_.find(channel->id);
    if (delayed == channels_.end() || delayed->second.is_omitted) {
      ++measured_count;
    } else if (const auto& samples = delayed->second.samples; samples.size() > 1) {
      ++measured_count;
      lag_sum += samples.back().lag;
      loss_sum += compute_loss(samples.front(), samples.back());
      recent_loss_sum += compute_loss(samples[(samples.size() - 1) / 2], samples.back());
    }
  }
  if (measured_count == 0) return {};
  return {lag_sum / measured_count, 1 - loss_sum / measured_count, 1 - recent_loss_sum / measured_count};
}

}  // namespace tracksplit

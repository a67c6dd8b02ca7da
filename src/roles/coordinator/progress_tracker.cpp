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
  std::vector<Progress> items;
  for (const ChannelEntry* channel : channels) {
    const auto delayed = channels_.find(channel->id);
    if (delayed == channels_.end() || delayed->second.is_omitted) {
      items.emplace_back();
    } else if (const auto& samples = delayed->second.samples; samples.size() > 1) {
      items.push_back({.lag = samples.back().lag,
                       .speed = 1 - compute_loss(samples.front(), samples.back()),
                       .recent_speed = 1 - compute_loss(samples[(samples.size() - 1) / 2], samples.back())});
    }
  }
  // A few channels that stand still beside running ones have an outage, or an idle publisher.
  const auto is_stalled = [](const Progress& item) { return item.speed < min_speed; };
  if (2 * std::ranges::count_if(items, is_stalled) <= std::ssize(items)) std::erase_if(items, is_stalled);
  if (items.empty()) return {};

  std::ranges::sort(items, std::greater(), &Progress::lag);
  const int64_t slowest_count = (std::ssize(items) + 9) / 10;
  Progress mean{.mean_speed = 0, .speed = 0, .recent_speed = 0};
  for (const Progress& item : items) mean.mean_speed += item.speed / static_cast<double>(items.size());
  for (const Progress& item : std::span(items).first(slowest_count)) {
    mean.lag += item.lag / slowest_count;
    mean.speed += item.speed / static_cast<double>(slowest_count);
    mean.recent_speed += item.recent_speed / static_cast<double>(slowest_count);
  }
  return mean;
}

}  // namespace tracksplit

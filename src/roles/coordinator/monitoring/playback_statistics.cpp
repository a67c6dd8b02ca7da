#include "roles/coordinator/monitoring/playback_statistics.h"

#include <cmath>

#include "protocol/peer/playback_activity.h"

namespace tracksplit {
namespace {

constexpr Duration bucket_duration = 2s;
/// Several segments of each viewer.
constexpr Duration served_window = 10s;
/// Two reports of each player.
constexpr Duration report_window = 60s;

}  // namespace

void PlaybackStatistics::add_activity(ChannelId channel, const PlaybackActivity& activity, Instant now) {
  advance_time(now);
  std::deque<Bucket>& buckets = buckets_[channel];
  if (buckets.empty() || buckets.back().index != open_index_) buckets.push_back({open_index_});
  buckets.back().sum += activity;
  total_ += activity;
}

void PlaybackStatistics::advance_time(Instant now) {
  const int64_t index = now.time_since_epoch() / bucket_duration;
  if (std::exchange(open_index_, index) == index) return;
  for (auto item = buckets_.begin(); item != buckets_.end();) {
    std::deque<Bucket>& buckets = item->second;
    while (!buckets.empty() && buckets.front().index < index - report_window / bucket_duration)
      buckets.pop_front();
    item = buckets.empty() ? buckets_.erase(item) : std::next(item);
  }
}

PlaybackActivity PlaybackStatistics::sum_buckets(ChannelId channel, Duration window) const {
  PlaybackActivity sum;
  const auto found = buckets_.find(channel);
  if (found == buckets_.end()) return sum;
  for (const Bucket& bucket : found->second) {
    if (open_index_ - window / bucket_duration <= bucket.index && bucket.index < open_index_)
      sum += bucket.sum;
  }
  return sum;
}

uint32_t PlaybackStatistics::estimate_hls_viewers(ChannelId channel) const {
  const double served =
      to_seconds(sum_buckets(channel, served_window).hls_served_time) / to_seconds(served_window);
  const double reported =
      to_seconds(sum_buckets(channel, report_window).hls_watch_time) / to_seconds(report_window);
  return static_cast<uint32_t>(std::lround(std::max(served, reported)));
}

nlohmann::json PlaybackStatistics::describe_playback(ChannelId channel) const {
  const PlaybackActivity sum = sum_buckets(channel, report_window);
  nlohmann::json figures = nlohmann::json::object();
  if (sum.start_count > 0) figures["startup_ms"] = sum.startup_time / sum.start_count / 1ms;
  if (sum.delay_count > 0) figures["player_delay_ms"] = sum.delay / sum.delay_count / 1ms;
  if (sum.watch_time > 0us) {
    figures["freezes_per_hour"] = sum.freeze_count * to_seconds(1h) / to_seconds(sum.watch_time);
    figures["frozen_ratio"] = std::min(to_seconds(sum.freeze_time) / to_seconds(sum.watch_time), 1.0);
  }
  return figures;
}

nlohmann::json PlaybackStatistics::get_counters() const {
  return {
      {"player_watch_us", total_.watch_time.count()},     {"player_start_count", total_.start_count},
      {"player_startup_us", total_.startup_time.count()}, {"player_freeze_count", total_.freeze_count},
      {"player_frozen_us", total_.freeze_time.count()},   {"player_delay_sample_count", total_.delay_count},
      {"player_delay_us", total_.delay.count()}};
}

}  // namespace tracksplit

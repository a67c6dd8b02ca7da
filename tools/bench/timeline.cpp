#include "bench/timeline.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bench/report.h"

namespace tracksplit::bench {
namespace {

/// Samples that arrive later than this many intervals can only raise a point's percentiles.
constexpr int64_t open_interval_count = 100;
constexpr std::array quantiles{0.5, 0.99, 1.0};
constexpr std::array quantile_names{"p50", "p99", "max"};

}  // namespace

void Timeline::add_samples(const Samples& samples) {
  const std::lock_guard lock(mutex_);
  Samples& merged = recent_samples_[samples.interval_index];
  merged.delay.merge(samples.delay);
  merged.added_delay.merge(samples.added_delay);
  reduce_intervals_before(samples.interval_index - open_interval_count);
}

void Timeline::reduce_intervals_before(int64_t end_index) {
  while (!recent_samples_.empty() && recent_samples_.begin()->first < end_index) {
    const auto entry = recent_samples_.extract(recent_samples_.begin());
    const Samples& samples = entry.mapped();
    Point& point = points_[entry.key()];
    point.frame_count += samples.delay.get_sample_count();
    for (size_t index = 0; index < quantiles.size(); ++index) {
      point.delay[index] =
          std::max(point.delay[index], samples.delay.get_percentile(quantiles[index]).value_or(0us));
      point.added_delay[index] = std::max(point.added_delay[index],
                                          samples.added_delay.get_percentile(quantiles[index]).value_or(0us));
    }
  }
}

nlohmann::ordered_json Timeline::get_points() {
  const std::lock_guard lock(mutex_);
  reduce_intervals_before(INT64_MAX);
  auto rows = nlohmann::ordered_json::array();
  for (const auto& [interval_index, point] : points_) {
    auto& row = rows.emplace_back();
    row = {{"time_s", to_seconds(interval_index * interval)}, {"frame_count", point.frame_count}};
    for (size_t index = 0; index < quantiles.size(); ++index) {
      row[fmt::format("delay_{}_ms", quantile_names[index])] = to_milliseconds(point.delay[index]);
      row[fmt::format("added_delay_{}_ms", quantile_names[index])] =
          to_milliseconds(point.added_delay[index]);
    }
  }
  return rows;
}

}  // namespace tracksplit::bench

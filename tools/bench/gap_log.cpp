#include "bench/gap_log.h"

#include "bench/channel_model.h"
#include "bench/measurements.h"

namespace tracksplit::bench {

Gap* GapLog::add(uint32_t channel_index, Duration start, Duration length, const std::string& edge) {
  if (length < min_listed_length) {
    raise_maximum(longest_unlisted, length);
    return nullptr;
  }
  Gap& gap = gaps[{channel_index, start / 1s}];
  if (length <= gap.length) return nullptr;
  gap = {channel_index, start, length, edge};
  return &gap;
}

void GapLog::merge(const GapLog& other) {
  raise_maximum(longest_unlisted, other.longest_unlisted);
  for (const auto& [key, gap] : other.gaps) {
    if (Gap* entry = add(gap.channel_index, gap.start, gap.length, gap.edge)) *entry = gap;
  }
}

DoubleFailureSummary summarize_double_failures(const GapLog& log,
                                               const std::vector<MergerFailure>& failures) {
  std::map<std::string, std::vector<Duration>> second_failure_times;
  for (const MergerFailure& first : failures) {
    for (const MergerFailure& second : failures) {
      const Duration interval = second.time - first.time;
      if (first.merger == second.merger || interval < 0us || interval > double_failure_window) continue;
      for (const std::string& channel : second.channels) {
        if (first.channels.contains(channel)) second_failure_times[channel].push_back(second.time);
      }
    }
  }
  DoubleFailureSummary summary{.other_gap = log.longest_unlisted};
  for (const auto& [channel, times] : second_failure_times) summary.channels.insert(channel);
  for (const auto& [key, gap] : log.gaps) {
    const auto times = second_failure_times.find(get_channel_name(gap.channel_index));
    const auto overlaps_gap = [start = gap.start, end = gap.start + gap.length](Duration time) {
      return end >= time && start <= time + double_failure_window;
    };
    const bool is_double_failure =
        times != second_failure_times.end() && std::ranges::any_of(times->second, overlaps_gap);
    raise_maximum(is_double_failure ? summary.gap : summary.other_gap, gap.length);
    if (!is_double_failure) summary.other_gaps.push_back(gap);
  }
  return summary;
}

}  // namespace tracksplit::bench

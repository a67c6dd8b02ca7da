#include "channel/lease/duplicate_selection.h"

#include <algorithm>
#include <functional>

#include "base/core/load_level.h"

namespace tracksplit {
namespace {

/// Each start replays a group of pictures.
constexpr size_t max_start_count = 8;

}  // namespace

std::vector<bool> select_duplicates(std::span<const ChannelAudience> channels,
                                    const DuplicateOptions& options, float loop_utilization) {
  std::vector<std::pair<uint64_t, size_t>> ranking;
  for (size_t index = 0; index < channels.size(); ++index) {
    // The bonus keeps a duplicate from ending and restarting as audiences fluctuate.
    const uint64_t weight =
        uint64_t{channels[index].viewer_count} * (channels[index].has_duplicate ? 3 : 2) / 2;
    const uint64_t min_weight = options.min_viewers_per_core * channels[index].cost_microcores / 1'000'000;
    if (weight >= options.min_viewer_count && weight >= min_weight) ranking.emplace_back(weight, index);
  }
  std::ranges::sort(ranking, std::greater());
  size_t max_count = options.max_count;
  if (is_loop_busy(loop_utilization)) {
    max_count =
        std::min<size_t>(max_count, std::ranges::count_if(channels, &ChannelAudience::has_duplicate) / 2);
  }
  size_t start_budget = is_loop_idle(loop_utilization) ? max_start_count : 0;
  std::vector<bool> selection(channels.size());
  for (const auto& [weight, index] : std::span(ranking).first(std::min(ranking.size(), max_count))) {
    selection[index] = channels[index].has_duplicate || start_budget > 0;
    if (selection[index] && !channels[index].has_duplicate) --start_budget;
  }
  return selection;
}

}  // namespace tracksplit

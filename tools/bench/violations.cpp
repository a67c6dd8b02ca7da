#include "bench/violations.h"

#include <numeric>

namespace tracksplit::bench {

void ViolationLog::merge(const ViolationLog& other) {
  for (size_t kind = 0; kind < counts.size(); ++kind) {
    counts[kind] += other.counts[kind];
    for (const std::string& example : other.examples[kind]) {
      if (examples[kind].size() < max_example_count) examples[kind].push_back(example);
    }
  }
}

uint64_t ViolationLog::get_total_count() const {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

}  // namespace tracksplit::bench

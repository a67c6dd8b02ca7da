#include "bench/sequence_set.h"

#include <algorithm>

namespace tracksplit::bench {

bool SequenceSet::insert(uint64_t sequence) {
  const auto range = std::ranges::lower_bound(ranges_, sequence, {}, &Range::end);
  if (range == ranges_.end() || sequence + 1 < range->first) {
    ranges_.insert(range, {sequence, sequence + 1});
  } else if (sequence < range->first) {
    range->first = sequence;
  } else if (sequence < range->end) {
    return false;
  } else if (const auto next = range + 1; next != ranges_.end() && next->first == sequence + 1) {
    range->end = next->end;
    ranges_.erase(next);
  } else {
    ++range->end;
  }
  return true;
}

SequenceSet SequenceSet::subtract(const SequenceSet& other) const {
  SequenceSet difference;
  for (Range rest : ranges_) {
    auto removed = std::ranges::upper_bound(other.ranges_, rest.first, {}, &Range::end);
    for (; removed != other.ranges_.end() && removed->first < rest.end; ++removed) {
      if (rest.first < removed->first) difference.ranges_.push_back({rest.first, removed->first});
      rest.first = removed->end;
    }
    if (rest.first < rest.end) difference.ranges_.push_back(rest);
  }
  return difference;
}

uint64_t SequenceSet::size() const {
  uint64_t count = 0;
  for (const Range& range : ranges_) count += range.end - range.first;
  return count;
}

}  // namespace tracksplit::bench

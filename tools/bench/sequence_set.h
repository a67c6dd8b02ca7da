#pragma once

#include <cstdint>
#include <vector>

namespace tracksplit::bench {

/// A set of sequence numbers whose size in memory depends only on its number of holes.
class SequenceSet {
 public:
  struct Range {
    uint64_t first = 0;
    uint64_t end = 0;

    bool operator==(const Range&) const = default;
  };

  /// Returns false if `sequence` is already in the set.
  bool insert(uint64_t sequence);
  /// Returns the members that are not in `other`.
  SequenceSet subtract(const SequenceSet& other) const;
  SequenceSet intersect(const SequenceSet& other) const { return subtract(subtract(other)); }

  uint64_t size() const;
  bool empty() const { return ranges_.empty(); }
  /// In ascending order, neither overlapping nor adjacent.
  const std::vector<Range>& get_ranges() const { return ranges_; }

 private:
  std::vector<Range> ranges_;
};

}  // namespace tracksplit::bench

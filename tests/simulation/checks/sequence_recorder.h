#pragma once

#include <gtest/gtest.h>

#include "client/viewer.h"

namespace tracksplit {

/// A live viewer that records the sequence numbers of the units that it presents.
class SequenceRecorder {
 public:
  SequenceRecorder(Runtime& runtime, std::vector<std::string> addresses, std::string channel)
      : viewer_(runtime, {.addresses = std::move(addresses), .channel = std::move(channel)},
                {.on_bundle = [this](const Bundle& bundle) {
                  add_units(bundle.video.frames);
                  add_units(bundle.audio.packets);
                }}) {}

  uint64_t count_missing_units() const {
    uint64_t count = 0;
    for (const Source source : all_sources) {
      const std::vector<uint64_t>& sequences = sequences_[source];
      if (!sequences.empty()) count += sequences.back() + 1 - sequences.front() - sequences.size();
    }
    return count;
  }

  void expect_consecutive_units() const {
    for (const Source source : all_sources) {
      EXPECT_FALSE(sequences_[source].empty());
      EXPECT_EQ(std::ranges::adjacent_find(sequences_[source], std::greater_equal()),
                sequences_[source].end());
    }
    EXPECT_EQ(count_missing_units(), 0);
  }

 private:
  void add_units(const std::vector<OutputUnit>& units) {
    for (const OutputUnit& output : units) {
      if (!output.unit.has_flag(unit_flags::decode_only))
        sequences_[output.unit.source].push_back(output.unit.sequence);
    }
  }

  PerSource<std::vector<uint64_t>> sequences_;
  Viewer viewer_;
};

}  // namespace tracksplit

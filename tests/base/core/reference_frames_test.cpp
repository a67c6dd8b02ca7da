#include "base/core/reference_frames.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

/// Every tenth frame is a keyframe.
ReferenceFrames collect_frames(std::initializer_list<uint64_t> sequences) {
  ReferenceFrames references;
  for (const uint64_t sequence : sequences)
    references.add_frame(
        {.flags = sequence % 10 == 0 ? unit_flags::keyframe : uint8_t{0}, .sequence = sequence});
  return references;
}

TEST(ReferenceFrames, CombinesPartsInAnyOrder) {
  const ReferenceFrames references = collect_frames({12, 13, 8, 9, 10, 11, 12, 0, 1});
  EXPECT_TRUE(references.is_complete_before(14));
  EXPECT_EQ(references.get_frames().size(), 4);
}

TEST(ReferenceFrames, AnyMissingFrameMakesItIncomplete) {
  EXPECT_FALSE(collect_frames({11, 12}).is_complete_before(13));
  EXPECT_FALSE(collect_frames({10, 12}).is_complete_before(13));
  EXPECT_FALSE(collect_frames({10, 11}).is_complete_before(13));
}

TEST(ReferenceFrames, KeepsTheHistoryUnlessThatExceedsTheLimits) {
  ReferenceFrames references;
  const auto add_frames = [&](uint64_t first, uint64_t end, const Bytes& payload = {}) {
    for (uint64_t sequence = first; sequence < end; ++sequence) {
      references.add_frame({.flags = sequence % 10 == 0 ? unit_flags::keyframe : uint8_t{0},
                            .sequence = sequence,
                            .timestamp = SourceTime(100ms * sequence),
                            .payload = payload},
                           750ms);
    }
    return references.find_frames_before(end).front().sequence;
  };
  EXPECT_EQ(add_frames(0, 28), 10);
  EXPECT_EQ(add_frames(28, 29), 20);
  EXPECT_EQ(add_frames(29, 44, Bytes::allocate(max_payload_size)), 40);
}

TEST(ReferenceFrames, IsBounded) {
  ReferenceFrames references = collect_frames({0});
  const Bytes payload = Bytes::copy_from(std::string(max_payload_size, 'x'));
  for (uint64_t sequence = 1; sequence < 19; ++sequence)
    references.add_frame({.sequence = sequence, .payload = payload});
  EXPECT_EQ(references.get_frames().size(), 1 + max_gop_size / max_payload_size);
  references.add_frame({.flags = unit_flags::keyframe, .sequence = 19, .payload = payload});
  EXPECT_TRUE(references.is_complete_before(20));
}

}  // namespace
}  // namespace tracksplit

#include "roles/merger/carried_units.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

/// The log of session 7 ends with the keyframe 0 and the packet 0, at an offset of 1 s.
class CarriedUnitsTest : public testing::Test {
 protected:
  CarriedUnitsTest() {
    input.apply_record(SessionRecord{7});
    input.apply_record(TimestampOffsetRecord{1s});
    for (Unit unit : {make_frame(0, unit_flags::keyframe), make_packet(0)}) {
      unit.timestamp += 1s;
      input.apply_record(UnitRecord{{}, unit});
    }
  }

  static Unit make_frame(uint64_t sequence, uint8_t flags = 0) {
    Unit unit = make_packet(sequence);
    unit.source = Source::video;
    unit.flags = flags;
    return unit;
  }
  static Unit make_packet(uint64_t sequence) {
    return {.source = Source::audio,
            .sequence = sequence,
            .timestamp = SourceTime(20ms * sequence),
            .duration_us = 20'000};
  }

  /// Returns the number of frames and of packets that are appended.
  std::pair<size_t, size_t> append_units(const CarriedUnits& carried) {
    units = {};
    append_carried_units(carried, input, LogIndex{10}, units);
    return {units.video.size(), units.audio.size()};
  }

  InputState input;
  UnitWindows units;
};

TEST_F(CarriedUnitsTest, UnitsAfterTheLogGetTheOffsetAndKeepTheirOrder) {
  ASSERT_EQ(append_units({.session_id = 7, .units = {make_packet(0), make_packet(1), make_frame(1)}}),
            std::pair(1UL, 1UL));
  EXPECT_EQ(units.audio.front().unit.timestamp, SourceTime(1020ms));
  EXPECT_LT(units.audio.front().index, units.video.front().index);
}

TEST_F(CarriedUnitsTest, UnitsOfAnotherSessionAreIgnored) {
  EXPECT_EQ(append_units({.session_id = 8, .units = {make_packet(1)}}), std::pair(0UL, 0UL));
}

TEST_F(CarriedUnitsTest, NothingFollowsAnUnknownUnit) {
  EXPECT_EQ(append_units({.session_id = 7, .units = {make_packet(1), make_packet(3), make_frame(1)}}),
            std::pair(0UL, 1UL));
}

TEST_F(CarriedUnitsTest, RejectedUnitsAreSkipped) {
  EXPECT_EQ(append_units({.session_id = 7,
                          .units = {make_packet(3), make_frame(2, unit_flags::keyframe)},
                          .rejected = {{Source::audio, RejectReason::late, 1, 3},
                                       {Source::video, RejectReason::late, 1, 2}}}),
            std::pair(1UL, 1UL));
}

TEST_F(CarriedUnitsTest, NothingFollowsAUnitThatTheLeaderWouldReject) {
  input.apply_record(GapRecord{Source::audio, SourceTime(2s)});
  EXPECT_EQ(append_units({.session_id = 7, .units = {make_frame(1), make_packet(1), make_frame(2)}}),
            std::pair(1UL, 0UL));
}

}  // namespace
}  // namespace tracksplit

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
  std::pair<size_t, size_t> append_connections(const CarriedUnitList& carried) {
    units = {};
    append_carried_units(carried, input, LogIndex{10}, units);
    return {units.video.size(), units.audio.size()};
  }
  /// The same for one connection, whose units are all settled.
  std::pair<size_t, size_t> append_units(CarriedUnits carried) {
    carried.end_sequence = {100, 100};
    return append_connections({carried});
  }

  /// The packets 1 to 3 were in flight when the connection closed.
  const CarriedUnits closed_connection{.session_id = 7,
                                       .units = {make_packet(1), make_packet(2), make_packet(3)},
                                       .attempt = 1,
                                       .first_sequence = {1, 1},
                                       .end_sequence = {1, 1}};
  /// Session 8 has replaced session 7 after its packet 2.
  const CarriedUnits takeover{
      .session_id = 8,
      .units = {make_frame(0, unit_flags::keyframe), make_packet(0)},
      .end_sequence = {1, 1},
      .timestamp_offset = 2s,
      .session_change = SessionChange{.previous_session_id = 7, .previous_end = {1, 3}}};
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

TEST_F(CarriedUnitsTest, UnitsAfterALongPauseAreCarried) {
  EXPECT_EQ(append_units({.session_id = 7, .units = {make_packet(1), make_packet(2)}}), std::pair(0UL, 2UL));
  Unit packet = make_packet(2);
  packet.timestamp += 11s;
  EXPECT_EQ(append_units({.session_id = 7, .units = {make_packet(1), packet}}), std::pair(0UL, 2UL));
}

TEST_F(CarriedUnitsTest, UnitsOfAClosedConnectionAreCarriedOnceAfterTheyAreAcknowledged) {
  EXPECT_EQ(append_connections({closed_connection}), std::pair(0UL, 0UL));
  const CarriedUnits next_connection{.session_id = 7,
                                     .units = {make_packet(2)},
                                     .rejected = {{Source::audio, RejectReason::late, 1, 2}},
                                     .attempt = 2,
                                     .first_sequence = {1, 2},
                                     .end_sequence = {1, 3}};
  ASSERT_EQ(append_connections({next_connection, closed_connection}), std::pair(0UL, 1UL));
  EXPECT_EQ(units.audio.front().unit.sequence, 2);
}

TEST_F(CarriedUnitsTest, ConnectionFollowsOnlyAllUnitsOfThePreviousOne) {
  const CarriedUnits next_connection{.session_id = 7,
                                     .units = {make_frame(1), make_packet(3)},
                                     .attempt = 2,
                                     .first_sequence = {1, 3},
                                     .end_sequence = {2, 4}};
  EXPECT_EQ(append_connections({next_connection}), std::pair(0UL, 0UL));
  EXPECT_EQ(append_connections({next_connection, closed_connection}), std::pair(1UL, 3UL));
}

TEST_F(CarriedUnitsTest, TakeoverFollowsOnlyTheUnitsThatTheLeaderHasLogged) {
  EXPECT_EQ(append_connections({takeover}), std::pair(0UL, 0UL));
  ASSERT_EQ(append_connections({takeover, closed_connection}), std::pair(1UL, 3UL));
  EXPECT_EQ(units.audio[Position{1}].unit.timestamp, SourceTime(1040ms));
  EXPECT_EQ(units.audio[Position{2}].unit.timestamp, SourceTime(2s));
}

TEST_F(CarriedUnitsTest, TakeoverSkipsTheRejectedUnitsInFlight) {
  CarriedUnits message = takeover;
  message.session_change->previous_rejected = {{Source::audio, RejectReason::late, 2, 3}};
  EXPECT_EQ(append_connections({closed_connection, message}), std::pair(1UL, 2UL));
}

TEST_F(CarriedUnitsTest, EndCountsOnlyAfterAllUnits) {
  CarriedUnits message = takeover;
  message.is_ended = true;
  EXPECT_FALSE(append_carried_units({message}, input, LogIndex{10}, units));
  EXPECT_TRUE(append_carried_units({closed_connection, message}, input, LogIndex{10}, units));
  units = {};
  EXPECT_FALSE(append_carried_units({closed_connection, takeover}, input, LogIndex{10}, units));
}

TEST_F(CarriedUnitsTest, MessageOfAClosedConnectionRemovesNoUnit) {
  CarriedUnits open_connection = closed_connection;
  open_connection.end_sequence = {1, 4};
  CarriedUnitList carried;
  EXPECT_TRUE(add_carried_units(carried, open_connection));
  EXPECT_FALSE(add_carried_units(carried, closed_connection));
  EXPECT_EQ(append_connections(carried), std::pair(0UL, 3UL));
}

}  // namespace
}  // namespace tracksplit

#include "client/unit_ring.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Each source has a unit every 100 ms, and the video a keyframe every 2 s.
class UnitRingTest : public testing::Test {
 protected:
  void add_unit(Source source, uint64_t sequence, Instant time) {
    const bool is_keyframe = source == Source::video && sequence % keyframe_interval == 0;
    ring.add_unit({.unit = {.source = source,
                            .flags = is_keyframe ? unit_flags::keyframe : uint8_t{0},
                            .sequence = sequence,
                            .timestamp = SourceTime(100ms * sequence + timestamp_step),
                            .payload = payload},
                   .arrival = {{ClockId{1}, time.time_since_epoch()}}},
                  time);
  }
  void add_units(uint64_t first_sequence, uint64_t end_sequence, Duration interval = 100ms) {
    for (uint64_t sequence = first_sequence; sequence < end_sequence; ++sequence) {
      for (const Source source : all_sources) add_unit(source, sequence, Instant(interval * sequence));
    }
  }
  std::vector<uint64_t> list_sequences(Source source, PerSource<uint64_t> next_sequence = {}) const {
    std::vector<uint64_t> sequences;
    for (const StampedUnit& stamped : ring.list_replay(next_sequence).units) {
      if (stamped.unit.source == source) sequences.push_back(stamped.unit.sequence);
    }
    return sequences;
  }

  UnitRing ring;
  uint64_t keyframe_interval = 20;
  Duration timestamp_step{};
  Bytes payload = Bytes::copy_from("payload");
};

TEST_F(UnitRingTest, KeepsFiveSecondsAndTheFramesBackToAKeyframe) {
  add_units(0, 206);
  EXPECT_EQ(list_sequences(Source::audio).front(), 155);
  EXPECT_EQ(list_sequences(Source::video).front(), 140);
  EXPECT_EQ(ring.get_payload_byte_count(), (51 + 66) * payload.size());
}

TEST_F(UnitRingTest, KeepsWhatASlowOutputHasNotReleased) {
  ring.set_replay_duration(15s);
  add_units(0, 206);
  EXPECT_EQ(list_sequences(Source::audio).front(), 55);
  EXPECT_EQ(list_sequences(Source::video).front(), 40);
}

TEST_F(UnitRingTest, NeitherABurstNorATimestampStepExpiresUnits) {
  add_units(0, 200, 1ms);
  timestamp_step = 1h;
  add_units(200, 210, 1ms);
  EXPECT_EQ(list_sequences(Source::audio).size(), 210);
}

TEST_F(UnitRingTest, SlideOutlastsItsAudio) {
  add_unit(Source::video, 0, Instant());
  for (uint64_t sequence = 0; sequence < 1000; ++sequence)
    add_unit(Source::audio, sequence, Instant(100ms * sequence));
  EXPECT_THAT(list_sequences(Source::video), ElementsAre(0));
  EXPECT_EQ(list_sequences(Source::audio).size(), 51);
}

TEST_F(UnitRingTest, ReplayContinuesTheLogInOrderWithStampsAndSharedPayloads) {
  ring.apply_progress({.timestamp_offset = 7s});
  EXPECT_EQ(ring.list_replay({}).timestamp_offset, std::nullopt);
  add_units(0, 25);
  const UnitRing::Replay replay = ring.list_replay({23, 24});
  ASSERT_EQ(replay.units.size(), 3);
  EXPECT_EQ(replay.units[0].unit.sequence, 23);
  EXPECT_EQ(replay.units[1].unit.source, Source::video);
  EXPECT_EQ(replay.units[2].unit.source, Source::audio);
  EXPECT_EQ(replay.units[0].arrival.time.unix_time, 2300ms);
  EXPECT_EQ(replay.units[0].unit.payload.data(), payload.data());
  EXPECT_EQ(replay.timestamp_offset, 7s);
  ASSERT_EQ(replay.reference_frames.size(), 3);
  EXPECT_EQ(replay.reference_frames.front().sequence, 20);
  EXPECT_THAT(ring.list_replay({20, 0}).reference_frames, IsEmpty());
}

TEST_F(UnitRingTest, RejectedUnitsAreReplacedByTheirRange) {
  ring.apply_progress({.rejected = {{Source::audio, RejectReason::late, 1, 2}}});
  ring.apply_progress({.rejected = {{Source::audio, RejectReason::late, 1, 3}}});
  add_units(0, 4);
  EXPECT_THAT(list_sequences(Source::audio), ElementsAre(0, 3));
  EXPECT_THAT(ring.list_replay({}).rejected,
              ElementsAre(RejectedRange{Source::audio, RejectReason::late, 1, 3}));
  EXPECT_THAT(ring.list_replay({0, 3}).rejected, IsEmpty());
}

TEST_F(UnitRingTest, UnitsOfAnotherIngestLeaveAHole) {
  add_units(0, 3);
  add_units(5, 7);
  add_units(6, 7);
  EXPECT_THAT(list_sequences(Source::video), ElementsAre(0, 1, 2, 5, 6));
  EXPECT_THAT(ring.list_replay({6, 6}).reference_frames, IsEmpty());
}

TEST_F(UnitRingTest, SizeIsBounded) {
  payload = Bytes::allocate(max_payload_size);
  add_units(0, 30);
  EXPECT_EQ(ring.get_payload_byte_count(), UnitRing::max_payload_byte_count);
  EXPECT_THAT(list_sequences(Source::video), ElementsAre(26, 27, 28, 29));
}

TEST_F(UnitRingTest, CountIsBounded) {
  keyframe_interval = UINT64_MAX;
  add_units(0, UnitRing::max_unit_count, 0us);
  EXPECT_EQ(ring.list_replay({}).units.size(), UnitRing::max_unit_count);
}

}  // namespace
}  // namespace tracksplit

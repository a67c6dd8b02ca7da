#include "client/unit_ring.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

using testing::ElementsAre;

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
    for (const StampedUnit& stamped : ring.list_units({next_sequence, no_end})) {
      if (stamped.unit.source == source) sequences.push_back(stamped.unit.sequence);
    }
    return sequences;
  }

  static constexpr PerSource<uint64_t> no_end{UINT64_MAX, UINT64_MAX};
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
  EXPECT_EQ(ring.get_summary().expired_end, (PerSource<uint64_t>{140, 155}));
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
  add_units(0, 30);
  const std::vector<StampedUnit> units = ring.list_units({{23, 24}, {25, 25}});
  ASSERT_EQ(units.size(), 3);
  EXPECT_EQ(units[0].unit.sequence, 23);
  EXPECT_EQ(units[1].unit.source, Source::video);
  EXPECT_EQ(units[2].unit.source, Source::audio);
  EXPECT_EQ(units[0].arrival.time.unix_time, 2300ms);
  EXPECT_EQ(units[0].unit.payload.data(), payload.data());
}

TEST_F(UnitRingTest, RejectedUnitsAreReplacedByTheirRange) {
  ring.add_rejections({{Source::audio, RejectReason::late, 1, 2}});
  ring.add_rejections({{Source::audio, RejectReason::late, 1, 3}});
  add_units(0, 4);
  EXPECT_THAT(list_sequences(Source::audio), ElementsAre(0, 3));
  EXPECT_THAT(ring.get_summary().rejected,
              ElementsAre(RejectedRange{Source::audio, RejectReason::late, 1, 3}));
}

TEST_F(UnitRingTest, UnitsOfAnotherIngestLeaveAHole) {
  add_units(0, 3);
  add_units(5, 7);
  add_units(6, 7);
  EXPECT_THAT(list_sequences(Source::video), ElementsAre(0, 1, 2, 5, 6));
  EXPECT_EQ(ring.get_summary().expired_end, PerSource<uint64_t>{});
}

TEST_F(UnitRingTest, DeferralEndsAtTheEarliestKeyframeWithinTheBudget) {
  add_units(0, 50);
  EXPECT_EQ(ring.find_deferral_end(SourceTime(4500ms), 0), SourceTime(4s));
  EXPECT_EQ(ring.find_deferral_end(SourceTime(4500ms), 26 * payload.size()), SourceTime(2s));
  EXPECT_EQ(ring.find_deferral_end(SourceTime(4500ms), 46 * payload.size()), std::nullopt);
  EXPECT_EQ(ring.find_deferral_end(SourceTime(3900ms), 0), SourceTime(2s));
}

TEST_F(UnitRingTest, SizeIsBounded) {
  payload = Bytes::allocate(max_payload_size);
  add_units(0, 30);
  EXPECT_EQ(ring.get_payload_byte_count(), max_ring_byte_count);
  EXPECT_THAT(list_sequences(Source::video), ElementsAre(26, 27, 28, 29));
}

TEST_F(UnitRingTest, CountIsBounded) {
  keyframe_interval = UINT64_MAX;
  add_units(0, max_ring_unit_count, 0us);
  EXPECT_EQ(ring.list_units({{}, no_end}).size(), max_ring_unit_count);
}

}  // namespace
}  // namespace tracksplit

#include "roles/ingest/retained_units.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

/// Returns what remains of `count` packets that `message` settles.
CarriedUnits retain_packets(uint64_t count, const InputProgress& message, Duration interval = 20ms,
                            size_t size = 0) {
  RetainedUnits retained;
  retained.apply_progress({});
  for (uint64_t sequence = 0; sequence < count; ++sequence) {
    retained.add_unit({.source = Source::audio,
                       .sequence = sequence,
                       .timestamp = SourceTime(interval * sequence),
                       .payload = Bytes::copy_from(std::string(size, 'a'))},
                      message.progress);
  }
  retained.apply_progress(message);
  return retained.create_message(ChannelId{1}, {.id = 1});
}

TEST(RetainedUnits, UnitsThatEveryReplicaHasAreDropped) {
  const CarriedUnits carried = retain_packets(10, {.replicated_end = {0, 8}});
  ASSERT_EQ(carried.units.size(), 2);
  EXPECT_EQ(carried.units.front().sequence, 8);
  EXPECT_EQ(carried.first_sequence.audio, 8);
}

TEST(RetainedUnits, RejectedUnitsAreReplacedByTheirRange) {
  const CarriedUnits carried =
      retain_packets(10, {.progress = {.rejected = {{Source::audio, RejectReason::late, 2, 5}}}});
  EXPECT_EQ(carried.units.size(), 7);
  EXPECT_EQ(carried.rejected.size(), 1);
}

TEST(RetainedUnits, DurationCountAndSizeAreBounded) {
  EXPECT_EQ(retain_packets(20, {}, RetainedUnits::max_duration / 5).units.size(), 6);
  EXPECT_EQ(retain_packets(2000, {}, 1ms).units.size(), RetainedUnits::max_unit_count);
  EXPECT_EQ(retain_packets(20, {}, 1ms, RetainedUnits::max_size / 4).units.size(), 4);
}

}  // namespace
}  // namespace tracksplit

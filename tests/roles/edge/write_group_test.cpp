#include "roles/edge/edge_fixture.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WriteGroupTest : public EdgeFixture {
 protected:
  /// Returns the bundles per write of all viewers during the next four seconds.
  double measure_bundles_per_write(const EdgeNode& edge) {
    const uint64_t bundle_count = edge.get_metric("/counters/sent_bundle_count");
    const uint64_t write_count = edge.get_metric("/counters/group_write_count");
    simulation.run_for(4s);
    return static_cast<double>(edge.get_metric("/counters/sent_bundle_count") - bundle_count) /
           static_cast<double>(edge.get_metric("/counters/group_write_count") - write_count);
  }

  ScriptedChannel& channel = add_channel(first_channel);
};

TEST_F(WriteGroupTest, WriteIntervalCoalescesBundles) {
  add_edge({.write_interval = 490ms});
  const Recording& recording = add_viewer();
  simulation.run_for(5s);
  EXPECT_NEAR(recording.get_longest_gap() / 1ms, 520, 2);
  EXPECT_GE(recording.get_next_bundle() + 13, channel.released_ends[0]);
  EXPECT_THAT(recording.interruptions, IsEmpty());
}

TEST_F(WriteGroupTest, ViewersThatJoinAndLeaveWhileBundlesAreHeldGetEachBundleOnce) {
  add_edge({.write_interval = 350ms});
  for (size_t index = 0; index < 400; ++index) {
    add_viewer();
    if (index % 5 == 4) recordings[index / 2].viewer.reset();
    simulation.run_for(3ms);
  }
  simulation.run_for(1s);
  for (const Recording& recording : recordings) {
    if (recording.viewer == nullptr) continue;
    EXPECT_THAT(recording.interruptions, IsEmpty());
    EXPECT_GE(recording.get_next_bundle() + 9, channel.released_ends[0]);
  }
}

TEST_F(WriteGroupTest, HeldBundlesAndHeartbeatsLeaveWhileTheChannelStalls) {
  add_edge({.write_interval = 490ms});
  const Recording& recording = add_viewer();
  simulation.run_for(1300ms);
  ASSERT_LT(recording.get_next_bundle() + 1, channel.released_ends[0]);
  const BundleIndex received_end = channel.released_ends[0] - 1;
  merger_hosts[0]->pause();
  simulation.run_for(1500ms);
  EXPECT_GE(recording.get_next_bundle(), received_end);
  EXPECT_THAT(recording.interruptions, IsEmpty());
}

TEST_F(WriteGroupTest, BacklogLeavesInPartsThatFitASocket) {
  const EdgeNode& edge = add_edge();
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  channel.is_stalled = {true, true};
  simulation.run_for(100ms);
  const uint64_t write_count = edge.get_metric("/counters/group_write_count");
  // 600 kB.
  for (BundleIndex& end : channel.released_ends) end += 60;
  simulation.run_for(bundle_interval);
  EXPECT_GE(edge.get_metric("/counters/group_write_count") - write_count, 10);
  EXPECT_EQ(recording.get_next_bundle(), channel.released_ends[0]);
  EXPECT_THAT(recording.interruptions, IsEmpty());
}

TEST_F(WriteGroupTest, BusyEdgeCoalescesUntilItHasSpareTime) {
  const EdgeNode& edge = add_edge({.max_adaptive_write_interval = 105ms});
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  EXPECT_NEAR(measure_bundles_per_write(edge), 1, 0.01);
  edge.host->set_utilization(0.9F);
  edge.host->set_lag(10ms);
  simulation.run_for(2s);
  EXPECT_NEAR(measure_bundles_per_write(edge), 3, 0.1);
  edge.host->set_utilization(0.1F);
  simulation.run_for(2s);
  EXPECT_NEAR(measure_bundles_per_write(edge), 1, 0.01);
  EXPECT_THAT(recording.accepted_cursors, ElementsAre(Cursor{first_channel, 0}));
  expect_live(recording);
}

TEST_F(WriteGroupTest, BusyEdgeWritesAtOnceIfAdaptationIsDisabled) {
  const EdgeNode& edge = add_edge({.max_adaptive_write_interval = 0us});
  edge.host->set_utilization(0.9F);
  edge.host->set_lag(10ms);
  add_viewer();
  simulation.run_for(2s);
  EXPECT_NEAR(measure_bundles_per_write(edge), 1, 0.01);
}

}  // namespace
}  // namespace tracksplit

#include "roles/edge/edge_fixture.h"

namespace tracksplit {
namespace {

/// Each viewer gets 25 bundles of 10 kB a second, for which an edge needs 0.4% of its core, or 0.28% at two
/// bundles per write.
constexpr CpuCosts slow_machine_costs{.write = 96us, .transferred_kibibyte = 6400ns};

class EdgeCapacityTest : public EdgeFixture {
 protected:
  void add_edges(size_t count) {
    for (size_t index = 0; index < count; ++index) add_edge({}, {.cpu_costs = slow_machine_costs});
  }
  void add_viewers(size_t count, const std::optional<Cursor>& cursor = std::nullopt) {
    for (size_t index = 0; index < count; ++index) {
      ViewerOptions options{.cursor = cursor};
      for (size_t offset = 0; offset < edges.size(); ++offset)
        options.addresses.push_back(edges[(index + offset) % edges.size()].address);
      add_viewer(std::move(options));
      simulation.run_for(cursor ? 4ms : 16ms);
    }
    simulation.run_for(200ms);
  }
  /// Expects that each viewer is either served without a gap of `max_gap`, or refused.
  size_t count_served_viewers(Duration max_gap) {
    size_t count = 0;
    for (const Recording& recording : recordings) {
      if (recording.arrival_times.empty()) {
        EXPECT_THAT(recording.interruptions, testing::Contains(ErrorCode::capacity_exhausted));
        continue;
      }
      ++count;
      EXPECT_LT(recording.get_longest_gap(), max_gap);
      EXPECT_LT(simulation.get_time() - recording.arrival_times.back(), max_gap);
    }
    return count;
  }

  ScriptedChannel& channel = add_channel(first_channel);
};

TEST_F(EdgeCapacityTest, FullEdgeRefusesBeforeItsViewersAreLate) {
  add_edges(1);
  add_viewers(450);
  simulation.run_for(2s);
  EXPECT_GE(count_served_viewers(200ms), 200);
}

TEST_F(EdgeCapacityTest, FullEdgeRefusesViewersWithACursorToo) {
  add_edges(1);
  add_viewers(300);
  const size_t new_viewer_count = count_served_viewers(200ms);
  for (int count = 0; count < 10; ++count) add_viewers(30, Cursor{first_channel, channel.released_ends[0]});
  simulation.run_for(1s);
  const size_t viewer_count = count_served_viewers(300ms);
  EXPECT_GT(viewer_count, new_viewer_count);
  EXPECT_LT(viewer_count, 350);
}

TEST_F(EdgeCapacityTest, FullEdgesHaveAReserveForTheViewersOfAFailedOne) {
  add_edges(3);
  add_viewers(650);
  simulation.run_for(2s);
  const size_t viewer_count = count_served_viewers(200ms);
  EXPECT_GE(viewer_count, 400);
  EXPECT_LT(viewer_count, 650);
  edges.front().crash();
  simulation.run_for(2s);
  EXPECT_GE(count_served_viewers(1s), viewer_count);
}

TEST_F(EdgeCapacityTest, FullEdgesRefuseNoViewerOfAFailedOne) {
  add_edges(3);
  add_viewers(650);
  simulation.run_for(2s);
  std::vector<Recording*> served;
  for (Recording& recording : recordings) {
    recording.interruptions.clear();
    if (!recording.arrival_times.empty()) served.push_back(&recording);
  }
  edges.front().crash();
  simulation.run_for(2s);
  const auto is_refused = [](const Recording* recording) {
    return std::ranges::count(recording->interruptions, ErrorCode::capacity_exhausted) != 0;
  };
  EXPECT_EQ(std::ranges::count_if(served, is_refused), 0);
}

TEST_F(EdgeCapacityTest, BusyEdgeRefusesTheHedgesThatItsOwnStallHasCaused) {
  add_edges(1);
  add_viewers(200);
  const EdgeNode& edge = edges.front();
  const uint64_t admitted_count = edge.get_metric("/counters/admitted_viewer_count");
  edge.host->pause();
  simulation.run_for(600ms);
  edge.host->resume();
  simulation.run_for(2s);
  EXPECT_EQ(edge.get_metric("/counters/admitted_viewer_count"), admitted_count);
  EXPECT_EQ(count_served_viewers(1s), 200);
}

TEST_F(EdgeCapacityTest, RefusedViewersGetTheCapacityThatOthersRelease) {
  add_edges(1);
  add_viewers(350);
  const size_t refused_count = recordings.size() - count_served_viewers(200ms);
  ASSERT_GT(refused_count, 50);
  for (Recording& recording : recordings) {
    if (!recording.arrival_times.empty()) recording.viewer.reset();
  }
  simulation.run_for(5s);
  EXPECT_EQ(edges.front().get_metric("/item_count"), refused_count);
}

}  // namespace
}  // namespace tracksplit

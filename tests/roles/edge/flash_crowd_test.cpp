#include <ranges>

#include "roles/edge/edge_fixture.h"

namespace tracksplit {
namespace {

class FlashCrowdTest : public EdgeFixture {
 protected:
  static constexpr size_t edge_count = 106;

  FlashCrowdTest() {
    for (size_t count = 0; count < edge_count; ++count) add_edge();
  }
  /// The viewers enter at the edges in turn, as behind a DNS rotation.
  void add_viewers(size_t viewer_count, Duration interval) {
    for (size_t index = 0; index < viewer_count; ++index) {
      add_viewer({.addresses = {edges[index % edge_count].address}});
      simulation.run_for(interval);
    }
  }
  uint64_t find_maximum(const std::vector<std::string>& metrics) const {
    uint64_t maximum = 0;
    for (const EdgeNode& node : edges) {
      uint64_t sum = 0;
      for (const std::string& metric : metrics) sum += node.get_metric(metric);
      maximum = std::max(maximum, sum);
    }
    return maximum;
  }

  ScriptedChannel& channel = add_channel(first_channel);
};

TEST_F(FlashCrowdTest, CrowdDoesNotPassThroughOneEdge) {
  add_viewers(2000, 50us);
  simulation.run_for(100ms);
  EXPECT_LT(find_maximum({"/counters/admitted_viewer_count", "/counters/refused_viewer_count"}), 500);
  for (const Recording& recording : recordings) expect_live(recording);
}

TEST_F(FlashCrowdTest, CrowdOfAnAvoidedEdgeDoesNotPassThroughOneEdge) {
  const auto add_crowd = [&] {
    for (size_t count = 0; count < 300; ++count) add_viewer({.addresses = {edges.front().address}});
  };
  add_crowd();
  simulation.run_for(200ms);
  ASSERT_GT(edges.front().get_metric("/item_count"), 290);
  const NodeId avoided = edges.front().directory->get_self_id();
  view.nodes.at(avoided).is_avoided = true;
  view.notify_node_change(avoided);
  add_crowd();
  simulation.run_for(2200ms);
  EXPECT_EQ(edges.front().get_metric("/item_count"), 0);
  for (const EdgeNode& node : edges | std::views::drop(1)) {
    EXPECT_LT(node.get_metric("/counters/admitted_viewer_count") +
                  node.get_metric("/counters/refused_viewer_count"),
              200);
  }
  for (const Recording& recording : recordings) expect_live(recording);
}

TEST_F(FlashCrowdTest, SlowlyGrowingAudienceDoesNotFillTheLinkOfOneEdge) {
  add_viewers(400, 7ms);
  simulation.run_for(100ms);
  // At 2 Mbit/s each.
  EXPECT_LT(find_maximum({"/item_count"}), 135);
  EXPECT_LE(
      std::ranges::count_if(edges, [](const EdgeNode& node) { return node.get_metric("/item_count") > 0; }),
      9);
  for (const Recording& recording : recordings) expect_live(recording);
}

}  // namespace
}  // namespace tracksplit

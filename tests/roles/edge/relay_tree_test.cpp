#include "roles/edge/edge_fixture.h"

namespace tracksplit {
namespace {

class RelayTreeTest : public ProtocolFixture {
 protected:
  static constexpr size_t edge_count = 13;

  RelayTreeTest() {
    for (size_t count = 0; count < edge_count; ++count)
      add_edge({.relay_fanout = 3, .spread_viewer_count = 4});
  }

  /// The viewers enter at the edges in turn, as behind a DNS rotation.
  void add_viewers(size_t viewer_count) {
    for (size_t index = 0; index < viewer_count; ++index) {
      ViewerOptions options;
      for (size_t offset = 0; offset < edge_count; ++offset) {
        options.addresses.push_back(edges[(index + offset) % edge_count].address);
      }
      add_viewer(std::move(options));
      simulation.run_for(10ms);
    }
    simulation.run_for(1s);
  }
  size_t count_edges_with(const std::string& metric) const {
    return std::ranges::count_if(
        edges, [&](const EdgeNode& node) { return node.edge && node.get_metric(metric) > 0; });
  }
  EdgeNode& find_root() {
    return *std::ranges::find_if(edges, [](const EdgeNode& node) {
      return node.get_metric("/gauges/live_feed_count") > node.get_metric("/gauges/relayed_feed_count");
    });
  }
  void expect_all_live(Duration max_gap) {
    for (const Recording& recording : recordings) {
      expect_live(recording);
      EXPECT_LT(recording.get_longest_gap(), max_gap);
    }
  }

  /// Puts each merger in a zone of its own, and the edges in those zones in turn.
  void assign_zones() {
    for (auto& [id, node] : view.nodes) node.zone = std::to_string(to_integer(id) % 3);
  }
  /// Returns the zones of the edges that have viewers.
  std::multiset<std::string> list_serving_zones() const {
    std::multiset<std::string> zones;
    for (const EdgeNode& node : edges) {
      if (node.edge && node.get_metric("/item_count") > 0)
        zones.insert(view.nodes.at(node.directory->get_self_id()).zone);
    }
    return zones;
  }

  ScriptedChannel& channel = add_channel(first_channel);
};

TEST_P(RelayTreeTest, SmallAudienceGathersOnOneEdge) {
  add_viewers(4);
  EXPECT_EQ(count_edges_with("/gauges/live_feed_count"), 1);
  expect_all_live(50ms);
}

TEST_P(RelayTreeTest, ViewersEnterInTheZoneOfThePreferredLeaderWithoutARelay) {
  assign_zones();
  std::vector<NodeId>& replicas = view.channels.at(first_channel).replicas;
  for (size_t count = 0; count < 3; ++count) {
    add_viewers(3);
    const std::multiset expected{view.nodes.at(replicas.front()).zone};
    EXPECT_EQ(list_serving_zones(), expected);
    // The viewers keep their direct path when the leadership moves.
    std::ranges::rotate(replicas, replicas.begin() + 1);
    simulation.run_for(5s);
    EXPECT_EQ(count_edges_with("/gauges/relayed_feed_count"), 0);
    expect_all_live(50ms);
    recordings.clear();
    simulation.run_for(6s);
  }
}

TEST_P(RelayTreeTest, AssignedEntryEdgeIsTheRootOfItsZone) {
  assign_zones();
  view.channels.at(first_channel).entry_edges = {edges[4].directory->get_self_id(),
                                                 edges[5].directory->get_self_id()};
  add_viewers(3);
  EXPECT_EQ(edges[4].get_metric("/item_count"), 3);
  add_viewers(100);
  EXPECT_EQ(count_merger_subscriptions(), 3);
  EXPECT_EQ(
      edges[4].get_metric("/gauges/relayed_feed_count") + edges[5].get_metric("/gauges/relayed_feed_count"),
      0);
  expect_all_live(50ms);
}

TEST_P(RelayTreeTest, ChangingEntryEdgesFormNoCycle) {
  add_viewers(100);
  // Edges look for a new parent every 2 s, so they act on different assignments.
  for (size_t count = 0; count < 40; ++count) {
    view.channels.at(first_channel).entry_edges = {edges[count % 3].directory->get_self_id()};
    simulation.run_for(700ms);
  }
  expect_all_live(100ms);
}

TEST_P(RelayTreeTest, ViewersOfAFailedEntryEdgeGatherInAnotherZone) {
  assign_zones();
  add_viewers(3);
  const std::string first_zone = *list_serving_zones().begin();
  find_root().crash();
  simulation.run_for(2s);
  ASSERT_EQ(list_serving_zones().size(), 1);
  EXPECT_NE(*list_serving_zones().begin(), first_zone);
  expect_all_live(200ms);
}

TEST_P(RelayTreeTest, LargeAudienceSpreadsOverAllZonesWithOneSubscriberEach) {
  assign_zones();
  add_viewers(100);
  EXPECT_EQ(count_edges_with("/item_count"), edge_count);
  EXPECT_EQ(count_merger_subscriptions(), 3);
  expect_all_live(50ms);
}

TEST_P(RelayTreeTest, LargeAudienceSpreadsWhileTheMergerKeepsOneSubscriber) {
  add_viewers(100);
  EXPECT_EQ(count_edges_with("/item_count"), edge_count);
  EXPECT_EQ(count_merger_subscriptions(), 1);
  for (const EdgeNode& node : edges) EXPECT_LE(node.get_metric("/gauges/relay_subscriber_count"), 3);
  expect_all_live(50ms);
}

TEST_P(RelayTreeTest, ViewersOfASilentRootGatherOnOneEdgeAfterOneTimeout) {
  add_viewers(4);
  EdgeNode& root = find_root();
  root.host->pause();
  simulation.run_for(1500ms);
  // The paused root still counts its viewers.
  EXPECT_EQ(count_edges_with("/item_count"), 2);
  expect_all_live(200ms);
}

TEST_P(RelayTreeTest, ViewersResumeAlthoughTheirNextEdgesAreSilentToo) {
  add_viewers(4);
  for (size_t index = 0; index < 4; ++index) edges[index].host->pause();
  find_root().host->pause();
  simulation.run_for(3s);
  expect_all_live(1800ms);
}

TEST_P(RelayTreeTest, ChildrenBypassAPausedRootAndReturnToIt) {
  add_viewers(100);
  EdgeNode& root = find_root();
  root.host->pause();
  simulation.run_for(3s);
  expect_all_live(200ms);
  root.host->resume();
  simulation.run_for(5s);
  EXPECT_EQ(count_merger_subscriptions(), 1);
  expect_all_live(200ms);
}

TEST_P(RelayTreeTest, OnlyTheViewersOfAPausedRootMoveWhileItsChildrenConnectSlowly) {
  NetworkOptions& network = simulation.get_network().get_options();
  network.min_delay = network.max_delay = 25ms;
  add_viewers(100);
  // The links from the start of each feed to the mergers are closed by then.
  simulation.run_for(8s);
  EdgeNode& root = find_root();
  const size_t subscription_count = count_merger_subscriptions();
  root.host->pause();
  simulation.run_for(1s);
  EXPECT_EQ(count_edges_with("/counters/switch_advice_count"), 0);
  EXPECT_LE(count_merger_subscriptions(), subscription_count + 3);
  for (const Recording& recording : recordings) EXPECT_LT(recording.get_longest_gap(), 600ms);
}

TEST_P(RelayTreeTest, TreeIsRebuiltWithoutADeadRoot) {
  add_viewers(100);
  EdgeNode& root = find_root();
  const NodeId root_id = root.directory->get_self_id();
  root.crash();
  simulation.run_for(1s);
  EXPECT_EQ(count_merger_subscriptions(), 3);
  view.nodes[root_id].state = NodeState::down;
  view.notify_node_change(root_id);
  simulation.run_for(6s);
  EXPECT_EQ(count_merger_subscriptions(), 1);
  expect_all_live(200ms);
}

TEST_P(RelayTreeTest, FeedKeepsItsSourceUntilANewParentHasCaughtUp) {
  add_viewers(20);
  channel.disk_read_time = 1s;
  // Each group gives the feeds parents that do not carry the channel yet.
  for (size_t group_size = edge_count; group_size <= 4 * edge_count; group_size *= 2) {
    for (size_t count = 0; count < group_size; ++count) add_edge({.relay_fanout = 3});
    simulation.run_for(5s);
  }
  simulation.run_for(10s);
  EXPECT_EQ(count_merger_subscriptions(), 1);
  expect_all_live(50ms);
}

TEST_P(RelayTreeTest, ChildrenBypassARootThatIsCutOffFromTheMergers) {
  add_viewers(100);
  const EdgeNode& root = find_root();
  for (SimulatedRuntime* host : merger_hosts) simulation.get_network().partition(*root.host, *host);
  simulation.run_for(8s);
  expect_all_live(1s);
}

TEST_P(RelayTreeTest, RelaysKeepHoldTimePrivacyAndTheEnd) {
  channel.hold_time = 200ms;
  channel.is_private = true;
  add_viewers(100);
  channel.is_ended = true;
  simulation.run_for(1s);
  for (const Recording& recording : recordings) {
    EXPECT_TRUE(recording.is_finished);
    EXPECT_EQ(recording.get_next_bundle(), channel.released_ends[0]);
    EXPECT_EQ(recording.withheld_bundles.size(), recording.arrival_times.size());
    EXPECT_NEAR((recording.arrival_times.back() - channel.released_ends[0] * bundle_interval) / 1ms, 200, 5);
  }
}

/// Each viewer takes 2 Mbit/s.
class OverflowTest : public ProtocolFixture {
 protected:
  OverflowTest() {
    for (size_t count = 0; count < 20; ++count) add_edge({.relay_fanout = 3, .spread_mbit_s = 20});
    add_channel(first_channel);
    view.channels.at(first_channel).entry_edges = {edges[0].directory->get_self_id()};
  }

  void add_viewers(size_t viewer_count, const EdgeNode& entrance) {
    for (size_t index = 0; index < viewer_count; ++index) {
      add_viewer({.addresses = {entrance.address}});
      simulation.run_for(100ms);
    }
  }
  std::vector<uint64_t> list_audiences() const {
    std::vector<uint64_t> counts;
    for (const EdgeNode& node : edges) {
      if (const uint64_t count = node.get_metric("/item_count"); count != 0) counts.push_back(count);
    }
    return counts;
  }
};

TEST_P(OverflowTest, ViewersBeyondTheBitRateFillOneEdgeAfterAnotherAndStayThere) {
  add_viewers(50, edges[1]);
  const std::vector<uint64_t> audiences = list_audiences();
  EXPECT_THAT(audiences, testing::Each(testing::Le(12)));
  EXPECT_LE(audiences.size(), 7);
  simulation.run_for(20s);
  EXPECT_EQ(list_audiences(), audiences);
  for (const Recording& recording : recordings) expect_live(recording);
}

INSTANTIATE_TEST_SUITE_P(, OverflowTest, ProtocolFixture::list_protocols(), ProtocolFixture::get_name);
INSTANTIATE_TEST_SUITE_P(, RelayTreeTest, ProtocolFixture::list_protocols(), ProtocolFixture::get_name);

}  // namespace
}  // namespace tracksplit

#include "roles/coordinator/shows/show_fixture.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ClusterStatusTest : public ShowTest {
 protected:
  json list_nodes(const ListQuery& query) {
    return send_request({.kind = ResourceKind::node, .method = ResourceMethod::list, .query = query}).body;
  }

  static std::vector<std::string> list_values(const json& items, const char* key) {
    std::vector<std::string> values;
    for (const json& item : items) values.push_back(item.at(key));
    return values;
  }
};

TEST_F(ClusterStatusTest, PagesOfNodesHaveEachNodeOnceInTheOrderOfTheNames) {
  std::vector<std::string> expected_names = list_values(get_status()["nodes"], "name");
  std::ranges::sort(expected_names);
  ASSERT_GT(expected_names.size(), 6);
  std::vector<std::string> names;
  ListQuery query{.max_count = 3};
  for (bool has_more = true; has_more && names.size() <= expected_names.size();) {
    const json page = list_nodes(query);
    has_more = page.at("has_more");
    EXPECT_EQ(page.at("nodes").size(), has_more ? 3 : expected_names.size() - names.size());
    std::ranges::copy(list_values(page.at("nodes"), "name"), std::back_inserter(names));
    query.cursor = page.at("next_cursor");
  }
  EXPECT_EQ(names, expected_names);
  EXPECT_EQ(list_nodes(query),
            (json{{"nodes", json::array()}, {"next_cursor", query.cursor}, {"has_more", false}}));
}

TEST_F(ClusterStatusTest, FiltersSelectNodes) {
  const NodeEntry merger = mergers_[1]->entry;
  kill_node(*mergers_[1]);
  simulation_.run_for(5s);
  for (const ListQuery& query : {ListQuery{.state = "down"}, ListQuery{.prefix = merger.name},
                                 ListQuery{.role = "merger", .zone = merger.zone}})
    EXPECT_THAT(list_values(list_nodes(query)["nodes"], "name"), ElementsAre(merger.name));
  EXPECT_THAT(list_nodes({.state = "down", .role = "ingest"})["nodes"], IsEmpty());
}

TEST_F(ClusterStatusTest, StatusOfOneChannelHasOnlyItsMergersAndTheIngests) {
  for (int index = 0; index < 3; ++index) add_merger(index);
  wait_for_nodes();
  const ChannelEntry channel = get_entry(start_channel("news"));
  start_channel("other");
  std::vector<std::string> expected_names{ingest_->entry.name};
  for (const NodeId id : channel.replicas) expected_names.push_back(get_node(id).entry.name);
  const json status = get_status("news");
  EXPECT_THAT(list_values(status.at("channels"), "name"), ElementsAre("news"));
  EXPECT_THAT(list_values(status.at("nodes"), "name"), testing::UnorderedElementsAreArray(expected_names));
}

TEST_F(ClusterStatusTest, SummaryAgreesWithEachChannelsOwnStatus) {
  output_activity_.viewer_count = 5;
  for (const char* name : {"first", "restarted", "stopped", "last"}) start_channel(name);
  ASSERT_EQ(execute_request({AdminAction::stop_channel, "stopped"}), AdminOutcome::ok);
  ASSERT_EQ(execute_request({AdminAction::end_channel, "restarted"}), AdminOutcome::ok);
  simulation_.run_for(1s);
  start_channel("restarted");
  output_activity_.fallback_reason = FallbackReason::no_processor;
  simulation_.run_for(3s);
  const json status = get_status("!");
  const json live_names{"first", "last", "restarted"};
  EXPECT_EQ(status["channels_by_condition"], (json{{"fallback", live_names}, {"stopped", {"stopped"}}}));
  EXPECT_EQ(status["channels_by_problem"]["fallback"], live_names);
  EXPECT_EQ(status["gauges"]["ended_channel_count"], 2);
  EXPECT_EQ(status["gauges"]["cluster_viewer_count"], 15);
  EXPECT_THAT(list_values(get_status("restarted")["channels"], "condition"),
              ElementsAre("ended", "fallback"));
}

TEST_F(ClusterStatusTest, AvoidedNodesEventHasItsWorstSecond) {
  simulation_.run_for(30s);
  mergers_[0]->load.late_echo_share = 0.8F;
  simulation_.run_for(3s);
  EXPECT_THAT(
      list_values(get_status("!")["events"], "text"),
      testing::Contains(testing::EndsWith("is avoided: it has stuttered for up to 800 ms per second")));
}

}  // namespace
}  // namespace tracksplit

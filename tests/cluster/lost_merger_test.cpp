#include <fmt/format.h>

#include "cluster/command.h"

namespace tracksplit {
namespace {

TEST(LostMergerTest, StopsWhenItWakes) {
  Cluster cluster({.executable = get_built_program("tracksplit"),
                   .node_counts = {{Role::coordinator, 3}, {Role::merger, 3}}});
  ASSERT_TRUE(cluster.wait_until_ready());
  const std::string name = cluster.get_nodes(Role::merger).front().name;
  const std::string coordinators =
      fmt::to_string(fmt::join(cluster.get_peer_addresses(Role::coordinator), ","));
  cluster.pause_node(name);
  ASSERT_TRUE(wait_until(
      [&] {
        return Command({"node", "remove", name, "--coordinators", coordinators}).wait_for_exit() == 0;
      },
      120s));
  cluster.resume_node(name);
  ASSERT_TRUE(wait_until([&] { return cluster.get_node(name).state == ProcessState::stopped; }, 120s));
  EXPECT_THAT(
      cluster.take_unexpected_exits(),
      testing::ElementsAre(testing::HasSubstr("was declared lost; restart it with an empty data directory")));
}

}  // namespace
}  // namespace tracksplit

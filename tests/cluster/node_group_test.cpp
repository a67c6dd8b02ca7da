#include <fmt/format.h>

#include "cluster/command.h"

namespace tracksplit {
namespace {

class NodeGroupTest : public testing::Test {
 protected:
  std::vector<std::string> make_arguments(const std::string& role, int loop_count,
                                          const std::vector<std::string>& extra = {}) const {
    std::vector<std::string> arguments{role,
                                       "--name",
                                       role,
                                       "--loops",
                                       std::to_string(loop_count),
                                       "--data-directory",
                                       directory.get_path() / role,
                                       "--coordinators",
                                       coordinators,
                                       "--listen",
                                       "127.0.0.1:0"};
    arguments.insert(arguments.end(), extra.begin(), extra.end());
    return arguments;
  }

  bool wait_until_listed(const std::string& name) const {
    return wait_until(
        [&] {
          return expect_success({"node", "list", "--coordinators", coordinators}).find(name) !=
                 std::string::npos;
        },
        120s);
  }

  TemporaryDirectory directory;
  Cluster cluster{{.executable = get_built_program("tracksplit"),
                   .node_counts = {{Role::coordinator, 1},
                                   {Role::ingest, 1},
                                   {Role::video_processor, 1},
                                   {Role::audio_processor, 1},
                                   {Role::edge, 1}}}};
  std::string coordinators = cluster.get_peer_addresses(Role::coordinator).front();
};

TEST_F(NodeGroupTest, TheLoopsOfOneMergerCarryAChannelAndKeepTheirData) {
  ASSERT_TRUE(cluster.wait_until_ready());
  Command mergers(make_arguments("merger", 3));
  for (const char* name : {"merger.1", "merger.2"}) ASSERT_TRUE(wait_until_listed(name));
  Command viewer(
      {"watch", "news", "--wait", "--json", "--edges", cluster.get_client_addresses(Role::edge).front()});
  Command publisher({"publish", "news", "--ingests", cluster.get_client_addresses(Role::ingest).front()});
  expect_watched_until_interrupt(publisher, viewer);
  mergers.get_processes().signal_leader(SIGINT);
  EXPECT_EQ(mergers.wait_for_exit(), 0) << mergers.get_output();
  expect_failure(make_arguments("merger", 2), 1, "--loops 2 would not run node merger.2: use --loops 3");
}

TEST_F(NodeGroupTest, OneSignalDrainsAllLoopsOfAnIngest) {
  ASSERT_TRUE(cluster.wait_until_ready());
  Command ingests(
      make_arguments("ingest", 2, {"--client-listen", "127.0.0.1:0", "--rtmp-listen", "127.0.0.1:0"}));
  ASSERT_TRUE(wait_until_listed("ingest.1"));
  ingests.get_processes().signal_leader(SIGTERM);
  EXPECT_EQ(ingests.wait_for_exit(), 0) << ingests.get_output();
}

TEST_F(NodeGroupTest, ALoopThatCannotStartStopsTheOthers) {
  std::filesystem::create_directories(directory.get_path() / "merger");
  std::ofstream(directory.get_path() / "merger/loop-1") << "a file";
  expect_failure(make_arguments("merger", 3), 1, "node has stopped: name=merger.1");
  expect_failure(make_arguments("merger", 0), 2, "--loops");
  expect_failure(make_arguments("ingest", 2, {"--metrics-listen", "127.0.0.1:65500"}), 1,
                 "would need port 65600");
}

}  // namespace
}  // namespace tracksplit

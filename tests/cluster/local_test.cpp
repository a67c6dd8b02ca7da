#include <fmt/format.h>

#include "base/core/usable_cores.h"
#include "cluster/command.h"

namespace tracksplit {
namespace {

/// `tracksplit local` and the table that it prints.
class LocalCluster : public Command {
 public:
  explicit LocalCluster(const std::filesystem::path& directory, const std::string& shell_arguments = "")
      : Command({"-c", R"(exec "$0" local --free-ports --data-directory "$1" )" + shell_arguments,
                 get_built_program("tracksplit"), directory},
                {}, "/bin/bash") {}

  testing::AssertionResult wait_until_ready() { return wait_for_output("The cluster is ready"); }

  /// The columns are the name, the process id, the peer address and the client address.
  std::string get_cell(const std::string& node_name, int column_index) const {
    const std::string output = get_output();
    std::istringstream row(output.substr(output.find('\n' + node_name)));
    std::string cell;
    for (int index = 0; index <= column_index; ++index) row >> cell;
    return cell;
  }
};

/// Finds nodes and etcd members by the directory in their command lines.
size_t count_processes_in(const std::filesystem::path& directory) {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc"), [&](const auto& entry) {
    return std::isdigit(entry.path().filename().c_str()[0]) != 0 &&
           read_text_file(entry.path() / "cmdline").find(directory.string() + '/') != std::string::npos;
  });
}

void publish_and_watch(const LocalCluster& cluster, const std::string& channel) {
  Command viewer({"watch", channel, "--wait", "--json", "--edges", cluster.get_cell("edge-0", 3)});
  Command publisher({"publish", channel, "--ingests", cluster.get_cell("ingest-0", 3)});
  expect_watched_until_interrupt(publisher, viewer);
}

TEST(LocalTest, CarriesAChannelBeforeAndAfterARestartAndLeavesNoProcess) {
  const TemporaryDirectory directory;
  std::set<std::string> ingest_addresses;
  for (const int signal : {SIGKILL, SIGINT}) {
    LocalCluster cluster(directory.get_path());
    ASSERT_TRUE(cluster.wait_until_ready());
    ingest_addresses.insert(cluster.get_cell("ingest-0", 3));
    publish_and_watch(cluster, "news-" + std::to_string(signal));
    EXPECT_GE(count_processes_in(directory.get_path()), 15);

    kill(-std::stoi(cluster.get_cell("coordinator-0", 1)), SIGSTOP);
    cluster.get_processes().signal_leader(signal);
    EXPECT_EQ(cluster.wait_for_exit(), signal == SIGINT ? 0 : -1);
    ASSERT_TRUE(wait_until([&] { return count_processes_in(directory.get_path()) == 0; }));
  }
  EXPECT_EQ(ingest_addresses.size(), 1);
}

TEST(LocalTest, RefusesBadRequestsAndKeepsServing) {
  const TemporaryDirectory directory;
  LocalCluster cluster(directory.get_path());
  ASSERT_TRUE(cluster.wait_until_ready());
  const std::string ingest = cluster.get_cell("ingest-0", 3);
  expect_failure({"local", "--free-ports", "--data-directory", directory.get_path()}, 1,
                 "in use by another cluster");
  expect_failure({"merger", "--name", "merger-0", "--coordinators", cluster.get_cell("coordinator-0", 2),
                  "--data-directory", directory.get_path() / "merger-0"},
                 1, "in use by another process");
  expect_failure({"publish", "news", "--pipeline", "missing", "--ingests", ingest}, 1, "missing");
  for (const char* name : {"<script>alert(1)</script>", "../../news", "a/b", "news\x1b[2J"}) {
    expect_failure({"publish", name, "--ingests", ingest}, 1, "channel name has byte");
  }
  expect_failure({"watch", "absent", "--edges", cluster.get_cell("edge-0", 3)}, 1,
                 "no channel has the requested name");
  expect_failure({"channel", "create", "news", "--frame-rate", "nan", "--coordinators",
                  cluster.get_cell("coordinator-0", 2)},
                 1, "frame_rate");
  publish_and_watch(cluster, "news");
  EXPECT_THAT(expect_success({"status", "--coordinators", cluster.get_cell("coordinator-0", 2)}),
              testing::HasSubstr("merger-2"));
}

TEST(LocalTest, CommandsFailWhenTheirOutputCannotBeWritten) {
  const TemporaryDirectory directory;
  LocalCluster cluster(directory.get_path());
  ASSERT_TRUE(cluster.wait_until_ready());
  const Command publisher({"publish", "news", "--ingests", cluster.get_cell("ingest-0", 3)});
  EXPECT_THAT(
      run_shell(R"("$0" watch news --wait --edges )" + cluster.get_cell("edge-0", 3) + " | head -1", 1),
      testing::HasSubstr("cannot write to standard output: Broken pipe"));
  EXPECT_THAT(
      run_shell(R"("$0" status >/dev/full --coordinators )" + cluster.get_cell("coordinator-0", 2), 1),
      testing::HasSubstr("No space left on device"));
}

TEST(LocalTest, KeepsTheUsersFilesAndRestartsAllStoredNodes) {
  const TemporaryDirectory directory;
  const std::filesystem::path own_config_path = directory.get_path() / "tracksplit.toml";
  std::ofstream(own_config_path) << "# Not given as --config.\n";
  for (const char* arguments : {"--mergers 4", ""}) {
    LocalCluster cluster(directory.get_path(), arguments);
    ASSERT_TRUE(cluster.wait_until_ready());
    EXPECT_THAT(cluster.get_output(), testing::HasSubstr("merger-3"));
    cluster.get_processes().signal_leader(SIGINT);
    EXPECT_EQ(cluster.wait_for_exit(), 0);
  }
  EXPECT_EQ(read_text_file(own_config_path), "# Not given as --config.\n");
}

TEST(LocalTest, BothPoolsTogetherReserveTwoThirdsOfTheCores) {
  // A channel reserves a fifth of the machine in each pool, so either pool alone would admit three.
  const double microcores = 200'000 * get_usable_cores();
  const TemporaryDirectory directory;
  LocalCluster cluster(directory.get_path(), fmt::format(R"(--config <(echo '
      [[pipelines]]
      name = "heavy"
      audio_output = "audio"
      caption_output = ""
      stages = [{{name = "video", source = "video", kind = "synthetic", work.cpu_us = {:.0f}}},
                {{name = "audio", kind = "synthetic", work.cpu_us = {:.0f}}}]'))",
                                                         microcores / 30, microcores / 50));
  ASSERT_TRUE(cluster.wait_until_ready());
  const std::string coordinator = cluster.get_cell("coordinator-0", 2);
  expect_success({"channel", "create", "news", "--pipeline", "heavy", "--coordinators", coordinator});
  expect_failure({"channel", "create", "talk", "--pipeline", "heavy", "--coordinators", coordinator}, 1,
                 "shared processor CPU exhausted");
}

TEST(LocalTest, PassesAConfigurationFromAPipeAndAStageDirectoryToTheNodes) {
  const TemporaryDirectory directory;
  LocalCluster cluster(directory.get_path(), R"(--stage-directory /usr/bin --config <(echo '
      [[pipelines]]
      name = "italian"
      languages = ["it"]
      audio_output = "audio"
      caption_output = ""
      stages = [{name = "video", source = "video", kind = "synthetic"}, {name = "audio", kind = "synthetic"}]
      [[pipelines]]
      name = "incomplete"
      audio_output = "audio"
      caption_output = ""
      stages = [{name = "video", source = "video", kind = "synthetic"},
                {name = "audio", kind = "absent", cpu_us = 1, max_latency_ms = 100}]'))");
  ASSERT_TRUE(cluster.wait_until_ready());
  expect_success({"publish", "news", "--pipeline", "italian", "--duration-s", "0.1", "--ingests",
                  cluster.get_cell("ingest-0", 3)});

  const Command publisher(
      {"publish", "talk", "--pipeline", "incomplete", "--ingests", cluster.get_cell("ingest-0", 3)});
  std::string diagnosis;
  ASSERT_TRUE(wait_until([&] {
    Command inspect({"channel", "inspect", "talk", "--coordinators", cluster.get_cell("coordinator-0", 2)});
    inspect.wait_for_exit();
    diagnosis = inspect.get_output();
    return diagnosis.find("track audio is in fallback: its stage failed; its last lease") !=
           std::string::npos;
  })) << diagnosis;
  EXPECT_THAT(diagnosis, testing::HasSubstr("no program tracksplit-stage-absent in [/usr/bin,"));
}

}  // namespace
}  // namespace tracksplit

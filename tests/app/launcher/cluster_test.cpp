#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "app/launcher/port_allocator.h"
#include "app/launcher/probe_cluster.h"
#include "app/launcher/temporary_directory.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

TEST(ClusterTest, PassesZonesAndProcessorLimits) {
  ClusterOptions options = make_probe_options();
  options.processor_cores = 3;
  options.video_tracks_per_node = 7;
  Cluster cluster(options);
  ASSERT_TRUE(cluster.wait_until_ready());
  const nlohmann::json flags = send_command(cluster, "video-processor-0")["flags"];
  EXPECT_EQ(flags["--pool"], "video");
  EXPECT_EQ(flags["--cores"], "3");
  EXPECT_EQ(flags["--max-tracks"], "7");
  EXPECT_EQ(send_command(cluster, "merger-1")["flags"]["--zone"], "zone-1");
  EXPECT_EQ(cluster.add_node(Role::merger).zone_index, 2);
  EXPECT_EQ(cluster.add_node(Role::merger).zone_index, 0);
}

TEST(ClusterTest, ReplacesADrainedCoordinatorAtItsAddress) {
  Cluster cluster(make_probe_options());
  ASSERT_TRUE(cluster.wait_until_ready());
  const std::vector<std::string> addresses = cluster.get_peer_addresses(Role::coordinator);
  cluster.drain_node("coordinator-0");
  EXPECT_EQ(cluster.add_node(Role::coordinator).peer_address, addresses.front());
  EXPECT_EQ(cluster.get_node("coordinator-0").state, ProcessState::stopped);
  EXPECT_EQ(cluster.get_peer_addresses(Role::coordinator), addresses);
  EXPECT_NE(cluster.add_node(Role::coordinator).peer_address, addresses.front());
}

TEST(ClusterTest, KeepsPortsAcrossRestartsAndApartFromOtherClusters) {
  const TemporaryDirectory directory;
  ClusterOptions options = make_probe_options();
  options.directory = directory.get_path();
  std::optional<Cluster> cluster(options);
  const std::vector<std::string> addresses = cluster->get_peer_addresses(Role::merger);
  cluster->kill_nodes({"merger-0", "merger-1"});
  const Cluster other(make_probe_options());
  for (const NodeInfo& node : other.get_nodes())
    EXPECT_THAT(addresses, testing::Not(testing::Contains(node.peer_address)));

  EXPECT_THAT([&] { Cluster second(options); },
              ThrowsMessage<std::runtime_error>(HasSubstr("in use by another cluster")));
  cluster.emplace(options);
  EXPECT_TRUE(cluster->wait_until_ready());
  EXPECT_EQ(cluster->get_peer_addresses(Role::merger), addresses);
}

TEST(PortAllocatorTest, AReservedPortIsExclusiveAndIsNotSaved) {
  const TemporaryDirectory directory;
  PortAllocator first(directory.get_path() / "first");
  const uint16_t port = first.get_port("node");
  PortAllocator second(directory.get_path() / "second");
  EXPECT_FALSE(second.reserve_port(port));
  EXPECT_TRUE(first.reserve_port(port));
  EXPECT_EQ(read_text_file(directory.get_path() / "first"), "node " + std::to_string(port) + "\n");
}

TEST(PortAllocatorTest, AnOutgoingConnectionCannotTakeAPortBeforeItsServer) {
  const TemporaryDirectory directory;
  PortAllocator ports(directory.get_path() / "ports");
  const uint16_t port = ports.get_port("node");
  const UniqueDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  EXPECT_NE(bind(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  EXPECT_TRUE(create_listening_socket("127.0.0.1:" + std::to_string(port)).is_open());
}

TEST(PortAllocatorTest, WaitsForAnExitingProcessToReleaseASavedPort) {
  const TemporaryDirectory directory;
  PortAllocator ports(directory.get_path() / "ports");
  const uint16_t port = ports.get_port("node");
  UniqueDescriptor listener = create_listening_socket("127.0.0.1:" + std::to_string(port));
  const std::jthread closer([&] {
    std::this_thread::sleep_for(50ms);
    listener = {};
  });
  EXPECT_EQ(ports.get_port("node"), port);
}

TEST(ClusterTest, CountsTheCpuTimeOfKilledAndDrainedProcesses) {
  Cluster cluster(make_probe_options());
  ASSERT_TRUE(cluster.wait_until_ready());
  send_command(cluster, "merger-0", "compute 100");
  send_command(cluster, "merger-1", "compute 100");
  cluster.kill_nodes({"merger-0"});
  cluster.drain_node("merger-1");
  ASSERT_TRUE(wait_until([&] { return cluster.get_node("merger-1").state == ProcessState::stopped; }));

  const ResourceUsage usage = cluster.get_resource_usage().at(Role::merger);
  EXPECT_GE(usage.cpu_time, 200ms);
  EXPECT_GT(usage.peak_rss_bytes, 0);
  EXPECT_EQ(usage.rss_bytes, 0);
  EXPECT_THAT(cluster.take_unexpected_exits(), IsEmpty());
}

TEST(ClusterTest, ReportsAnUnexpectedExitAndEndsTheNodesChildren) {
  Cluster cluster(make_probe_options());
  ASSERT_TRUE(cluster.wait_until_ready());
  const std::vector<pid_t> ids = cluster.get_process_ids("coordinator-0");
  ASSERT_EQ(ids.size(), 2);
  send_command(cluster, "coordinator-0", "exit 3");
  ASSERT_TRUE(wait_until([&] { return cluster.get_node("coordinator-0").state == ProcessState::stopped; }));
  EXPECT_THAT(
      cluster.take_unexpected_exits(),
      ElementsAre(AllOf(HasSubstr("coordinator-0 exited with status 3"), HasSubstr("exits on request"))));
  EXPECT_EQ(get_process_state(ids[1]), 'Z');
}

TEST(ClusterTest, DeletesItsTemporaryDirectory) {
  const std::filesystem::path directory = Cluster(make_probe_options()).get_directory();
  EXPECT_FALSE(std::filesystem::exists(directory));
}

TEST(ClusterTest, KillingTheLauncherEndsPausedNodesAndTheirChildren) {
  const TemporaryDirectory directory;
  const std::filesystem::path ids_path = directory.get_path() / "process_ids";
  // With a reaper in the same session the groups are not orphaned, so the kernel's SIGHUP cannot end them.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t launcher_id = fork();
  if (launcher_id == 0) {
    ClusterOptions options = make_probe_options();
    options.directory = directory.get_path();
    Cluster cluster(options);
    cluster.wait_until_ready();
    cluster.pause_node("coordinator-0");
    std::ofstream file(ids_path);
    for (const NodeInfo& node : cluster.get_nodes()) {
      for (const pid_t id : cluster.get_process_ids(node.name)) file << id << std::endl;
    }
    raise(SIGKILL);
  }
  waitpid(launcher_id, nullptr, 0);
  std::ifstream file(ids_path);
  const std::vector<pid_t> ids(std::istream_iterator<pid_t>(file), {});
  ASSERT_EQ(ids.size(), 6);
  for (const pid_t id : ids) EXPECT_TRUE(wait_until([&] { return get_process_state(id) == 'Z'; })) << id;
}

}  // namespace
}  // namespace tracksplit

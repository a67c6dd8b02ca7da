#include "faults/fault_actions.h"

#include <gmock/gmock.h>

#include "app/launcher/probe_cluster.h"

namespace tracksplit {
namespace {

using Files = std::map<std::string, std::string>;

class FaultActionsTest : public testing::Test {
 protected:
  void start_cluster(FaultSpec spec, std::string target_name = "merger-0") {
    spec_ = std::move(spec);
    target_ = std::move(target_name);
    actions_.emplace(std::vector{spec_}, disk_size_);
    ClusterOptions options = make_probe_options();
    options.get_environment = [&](const NodeInfo& node) {
      return actions_->get_control(node).get_environment();
    };
    ASSERT_TRUE(cluster_.emplace(options).wait_until_ready());
  }
  void start_fault() {
    has_effect_ = actions_->watch_effect(spec_.action, {get_target()});
    actions_->start_fault(*cluster_, spec_, {get_target()}, snapshots_);
  }
  std::vector<NodeInfo> end_fault() { return actions_->end_fault(*cluster_, spec_, {get_target()}); }
  NodeInfo get_target() { return cluster_->get_node(target_); }

  void run_commands(const std::vector<std::string>& commands) {
    for (const std::string& command : commands)
      ASSERT_TRUE(send_command(*cluster_, target_, command).is_object()) << command;
  }
  int get_error(const std::string& command) {
    return send_command(*cluster_, target_, command).at("allocation_error");
  }
  Files read_files() {
    Files files;
    for (const auto& entry : std::filesystem::directory_iterator(get_target().data_directory)) {
      files[entry.path().filename()] = read_text_file(entry);
    }
    return files;
  }

  void connect(const std::string& name, const std::string& address) {
    send_command(*cluster_, name, "connect " + address);
  }
  uint64_t get_counter(const std::string& name, const char* key = "received_count") {
    return send_command(*cluster_, name).at(key);
  }
  /// Waits for more ticks than can have been in flight.
  bool is_receiving(const std::string& name) {
    const uint64_t count = get_counter(name);
    return wait_until([&] { return get_counter(name) > count + 100; });
  }
  bool is_silent(const std::string& name) {
    // The round trips ensure that the target has seen the fault and that `name` has read all earlier ticks.
    for (const std::string& node : {target_, target_, name}) get_counter(node);
    const uint64_t count = get_counter(name);
    std::this_thread::sleep_for(200ms);
    return get_counter(name) == count;
  }
  void expect_intact_connections() {
    for (const NodeInfo& node : cluster_->get_nodes()) {
      const nlohmann::json status = send_command(*cluster_, node.name);
      EXPECT_EQ(status["closed_count"], 0) << node.name;
      EXPECT_EQ(status["has_lost_tick"], false) << node.name;
    }
  }

  uint64_t disk_size_ = 0;
  FaultSpec spec_;
  std::string target_;
  Snapshots snapshots_;
  std::function<bool()> has_effect_;
  std::optional<FaultActions> actions_;
  std::optional<Cluster> cluster_;
};

TEST_F(FaultActionsTest, KillKeepsUnsyncedWritesAndRestartsOnTheSamePort) {
  start_cluster({.action = FaultAction::kill});
  run_commands({"write a unsynced 0"});
  start_fault();
  EXPECT_TRUE(send_command(*cluster_, target_).is_null());
  end_fault();
  EXPECT_TRUE(wait_until([&] { return send_command(*cluster_, target_).is_object(); }));
  EXPECT_EQ(read_files(), (Files{{"a", "unsynced"}}));
}

TEST_F(FaultActionsTest, PowerLossDropsExactlyTheUnsyncedChanges) {
  struct Case {
    std::vector<std::string> commands;
    Files expected;
  };
  const std::vector<Case> cases{
      {{"write a XX 1", "write a tail 4"}, {{"a", "base"}}},
      {{"write a XX 1", "sync a", "write a YYYYYY 0"}, {{"a", "bXXe"}}},
      {{"truncate a"}, {{"a", "base"}}},
      {{"write b new 0", "sync b"}, {{"a", "base"}}},
      {{"write b new 0", "sync ."}, {{"a", "base"}, {"b", ""}}},
      {{"remove a"}, {{"a", "base"}}},
      {{"remove a", "sync ."}, {}},
      {{"write b new 0", "sync b", "rename b a"}, {{"a", "base"}}},
      {{"write b new 0", "sync b", "rename b a", "sync ."}, {{"a", "new"}}},
      {{"rename a b", "write b XX 0"}, {{"a", "base"}}},
  };
  for (const Case& test_case : cases) {
    SCOPED_TRACE(testing::PrintToString(test_case.commands));
    start_cluster({.action = FaultAction::power_loss});
    run_commands({"write a base 0", "sync a", "sync ."});
    run_commands(test_case.commands);
    start_fault();
    EXPECT_EQ(read_files(), test_case.expected);
  }
}

TEST_F(FaultActionsTest, PowerLossDropsTheUnsyncedWritesOfAnEarlierProcess) {
  start_cluster({.action = FaultAction::power_loss});
  run_commands({"write a base 0", "sync a", "sync .", "write a XX 0"});
  cluster_->kill_nodes({target_});
  cluster_->start_node(target_);
  start_fault();
  EXPECT_EQ(read_files(), (Files{{"a", "base"}}));
}

TEST_F(FaultActionsTest, WipeErasesTheDataDirectory) {
  start_cluster({.action = FaultAction::wipe});
  run_commands({"write a base 0", "sync a", "sync ."});
  start_fault();
  EXPECT_EQ(read_files(), Files{});
}

TEST_F(FaultActionsTest, RollbackRevertsSyncedChangesSinceTheSnapshot) {
  for (const char* name : {"merger-0", "coordinator-0", "edge-0"}) {
    SCOPED_TRACE(name);
    start_cluster({.action = FaultAction::rollback}, name);
    run_commands({"write a first 0", "write b second 0", "write c third 0"});
    snapshots_ = actions_->take_snapshots(*cluster_, spec_);
    run_commands({"rename a d", "write d recycled 0", "sync d", "remove b", "write c XX 4", "write e new 0",
                  "sync ."});
    start_fault();
    EXPECT_EQ(read_files(), (Files{{"a", "first"}, {"b", "second"}, {"c", "third"}}));
  }
  EXPECT_TRUE(has_effect_());
}

TEST_F(FaultActionsTest, PauseStopsTheNodeAndItsChildUntilTheLastOverlappingPauseEnds) {
  start_cluster({.action = FaultAction::pause}, "coordinator-0");
  const std::vector<pid_t> ids = cluster_->get_process_ids(target_);
  ASSERT_EQ(ids.size(), 2);
  start_fault();
  start_fault();
  end_fault();
  for (const pid_t id : ids) EXPECT_TRUE(wait_until([&] { return get_process_state(id) == 'T'; }));
  end_fault();
  for (const pid_t id : ids) EXPECT_TRUE(wait_until([&] { return get_process_state(id) != 'T'; }));
}

TEST_F(FaultActionsTest, PartitionStallsBothDirectionsWithoutLossOrReset) {
  start_cluster({.action = FaultAction::partition, .role = Role::merger});
  connect(target_, cluster_->get_node("edge-0").peer_address);
  connect("merger-1", get_target().peer_address);
  ASSERT_TRUE(is_receiving("edge-0") && is_receiving("merger-1"));
  start_fault();
  for (const char* name : {"merger-0", "merger-1", "edge-0"}) EXPECT_TRUE(is_silent(name)) << name;
  end_fault();
  for (const char* name : {"merger-0", "merger-1", "edge-0"}) EXPECT_TRUE(is_receiving(name)) << name;
  expect_intact_connections();
  EXPECT_TRUE(has_effect_());
}

TEST_F(FaultActionsTest, PartitionStallsNewConnections) {
  start_cluster({.action = FaultAction::partition, .role = Role::merger});
  start_fault();
  connect(target_, cluster_->get_node("edge-0").peer_address);
  connect("merger-1", get_target().peer_address);
  std::this_thread::sleep_for(200ms);
  for (const char* name : {"merger-0", "merger-1", "edge-0"}) EXPECT_EQ(get_counter(name), 0) << name;
  end_fault();
  for (const char* name : {"merger-0", "merger-1", "edge-0"}) EXPECT_TRUE(is_receiving(name)) << name;
  expect_intact_connections();
}

TEST_F(FaultActionsTest, PartitionHidesAClose) {
  start_cluster({.action = FaultAction::partition, .role = Role::merger});
  connect(target_, cluster_->get_node("edge-0").peer_address);
  ASSERT_TRUE(is_receiving("edge-0"));
  start_fault();
  run_commands({"disconnect"});
  EXPECT_TRUE(is_silent("edge-0"));
  EXPECT_EQ(get_counter("edge-0", "closed_count"), 0);
  end_fault();
  EXPECT_TRUE(wait_until([&] { return get_counter("edge-0", "closed_count") == 1; }));
}

TEST_F(FaultActionsTest, OneWayPartitionStillDeliversToTheNode) {
  start_cluster({.action = FaultAction::partition, .role = Role::merger, .is_one_way = true});
  connect("edge-0", get_target().peer_address);
  ASSERT_TRUE(is_receiving("edge-0"));
  start_fault();
  EXPECT_TRUE(is_silent("edge-0"));
  EXPECT_TRUE(is_receiving(target_));
  end_fault();
  EXPECT_TRUE(is_receiving("edge-0"));
  expect_intact_connections();
}

TEST_F(FaultActionsTest, PartitionSparesClients) {
  start_cluster({.action = FaultAction::partition, .role = Role::edge}, "edge-0");
  start_fault();
  connect("merger-0", get_target().client_address);
  EXPECT_TRUE(is_receiving("merger-0"));
  EXPECT_TRUE(is_receiving(target_));
}

TEST_F(FaultActionsTest, PartitionSilencesTheEtcdMember) {
  start_cluster({.action = FaultAction::partition, .role = Role::coordinator}, "coordinator-0");
  const pid_t member_id = cluster_->get_process_ids(target_).at(1);
  start_fault();
  EXPECT_TRUE(wait_until([&] { return get_process_state(member_id) == 'T'; }));
  EXPECT_TRUE(send_command(*cluster_, target_).is_object());
  end_fault();
  EXPECT_TRUE(wait_until([&] { return get_process_state(member_id) != 'T'; }));
}

TEST_F(FaultActionsTest, SlowDelaysEachSyncAndItsRecord) {
  start_cluster({.action = FaultAction::slow, .factor = 300});
  run_commands({"write a 12345 10"});
  start_fault();
  const auto start_time = std::chrono::steady_clock::now().time_since_epoch();
  run_commands({"sync a"});
  const std::vector<SyncRecord> records = actions_->find_control(target_)->take_sync_records();
  ASSERT_EQ(records.size(), 1);
  EXPECT_GE(records[0].completion_time_ns, (start_time + 300ms) / 1ns);
  EXPECT_LE(records[0].completion_time_ns, std::chrono::steady_clock::now().time_since_epoch() / 1ns);
  EXPECT_EQ(records[0].end_offset, 15);
  EXPECT_STREQ(records[0].file_name, "a");
  EXPECT_TRUE(actions_->find_control(target_)->take_sync_records().empty());
  EXPECT_TRUE(has_effect_());
}

TEST_F(FaultActionsTest, SlowSetsAProcessorsWorkSlowdown) {
  start_cluster({.action = FaultAction::slow, .factor = 4}, "video-processor-0");
  start_fault();
  EXPECT_EQ(send_command(*cluster_, target_)["work_slowdown"], 4);
  end_fault();
  EXPECT_LE(send_command(*cluster_, target_)["work_slowdown"], 1);
}

TEST_F(FaultActionsTest, DiskSizeLimitsAllocationsAndTheReportedSpace) {
  disk_size_ = 1 << 20;
  start_cluster({});
  EXPECT_EQ(get_counter(target_, "free_size"), 1048576);
  EXPECT_EQ(get_error("allocate a 786432"), 0);
  EXPECT_EQ(get_counter(target_, "free_size"), 262144);
  EXPECT_EQ(get_error("allocate b 524288"), ENOSPC);
  run_commands({"remove a"});
  EXPECT_EQ(get_error("allocate b 524288"), 0);
}

TEST_F(FaultActionsTest, FilledDiskAllowsOnlyOverwritesUntilTheFaultEnds) {
  for (const char* name : {"merger-0", "edge-0"}) {
    SCOPED_TRACE(name);
    start_cluster({.action = FaultAction::fill_disk}, name);
    run_commands({"allocate a 65536"});
    start_fault();
    EXPECT_EQ(get_counter(target_, "free_size"), 0);
    EXPECT_EQ(get_error("append b data"), ENOSPC);
    run_commands({"write a data 100"});
    end_fault();
    EXPECT_EQ(get_error("append b data"), 0);
  }
  EXPECT_TRUE(has_effect_());
}

TEST_F(FaultActionsTest, StarvationLimitsCpuTimeAndDoesNotEndAPause) {
  start_cluster({.action = FaultAction::starve, .core_count = 0.1});
  start_fault();
  const auto start_time = std::chrono::steady_clock::now();
  // The last command waits until the CPU time of the others is paid off, however late the throttle ran.
  run_commands({"compute 100", "compute 100", "compute 100"});
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 1500ms);
  const FaultSpec pause{.action = FaultAction::pause};
  actions_->start_fault(*cluster_, pause, {get_target()}, {});
  end_fault();
  EXPECT_TRUE(wait_until([&] { return get_process_state(cluster_->get_process_ids(target_).at(0)) == 'T'; }));
  actions_->end_fault(*cluster_, pause, {get_target()});
  run_commands({"compute 1"});
  EXPECT_TRUE(has_effect_());
}

TEST_F(FaultActionsTest, DrainReplacesTheNodeInItsZone) {
  start_cluster({.action = FaultAction::drain}, "merger-1");
  start_fault();
  EXPECT_TRUE(wait_until([&] { return get_target().state == ProcessState::stopped; }));
  const NodeInfo replacement = end_fault().at(0);
  EXPECT_EQ(replacement.name, "merger-2");
  EXPECT_EQ(replacement.zone_index, 1);
  EXPECT_TRUE(cluster_->wait_until_ready());
}

}  // namespace
}  // namespace tracksplit

// Stores that were erased or rolled back, and nodes whose copies of the directory differ.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "known_issues/expected_failure.h"
#include "protocol/peer/copy_messages.h"
#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/metadata/stored_directory.h"
#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

class RestoreTest : public ControlPlaneTest {
 protected:
  void SetUp() override {
    // The replicas of a merger stay with it while it restarts.
    policy_.repair_delay = 1min;
    start_cluster(7);
    ASSERT_TRUE(open_channels(4).empty());
    simulation_.run_for(4s);
  }

  void replace_store(const MemoryStoreState& store_state) {
    for (TestCoordinator& node : coordinators_) kill_coordinator(node);
    store_state_ = store_state;
    for (TestCoordinator& node : coordinators_) start_coordinator(node);
  }

  /// Of the nodes that exist now.
  void partition_nodes_from_coordinators() {
    for (TestCoordinator& coordinator : coordinators_) {
      for (TestNode& node : nodes_) simulation_.get_network().partition(coordinator.host, node.host);
    }
  }

  void heal_partitions() {
    simulation_.get_network().heal_partitions();
    simulation_.run_for(10s);
    wait_for_nodes();
  }

  /// Only new nodes, which can run a channel, reach the coordinators with `store_state`.
  void start_new_nodes_first(const MemoryStoreState& store_state) {
    partition_nodes_from_coordinators();
    replace_store(store_state);
    for (int zone_index = 0; zone_index < 3; ++zone_index) add_merger(zone_index);
    for (const Role role : {Role::video_processor, Role::audio_processor}) add_processors(role, 2, 64);
    ingest_ = &add_node({.role = Role::ingest});
    simulation_.run_for(10s);
  }

  void restart_node(TestNode& node) {
    kill_node(node);
    start_node(node);
  }

  void execute_command(AdminAction action, const std::string& name) {
    ASSERT_EQ(execute_request({action, name}), AdminOutcome::ok);
  }

  /// A scripted node of `role` registers with a commit that the store lacks, and sends `report`.
  void send_forged_report(Role role, const CopyReport& report) {
    simulation_.run_for(5s);
    const NodeEntry self{
        .id = NodeId{99}, .role = role, .name = "forger", .protocol_version = peer_protocol_version};
    const ViewVersion version{cluster_id_, uint64_t{1} << 61, 7};
    LinkPool links(
        simulation_.add_host(fmt::format("forger-{}", simulation_.get_time() / 1us)),
        Hello{self.id, Role::coordinator},
        {.on_frame = [](Link&, const Frame&) {},
         .on_up =
             [&](Link& link) {
               link.send(RegisterNode{.node = self, .version = version, .copies = {version.get_commit()}});
             }},
        control_timing);
    Link& link = links.dial_peer(NodeId::none, get_leader().coordinator->get_address());
    simulation_.run_for(100ms);
    link.send(report);
    simulation_.run_for(100ms);
    links.close_link(link.get_id());
    heal_partitions();
  }

  static CopyReport make_forged_allow() { return {.records = {{"revoke/token", uint64_t{1} << 61}}}; }

  void set_jitter(int jitter_us) {
    const uint32_t version = get_config(get_view()).parameter_change.version + 1;
    edit_report_ = [version](ChannelReport& report) { report.parameter_result = ParameterResult{version}; };
    ASSERT_EQ(execute_request({.action = AdminAction::set_parameters,
                               .name = "channel-0",
                               .stage = "video",
                               .parameters = fmt::format(R"({{"jitter_us": {}}})", jitter_us)}),
              AdminOutcome::ok);
  }

  static const ChannelConfig& get_config(const Directory& view) {
    return view.find_channel_by_name("channel-0")->config.value();
  }
  static const std::string& get_parameters(const Directory& view) {
    return get_config(view).tracks[video_track].stage.parameters;
  }
  bool is_revoked(const std::string& id) const { return get_view().is_blocked(BlockKind::credential, id); }
};

/// Only the role of its sender shows whether a view can be trusted.
class UnsignedRestoreTest : public RestoreTest {
 protected:
  UnsignedRestoreTest() { signing_key_.reset(); }
};

class IdleSettingsRestoreTest : public RestoreTest {
 protected:
  void SetUp() override {
    policy_.retention = 1s;
    start_cluster(3);
    ChannelRequest request = make_request("idle");
    request.playout_delay = 1s;
    ASSERT_EQ(execute_request({AdminAction::create_channel, "idle", request}), AdminOutcome::ok);
    first_id = get_id("idle");
    edit_report_ = [this](ChannelReport& report) { report.is_ended = report.channel == first_id; };
    refresh_reports();
    simulation_.run_for(5s);
  }

  void expect_restored_settings() {
    simulation_.run_for(10s);
    wait_for_nodes();
    EXPECT_EQ(get_view().get_channels().at(start_channel("idle")).config.value().request.playout_delay, 1s);
  }

  ChannelId first_id = ChannelId::none;
};

TEST_F(IdleSettingsRestoreTest, IngestThatReportsLastHasThem) {
  for (TestCoordinator& coordinator : coordinators_)
    simulation_.get_network().partition(coordinator.host, ingest_->host);
  replace_store({});
  simulation_.run_for(1200ms);
  simulation_.get_network().heal_partitions();
  expect_restored_settings();
}

TEST_F(IdleSettingsRestoreTest, MergersHaveThem) {
  kill_node(*ingest_);
  replace_store({});
  simulation_.run_for(10s);
  start_node(*ingest_);
  wait_for_nodes();
  expect_restored_settings();
}

TEST_F(IdleSettingsRestoreTest, MergerThatNeverHeldTheLogHasThemOnItsDiskAndReturnsLate) {
  TestNode& new_merger = add_merger(0);
  simulation_.run_for(3s);
  kill_node(*ingest_);
  for (TestNode* merger : mergers_) kill_node(*merger);
  replace_store({});
  simulation_.run_for(10s);
  start_node(new_merger);
  simulation_.run_for(5s);
  for (int zone_index = 1; zone_index < 3; ++zone_index) add_merger(zone_index);
  start_node(*ingest_);
  expect_restored_settings();
  EXPECT_EQ(new_merger.directory->find_channel(first_id), nullptr);
}

TEST_F(IdleSettingsRestoreTest, StartThatWaitsForTheMergersDoesNotDropThem) {
  execute_command(AdminAction::end_channel, "idle");
  const MemoryStoreState backup = store_state_;
  ChannelRequest request = make_request("idle");
  request.playout_delay = 1s;
  ASSERT_EQ(execute_request({AdminAction::create_channel, "idle", request}), AdminOutcome::ok);
  first_id = get_id("idle");
  refresh_reports();
  simulation_.run_for(5s);
  kill_node(*ingest_);
  for (TestNode* merger : mergers_) kill_node(*merger);
  replace_store(backup);
  ingest_ = &add_node({.role = Role::ingest});
  ASSERT_TRUE(simulation_.run_until([&] { return get_view().is_coordinator_reachable(); }, 20s));
  ingest_->directory->open_channel(make_request("idle"), {}, [](const OpenResult&) {});
  simulation_.run_for(200ms);
  for (TestNode* merger : mergers_) start_node(*merger);
  expect_restored_settings();
}

TEST_F(IdleSettingsRestoreTest, BackupHasThem) {
  const MemoryStoreState backup = store_state_;
  start_channel("other");
  simulation_.run_for(2s);
  kill_node(*ingest_);
  replace_store(backup);
  simulation_.run_for(10s);
  start_node(*ingest_);
  expect_restored_settings();
}

TEST_F(RestoreTest, BackupAtAFullRestartIsRepairedFromTheMergersDisks) {
  execute_command(AdminAction::revoke_credential, "allowed-later");
  const MemoryStoreState backup = store_state_;
  const ChannelId rehearsal = start_channel("rehearsal");
  set_jitter(77);
  execute_command(AdminAction::allow_credential, "allowed-later");
  execute_command(AdminAction::stop_channel, "channel-1");
  simulation_.run_for(200ms);
  for (TestNode& node : nodes_) kill_node(node);
  replace_store(backup);
  // The coordinators commit that every node is down.
  simulation_.run_for(20s);
  for (TestNode& node : nodes_) start_node(node);
  heal_partitions();
  EXPECT_EQ(get_entry(rehearsal).name, "rehearsal");
  EXPECT_THAT(get_parameters(get_view()), HasSubstr(R"("jitter_us":77)"));
  EXPECT_TRUE(get_view().is_blocked(BlockKind::channel, "channel-1"));
  EXPECT_FALSE(is_revoked("allowed-later"));
  EXPECT_GT(start_channel("news"), rehearsal);
}

TEST_F(RestoreTest, ChannelThatHasExpiredSinceTheBackupDoesNotReturn) {
  const ChannelId id = get_id("channel-0");
  TestNode& stale_holder = get_node(get_entry(id).replicas.back());
  const MemoryStoreState backup = store_state_;
  kill_node(stale_holder);
  edit_report_ = [id](ChannelReport& report) { report.is_ended = report.channel == id; };
  refresh_reports();
  simulation_.run_for(policy_.retention + 2s);
  ASSERT_TRUE(get_view().is_incarnation_removed("channel-0", id));
  // Unlike a real merger, the fixture's would lead a channel whose log it lacks.
  edit_report_ = [id](ChannelReport& report) {
    report.channel = report.channel == id ? ChannelId::none : report.channel;
  };
  replace_store(backup);
  heal_partitions();
  EXPECT_EQ(get_view().find_channel(id), nullptr);
  start_node(stale_holder);
  heal_partitions();
  EXPECT_EQ(get_view().find_channel(id), nullptr);
  EXPECT_EQ(get_view().get_channels().size(), 3);
  // A later holder could still return with it.
  EXPECT_FALSE(get_view().is_incarnation_removed("channel-0", id));
  simulation_.run_for(policy_.lost_timeout);
  EXPECT_TRUE(get_view().is_incarnation_removed("channel-0", id));
}

TEST_F(RestoreTest, MergerThatWasDownIsToldOfARemovalAfterAFailover) {
  const ChannelId id = get_id("channel-0");
  TestNode& holder = get_node(get_entry(id).replicas.back());
  kill_node(holder);
  edit_report_ = [id](ChannelReport& report) { report.is_ended = report.channel == id; };
  refresh_reports();
  simulation_.run_for(policy_.retention + 2s);
  restart_coordinators();
  start_node(holder);
  simulation_.run_for(100ms);
  EXPECT_TRUE(holder.directory->is_channel_removed(id));
  EXPECT_EQ(get_status()["counters"]["restore_count"], 0);
}

TEST_F(RestoreTest, BlocksAndSettingsOfEarlierFormatsBecomeRecords) {
  ChannelEntry expired = get_entry(get_id("channel-0"));
  expired.id = ChannelId{7};
  expired.name = "idle";
  expired.state = ChannelState::ended;
  expired.is_expired = expired.is_log_lost = true;
  expired.revision = 0;
  expired.config->operator_settings.playout_delay = 1s;
  const StoreWrite entry = encode_store_writes({.channels = {expired}}).back();
  store_state_.entries[entry.key] = entry.value;
  for (int index = 0; index < 300; ++index) {
    const AccessBlock block{BlockKind::credential, std::to_string(index)};
    store_state_.entries["block/1/" + block.name] = encode_value(block);
  }
  store_state_.entries["block/6/branch"] = encode_value(AccessBlock{static_cast<BlockKind>(6), "branch"});
  restart_coordinators();
  EXPECT_FALSE(store_state_.entries.contains(entry.key));
  EXPECT_FALSE(store_state_.entries.lower_bound("block/")->first.starts_with("block/"));
  replace_store({});
  heal_partitions();
  EXPECT_EQ(get_view().get_blocks().size(), 301);
  EXPECT_TRUE(is_revoked("299"));
  EXPECT_EQ(get_entry(start_channel("idle")).config.value().request.playout_delay, 1s);
}

TEST_F(RestoreTest, MergersThatReturnLaterSupplyTheirConfigs) {
  const MemoryStoreState backup = store_state_;
  set_jitter(77);
  simulation_.run_for(2s);
  const std::vector<NodeId> holders = get_entry(get_id("channel-0")).replicas;
  for (TestNode& node : nodes_) kill_node(node);
  replace_store(backup);
  const auto is_holder = [&](const TestNode* node) {
    return std::ranges::count(holders, node->entry.id) != 0;
  };
  start_node(**std::ranges::find_if_not(mergers_, is_holder));
  simulation_.run_for(7s);
  for (TestNode& node : nodes_) {
    if (node.directory == nullptr) start_node(node);
  }
  heal_partitions();
  restart_node(*ingest_);
  wait_for_nodes();
  for (const auto& [id, channel] : get_view().get_channels()) ASSERT_TRUE(channel.config.has_value());
  EXPECT_THAT(get_parameters(get_view()), HasSubstr(R"("jitter_us":77)"));
  set_jitter(88);
}

TEST_F(UnsignedRestoreTest, MergersThatReturnLaterLiftTheStopsOfABackup) {
  execute_command(AdminAction::stop_channel, "channel-0");
  const MemoryStoreState backup = store_state_;
  execute_command(AdminAction::allow_channel, "channel-0");
  const ChannelId show = start_channel("channel-0");
  for (TestCoordinator& coordinator : coordinators_) {
    for (TestNode* merger : mergers_) simulation_.get_network().partition(coordinator.host, merger->host);
  }
  replace_store(backup);
  simulation_.run_for(30s);
  heal_partitions();
  EXPECT_EQ(get_entry(show).state, ChannelState::live);
  EXPECT_FALSE(get_view().is_blocked(BlockKind::channel, "channel-0"));
}

TEST_F(UnsignedRestoreTest, RestoreKeepsTheStopsOfABackupIfNoMergerReturns) {
  policy_.lost_timeout = 20s;
  execute_command(AdminAction::stop_channel, "channel-0");
  const MemoryStoreState backup = store_state_;
  execute_command(AdminAction::allow_channel, "channel-0");
  for (TestNode* merger : mergers_) kill_node(*merger);
  replace_store(backup);
  simulation_.run_for(30s);
  EXPECT_TRUE(get_view().is_blocked(BlockKind::channel, "channel-0"));
}

TEST_F(RestoreTest, OldNodesJoinAClusterThatHasStartedAChannelWithoutThem) {
  const std::map<ChannelId, ChannelEntry> old_channels = get_view().get_channels();
  const TestNode* old_ingest = ingest_;
  start_new_nodes_first({});
  const ChannelId news = start_channel("news");
  heal_partitions();
  for (const TestNode* ingest : {old_ingest, &std::as_const(*ingest_)}) {
    EXPECT_TRUE(ingest->directory->is_coordinator_reachable());
    EXPECT_NE(ingest->directory->find_channel(news), nullptr);
    for (const auto& [id, channel] : old_channels)
      EXPECT_EQ(ingest->directory->get_channels().at(id).config, channel.config);
  }
  for (const TestNode* merger : mergers_) {
    for (const auto& [id, channel] : get_view().get_channels())
      EXPECT_FALSE(merger->directory->is_channel_removed(id));
  }
}

TEST_F(RestoreTest, EndAndPriorityOfAnOutdatedStoreSurviveTheRestore) {
  const MemoryStoreState backup = store_state_;
  ASSERT_EQ(execute_request({.action = AdminAction::set_priority, .name = "channel-2", .priority = 2}),
            AdminOutcome::ok);
  partition_nodes_from_coordinators();
  replace_store(backup);
  simulation_.run_for(5s);
  execute_command(AdminAction::end_channel, "channel-0");
  ASSERT_EQ(execute_request({.action = AdminAction::set_priority, .name = "channel-1", .priority = 1}),
            AdminOutcome::ok);
  replace_store(store_state_);
  heal_partitions();
  EXPECT_FALSE(get_view().find_channel_by_name("channel-0")->is_broadcast_running());
  EXPECT_EQ(get_view().find_channel_by_name("channel-1")->priority, 1);
  EXPECT_EQ(get_view().find_channel_by_name("channel-2")->priority, 2);
}

TEST_F(RestoreTest, ErasedStoreAtAFullRestartIsRestoredFromTheMergersDisks) {
  const uint64_t cluster_id = get_view().get_cluster_id();
  execute_command(AdminAction::revoke_credential, "token");
  simulation_.run_for(2s);
  for (const bool has_new_node : {false, true}) {
    for (TestNode& node : nodes_) kill_node(node);
    replace_store({});
    if (has_new_node) add_node({.role = Role::edge});
    simulation_.run_for(5s);
    for (TestNode& node : nodes_) {
      if (node.directory == nullptr) start_node(node);
    }
    heal_partitions();
    ASSERT_TRUE(get_view().is_coordinator_reachable());
    EXPECT_EQ(get_view().get_cluster_id(), cluster_id);
    EXPECT_EQ(get_view().get_channels().size(), 4);
    EXPECT_TRUE(is_revoked("token"));
  }
}

TEST_F(RestoreTest, MergersWithEmptyDisksDoNotVerifyABackup) {
  const MemoryStoreState backup = store_state_;
  execute_command(AdminAction::revoke_credential, "token");
  simulation_.run_for(2s);
  for (TestNode& node : nodes_) kill_node(node);
  replace_store(backup);
  simulation_.run_for(10s);
  const std::span erased_mergers = std::span(mergers_).first(4);
  for (const TestNode* merger : erased_mergers) add_node({.role = Role::merger, .name = merger->entry.name});
  simulation_.run_for(5s);
  for (TestNode& node : nodes_) {
    if (node.directory == nullptr && std::ranges::count(erased_mergers, &node) == 0) start_node(node);
  }
  heal_partitions();
  EXPECT_TRUE(is_revoked("token"));
}

TEST_F(RestoreTest, DrainedMergersDoNotVerifyABackup) {
  std::vector<TestNode*> drained_mergers;
  for (size_t count = 0; count < 8; ++count) drained_mergers.push_back(&add_merger(0));
  simulation_.run_for(2s);
  for (TestNode* merger : drained_mergers) {
    merger->directory->announce_drain();
    simulation_.run_for(10s);
    ASSERT_EQ(count_replicas(*merger), 0);
    merger->directory->announce_drain_end();
    simulation_.run_for(100ms);
    kill_node(*merger);
  }
  ASSERT_TRUE(simulation_.run_until(
      [&] { return get_view().find_node(drained_mergers.back()->entry.id) == nullptr; }, 15min));
  const MemoryStoreState backup = store_state_;
  execute_command(AdminAction::revoke_credential, "token");
  simulation_.run_for(2s);
  for (TestNode& node : nodes_) kill_node(node);
  replace_store(backup);
  simulation_.run_for(10s);
  for (TestNode* merger : drained_mergers) {
    for (TestNode* peer : drained_mergers) simulation_.get_network().partition(merger->host, peer->host);
    start_node(*merger);
  }
  simulation_.run_for(5s);
  for (TestNode& node : nodes_) {
    if (node.directory == nullptr) start_node(node);
  }
  heal_partitions();
  EXPECT_TRUE(is_revoked("token"));
}

TEST_F(RestoreTest, FetchedViewOfABackupRemovesNoLaterChannel) {
  TestNode& stale_merger = *mergers_.front();
  kill_node(stale_merger);
  const MemoryStoreState backup = store_state_;
  simulation_.run_for(5s);
  const ChannelId id = start_channel("news");
  simulation_.run_for(2s);
  TestNode& holder = get_node(get_entry(id).replicas.front());
  for (TestNode& node : nodes_) kill_node(node);
  replace_store(backup);
  start_node(stale_merger);
  simulation_.run_for(10s);
  ASSERT_TRUE(stale_merger.directory->is_coordinator_reachable());
  ASSERT_EQ(stale_merger.directory->find_channel(id), nullptr);
  for (TestCoordinator& node : coordinators_) simulation_.get_network().partition(node.host, holder.host);
  start_node(holder);
  EXPECT_FALSE(simulation_.run_until([&] { return holder.directory->is_channel_removed(id); }, 10s));
  simulation_.get_network().heal_partitions();
  simulation_.run_for(20s);
  EXPECT_NE(holder.directory->find_channel(id), nullptr);
}

/// Four of seven mergers fail, and are the majority of their own view when they return first.
class DivergedViewTest : public RestoreTest {
 protected:
  void SetUp() override {
    RestoreTest::SetUp();
    execute_command(AdminAction::revoke_credential, "allowed");
    simulation_.run_for(2s);
    fail_mergers();
    backup_ = store_state_;
    execute_command(AdminAction::allow_credential, "allowed");
    for (int zone_index = 0; zone_index < 3; ++zone_index) add_merger(zone_index);
    simulation_.run_for(5s);
    show_ = start_channel("show");
    holders_ = get_entry(show_).replicas;
    execute_command(AdminAction::revoke_credential, "token");
    simulation_.run_for(2s);
  }

  virtual void fail_mergers() {
    for (TestNode* merger : list_failed_mergers()) kill_node(*merger);
  }

  std::span<TestNode*> list_failed_mergers() { return std::span(mergers_).first(4); }

  void start_outdated_cluster(const MemoryStoreState& store_state) {
    for (TestNode& node : nodes_) kill_node(node);
    replace_store(store_state);
    for (TestNode* merger : list_failed_mergers()) start_node(*merger);
    simulation_.run_for(15s);
  }

  /// Gives the outdated store more commits than the mergers have seen.
  void overtake_stored_views() {
    for (int count = 0; count < 100; ++count)
      execute_command(AdminAction::revoke_credential, std::to_string(count));
  }

  /// Starts the nodes that are down, and expects that no holder of the show ever takes it for removed.
  void expect_merged_view() {
    for (TestNode& node : nodes_) {
      if (node.directory == nullptr) start_node(node);
    }
    const auto is_show_removed = [&](NodeId id) { return get_node(id).directory->is_channel_removed(show_); };
    ASSERT_FALSE(simulation_.run_until([&] { return std::ranges::any_of(holders_, is_show_removed); }, 10s));
    heal_partitions();
    EXPECT_EQ(get_entry(show_).replicas, holders_);
    EXPECT_TRUE(get_entry(show_).config.has_value());
    EXPECT_TRUE(is_revoked("token"));
  }

  MemoryStoreState backup_;
  ChannelId show_ = ChannelId::none;
  std::vector<NodeId> holders_;
};

TEST_F(DivergedViewTest, ViewOfFailedMergersRemovesNoLaterChannel) {
  start_outdated_cluster({});
  expect_merged_view();
}

TEST_F(DivergedViewTest, BackupThatFailedMergersHaveVerifiedRemovesNoLaterChannel) {
  start_outdated_cluster(backup_);
  expect_merged_view();
}

TEST_F(DivergedViewTest, StoreThatHasOvertakenTheMergersKeepsTheChangesOfBoth) {
  start_outdated_cluster(backup_);
  for (TestNode& node : nodes_) {
    if (node.entry.role != Role::merger && &node != ingest_) start_node(node);
  }
  overtake_stored_views();
  start_node(*ingest_);
  const TestNode* old_ingest = std::exchange(ingest_, &add_node({.role = Role::ingest}));
  simulation_.run_for(5s);
  // It has seen a revocation that no running merger has.
  EXPECT_FALSE(old_ingest->directory->is_coordinator_reachable());
  const ChannelId news = start_channel("news");
  replace_store(store_state_);
  simulation_.run_for(10s);
  expect_merged_view();
  EXPECT_EQ(get_entry(news).name, "news");
  EXPECT_TRUE(is_revoked("99"));

  // A view is merged only once.
  execute_command(AdminAction::allow_credential, "token");
  restart_coordinators();
  for (TestNode* merger : mergers_) restart_node(*merger);
  heal_partitions();
  EXPECT_FALSE(is_revoked("token"));
}

TEST_F(DivergedViewTest, MergerWhoseViewAnotherKeyHasSignedIsRefusedAndKeepsItsLogs) {
  signing_key_ = "other";
  start_outdated_cluster(backup_);
  overtake_stored_views();
  TestNode& holder = get_node(holders_.front());
  start_node(holder);
  EXPECT_FALSE(simulation_.run_until([&] { return holder.directory->is_channel_removed(show_); }, 10s));
  EXPECT_FALSE(holder.directory->is_coordinator_reachable());
}

TEST_F(DivergedViewTest, RestoreKeepsARevocationOfAStoreThatFailedMergersHaveVerified) {
  start_outdated_cluster(backup_);
  execute_command(AdminAction::revoke_credential, "later");
  for (TestNode* merger : list_failed_mergers()) kill_node(*merger);
  replace_store(store_state_);
  for (TestNode* merger : std::span(mergers_).subspan(4)) start_node(*merger);
  simulation_.run_for(15s);
  expect_merged_view();
  EXPECT_TRUE(is_revoked("later"));
}

TEST_F(DivergedViewTest, MergeKeepsAnAllow) {
  start_outdated_cluster(backup_);
  overtake_stored_views();
  expect_merged_view();
  EXPECT_FALSE(is_revoked("allowed"));
}

/// The four mergers keep running behind a partition.
class PartitionedMergersRestoreTest : public DivergedViewTest {
 protected:
  void fail_mergers() override {
    for (TestNode* merger : list_failed_mergers()) {
      for (TestCoordinator& node : coordinators_)
        simulation_.get_network().partition(node.host, merger->host);
      for (TestNode* peer : mergers_) simulation_.get_network().partition(peer->host, merger->host);
    }
  }

  void verify_backup() {
    for (TestNode* merger : std::span(mergers_).subspan(4)) kill_node(*merger);
    for (TestNode* node : {ingest_, edge_}) kill_node(*node);
    for (TestCoordinator& node : coordinators_) kill_coordinator(node);
    simulation_.get_network().heal_partitions();
    replace_store(backup_);
    simulation_.run_for(10s);
    overtake_stored_views();
  }
};

TEST_F(PartitionedMergersRestoreTest, BackupThatTheyHaveVerifiedRemovesNoLaterChannel) {
  verify_backup();
  expect_merged_view();
}

TEST_F(PartitionedMergersRestoreTest, BackupThatTheyHaveVerifiedReusesNoIncarnationId) {
  verify_backup();
  ingest_ = &add_node({.role = Role::ingest});
  simulation_.run_for(5s);
  const ChannelId news = start_channel("news");
  EXPECT_GT(news, show_);
  expect_merged_view();
  EXPECT_EQ(get_entry(news).name, "news");
}

TEST_F(RestoreTest, BackupFromAnOutageOfTheMergersDoesNotOvertakeThem) {
  for (TestNode* merger : std::span(mergers_).first(4)) kill_node(*merger);
  simulation_.run_for(5s);
  const MemoryStoreState backup = store_state_;
  const ChannelId show = start_channel("show");
  execute_command(AdminAction::revoke_credential, "token");
  simulation_.run_for(2s);
  for (TestNode& node : nodes_) kill_node(node);
  replace_store(backup);
  simulation_.run_for(10s);
  for (int count = 0; count < 20; ++count)
    execute_command(AdminAction::revoke_credential, std::to_string(count));
  for (TestNode& node : nodes_) start_node(node);
  heal_partitions();
  EXPECT_NE(get_view().find_channel(show), nullptr);
  EXPECT_TRUE(is_revoked("token"));
}

TEST_F(RestoreTest, ChannelThatAnOutdatedStoreHasStartedSurvivesTheRestore) {
  const MemoryStoreState backup = store_state_;
  const ChannelId show = start_channel("show");
  simulation_.run_for(2s);
  start_new_nodes_first(backup);
  const ChannelId news = start_channel("news");
  heal_partitions();
  EXPECT_NE(get_view().find_channel(show), nullptr);
  EXPECT_NE(get_view().find_channel(news), nullptr);
}

TEST_F(RestoreTest, ChannelThatLacksLaterOperatorSettingsSurvivesTheRestore) {
  const MemoryStoreState backup = store_state_;
  ChannelRequest request = make_request("show");
  request.playout_delay = 1s;
  ASSERT_EQ(execute_request({AdminAction::create_channel, "show", request}), AdminOutcome::ok);
  simulation_.run_for(2s);
  start_new_nodes_first(backup);
  const ChannelId show = start_channel("show");
  heal_partitions();
  ASSERT_EQ(get_entry(start_channel("show")).config.value().request.playout_delay, 1s);
  EXPECT_EQ(get_entry(show).state, ChannelState::stopping);
}

TEST_F(RestoreTest, KeyThatAnOutdatedStoreReportsAsNotBlockedIsAllowed) {
  const MemoryStoreState backup = store_state_;
  for (const char* id : {"allowed", "revoked"}) execute_command(AdminAction::revoke_credential, id);
  partition_nodes_from_coordinators();
  replace_store(backup);
  simulation_.run_for(5s);
  ASSERT_EQ(execute_request({AdminAction::allow_credential, "allowed"}), AdminOutcome::not_found);
  heal_partitions();
  EXPECT_FALSE(is_revoked("allowed"));
  EXPECT_TRUE(is_revoked("revoked"));
}

TEST_F(RestoreTest, NodeThatReachesOnlyMergersLearnsOfARevocation) {
  for (TestCoordinator& node : coordinators_) simulation_.get_network().partition(node.host, ingest_->host);
  simulation_.run_for(5s);
  execute_command(AdminAction::revoke_credential, "token");
  simulation_.run_for(2100ms);
  EXPECT_TRUE(is_revoked("token"));
}

TEST_F(RestoreTest, NodeThatIsCutOffRefusesARevokedToken) {
  for (TestCoordinator& node : coordinators_) simulation_.get_network().partition(node.host, ingest_->host);
  for (TestNode* merger : mergers_) simulation_.get_network().partition(merger->host, ingest_->host);
  simulation_.run_for(5s);
  execute_command(AdminAction::revoke_credential, "token");
  simulation_.run_for(30s);
  const bool is_refused = find_token_refusal({.token_id = "token"}, get_view().get_blocks()).has_value();
  heal_partitions();
  ASSERT_TRUE(is_revoked("token"));
  EXPECT_KNOWN_ISSUE(!is_refused) << "the node has accepted the token until the partition ended";
}

TEST_F(RestoreTest, NewIdExceedsThatOfEveryStoredReplica) {
  const ChannelId id{uint64_t{1} << 52};
  mergers_[0]->replica_ids = {id};
  restart_node(*mergers_[0]);
  heal_partitions();
  EXPECT_EQ(to_integer(start_channel("news")), to_integer(id) + 1);
  EXPECT_FALSE(mergers_[0]->directory->is_channel_removed(id));
}

TEST_F(RestoreTest, CommandsDuringAPartitionNeitherHideARollbackNorAreLost) {
  execute_command(AdminAction::revoke_credential, "allowed-later");
  const MemoryStoreState backup = store_state_;
  execute_command(AdminAction::revoke_credential, "before");
  partition_nodes_from_coordinators();
  replace_store(backup);
  simulation_.run_for(5s);
  for (int index = 0; index < 5; ++index)
    execute_command(AdminAction::revoke_credential, fmt::format("after-{}", index));
  execute_command(AdminAction::allow_credential, "allowed-later");
  execute_command(AdminAction::stop_channel, "channel-1");
  heal_partitions();
  EXPECT_TRUE(is_revoked("before"));
  EXPECT_TRUE(is_revoked("after-0"));
  EXPECT_FALSE(is_revoked("allowed-later"));
  EXPECT_TRUE(get_view().find_channel_by_name("channel-1")->is_stopped);
}

TEST_F(RestoreTest, RevocationOfAnEarlierCoordinatorSurvivesTheRestore) {
  for (const bool is_erased : {false, true}) {
    const MemoryStoreState backup = is_erased ? MemoryStoreState{} : store_state_;
    execute_command(AdminAction::revoke_credential, fmt::format("before-{}", is_erased));
    partition_nodes_from_coordinators();
    replace_store(backup);
    simulation_.run_for(5s);
    execute_command(AdminAction::revoke_credential, fmt::format("after-{}", is_erased));
    replace_store(store_state_);
    heal_partitions();
    EXPECT_TRUE(is_revoked(fmt::format("before-{}", is_erased)));
    EXPECT_TRUE(is_revoked(fmt::format("after-{}", is_erased)));
  }
}

TEST_F(RestoreTest, BackupWithoutMergersUndoesNoAllow) {
  execute_command(AdminAction::stop_channel, "channel-0");
  partition_nodes_from_coordinators();
  simulation_.run_for(5s);
  execute_command(AdminAction::stop_channel, "channel-1");
  execute_command(AdminAction::revoke_credential, "token");
  const MemoryStoreState backup = store_state_;
  heal_partitions();
  execute_command(AdminAction::allow_credential, "token");
  for (const char* name : {"channel-0", "channel-1"}) execute_command(AdminAction::allow_channel, name);
  const std::array shows{start_channel("channel-0"), start_channel("channel-1")};
  replace_store(backup);
  heal_partitions();
  for (const ChannelId show : shows) {
    EXPECT_EQ(get_entry(show).state, ChannelState::live);
    EXPECT_FALSE(get_view().is_blocked(BlockKind::channel, get_entry(show).name));
  }
  EXPECT_FALSE(is_revoked("token"));
  EXPECT_TRUE(get_view().get_blocks().empty());
}

TEST_F(RestoreTest, EditsOfAnEarlierCoordinatorOverrideOnlyTheirOwnBlocks) {
  for (const char* id : {"allowed-before", "allowed-after", "revoked-again"})
    execute_command(AdminAction::revoke_credential, id);
  const MemoryStoreState backup = store_state_;
  for (const char* id : {"allowed-before", "revoked-again"})
    execute_command(AdminAction::allow_credential, id);
  partition_nodes_from_coordinators();
  replace_store(backup);
  simulation_.run_for(5s);
  execute_command(AdminAction::allow_credential, "allowed-after");
  execute_command(AdminAction::revoke_credential, "revoked-again");
  replace_store(store_state_);
  heal_partitions();
  EXPECT_FALSE(is_revoked("allowed-before"));
  EXPECT_FALSE(is_revoked("allowed-after"));
  EXPECT_TRUE(is_revoked("revoked-again"));
}

TEST_F(RestoreTest, NodesOfAnotherClusterAreRefusedAndKeepTheirs) {
  execute_command(AdminAction::revoke_credential, "token");
  const uint64_t old_cluster_id = cluster_id_++;
  replace_store({});
  const TestNode& new_edge = add_node({.role = Role::edge});
  for (TestNode* node : {edge_, mergers_[0], mergers_[1], mergers_[2], mergers_[3]}) {
    restart_node(*node);
    simulation_.run_for(15s);
    EXPECT_EQ(node->directory->get_cluster_id(), old_cluster_id);
    EXPECT_FALSE(node->directory->is_coordinator_reachable());
  }
  EXPECT_EQ(new_edge.directory->get_cluster_id(), cluster_id_);
  EXPECT_EQ(new_edge.directory->get_nodes().size(), 1);
  EXPECT_TRUE(new_edge.directory->get_blocks().empty());
  EXPECT_EQ(get_view().get_channels().size(), 4);
}

TEST_F(RestoreTest, NewNodesThatRegisterFirstJoinTheRestoredCluster) {
  const uint64_t cluster_id = get_view().get_cluster_id();
  partition_nodes_from_coordinators();
  replace_store({});
  TestNode& new_merger = add_merger(0);
  const TestNode& new_processor = add_node({.role = Role::audio_processor});
  const TestNode& new_edge = add_node({.role = Role::edge});
  simulation_.run_for(30s);
  ASSERT_TRUE(new_edge.directory->is_coordinator_reachable());
  kill_node(new_merger);
  simulation_.get_network().heal_partitions();
  simulation_.run_for(10s);
  replace_store(store_state_);
  start_node(new_merger);
  heal_partitions();
  for (const TestNode* node : {&std::as_const(new_merger), &new_processor, &new_edge})
    EXPECT_EQ(node->directory->get_cluster_id(), cluster_id);
  EXPECT_EQ(new_edge.directory->get_channels().size(), 4);
}

TEST_F(UnsignedRestoreTest, ReportOfAnEdgeUndoesNoRevocation) {
  execute_command(AdminAction::revoke_credential, "token");
  for (const bool are_nodes_away : {false, true}) {
    if (are_nodes_away) partition_nodes_from_coordinators();
    send_forged_report(Role::edge, make_forged_allow());
    EXPECT_TRUE(is_revoked("token"));
    EXPECT_EQ(get_view().get_channels().size(), 4);
  }
}

TEST_F(RestoreTest, RestoreTakesTheNewestCopyOfAConfig) {
  for (int round = 1; round <= 4; ++round) {
    // Nodes that restart without a coordinator keep the copies that they fetch, and get no updates of them.
    partition_nodes_from_coordinators();
    for (TestNode& node : nodes_) {
      restart_node(node);
      simulation_.run_for(1s);
    }
    heal_partitions();
    set_jitter(round);
    replace_store({});
    heal_partitions();
    restart_node(*ingest_);
    wait_for_nodes();
    EXPECT_THAT(get_parameters(get_view()), HasSubstr(fmt::format(R"("jitter_us":{})", round)));
  }
}

TEST_F(RestoreTest, RestartedNodesFetchTheNewestConfigsWithoutACoordinator) {
  set_jitter(11);
  simulation_.run_for(2s);
  TestNode& merger = get_node(get_entry(get_id("channel-0")).replicas.back());
  kill_node(merger);
  simulation_.run_for(100ms);
  set_jitter(77);
  for (TestCoordinator& node : coordinators_) kill_coordinator(node);
  kill_node(*ingest_);
  for (int round = 0; round < 4; ++round) {
    for (TestNode* node : {&merger, ingest_}) start_node(*node);
    simulation_.run_for(500ms);
    for (const TestNode* node : {&merger, ingest_})
      EXPECT_THAT(get_parameters(*node->directory), HasSubstr(R"("jitter_us":77)"));
    for (const auto& [id, channel] : get_view().get_channels()) EXPECT_TRUE(channel.config.has_value());
    for (TestNode* node : {&merger, ingest_}) kill_node(*node);
  }
}

TEST_F(IdleSettingsRestoreTest, BackupDoesNotBringBackSettingsThatWereCleared) {
  const MemoryStoreState backup = store_state_;
  execute_command(AdminAction::end_channel, "idle");
  simulation_.run_for(5s);
  ASSERT_EQ(get_view().find_channel_by_name("idle"), nullptr);
  replace_store(backup);
  heal_partitions();
  EXPECT_EQ(get_entry(start_channel("idle")).config.value().request.playout_delay, 0s);
}

class ViewTrustTest : public RestoreTest {
 protected:
  /// Returns a backup with a stop of "channel-0" that the running cluster has lifted.
  MemoryStoreState back_up_lifted_stop() {
    execute_command(AdminAction::stop_channel, "channel-0");
    MemoryStoreState backup = store_state_;
    execute_command(AdminAction::allow_channel, "channel-0");
    simulation_.run_for(2s);
    EXPECT_FALSE(is_stopped());
    return backup;
  }

  /// Replaces four of the seven mergers, which must be down, by nodes with empty disks.
  void replace_most_mergers() {
    for (const TestNode* merger : std::span(mergers_).first(4))
      add_node({.role = Role::merger, .name = merger->entry.name});
  }

  void start_remaining_mergers() {
    for (TestNode* merger : std::span(mergers_).subspan(4)) start_node(*merger);
  }

  bool is_stopped() const { return get_view().is_blocked(BlockKind::channel, "channel-0"); }
};

TEST_F(ViewTrustTest, LiftedStopStaysLiftedIfMostMergersHaveLostTheirDisks) {
  const MemoryStoreState backup = back_up_lifted_stop();
  for (TestNode* merger : mergers_) kill_node(*merger);
  replace_store(backup);
  simulation_.run_for(5s);
  replace_most_mergers();
  simulation_.run_for(10s);
  start_remaining_mergers();
  heal_partitions();
  EXPECT_FALSE(is_stopped());
  EXPECT_NO_THROW(start_channel("channel-0"));
}

TEST_F(ViewTrustTest, LiftedStopStaysLiftedIfTheMergersReturnAfterTheLostTimeout) {
  const MemoryStoreState backup = back_up_lifted_stop();
  policy_.lost_timeout = 20s;
  for (TestNode* merger : mergers_) kill_node(*merger);
  replace_store(backup);
  simulation_.run_for(30s);
  for (TestNode* merger : mergers_) start_node(*merger);
  heal_partitions();
  EXPECT_FALSE(is_stopped());
  EXPECT_NO_THROW(start_channel("channel-0"));
}

TEST_F(ViewTrustTest, FailoverDoesNotLetMergersWithEmptyDisksVerifyABackup) {
  execute_command(AdminAction::revoke_credential, "before");
  const MemoryStoreState backup = store_state_;
  execute_command(AdminAction::revoke_credential, "after");
  simulation_.run_for(2s);
  ASSERT_TRUE(is_revoked("after"));
  for (TestNode& node : nodes_) kill_node(node);
  replace_store(backup);
  simulation_.run_for(10s);
  replace_most_mergers();
  simulation_.run_for(5s);
  kill_coordinator(get_leader());
  simulation_.run_for(10s);
  start_remaining_mergers();
  start_node(*ingest_);
  heal_partitions();
  ASSERT_TRUE(is_revoked("before"));
  EXPECT_TRUE(is_revoked("after"));
  EXPECT_EQ(get_view().get_channels().size(), 4);
}

TEST_F(ViewTrustTest, ForgedRecordOfAMergerUndoesNoRevocation) {
  execute_command(AdminAction::revoke_credential, "token");
  restart_coordinators();
  partition_nodes_from_coordinators();
  send_forged_report(Role::merger, make_forged_allow());
  EXPECT_TRUE(is_revoked("token"));
  EXPECT_EQ(get_view().get_channels().size(), 4);
  EXPECT_EQ(get_status()["counters"]["rejected_registration_count"], 1);
}

TEST_F(ViewTrustTest, EmptyReportOfAMergerUndoesNoRevocationWithoutAKey) {
  execute_command(AdminAction::revoke_credential, "token");
  signing_key_.reset();
  restart_coordinators();
  partition_nodes_from_coordinators();
  send_forged_report(Role::merger, {.mergers = {NodeId{99}}});
  EXPECT_TRUE(is_revoked("token"));
  EXPECT_EQ(get_view().get_channels().size(), 4);
}

TEST_F(ViewTrustTest, ForgedEntryAddsNoNodeAndChangesNoConfig) {
  const ChannelEntry original = get_entry(get_id("channel-0"));
  const NodeEntry forged_node{.id = NodeId{98}, .role = Role::merger, .name = "forged"};
  CopiedEntry entry{original, {forged_node}};
  entry.channel.replicas = {forged_node.id};
  entry.channel.placement_version += 10;
  entry.channel.config->revision += 10;
  entry.channel.config->tracks.clear();
  for (const Role role : {Role::edge, Role::merger}) {
    send_forged_report(role, {.channels = {{original.id, original.revision + 1, encode_to_bytes(entry)}}});
    if (role == Role::edge) execute_command(AdminAction::remove_node, "forger");
    EXPECT_EQ(get_view().find_node(forged_node.id), nullptr);
    EXPECT_EQ(get_entry(original.id), original);
  }
}

TEST_F(RestoreTest, BackupIsRepairedAfterTheKeyHasChanged) {
  for (const bool is_key_in_use : {true, false}) {
    const MemoryStoreState backup = store_state_;
    signing_key_ = signing_key_.value() + "-new";
    if (is_key_in_use) restart_coordinators();
    const std::string token = fmt::format("token-{}", is_key_in_use);
    execute_command(AdminAction::revoke_credential, token);
    partition_nodes_from_coordinators();
    replace_store(backup);
    simulation_.run_for(5s);
    replace_store(store_state_);
    heal_partitions();
    EXPECT_TRUE(is_revoked(token));
  }
}

TEST(AdoptParametersTest, OlderCopyChangesNothing) {
  const ChannelConfig original{.tracks = {{.name = "video", .stage = {.parameters = "old"}}}};
  ChannelConfig pending = original;
  pending.parameter_change = {1, {video_track}, "new"};
  ChannelConfig confirmed = original;
  confirmed.parameter_change = {1};
  pending.parameter_change.apply_to(confirmed.tracks[video_track].stage);
  ChannelConfig config = original;
  for (const ChannelConfig& copy : {pending, confirmed, pending, original}) adopt_parameters(config, copy);
  EXPECT_EQ(config, confirmed);
}

}  // namespace
}  // namespace tracksplit

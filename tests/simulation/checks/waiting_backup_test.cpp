#include <gmock/gmock.h>

#include "app/admin/cluster_client.h"
#include "known_issues/expected_failure.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The parameter is whether the backup's ingest is cut off from the coordinators, so that only the leader can
/// tell it of the command.
class WaitingBackupTest : public ScriptedRunTest, public testing::WithParamInterface<bool> {
 protected:
  void start_backup() {
    start_run();
    backup.emplace(
        run->get_simulation().add_host("backup"),
        PublisherOptions{.addresses = {get_cluster().list_nodes(Role::ingest).back()->get_client_address()},
                         .channel = plan.workloads.front().request,
                         .is_backup = true},
        Publisher::Handlers{
            .on_accepted = [&](ChannelId, const std::string&) { ++accepted_count; },
            .on_finished = [&](std::optional<Error> error) { final_error = std::move(error); },
            .on_interrupted = [&](const Error& cause) { interruption_messages.insert(cause.message); },
            .on_waiting = [&] { is_waiting = true; }});
    ASSERT_TRUE(run->get_simulation().run_until([&] { return is_waiting; }, 2s));
    if (!GetParam()) return;
    for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator))
      get_network().partition(coordinator->host, get_cluster().list_nodes(Role::ingest).back()->host);
  }

  void end_channel() { execute_command(AdminAction::end_channel); }

  void execute_command(AdminAction action) {
    ClusterClient client(run->get_simulation().add_host("operator"),
                         {get_cluster().list_nodes(Role::coordinator).front()->get_peer_address()});
    client.execute_request({action, "news", plan.workloads.front().request}, [](const AdminResult&) {});
    run_for(1s);
  }

  void expect_final_error(const std::string& expected_message = "an operator has ended this broadcast") {
    get_network().heal_partitions();
    run_for(5s);
    EXPECT_EQ(accepted_count, 0);
    ASSERT_TRUE(final_error);
    EXPECT_EQ(final_error->code, ErrorCode::channel_ended);
    EXPECT_EQ(final_error->message, expected_message);
  }

  const ChannelEntry* find_latest_entry() { return get_cluster().find_entry("news"); }

  std::optional<Publisher> backup;
  bool is_waiting = false;
  size_t accepted_count = 0;
  std::set<std::string> interruption_messages;
  std::optional<Error> final_error;
};
INSTANTIATE_TEST_SUITE_P(HasStaleView, WaitingBackupTest, testing::Bool());

TEST_P(WaitingBackupTest, OperatorsEndGivesAFinalError) {
  ASSERT_NO_FATAL_FAILURE(start_backup());
  end_channel();
  expect_final_error();
}

TEST_P(WaitingBackupTest, OperatorsEndDuringAReconnectGivesAFinalError) {
  ASSERT_NO_FATAL_FAILURE(start_backup());
  backup->reconnect_after(800ms);
  end_channel();
  expect_final_error();
}

TEST_P(WaitingBackupTest, IngestWithoutAViewRequestsNoIncarnationForABackup) {
  ASSERT_NO_FATAL_FAILURE(start_backup());
  SimulatedNode& ingest = *get_cluster().list_nodes(Role::ingest).back();
  SimulatedCluster::kill_node(ingest);
  end_channel();
  run_for(2s);
  for (SimulatedNode& node : get_cluster().get_nodes()) {
    if (&node != &ingest) get_network().partition(node.host, ingest.host);
  }
  get_cluster().start_node(ingest);
  run_for(1s);
  EXPECT_THAT(interruption_messages, testing::Contains(testing::HasSubstr("has no directory yet")));
  expect_final_error();
  ASSERT_NE(find_latest_entry(), nullptr);
  EXPECT_EQ(find_latest_entry()->id, first_incarnation);
  EXPECT_EQ(find_latest_entry()->state, ChannelState::ended);
}

TEST_P(WaitingBackupTest, StopThatIsLiftedDuringAReconnectGivesAFinalError) {
  ASSERT_NO_FATAL_FAILURE(start_backup());
  backup->reconnect_after(2500ms);
  execute_command(AdminAction::stop_channel);
  execute_command(AdminAction::allow_channel);
  expect_final_error(stopped_channel_message);
}

TEST_P(WaitingBackupTest, ReturnAfterTheRetentionGivesAFinalError) {
  plan.cluster.policy.retention = 4s;
  ASSERT_NO_FATAL_FAILURE(start_backup());
  backup->reconnect_after(10s);
  end_channel();
  run_for(7s);
  ASSERT_EQ(find_latest_entry(), nullptr);
  expect_final_error("the broadcast that this backup has waited for has ended and expired");
  EXPECT_EQ(find_latest_entry(), nullptr);
}

TEST_P(WaitingBackupTest, BackupThatReturnsAfterTheRetentionPublishesACreatedChannel) {
  plan.cluster.policy.retention = 4s;
  ASSERT_NO_FATAL_FAILURE(start_backup());
  backup->reconnect_after(10s);
  end_channel();
  run_for(7s);
  ASSERT_EQ(find_latest_entry(), nullptr);
  execute_command(AdminAction::create_channel);
  get_network().heal_partitions();
  run_for(5s);
  EXPECT_EQ(accepted_count, 1);
  EXPECT_FALSE(final_error);
}

TEST_P(WaitingBackupTest, OperatorsEndDuringALostQuorumGivesAFinalError) {
  plan.cluster.node_counts[Role::merger] = 3;
  ASSERT_NO_FATAL_FAILURE(start_backup());
  const std::vector<SimulatedNode*> mergers = list_replicas();
  for (SimulatedNode* merger : mergers) SimulatedCluster::kill_node(*merger);
  run_for(3s);
  end_channel();
  for (SimulatedNode* merger : mergers) get_cluster().start_node(*merger);
  expect_final_error();
}

TEST_P(WaitingBackupTest, OperatorsEndRefusesAClientThatOmitsTheAwaitedIncarnation) {
  ASSERT_NO_FATAL_FAILURE(start_backup());
  bool has_waited = false;
  bool is_accepted = false;
  std::optional<ErrorCode> error_code;
  const auto send_request = [&](uint32_t attempt) {
    auto connection = get_workload().get_viewer_host().connect(
        get_cluster().list_nodes(Role::ingest).back()->get_client_address());
    connection->set_handlers({.on_frame =
                                  [&](const Frame& frame) {
                                    has_waited |= frame.type == PublishWaiting::type;
                                    is_accepted |= frame.type == PublishAccepted::type;
                                    dispatch_frame<Error>(
                                        frame, [&](const Error& error) { error_code = error.code; });
                                  },
                              .on_close = [](const std::string&) {}});
    connection->send(PublishAsBackup{});
    connection->send(
        PublishRequest{.channel = plan.workloads.front().request, .session = {.id = 1, .attempt = attempt}});
    run_for(1s);
  };
  send_request(1);
  ASSERT_TRUE(has_waited);
  end_channel();
  expect_final_error();
  send_request(2);
  EXPECT_KNOWN_ISSUE(is_accepted) << "the backup has started a new broadcast";
  EXPECT_EQ(error_code, ErrorCode::channel_ended);
}

TEST_P(WaitingBackupTest, BackupThatReconnectsAfterThePrimarysEndStartsABroadcast) {
  ASSERT_NO_FATAL_FAILURE(start_backup());
  backup->reconnect_after(800ms);
  get_workload().end_stream();
  run_for(1s);
  get_network().heal_partitions();
  run_for(5s);
  EXPECT_EQ(accepted_count, 1);
  EXPECT_FALSE(final_error);
}

}  // namespace
}  // namespace tracksplit

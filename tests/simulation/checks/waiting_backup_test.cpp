#include "app/admin/cluster_client.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// The parameter is whether the backup's ingest is cut off from the coordinators, so that only the leader can
/// tell it of the command.
class WaitingBackupTest : public ScriptedRunTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasStaleView, WaitingBackupTest, testing::Bool());

TEST_P(WaitingBackupTest, OperatorsEndGivesAFinalError) {
  start_run();
  bool is_waiting = false;
  size_t accepted_count = 0;
  std::optional<Error> final_error;
  const Publisher backup(run->get_simulation().add_host("backup"),
                         {.addresses = {get_cluster().list_client_addresses(Role::ingest).back()},
                          .channel = plan.workloads.front().request,
                          .is_backup = true},
                         {.on_accepted = [&](ChannelId, const std::string&) { ++accepted_count; },
                          .on_finished = [&](std::optional<Error> error) { final_error = std::move(error); },
                          .on_waiting = [&] { is_waiting = true; }});
  ASSERT_TRUE(run->get_simulation().run_until([&] { return is_waiting; }, 2s));

  const std::vector<SimulatedNode*> coordinators = get_cluster().list_nodes(Role::coordinator);
  if (GetParam()) {
    for (SimulatedNode* coordinator : coordinators)
      get_network().partition(coordinator->host, get_cluster().list_nodes(Role::ingest).back()->host);
  }
  ClusterClient client(run->get_simulation().add_host("operator"),
                       {coordinators.front()->get_peer_address()});
  client.execute_request({AdminAction::end_channel, "news"}, [](const AdminResult&) {});
  run_for(1s);
  get_network().heal_partitions();
  run_for(5s);
  EXPECT_EQ(accepted_count, 0);
  ASSERT_TRUE(final_error);
  EXPECT_EQ(final_error->code, ErrorCode::channel_ended);
  EXPECT_EQ(final_error->message, "an operator has ended this broadcast");
}

}  // namespace
}  // namespace tracksplit

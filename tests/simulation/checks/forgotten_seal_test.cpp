#include "protocol/client/seal_message.h"
#include "protocol/peer/takeover_messages.h"
#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

/// A partition separates two of the channel's mergers and the idle ingests from the other nodes. The
/// publisher's ingest seals the log and fails, and the publisher moves to the replaced mergers.
class ForgottenSealTest : public UnitLossTest {
 protected:
  void partition_majority() {
    ASSERT_NO_FATAL_FAILURE(start_channel());
    get_network().add_frame_observer(
        [this](const SimulatedRuntime& sender, const SimulatedRuntime&, const Frame& frame) {
          if (frame.type == PublishAck::type && ingest == nullptr)
            ingest = &get_node_by_name(sender.get_name());
          delivered_types.insert(frame.type);
        });
    run_for(100ms);
    std::vector<SimulatedNode*> old_side = get_cluster().list_nodes(Role::ingest);
    std::erase(old_side, ingest);
    idle_ingest = old_side.front();
    old_side.insert(old_side.end(), {replicas[0], replicas[1]});
    for (SimulatedNode* inside : old_side) {
      for (SimulatedNode& node : get_cluster().get_nodes()) {
        if (std::ranges::count(old_side, &node) == 0) get_network().partition(inside->host, node.host);
      }
    }
    // The publisher would otherwise move before the takeover.
    get_network().partition(get_workload().get_publisher_host(), idle_ingest->host);
  }

  bool wait_for_message(MessageType type) {
    return run->get_simulation().run_until([&] { return delivered_types.contains(type); }, 2s);
  }

  /// Returns the number of units that the replaced mergers acknowledge afterwards.
  size_t kill_sealed_ingest() {
    SimulatedCluster::kill_node(*ingest);
    get_network().unblock(ingest->host, get_workload().get_publisher_host());
    get_network().unblock(get_workload().get_publisher_host(), idle_ingest->host);
    get_network().unblock(idle_ingest->host, get_workload().get_publisher_host());
    const size_t earlier_count = get_workload().get_outcome_count(UnitOutcome::acknowledged);
    run_for(2 * min_replay_duration);
    return get_workload().get_outcome_count(UnitOutcome::acknowledged) - earlier_count;
  }

  /// Returns the number of lost units.
  size_t heal_and_finish_run() {
    get_network().heal_partitions();
    get_cluster().start_node(*ingest);
    run_for(5s);
    const size_t lost_count = get_workload().count_lost_units();
    finish_run();
    return lost_count;
  }

  SimulatedNode* ingest = nullptr;
  SimulatedNode* idle_ingest = nullptr;
  std::set<MessageType> delivered_types;
};

TEST_F(ForgottenSealTest, ReplacedMajorityAcknowledgesNothingAfterTheSealedIngestHasFailed) {
  ASSERT_NO_FATAL_FAILURE(partition_majority());
  ASSERT_TRUE(wait_for_message(IngestSealed::type));
  EXPECT_EQ(kill_sealed_ingest(), 0);
  EXPECT_EQ(heal_and_finish_run(), 0);
}

TEST_F(ForgottenSealTest, NoUnitIsLostIfPublishSealIsLost) {
  ASSERT_NO_FATAL_FAILURE(partition_majority());
  ASSERT_TRUE(wait_for_message(RequestTakeover::type));
  get_network().block(ingest->host, get_workload().get_publisher_host());
  EXPECT_FALSE(wait_for_message(IngestSealed::type));
  ASSERT_GE(get_cluster().find_entry("news")->generations.size(), 1);
  EXPECT_FALSE(get_cluster().find_entry("news")->generations.back().is_established);
  // The publisher cannot tell these mergers from ones that have only lost the coordinators.
  EXPECT_GT(kill_sealed_ingest(), 0);
  EXPECT_EQ(heal_and_finish_run(), 0);
}

/// The parameter is the index of the backup's ingest.
class UnconfirmedSealTest : public UnitLossTest, public testing::WithParamInterface<size_t> {
 protected:
  /// Only the leader runs for 10 s. The ingest's window is full after 6.4 s.
  void start_long_outage() {
    ASSERT_NO_FATAL_FAILURE(start_channel());
    for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
      if (merger != replicas[0]) SimulatedCluster::kill_node(*merger);
    }
    run_for(10s);
    ASSERT_EQ(get_workload().count_takeovers(), 0);
  }

  void start_spare_mergers() {
    for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
      if (std::ranges::count(replicas, merger) == 0) get_cluster().start_node(*merger);
    }
    ASSERT_TRUE(run->get_simulation().run_until(
        [&] { return !get_cluster().find_entry("news")->generations.empty(); }, 10s));
  }

  void expect_accepted_backup() {
    bool is_accepted = false;
    const Publisher backup(get_workload().get_viewer_host(),
                           {.addresses = {get_cluster().list_client_addresses(Role::ingest).at(GetParam())},
                            .channel = plan.workloads.front().request,
                            .is_backup = true},
                           {.on_accepted = [&](ChannelId, const std::string&) { is_accepted = true; }});
    EXPECT_TRUE(run->get_simulation().run_until([&] { return is_accepted; }, 2s));
  }
};
INSTANTIATE_TEST_SUITE_P(, UnconfirmedSealTest, testing::Values(0, 1));

TEST_P(UnconfirmedSealTest, BackupReplacesAPublisherThatDoesNotAnswer) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*replicas[index]);
  run_for(50ms);
  get_workload().get_publisher_host().pause();
  expect_accepted_backup();
}

TEST_P(UnconfirmedSealTest, BackupReplacesAPublisherThatDoesNotAnswerAfterALongOutage) {
  ASSERT_NO_FATAL_FAILURE(start_long_outage());
  get_workload().get_publisher_host().pause();
  ASSERT_NO_FATAL_FAILURE(start_spare_mergers());
  expect_accepted_backup();
}

TEST_F(UnconfirmedSealTest, PublisherConfirmsAlthoughItsIngestHasStoppedReading) {
  ASSERT_NO_FATAL_FAILURE(start_long_outage());
  ASSERT_NO_FATAL_FAILURE(start_spare_mergers());
  const uint64_t bundle_count = get_live_viewer().bundle_count;
  EXPECT_TRUE(
      run->get_simulation().run_until([&] { return get_live_viewer().bundle_count > bundle_count; }, 1s));
  finish_run();
}

}  // namespace
}  // namespace tracksplit

#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class EndWithoutQuorumTest : public ScriptedRunTest {
 protected:
  /// The publisher ends its stream after two of three mergers have failed.
  void end_stream_without_quorum() {
    plan.cluster.node_counts[Role::merger] = 3;
    start_run();
    replicas = list_replicas();
    for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
    run_for(100ms);
    get_workload().end_stream();
    run_for(200ms);
    // It restarts with the uncommitted end.
    SimulatedCluster::kill_node(*replicas[0]);
    get_cluster().start_node(*replicas[0]);
    run_for(6s);
  }

  void restart_majority() {
    for (const size_t index : {1, 2}) get_cluster().start_node(*replicas[index]);
  }

  std::vector<SimulatedNode*> replicas;
};

TEST_F(EndWithoutQuorumTest, PublisherThatEndsDuringAShortOutageOfItsQuorumGetsACleanEnd) {
  end_stream_without_quorum();
  restart_majority();
  finish_run();
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::unknown), 0);
}

TEST_F(EndWithoutQuorumTest, PublisherThatReconnectsDuringTheOutageGetsACleanEnd) {
  end_stream_without_quorum();
  get_network().reset_connections(get_workload().get_publisher_host());
  run_for(3s);
  restart_majority();
  finish_run();
  EXPECT_EQ(get_workload().get_outcome_count(UnitOutcome::unknown), 0);
}

TEST_F(EndWithoutQuorumTest, PublisherFinishesIfTheMajorityIsErased) {
  end_stream_without_quorum();
  for (const size_t index : {1, 2}) get_cluster().wipe_node(*replicas[index]);
  restart_majority();
  run_for(20s);
  EXPECT_TRUE(get_workload().is_publisher_finished());
}

}  // namespace
}  // namespace tracksplit

// Fault schedules that were found by random runs. A seed names another run after any
// change of the product, so each schedule is stored here, and repeated over the timing that decides its
// outcome.

#include "known_issues/expected_failure.h"
#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

class StoredScheduleTest : public UnitLossTest {
 protected:
  StoredScheduleTest() {
    plan.faults.exceeds_durability_promise = false;
    plan.cluster.node_counts[Role::merger] = 3;
  }

  /// Returns the first violation of the runs 0 to `run_count` - 1, if any. Only `expected_kind` may occur.
  std::optional<std::string> find_violation(const std::string& expected_kind, int run_count,
                                            const std::function<void(int run_index)>& run_schedule) {
    for (int run_index = 0; run_index < run_count && !HasFailure(); ++run_index) {
      run_schedule(run_index);
      const std::vector<Violation>& violations = run->get_violations();
      for (const Violation& violation : violations)
        EXPECT_EQ(violation.kind, expected_kind) << violation.detail;
      if (!violations.empty()) return violations.front().detail;
    }
    return std::nullopt;
  }
};

TEST_F(StoredScheduleTest, LiveViewerGetsEveryUnitIfAHolderReturnsDuringTheTakeover) {
  const auto violation = find_violation("skipped_unit", 60, [&](int run_index) {
    plan.seed = run_index;
    ASSERT_NO_FATAL_FAILURE(start_channel());
    for (SimulatedNode& node : get_cluster().get_nodes()) {
      if (&node != replicas[2]) get_network().partition(node.host, replicas[2]->host);
    }
    run_for(300ms);
    SimulatedCluster::cut_power(*replicas[0]);
    get_cluster().wipe_node(*replicas[0]);
    run_for(400ms);
    SimulatedCluster::cut_power(*replicas[1]);
    run_for(400ms);
    get_cluster().add_node(Role::merger);
    run_for(5s);
    get_cluster().start_node(*replicas[0]);
    ASSERT_TRUE(run->get_simulation().run_until([&] { return get_workload().count_takeovers() > 0; }, 10s));
    run_for(20ms * (run_index % 20));
    get_cluster().start_node(*replicas[1]);
    run_for(350ms);
    get_network().heal_partitions();
    run_for(2s);
    run->finish_channels();
  });
  EXPECT_EQ(violation, std::nullopt);
}

TEST_F(StoredScheduleTest, SlowDisksSuspendOnlyTheChannelsThatTheyCannotCarry) {
  plan.profile = FaultProfile::shortages;
  plan.forbids_stalls = true;
  plan.cluster.cpu_cost_scale = 32;
  plan.workloads.clear();
  for (int index = 0; index < 7; ++index) {
    plan.workloads.push_back({.request = {.name = fmt::format("channel{}", index),
                                          .languages = {"es"},
                                          .rates = {{66'667us, 160}, {60ms, 16}}},
                              .source = {.keyframe_interval = 2s, .has_full_payloads = true},
                              .start_delay = 250ms * index,
                              .may_be_ended = true,
                              .has_live_viewer = true});
  }
  plan.scripted_faults = {{.at = 5s,
                           .action = FaultAction::starve,
                           .role = Role::merger,
                           .selector = FaultSelector::all,
                           .duration = 4142ms,
                           .disk_bandwidth = 150'000}};
  plan.fault_start_time = 5s;
  plan.fault_end_time = 20s;
  const auto violation = find_violation("needless_suspension", 10, [&](int run_index) {
    plan.seed = run_index;
    run.emplace(plan).run();
  });
  EXPECT_KNOWN_ISSUE(violation.has_value()) << *violation;
}

}  // namespace
}  // namespace tracksplit

#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Mergers with spare capacity are delayed by something that fewer channels would not shorten. The parameter
/// is its duration in milliseconds.
class TransientStallTest : public ScriptedRunTest, public testing::WithParamInterface<int> {
 protected:
  TransientStallTest() {
    plan.cluster.node_counts[Role::merger] = 3;
    plan.cluster.cpu_cost_scale = 8;
    plan.cluster.disk.bytes_per_second = 12'000'000;
    plan.workloads.front().source.has_full_payloads = true;
    while (plan.workloads.size() < 30) {
      plan.workloads.push_back(plan.workloads.front());
      plan.workloads.back().request.name = fmt::format("channel{}", plan.workloads.size());
    }
  }

  void SetUp() override { start_run(); }

  void set_sync_latency(Duration latency) {
    for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger)) {
      DiskOptions& options = merger->process->log_store->get_options();
      options.min_sync_latency = options.max_sync_latency = latency;
    }
  }

  void pause_nodes(std::initializer_list<Role> roles, Duration pause_time) {
    for (const Role role : roles) {
      for (SimulatedNode* node : get_cluster().list_nodes(role)) {
        node->host.pause();
        run->get_simulation().schedule(pause_time, [node] { node->host.resume(); });
      }
    }
    run_for(pause_time);
  }

  /// Leaves the mergers more CPU time than they need, in slices that make them announce a lag.
  void add_cpu_contention(double core_count = 0.45) {
    for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger))
      merger->host.set_cpu_quota(CpuQuota{.core_count = core_count, .time_slice = 40ms});
    run_for(2s);
  }

  void expect_no_suspension() {
    run_for(5s);
    for (ChannelWorkload& workload : run->get_workloads()) {
      ASSERT_GT(workload.get_incarnation_count(), 0);
      ASSERT_TRUE(workload.get_service().suspensions.empty()) << workload.get_service().name;
    }
  }

  const Duration duration = GetParam() * 1ms;
};

TEST_P(TransientStallTest, PauseOfAllMergersSuspendsNothing) {
  add_cpu_contention();
  pause_nodes({Role::merger}, duration);
  expect_no_suspension();
}

TEST_P(TransientStallTest, PauseOfTheMachineSuspendsNothing) {
  add_cpu_contention();
  pause_nodes({Role::ingest, Role::merger, Role::video_processor, Role::audio_processor, Role::edge},
              duration);
  expect_no_suspension();
}

TEST_P(TransientStallTest, StallOfAllDisksSuspendsNothing) {
  add_cpu_contention();
  set_sync_latency(duration);
  run_for(200ms);
  set_sync_latency(1ms);
  run_for(duration);
  expect_no_suspension();
}

TEST_P(TransientStallTest, SlowSyncsSuspendNothing) {
  add_cpu_contention();
  set_sync_latency(duration / 8);
  expect_no_suspension();
}

TEST_P(TransientStallTest, StealTimeOnCongestedLinksSuspendsNothing) {
  const std::vector<SimulatedNode*> mergers = get_cluster().list_nodes(Role::merger);
  for (SimulatedNode* merger : mergers) merger->host.set_interface_limits({.bytes_per_second = 400'000});
  for (Duration time{}; time < 3 * duration; time += 200ms) {
    pause_nodes({Role::merger}, 60ms);
    run_for(140ms);
  }
  for (SimulatedNode* merger : mergers) merger->host.set_interface_limits({});
  expect_no_suspension();
}

INSTANTIATE_TEST_SUITE_P(Durations, TransientStallTest, testing::Values(1000, 1400, 1800),
                         testing::PrintToStringParamName());

class ThreadedStallTest : public TransientStallTest {
 protected:
  ThreadedStallTest() { plan.cluster.has_work_threads = true; }
};

TEST_P(ThreadedStallTest, PauseOfTheMachineSuspendsNothing) {
  add_cpu_contention();
  pause_nodes({Role::ingest, Role::merger, Role::video_processor, Role::audio_processor, Role::edge},
              duration);
  expect_no_suspension();
}

TEST_P(ThreadedStallTest, PauseOfOneMergerSuspendsNothing) {
  // The other two take over its leaderships.
  add_cpu_contention(0.45 * 1.5);
  SimulatedRuntime& host = get_cluster().list_nodes(Role::merger).front()->host;
  host.pause();
  run_for(duration);
  host.resume();
  expect_no_suspension();
}

INSTANTIATE_TEST_SUITE_P(Durations, ThreadedStallTest, testing::Values(1000, 1400, 1800),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tracksplit

#include <gtest/gtest.h>

#include "simulation/cluster/cluster_run.h"

namespace tracksplit {
namespace {

/// Pauses every node of `role` for `duration`, and returns the kind of the first violation, if any.
std::string run_with_pause(Role role, Duration duration) {
  spdlog::set_level(spdlog::level::off);
  RunPlan plan{.seed = 1, .forbids_stalls = true};
  plan.workloads.push_back({.request = {.name = "news", .rates = {{33'333us, 100}, {20ms, 16}}}});
  ClusterRun run(plan);
  run.start_channels();
  run.get_simulation().run_for(1s);
  run.get_workloads().front().add_live_viewer();
  run.get_simulation().run_for(1s);
  for (SimulatedNode* node : run.get_cluster().list_nodes(role)) node->host.pause();
  run.get_simulation().run_for(duration);
  for (SimulatedNode* node : run.get_cluster().list_nodes(role)) node->host.resume();
  run.finish_channels();
  return run.get_violations().empty() ? "" : run.get_violations().front().kind;
}

TEST(StallCheckTest, ReportsOnlyAGapOfOverTwoSeconds) {
  for (const Role role : {Role::ingest, Role::merger, Role::edge}) {
    EXPECT_EQ(run_with_pause(role, 800ms), "") << to_integer(role);
    EXPECT_EQ(run_with_pause(role, 2200ms), "stall") << to_integer(role);
  }
}

}  // namespace
}  // namespace tracksplit

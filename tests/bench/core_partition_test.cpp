#include "bench/core_partition.h"

#include <gmock/gmock.h>

#include "bench/scenario_text.h"

namespace tracksplit::bench {
namespace {

using testing::ElementsAre;

cpu_set_t make_core_set(std::initializer_list<int> indexes) {
  cpu_set_t cores{};
  for (const int index : indexes) CPU_SET(index, &cores);
  return cores;
}

std::vector<int> list_cores(const cpu_set_t& cores) {
  std::vector<int> indexes;
  for (int index = 0; index < CPU_SETSIZE; ++index) {
    if (CPU_ISSET(index, &cores)) indexes.push_back(index);
  }
  return indexes;
}

ClusterSpec make_cluster() { return make_scenario("[cluster]\nedges = 2\npinned_cores.edge = 2").cluster; }

TEST(CorePartition, GivesEachPinnedNodeItsOwnUsableCores) {
  CorePartition partition(make_cluster(), make_core_set({1, 3, 4, 7, 8, 9}));
  EXPECT_THAT(list_cores(partition.assign_cores(Role::edge, "edge-0")), ElementsAre(1, 3));
  EXPECT_THAT(list_cores(partition.assign_cores(Role::edge, "edge-1")), ElementsAre(4, 7));
  EXPECT_THAT(list_cores(partition.assign_cores(Role::edge, "edge-2")), ElementsAre(1, 3));
  EXPECT_THAT(list_cores(partition.assign_cores(Role::edge, "edge-1")), ElementsAre(4, 7));
  EXPECT_THAT(list_cores(partition.assign_cores(Role::merger, "merger-0")), ElementsAre(8, 9));
}

TEST(CorePartition, RefusesToLeaveNoCoreForTheLoad) {
  EXPECT_THAT(
      [] {
        CorePartition(make_cluster(), make_core_set({0, 1, 2, 3}));
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("needs 4 cores")));
}

}  // namespace
}  // namespace tracksplit::bench

#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using testing::IsEmpty;

/// The parameter is by how many milliseconds the audio lags the video; a negative one delays the video.
class SalvageResumeTest : public UnitLossTest, public testing::WithParamInterface<int> {
 protected:
  SalvageResumeTest() {
    plan.workloads.front().source.send_lag[GetParam() < 0 ? Source::video : Source::audio] =
        std::abs(GetParam()) * 1ms;
  }
};
INSTANTIATE_TEST_SUITE_P(AudioLag, SalvageResumeTest, testing::Values(0, 60, 300, -60));

TEST_P(SalvageResumeTest, ViewerGetsTheLastUnitsOfAShorterLog) {
  ASSERT_NO_FATAL_FAILURE(resume_in_salvage_of_shorter_log());
  EXPECT_THAT(skipped_units, IsEmpty());
}

TEST_F(UnitLossTest, ViewerResumesInsideTheLiveSalvageOfAnEndedShowAfterItsQuorumHasReturned) {
  plan.workloads.front().source.send_lag.audio = 300ms;
  ASSERT_NO_FATAL_FAILURE(start_channel());
  Recording& first = add_viewer({first_incarnation, 0}, false);
  first.stops_in_salvage = true;
  run_for(1s);
  get_workload().end_stream();
  ASSERT_TRUE(run->get_simulation().run_until([&] { return get_workload().is_publisher_finished(); }, 1s));
  acknowledged_units = list_stored_units(*replicas[0]);
  for (const size_t index : {1, 2}) SimulatedCluster::kill_node(*replicas[index]);
  ASSERT_TRUE(run->get_simulation().run_until([&] { return first.stop_cursor.has_value(); }, 5s));

  for (const size_t index : {1, 2}) get_cluster().start_node(*replicas[index]);
  run_for(4s);
  restart_nodes(Role::edge);
  run_for(1s);
  const Recording& second = add_viewer(*first.stop_cursor, false);
  run_for(3s);
  EXPECT_TRUE(second.is_finished && !second.error);
  EXPECT_THAT(subtract_units(subtract_units(acknowledged_units, first.units), second.units), IsEmpty());
}

}  // namespace
}  // namespace tracksplit

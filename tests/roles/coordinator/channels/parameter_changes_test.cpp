#include "app/admin/cluster_client.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using ParameterChangesTest = ControlPlaneTest;

TEST_F(ParameterChangesTest, ChangeIsConfirmedOnlyByTheLeaderOfTheLatestGeneration) {
  start_cluster(5);
  const ChannelId id = start_channel("news");
  ClusterClient client(simulation_.add_host("operator"), coordinator_addresses_);
  std::optional<AdminOutcome> outcome;
  client.execute_request({.action = AdminAction::set_parameters,
                          .name = "news",
                          .stage = "video",
                          .parameters = R"({"jitter_us": 77})"},
                         [&](const AdminResult& result) { outcome = result.outcome; });
  simulation_.run_for(100ms);
  const std::vector<NodeId> replicas = get_entry(id).replicas;
  const ChannelReport old_report{
      .channel = id, .term = Term{9}, .is_started = true, .parameter_result = ParameterResult{.version = 1}};
  edit_report_ = [](ChannelReport& report) { report.settled_placement_version = 0; };
  for (const size_t index : {1, 2}) kill_node(get_node(replicas[index]));
  ASSERT_TRUE(report_stall({id}));
  get_node(replicas[0]).directory->report_channel(old_report);
  simulation_.run_for(100ms);
  EXPECT_EQ(outcome, std::nullopt);

  edit_report_ = [&](ChannelReport& report) { report.parameter_result = old_report.parameter_result; };
  refresh_reports();
  simulation_.run_for(100ms);
  EXPECT_EQ(outcome, AdminOutcome::ok);
  EXPECT_NE(get_entry(id).config.value().tracks[video_track].stage.parameters.find(R"("jitter_us":77)"),
            std::string::npos);
}

}  // namespace
}  // namespace tracksplit

#include "app/admin/cluster_client.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using ParameterChangesTest = ControlPlaneTest;

TEST_F(ParameterChangesTest, ChangeIsConfirmedOnlyIfTheSuccessorHasIt) {
  start_cluster(5);
  const ChannelId old_id = start_channel("news");
  ClusterClient client(simulation_.add_host("operator"), coordinator_addresses_);
  std::optional<AdminOutcome> outcome;
  client.execute_request({.action = AdminAction::set_parameters,
                          .name = "news",
                          .stage = "video",
                          .parameters = R"({"jitter_us": 77})"},
                         [&](const AdminResult& result) { outcome = result.outcome; });
  simulation_.run_for(100ms);
  const ChannelEntry entry = get_entry(old_id);
  for (const size_t index : {1, 2}) kill_node(get_node(entry.replicas[index]));
  simulation_.run_for(100ms);

  edit_report_ = [&](ChannelReport& report) { report.is_started = report.channel == old_id; };
  ingest_->directory->open_channel(make_request("news"), {old_id}, [](const OpenResult&) {});
  simulation_.run_for(100ms);
  // The old leader reports the change while the successor starts.
  edit_report_ = [&](ChannelReport& report) {
    report.is_started = report.channel == old_id;
    if (report.is_started) report.parameter_result = ParameterResult{.version = 1};
  };
  refresh_reports();
  simulation_.run_for(100ms);
  edit_report_ = nullptr;
  refresh_reports();
  simulation_.run_for(1s);

  const ChannelEntry& successor = *get_view().find_channel_by_name("news");
  ASSERT_NE(successor.id, old_id);
  ASSERT_EQ(successor.state, ChannelState::live);
  const std::string& parameters = successor.config.value().tracks[video_track].stage.parameters;
  EXPECT_EQ(outcome.value() == AdminOutcome::ok, parameters.find(R"("jitter_us":77)") != std::string::npos);
}

}  // namespace
}  // namespace tracksplit

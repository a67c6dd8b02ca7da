#include <gmock/gmock.h>

#include "adapters/stage/synthetic_work.h"
#include "app/admin/cluster_client.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

class ParameterChangeTest : public ScriptedRunTest {
 protected:
  void start_cluster(size_t merger_count = 5) {
    plan.cluster.node_counts[Role::merger] = merger_count;
    start_run([this](const SimulatedRuntime&, const SimulatedRuntime&, const Frame& frame) {
      if (frame.type != OfferLease::type) return;
      const TrackConfig track = decode<OfferLease>(frame.body).track;
      offered_parameters[track.name] = track.stage.parameters;
    });
    client.emplace(run->get_simulation().add_host("operator"),
                   std::vector{get_cluster().list_nodes(Role::coordinator).front()->get_peer_address()});
  }

  AdminResult set_parameters(const std::string& stage, const std::string& patch) {
    std::optional<AdminResult> result;
    client->execute_request(
        {.action = AdminAction::set_parameters, .name = "news", .stage = stage, .parameters = patch},
        [&](AdminResult answer) { result = std::move(answer); });
    EXPECT_TRUE(run->get_simulation().run_until([&] { return result.has_value(); }, 8s));
    return result.value();
  }

  std::optional<ClusterClient> client;
  std::map<std::string, std::string> offered_parameters;
};

TEST_F(ParameterChangeTest, ACreatedChannelKeepsItsPlayoutDelayForALatePublisher) {
  start_cluster();
  ChannelRequest request{.name = "sport", .rates = {.video = {40ms, 100}}, .playout_delay = 4s};
  client->execute_request({AdminAction::create_channel, request.name, request}, [](const AdminResult&) {});
  run_for(55s);
  request.playout_delay = 0s;
  Publisher publisher(get_workload().get_viewer_host(),
                      {.addresses = get_cluster().list_client_addresses(Role::ingest), .channel = request},
                      {});
  run_for(10s);
  const ChannelEntry& entry = *get_cluster().find_entry("sport");
  EXPECT_EQ(entry.state, ChannelState::live);
  EXPECT_EQ(entry.config.value().request.playout_delay, 4s);
}

TEST_F(ParameterChangeTest, ReachesEveryTrackOfTheStageWithoutAGap) {
  start_cluster();
  ASSERT_EQ(set_parameters("video", R"({"jitter_us": 77})").outcome, AdminOutcome::ok);
  ASSERT_EQ(set_parameters("translate", R"({"jitter_us": 88})").outcome, AdminOutcome::ok);
  EXPECT_THAT(offered_parameters["video"], HasSubstr(R"("jitter_us":77,"seed":)"));
  EXPECT_THAT(offered_parameters["translate.es"], HasSubstr(R"("jitter_us":88)"));
  EXPECT_THAT(offered_parameters["translate.ja"], HasSubstr(R"("jitter_us":88)"));
  run_for(1s);
  expect_live_viewer(100ms);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
  finish_run();
}

TEST_F(ParameterChangeTest, NeedsNoSpareCapacity) {
  plan.cluster.policy.pipelines = {make_synthetic_pipeline()};
  plan.cluster.policy.pipelines.front().stages.front().config =
      make_synthetic_stage_config({.cpu = 40ms, .decode_cpu = 200us});
  start_cluster();
  SimulatedCluster::kill_node(*get_cluster().list_nodes(Role::video_processor).front());
  run_for(3s);
  ASSERT_EQ(set_parameters("video", R"({"jitter_us": 77})").outcome, AdminOutcome::ok);
  EXPECT_THAT(offered_parameters["video"], HasSubstr(R"("jitter_us":77)"));
  EXPECT_EQ(set_parameters("video", R"({"colour": "red"})").outcome, AdminOutcome::invalid_request);
  run_for(1s);
  expect_live_viewer(200ms);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
  finish_run();
}

TEST_F(ParameterChangeTest, FailsAtOnceWhileNoProcessorRunsTheStage) {
  start_cluster();
  for (SimulatedNode* node : get_cluster().list_nodes(Role::video_processor))
    SimulatedCluster::kill_node(*node);
  run_for(3s);
  EXPECT_THAT(set_parameters("video", R"({"jitter_us": 77})").body.dump(),
              HasSubstr("no processor runs the stage"));
}

TEST_F(ParameterChangeTest, RejectedParametersChangeNothing) {
  start_cluster();
  const AdminResult result = set_parameters("video", R"({"colour": "red"})");
  EXPECT_EQ(result.outcome, AdminOutcome::invalid_request);
  EXPECT_THAT(result.body.dump(), HasSubstr("colour"));
  EXPECT_EQ(set_parameters("video", "[1]").outcome, AdminOutcome::invalid_request);
  EXPECT_THAT(set_parameters("video", std::string(100'000, '[')).body.dump(), HasSubstr("max_size=98304"));
  EXPECT_THAT(set_parameters("video", std::string(5000, '[')).body.dump(), HasSubstr("max_depth=32"));
  EXPECT_EQ(set_parameters("vide", "{}").outcome, AdminOutcome::not_found);
  EXPECT_EQ(set_parameters("video", R"({"jitter_us": 77})").outcome, AdminOutcome::ok);
  expect_live_viewer(100ms);
  EXPECT_EQ(get_live_viewer().raw_bundle_count, 0);
  finish_run();
}

TEST_F(ParameterChangeTest, LanesKeepTheirOtherParameters) {
  StageConfig video = make_synthetic_stage_config({.delay = 150ms});
  video.min_lane_count = 3;
  const StageConfig audio = make_synthetic_stage_config({});
  plan.cluster.policy.pipelines = {make_synthetic_pipeline({video, audio, audio, audio})};
  start_cluster();
  ASSERT_EQ(set_parameters("video", R"({"jitter_us": 77})").outcome, AdminOutcome::ok);
  EXPECT_THAT(offered_parameters["video#1"],
              testing::AllOf(HasSubstr(R"("delay_us":150000)"), HasSubstr(R"("jitter_us":77)")));
  EXPECT_THAT(offered_parameters["video"], testing::Not(HasSubstr("delay_us")));
  finish_run();
}

TEST_F(ParameterChangeTest, DeposedCoordinatorEndsTheRequest) {
  start_cluster();
  get_cluster().get_metadata().is_available = false;
  EXPECT_EQ(set_parameters("video", "{}").outcome, AdminOutcome::unavailable);
}

TEST_F(ParameterChangeTest, SurvivesRestartsOfAllReplicasWithoutACoordinator) {
  // Most mergers have no configuration of the channel.
  start_cluster(/*merger_count=*/12);
  const std::vector<SimulatedNode*> replicas = list_replicas();
  // The preferred leader misses the change, so even its stored view lacks it.
  SimulatedCluster::kill_node(*replicas[0]);
  ASSERT_EQ(set_parameters("video", R"({"jitter_us": 77})").outcome, AdminOutcome::ok);
  run_for(50ms);
  for (SimulatedNode* coordinator : get_cluster().list_nodes(Role::coordinator))
    SimulatedCluster::kill_node(*coordinator);
  get_cluster().start_node(*replicas[0]);
  for (SimulatedNode* merger : replicas) {
    run_for(3s);
    SimulatedCluster::kill_node(*merger);
    get_cluster().start_node(*merger);
    run_for(3s);
    EXPECT_THAT(offered_parameters["video"], HasSubstr(R"("jitter_us":77)"));
  }
  expect_live_viewer(2s);
}

TEST_F(ParameterChangeTest, ChangeAtAnyMomentOfALostQuorumIsKeptIfItIsConfirmed) {
  size_t confirmed_count = 0;
  for (Duration offset = -300ms; offset <= 1200ms; offset += 50ms) {
    client.reset();
    start_cluster();
    const std::vector<SimulatedNode*> replicas = list_replicas();
    SimulatedRuntime& injector = run->get_simulation().add_host("injector");
    const auto timer = injector.create_timer([&] {
      for (SimulatedNode* merger : {replicas[1], replicas[2]}) merger->host.pause();
    });
    timer->start_at(injector.now() + std::max(-offset, Duration{}));
    run_for(std::max(offset, Duration{}));
    const bool is_confirmed = set_parameters("video", R"({"jitter_us": 77})").outcome == AdminOutcome::ok;
    confirmed_count += is_confirmed ? 1 : 0;
    run_for(4s);
    expect_takeovers(1);
    // The last offer may be the old leader's, so the directory tells what the new generation runs.
    const StageConfig& stage = get_cluster().find_entry("news")->config.value().tracks[video_track].stage;
    EXPECT_EQ(stage.parameters.find(R"("jitter_us":77)") != std::string::npos, is_confirmed)
        << "offset_ms=" << offset / 1ms;
  }
  EXPECT_GT(confirmed_count, 0);
}

TEST_F(ParameterChangeTest, SurvivesALostQuorum) {
  start_cluster();
  ASSERT_EQ(set_parameters("video", R"({"jitter_us": 77})").outcome, AdminOutcome::ok);
  offered_parameters.clear();
  const std::vector<SimulatedNode*> replicas = list_replicas();
  for (SimulatedNode* merger : {replicas[0], replicas[1]}) merger->host.pause();
  run_for(3s);
  expect_takeovers(1);
  EXPECT_THAT(offered_parameters["video"], HasSubstr(R"("jitter_us":77)"));
  for (SimulatedNode* merger : {replicas[0], replicas[1]}) merger->host.resume();
  finish_run();
}

}  // namespace
}  // namespace tracksplit

#include "simulation/checks/unit_loss_fixture.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// The workload's cues are checked by finish_run.
class CueFaultTest : public UnitLossTest {
 protected:
  CueFaultTest() { plan.workloads.front().cue_interval = 120ms; }

  void expect_confirmed_cues() {
    const size_t previous_count = get_workload().count_confirmed_cues();
    run_for(5s);
    EXPECT_GT(get_workload().count_confirmed_cues(), previous_count + 25);
    EXPECT_EQ(get_workload().count_lost_units(), 0);
    get_workload().add_live_viewer();
    run_for(1s);
    finish_run();
  }
};

TEST_F(CueFaultTest, ThousandCuesArriveOnceWhileMergersAndEdgesAreKilledAndPaused) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  for (size_t round = 0; round < 32; ++round) {
    const std::array nodes{list_replicas().front(), get_cluster().list_nodes(Role::edge)[round / 2 % 2]};
    const bool is_pause = round % 2 == 0;
    for (SimulatedNode* node : nodes) is_pause ? node->host.pause() : SimulatedCluster::kill_node(*node);
    run_for(1s);
    for (SimulatedNode* node : nodes) is_pause ? node->host.resume() : get_cluster().start_node(*node);
    run_for(3300ms);
  }
  EXPECT_GT(get_workload().count_confirmed_cues(), 1000);
  expect_confirmed_cues();
}

TEST_F(CueFaultTest, IngestRestoresTheCuesOfALostLog) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  get_workload().restart_publisher();
  run_for(1s);
  erase_disks(replicas);
  expect_confirmed_cues();
  EXPECT_EQ(get_workload().count_lossy_takeovers(), 1);
}

TEST_F(CueFaultTest, PublisherRestoresTheCuesOfALostLogAndIngest) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  erase_disks(replicas);
  restart_nodes(Role::ingest);
  run_for(3s);
  expect_confirmed_cues();
  EXPECT_EQ(get_workload().count_lossy_takeovers(), 1);
}

TEST_F(CueFaultTest, ViewersThatJoinDuringATakeoverGetTheCurrentCues) {
  ASSERT_NO_FATAL_FAILURE(start_channel());
  SimulatedCluster::kill_node(*replicas[0]);
  SimulatedCluster::kill_node(*replicas[1]);
  for (size_t index = 0; index < 50; ++index) {
    get_workload().add_live_viewer();
    run_for(20ms);
  }
  expect_confirmed_cues();
  EXPECT_EQ(get_workload().count_lossy_takeovers(), 1);
}

class CueRequestTest : public ScriptedRunTest {
 protected:
  void start_client() {
    start_run();
    client_.emplace(run->get_simulation().add_host("operator"),
                    std::vector{get_cluster().list_nodes(Role::coordinator).front()->get_peer_address()});
  }

  AdminResult submit_cue(SubmitCue request) {
    if (request.channel.empty()) request.channel = "news";
    std::optional<AdminResult> result;
    client_->submit_cue(request, [&](AdminResult answer) { result = std::move(answer); });
    EXPECT_TRUE(run->get_simulation().run_until([&] { return result.has_value(); }, 15s));
    return result.value();
  }

  /// Returns the data of the current cues that a new viewer gets.
  std::vector<std::string> join_channel() {
    std::optional<TimelineState> timeline;
    const Viewer viewer(
        get_workload().get_viewer_host(),
        {.addresses = get_cluster().list_client_addresses(Role::edge), .channel = "news"},
        {.on_bundle = [&](const Bundle& bundle) { timeline = timeline ? timeline : bundle.timeline; }});
    EXPECT_TRUE(run->get_simulation().run_until([&] { return timeline.has_value(); }, 2s));
    std::vector<std::string> texts;
    for (const Cue& cue : timeline.value().current_cues) texts.push_back(cue.data);
    return texts;
  }

 private:
  std::optional<ClusterClient> client_;
};

TEST_F(CueRequestTest, RepeatedIdGetsTheFirstTimestampUnlessItsDataDiffers) {
  start_client();
  const AdminResult first = submit_cue({.id = 1, .data = "a"});
  ASSERT_EQ(first.outcome, AdminOutcome::ok) << first.body;
  SimulatedCluster::kill_node(*list_replicas().front());
  for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) {
    SimulatedCluster::kill_node(*ingest);
    get_cluster().start_node(*ingest);
  }
  EXPECT_EQ(submit_cue({.id = 1, .data = "a"}).body, first.body);
  EXPECT_EQ(submit_cue({.id = 1, .data = "b"}).outcome, AdminOutcome::conflict);
  finish_run();
}

TEST_F(CueRequestTest, RefusesWhatExceedsALimit) {
  start_client();
  EXPECT_EQ(submit_cue({.channel = "other"}).outcome, AdminOutcome::not_found);
  EXPECT_THAT(submit_cue({.id = 1, .timestamp = SourceTime(1s)}).body.dump(),
              HasSubstr("at_us=1000000 has passed"));
  EXPECT_THAT(submit_cue({.id = 2, .timestamp = SourceTime(1h)}).body.dump(),
              HasSubstr("the limit is 300 s"));
  EXPECT_EQ(submit_cue({.id = 3, .data = std::string(max_cue_size + 1, 'a')}).outcome,
            AdminOutcome::invalid_request);

  uint64_t id = 10;
  AdminResult result;
  while ((result = submit_cue({.id = ++id})).outcome == AdminOutcome::ok) ASSERT_LT(id, 100);
  EXPECT_GE(id, 30);
  EXPECT_THAT(result.body.dump(), HasSubstr("5 cues a second"));

  for (size_t count = 0; count <= max_scheduled_cue_count; ++count) {
    run_for(200ms);
    EXPECT_EQ(submit_cue({.id = ++id, .delay = 1min}).outcome,
              count < max_scheduled_cue_count ? AdminOutcome::ok : AdminOutcome::capacity_exhausted);
  }
  EXPECT_EQ(submit_cue({.id = ++id}).outcome, AdminOutcome::ok);
  finish_run();
}

TEST_F(CueRequestTest, NewViewerGetsACueThatIsOlderThanTheRetentionAndTheLog) {
  plan.cluster.policy.retention = 5s;
  plan.cluster.node_counts[Role::merger] = 5;
  plan.faults.exceeds_durability_promise = true;
  start_client();
  ASSERT_EQ(submit_cue({.id = 1, .data = "old"}).outcome, AdminOutcome::ok);
  ASSERT_EQ(submit_cue({.id = 2, .data = "current"}).outcome, AdminOutcome::ok);
  run_for(60s);
  ASSERT_EQ(submit_cue({.id = 3, .data = "scheduled", .delay = 20s}).outcome, AdminOutcome::ok);
  EXPECT_THAT(join_channel(), ElementsAre("current"));
  erase_disks(list_replicas());
  run_for(5s);
  EXPECT_THAT(join_channel(), ElementsAre("current"));
  run_for(17s);
  EXPECT_THAT(join_channel(), ElementsAre("scheduled"));
}

}  // namespace
}  // namespace tracksplit

#include <gmock/gmock.h>

#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

class AdmissionTest : public ControlPlaneTest {
 protected:
  void start_with_video_pool(int node_count, uint64_t core_count, Duration cpu_per_frame,
                             uint32_t max_track_count = 0) {
    policy_.pipelines.front().stages.front().config.cpu_per_unit = cpu_per_frame;
    policy_.retention = 5s;
    start_cluster(3, false);
    add_processors(Role::video_processor, node_count, core_count, max_track_count);
    add_processors(Role::audio_processor, 2, 64);
    wait_for_nodes();
  }

  Error expect_error(const std::string& name) { return std::get<Error>(open_channel(make_request(name))); }
};

TEST_F(AdmissionTest, BurstCannotOvercommitAndLeavesOneNodeFree) {
  // One node, and 40% of one for its backlog, leave 5.2 of 8 cores; a track needs 0.1501.
  start_with_video_pool(4, 2, 5ms);
  const std::vector<Error> errors = open_channels(160);
  EXPECT_EQ(get_view().get_channels().size(), 34);
  ASSERT_EQ(errors.size(), 126);
  EXPECT_EQ(errors.front().code, ErrorCode::capacity_exhausted);
  EXPECT_THAT(errors.front().message, HasSubstr("video processor CPU exhausted"));
  EXPECT_GT(errors.front().retry_after, 0s);
}

TEST_F(AdmissionTest, TrackLimitKeepsOneNodeFree) {
  start_with_video_pool(2, 4, 50us, 450);
  const std::vector<Error> errors = open_channels(451, StartRetry::enabled);
  ASSERT_EQ(errors.size(), 1);
  EXPECT_THAT(errors.front().message, HasSubstr("video processor tracks exhausted"));
}

TEST_F(AdmissionTest, LargeTracksMustFitOnSingleNodesAfterAFailure) {
  // Three remaining nodes have 20 usable cores, but each holds only one track of 4.5.
  policy_.pipelines.front().stages.front().config.kind = "indivisible";
  start_with_video_pool(4, 8, 150ms);
  EXPECT_EQ(open_channels(4).size(), 1);
}

TEST_F(AdmissionTest, PoolOfOneNodeAdmits) {
  start_with_video_pool(1, 1, 5ms);
  EXPECT_EQ(open_channels(6).size(), 1);
}

TEST_F(AdmissionTest, HeadroomFractionAppliesWhenLargerThanOneNode) {
  policy_.headroom.fraction = 0.5;
  start_with_video_pool(4, 2, 5ms);
  EXPECT_EQ(open_channels(20).size(), 1);
}

TEST_F(AdmissionTest, SharedCoresAdmitTheFirstChannelOfAnyCost) {
  policy_.max_stage_cores = 0.1;
  start_with_video_pool(4, 2, 5ms);
  const std::vector<Error> errors = open_channels(2);
  ASSERT_EQ(errors.size(), 1);
  EXPECT_THAT(errors.front().message, HasSubstr("max_stage_cores=0.100"));
}

TEST_F(AdmissionTest, EndReleasesCapacityAndRetentionRemovesTheEntry) {
  start_with_video_pool(2, 1, 50us, 1);
  const ChannelId first = start_channel("first");
  EXPECT_EQ(expect_error("second").code, ErrorCode::capacity_exhausted);
  edit_report_ = [first](ChannelReport& report) { report.is_ended = report.channel == first; };
  refresh_reports();
  simulation_.run_for(4s);
  EXPECT_EQ(get_entry(first).state, ChannelState::ended);
  const ChannelId second = start_channel("first");
  simulation_.run_for(2s);
  EXPECT_TRUE(get_view().is_incarnation_removed("first", first));
  EXPECT_EQ(get_view().find_channel_by_name("first")->id, second);
  EXPECT_FALSE(get_view().is_incarnation_removed("first", ChannelId{to_integer(second) + 1}));
}

TEST_F(AdmissionTest, EachMergerLimitIsNamed) {
  const std::pair<NodeEntry, const char*> cases[] = {{{.max_item_count = 1}, "merger replicas"},
                                                     {{.max_kbps = 8000}, "merger bandwidth"},
                                                     {{.max_disk_bytes = 70'000'000}, "merger disk"}};
  start_cluster(3);
  start_channel("first");
  for (const auto& [limits, resource] : cases) {
    TestNode& merger = *mergers_.back();
    kill_node(merger);
    merger.entry.max_item_count = limits.max_item_count;
    merger.entry.max_kbps = limits.max_kbps;
    merger.entry.max_disk_bytes = limits.max_disk_bytes;
    start_node(merger);
    wait_for_nodes();
    EXPECT_THAT(expect_error("second").message, HasSubstr(resource));
  }
}

TEST_F(AdmissionTest, OnlySustainedPressureRefuses) {
  start_cluster(3);
  for (TestNode& node : nodes_) node.load.pressure = node.entry.role == Role::audio_processor ? 1 : 0;
  simulation_.run_for(2s);
  start_channel("during-burst");
  simulation_.run_for(3s);
  EXPECT_THAT(expect_error("late").message, HasSubstr("sustained high pressure"));
  for (TestNode& node : nodes_) node.load.pressure = 0;
  simulation_.run_for(2s);
  start_channel("late");
}

TEST_F(AdmissionTest, ExhaustedPoolWithdrawsTheStart) {
  start_cluster(3);
  ChannelId id = ChannelId::none;
  edit_report_ = [&id](ChannelReport& report) {
    id = report.channel;
    report.is_started = false;
    report.exhausted_pool = Source::audio;
  };
  EXPECT_THAT(expect_error("news").message, HasSubstr("audio processor pool exhausted"));
  simulation_.run_for(100ms);
  EXPECT_TRUE(get_view().is_incarnation_removed("news", id));
  EXPECT_EQ(get_status()["pools"]["audio"]["reserved_track_count"], 0);
}

TEST_F(AdmissionTest, StartOnAPausedMergerIsPlacedAgainUnderANewId) {
  start_cluster(4);
  mergers_[1]->host.pause();
  const ChannelId id = start_channel("news", StartRetry::enabled);
  EXPECT_EQ(get_status()["counters"]["withdrawn_start_count"], 1);
  EXPECT_EQ(count_replicas(*mergers_[1]), 0);
  EXPECT_TRUE(get_view().is_incarnation_removed("news", ChannelId{to_integer(id) - 1}));
}

TEST_F(AdmissionTest, TooFewMergersIsUnavailableRatherThanARefusal) {
  start_cluster(2);
  EXPECT_EQ(expect_error("news").code, ErrorCode::unavailable);
}

TEST_F(AdmissionTest, InvalidRequestNamesTheCause) {
  start_cluster(3);
  const Error error = expect_error("../<b>");
  EXPECT_EQ(error.code, ErrorCode::invalid_request);
  EXPECT_THAT(error.message, HasSubstr("channel name has byte 0x2e at index 0"));
}

TEST_F(AdmissionTest, RunningChannelIsTakenOverByOverloadedMergers) {
  start_cluster(3);
  const ChannelId old_id = start_channel("news");
  for (const size_t index : {0, 1}) mergers_[index]->load.queueing_delay = max_queueing_delay;
  simulation_.run_for(5s);
  EXPECT_EQ(expect_error("other").code, ErrorCode::capacity_exhausted);
  EXPECT_EQ(std::get<ChannelId>(open_channel(make_request("news"))), old_id);
  kill_node(*mergers_[0]);
  kill_node(*mergers_[2]);
  add_merger(0).load.queueing_delay = max_queueing_delay;
  simulation_.run_for(5s);
  EXPECT_TRUE(report_stall({old_id}));
  EXPECT_EQ(get_entry(old_id).state, ChannelState::live);
}

TEST_F(AdmissionTest, TakeoversMoveTheDiskReservation) {
  start_cluster(5);
  for (TestNode* merger : mergers_) merger->load.disk.capacity = 70'000'000;
  simulation_.run_for(1s);
  const ChannelId id = start_channel("news");
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(expect_error("other").message, HasSubstr("merger disk exhausted"));
    EXPECT_THAT(take_over_channel(id).retiring, testing::IsEmpty());
  }
}

TEST_F(AdmissionTest, RepairsAndTakeoversUseFullyReservedDisks) {
  start_cluster(6);
  for (TestNode* merger : mergers_) merger->load.disk.capacity = 70'000'000;
  simulation_.run_for(1s);
  const ChannelId id = start_channel("first");
  start_channel("second");
  const std::vector<NodeId> replicas = get_entry(id).replicas;
  kill_node(get_node(replicas[1]));
  simulation_.run_for(5s);
  EXPECT_THAT(get_entry(id).replicas, testing::Not(testing::Contains(replicas[1])));
  kill_node(get_node(replicas[0]));
  kill_node(get_node(replicas[2]));
  simulation_.run_for(1s);
  EXPECT_TRUE(report_stall({id}));
}

TEST_F(AdmissionTest, ChannelIsTakenOverOnceEvenAtFullCapacity) {
  start_with_video_pool(2, 1, 50us, 1);
  const ChannelId id = start_channel("news");
  add_merger(0);
  wait_for_nodes();
  take_over_channel(id);
  ingest_->directory->request_takeover({.channel = id, .stall_time = 10s, .is_log_behind = true});
  simulation_.run_for(30s);
  EXPECT_EQ(start_channel("news"), id);
  EXPECT_EQ(get_entry(id).generations.size(), 1);
}

}  // namespace
}  // namespace tracksplit

#include <gmock/gmock.h>

#include "known_issues/expected_failure.h"
#include "roles/coordinator/control_plane_fixture.h"
#include "roles/coordinator/nodes/node_registry.h"

namespace tracksplit {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

/// The nodes in `limited` carry `capacity` channels, and share their time equally among any more.
class OverloadTest : public ControlPlaneTest {
 protected:
  void start_load_model() {
    timer.emplace(ingest_->host, 50ms, [this] { advance_load_model(50ms); });
  }

  void advance_load_model(Duration step) {
    source_time += step;
    const std::vector<ChannelId> channels = list_live_channels();
    const Duration max_progress = step * capacity / std::max<int64_t>(std::ssize(channels), 1);
    ingest_->load.delayed_channels.clear();
    lag = std::max(lag + step - max_progress, 0us);
    for (const ChannelId channel : channels) {
      if (lag > 0us) ingest_->load.delayed_channels.push_back({channel, source_time - lag});
    }
    // The delay reaches the limit of admission at 70% of the capacity.
    const Duration delay = lag > 0us ? 40ms : 8000us * std::ssize(channels) * 10 / (7 * capacity);
    for (TestNode* node : limited) node->load.queueing_delay = delay;
  }

  void start_loaded_cluster(int merger_count, int channel_count, StartRetry retry = StartRetry::disabled) {
    start_cluster(merger_count);
    limited = mergers_;
    start_load_model();
    ASSERT_TRUE(open_channels(channel_count, retry).empty());
  }

  std::vector<ChannelId> list_live_channels() const {
    std::vector<ChannelId> channels;
    for (const auto& [id, channel] : get_view().get_channels()) {
      if (channel.state == ChannelState::live) channels.push_back(id);
    }
    return channels;
  }

  std::vector<TestNode*> limited;
  int64_t capacity = 100'000;
  SourceTime source_time;
  Duration lag{};
  std::optional<PeriodicTimer> timer;
};

TEST_F(OverloadTest, BurstOnHealthyNodesIsAdmittedWithinTheOpenTimeout) {
  start_loaded_cluster(3, 500, StartRetry::enabled);
}

TEST(LoadSignalTest, PausesOverloadOnlyALoopWithoutIdleTime) {
  for (const bool has_idle_time : {true, false}) {
    LoadSignal signal;
    const NodeLoad load{
        .pressure = has_idle_time ? 0.65F : 0.95F, .queueing_delay = 20ms, .paused_share = 0.5F};
    for (int index = 0; index < 20; ++index) signal.add_report(Role::merger, load, 50, load_report_interval);
    EXPECT_EQ(signal.is_overloaded(), !has_idle_time);
    EXPECT_EQ(signal.count_allowed_starts(50) > 0, has_idle_time);
  }
}

TEST(LoadSignalTest, StealAloneNeitherRefusesNorSerializesStarts) {
  struct TestCase {
    float pressure;
    float stolen_share;
    bool is_overloaded;
  };
  for (const auto& [pressure, stolen_share, is_overloaded] :
       {TestCase{0.8F, 0.6F, false}, {0.7F, 0.4F, false}, {0.8F, 0.2F, true}, {1, 0.6F, true}}) {
    LoadSignal signal;
    const NodeLoad load{
        .pressure = pressure, .queueing_delay = 20ms, .is_starved = true, .stolen_share = stolen_share};
    for (int index = 0; index < 20; ++index) signal.add_report(Role::merger, load, 50, load_report_interval);
    EXPECT_EQ(signal.is_overloaded(), is_overloaded) << pressure << ' ' << stolen_share;
    EXPECT_EQ(signal.is_severely_overloaded(), is_overloaded);
    EXPECT_EQ(signal.count_allowed_starts(50) > 10, !is_overloaded);
  }
}

TEST_F(OverloadTest, BusyNetworksOfAThirdOfTheMergersRefuseChannels) {
  start_cluster(9);
  ASSERT_TRUE(open_channels(18).empty());
  mergers_[0]->load.network_delay = mergers_[1]->load.network_delay = 15ms;
  simulation_.run_for(3s);
  start_channel("early");
  mergers_[2]->load.network_delay = 15ms;
  simulation_.run_for(3s);
  EXPECT_THAT(std::get<Error>(open_channel(make_request("late"))).message, HasSubstr("merger network"));
  mergers_[2]->load.network_delay = 0ms;
  simulation_.run_for(3s);
  start_channel("late");
}

TEST_F(OverloadTest, ShortQueuesAtHalfOfTheMergersRefuseChannels) {
  start_cluster(10);
  ASSERT_TRUE(open_channels(20).empty());
  for (int index = 0; index < 4; ++index) mergers_[index]->load.network_delay = 5ms;
  simulation_.run_for(3s);
  start_channel("early");
  mergers_[4]->load.network_delay = 5ms;
  simulation_.run_for(3s);
  EXPECT_THAT(std::get<Error>(open_channel(make_request("late"))).message, HasSubstr("merger network"));
  mergers_[4]->load.network_delay = 0ms;
  simulation_.run_for(3s);
  start_channel("late");
}

TEST_F(OverloadTest, NetworkDelayThatTheEventLoopsExplainRefusesNoChannel) {
  start_cluster(6);
  ASSERT_TRUE(open_channels(12).empty());
  for (TestNode* merger : mergers_) {
    merger->load.network_delay = 8ms;
    merger->load.queueing_delay = 3ms;
  }
  simulation_.run_for(3s);
  start_channel("news");
}

TEST_F(OverloadTest, StartsArePacedAfterTheNetworkWasBrieflyBusy) {
  start_cluster(9);
  ASSERT_TRUE(open_channels(18).empty());
  for (TestNode* merger : mergers_) merger->load.network_delay = 15ms;
  simulation_.run_for(1s);
  for (int index = 0; index < 20; ++index)
    ingest_->directory->open_channel(make_request("late-" + std::to_string(index)), {},
                                     [](const OpenResult&) {});
  for (TestNode* merger : mergers_) merger->load.network_delay = 0ms;
  simulation_.run_for(1500ms);
  EXPECT_EQ(list_live_channels().size(), 19);
  EXPECT_EQ(get_status()["counters"]["refused_channel_count"], 0);
}

TEST_F(OverloadTest, CongestedNetworkOfAnyRoleRefusesChannelsAndMovesNothing) {
  start_cluster(4);
  ASSERT_TRUE(open_channels(10).empty());
  for (const Role role : {Role::merger, Role::ingest, Role::video_processor}) {
    for (TestNode& node : nodes_) node.load.network_delay = node.entry.role == role ? 50ms : 0ms;
    simulation_.run_for(4s);
    EXPECT_THAT(std::get<Error>(open_channel(make_request("late"))).message, HasSubstr("network"));
  }
  EXPECT_EQ(get_status()["counters"]["replica_move_count"], 0);
  for (TestNode& node : nodes_) node.load.network_delay = 0ms;
  simulation_.run_for(3s);
  start_channel("late");
}

TEST_F(OverloadTest, StartIsAnsweredWithinTwoSecondsWithoutACoordinator) {
  start_cluster(3);
  for (TestCoordinator& node : coordinators_) node.host.pause();
  const Duration start_time = simulation_.get_time();
  EXPECT_EQ(std::get<Error>(open_channel(make_request("news"))).code, ErrorCode::unavailable);
  EXPECT_LT(simulation_.get_time() - start_time, 2s);
}

TEST_F(OverloadTest, BurstStopsBelowTheCapacityOfAnyRole) {
  start_loaded_cluster(3, 0);
  for (const Role role : {Role::merger, Role::ingest, Role::video_processor}) {
    limited.clear();
    for (TestNode& node : nodes_) {
      node.load.queueing_delay = 0us;
      if (node.entry.role == role) limited.push_back(&node);
    }
    capacity = 2 * std::ssize(list_live_channels()) + 40;
    simulation_.run_for(3s);
    open_channels(300);
    simulation_.run_for(15s);
    EXPECT_THAT(list_live_channels().size(), AllOf(Ge(capacity * 7 / 10), Le(capacity * 8 / 10)));
    EXPECT_THAT(std::get<Error>(open_channel(make_request("late"))).message, HasSubstr("CPU"));
    EXPECT_EQ(get_status()["counters"]["shed_channel_count"], 0);
  }
}

TEST_F(OverloadTest, ShortDelayPostponesAStartWithoutRefusingIt) {
  start_cluster(3);
  mergers_[0]->load.queueing_delay = 40ms;
  timer.emplace(ingest_->host, 2s, [this] { mergers_[0]->load.queueing_delay = 0ms; });
  simulation_.run_for(1s);
  start_channel("news");
  EXPECT_EQ(mergers_[0]->load.queueing_delay, 0ms);
}

TEST_F(OverloadTest, BriefEvacuationPostponesAStartWithoutRefusingIt) {
  start_cluster(3);
  for (const auto& [name, load] : {std::pair("disk", NodeLoad{.disk = {.sync_delay = 600ms}}),
                                   std::pair("cpu", NodeLoad{.queueing_delay = 40ms, .is_starved = true})}) {
    mergers_[0]->load = load;
    timer.emplace(ingest_->host, 1500ms, [this] { mergers_[0]->load = {}; });
    simulation_.run_for(1s);
    EXPECT_TRUE(std::holds_alternative<ChannelId>(open_channel(make_request(name)))) << name;
    simulation_.run_for(3s);
  }
}

TEST_F(OverloadTest, DelayedMergerPostponesNoStartWhileOthersCanTakeIt) {
  start_cluster(6);
  mergers_[0]->load.queueing_delay = 40ms;
  simulation_.run_for(1s);
  const Instant start_time = ingest_->host.now();
  ASSERT_TRUE(open_channels(12).empty());
  EXPECT_LT(ingest_->host.now() - start_time, 1s);
  EXPECT_EQ(count_replicas(*mergers_[0]), 0);
}

TEST_F(OverloadTest, StarvedMergersMeasureEightChannelsBeforeTheyGetMore) {
  start_cluster(3);
  for (TestNode* merger : mergers_) merger->load = {.queueing_delay = 5ms, .is_starved = true};
  simulation_.run_for(2s);
  open_channels(100);
  simulation_.run_for(15s);
  EXPECT_THAT(list_live_channels().size(), AllOf(Ge(8), Le(12)));
}

TEST_F(OverloadTest, MergersThatWereJustOverloadedGetOneStartAtATime) {
  start_cluster(3);
  ASSERT_TRUE(open_channels(30).empty());
  for (TestNode* merger : mergers_) merger->load = {.queueing_delay = 5ms, .is_starved = true};
  simulation_.run_for(2s);
  for (int index = 0; index < 20; ++index)
    ingest_->directory->open_channel(make_request("late-" + std::to_string(index)), {},
                                     [](const OpenResult&) {});
  for (TestNode* merger : mergers_) merger->load = {};
  simulation_.run_for(750ms);
  EXPECT_EQ(list_live_channels().size(), 31);
  simulation_.run_for(3s);
  EXPECT_EQ(list_live_channels().size(), 50);
}

TEST_F(OverloadTest, IntermittentOverloadRefusesStartsInsteadOfQueueingThemIndefinitely) {
  start_cluster(3);
  ASSERT_TRUE(open_channels(30).empty());
  timer.emplace(ingest_->host, 750ms, [this] {
    for (TestNode* merger : mergers_)
      merger->load = {.queueing_delay = 5ms, .is_starved = !merger->load.is_starved};
  });
  simulation_.run_for(3s);
  open_channels(100);
  simulation_.run_for(5s);
  EXPECT_GT(get_status()["counters"]["refused_channel_count"], 90);
}

TEST_F(OverloadTest, StallOfAllDisksMovesNoLeadershipToTheMergerThatReportsLast) {
  start_loaded_cluster(3, 6);
  for (TestNode* merger : mergers_) merger->load.disk.sync_delay = merger == mergers_[0] ? 300ms : 550ms;
  simulation_.run_for(1s);
  EXPECT_EQ(get_status()["counters"]["leader_move_count"], 0);
  mergers_[0]->load.disk.sync_delay = 1ms;
  simulation_.run_for(2s);
  EXPECT_GT(get_status()["counters"]["leader_move_count"], 0);
}

TEST(LoadSignalTest, BusyNodeGrowsInSmallerSteps) {
  for (const auto& [pressure, expected_count] : {std::pair(0.25F, 40), {0.375F, 20}, {0.75F, 10}}) {
    LoadSignal signal;
    signal.add_report(Role::merger, {.pressure = pressure}, 40, load_report_interval);
    EXPECT_EQ(signal.count_allowed_starts(40), expected_count) << pressure;
  }
}

TEST(LoadSignalTest, OnlyAnUnthrottledNodeGrowsFastAndOnlyToItsNominalCount) {
  const auto count_starts = [](const NodeLoad& load, int report_count, int64_t nominal_count) {
    LoadSignal signal;
    for (int index = 0; index < report_count; ++index)
      signal.add_report(Role::merger, load, 40, load_report_interval);
    return signal.count_allowed_starts(40, INT64_MAX, nominal_count);
  };
  EXPECT_EQ(count_starts({.pressure = 0.25F}, 12, 600), 200);
  EXPECT_EQ(count_starts({.pressure = 0.25F}, 12, 100), 60);
  EXPECT_EQ(count_starts({.pressure = 0.25F}, 12, 40), 40);
  EXPECT_EQ(count_starts({.pressure = 0.25F}, 2, 600), 40);
  EXPECT_LE(count_starts({.pressure = 0.25F, .queueing_delay = 1ms}, 12, 600), 40);
  EXPECT_LE(count_starts({.pressure = 0.25F, .paused_share = 0.05F}, 12, 600), 40);
}

TEST(LoadSignalTest, NodeReplacesEndedChannelsAtOnceUnlessItHasHadAShortage) {
  const NodeLoad busy_load{.pressure = 0.75F, .queueing_delay = 2ms};
  const auto count_starts = [&](const NodeLoad& last_load, int later_count, int64_t nominal_count) {
    LoadSignal signal;
    for (int index = 0; index < 12; ++index)
      signal.add_report(Role::merger, busy_load, 500, load_report_interval);
    for (int index = 0; index < 2; ++index)
      signal.add_report(Role::merger, last_load, 500, load_report_interval);
    for (int index = 0; index < later_count; ++index)
      signal.add_report(Role::merger, busy_load, 40, load_report_interval);
    return signal.count_allowed_starts(40, INT64_MAX, nominal_count);
  };
  EXPECT_GE(count_starts(busy_load, 2, 600), 460);
  EXPECT_EQ(count_starts(busy_load, 2, 100), 60);
  EXPECT_LE(count_starts(busy_load, 41, 600), 10);
  EXPECT_LE(count_starts({.pressure = 0.95F, .queueing_delay = 9ms}, 2, 600), 10);
  NodeLoad starved_load = busy_load;
  starved_load.is_starved = true;
  EXPECT_LE(count_starts(starved_load, 2, 600), 10);
}

TEST(LoadSignalTest, StartsThatAnIngestHasNotCountedYetAreNoEndedChannels) {
  LoadSignal signal;
  for (int index = 0; index < 12; ++index)
    signal.add_report(Role::ingest, {.pressure = 0.75F, .queueing_delay = 2ms}, 100, load_report_interval);
  signal.count_start(signal.count_allowed_starts(100, INT64_MAX, 600));
  EXPECT_EQ(signal.count_allowed_starts(100, INT64_MAX, 600), 0);
}

TEST(LoadSignalTest, UtilizationLimitsTheFirstStarts) {
  for (const auto& [pressure, expected_count] : {std::pair(0.02F, 20), {0.125F, 12}, {0.5F, 4}}) {
    LoadSignal signal;
    signal.add_report(Role::merger, {.pressure = pressure}, 4, load_report_interval);
    EXPECT_EQ(signal.count_allowed_starts(4), expected_count) << pressure;
  }
}

TEST_F(OverloadTest, NodeWithACutoffRefusesNewChannelsAtOnce) {
  start_loaded_cluster(3, 4);
  for (TestNode* node : {ingest_, mergers_[0]}) {
    node->load.has_cutoff = true;
    simulation_.run_for(2 * load_report_interval);
    EXPECT_EQ(std::get<Error>(open_channel(make_request("late"))).code, ErrorCode::capacity_exhausted);
    node->load.has_cutoff = false;
  }
  simulation_.run_for(2 * load_report_interval);
  start_channel("late");
}

TEST_F(OverloadTest, ChannelsMoveInsteadOfEndingWhileOtherMergersHaveCapacity) {
  start_loaded_cluster(3, 40);
  for (int zone = 0; zone < 3; ++zone) add_merger(zone);
  capacity = 10;
  ASSERT_TRUE(simulation_.run_until([&] { return count_replicas(*mergers_[0]) <= 20; }, 10s));
  EXPECT_EQ(list_live_channels().size(), 40);
}

TEST_F(OverloadTest, WorkDoesNotMoveToMergersThatWereJustStarved) {
  start_loaded_cluster(3, 30);
  limited.clear();
  for (TestNode* merger : mergers_) merger->load.is_starved = true;
  simulation_.run_for(1s);
  mergers_[1]->load.is_starved = mergers_[2]->load.is_starved = false;
  mergers_[0]->load.queueing_delay = 40ms;
  simulation_.run_for(8s);
  EXPECT_EQ(get_status()["counters"]["leader_move_count"], 0);
  simulation_.run_for(4s);
  EXPECT_GT(get_status()["counters"]["leader_move_count"], 0);
}

TEST_F(OverloadTest, WorkStaysOnLimitedDisksWhileTheOthersCarryHalfAsMuch) {
  start_loaded_cluster(4, 30);
  ASSERT_EQ(count_replicas(*mergers_[1]), 30);
  ASSERT_EQ(count_replicas(*mergers_[2]), 30);
  mergers_[1]->load.disk = mergers_[2]->load.disk = {.sync_delay = 300ms, .lacks_bandwidth = true};
  simulation_.run_for(5s);
  EXPECT_EQ(get_status()["counters"]["leader_move_count"], 0);
  EXPECT_EQ(get_status()["counters"]["replica_move_count"], 0);
  EXPECT_THAT(std::get<Error>(open_channel(make_request("late"))).message, HasSubstr("merger disk speed"));
}

TEST_F(OverloadTest, LeadersStayWhileTwoOfThreeDisksLackBandwidth) {
  start_cluster(3);
  ASSERT_TRUE(open_channels(30).empty());
  mergers_[1]->load.disk = mergers_[2]->load.disk = {.sync_delay = 300ms, .lacks_bandwidth = true};
  simulation_.run_for(6s);
  EXPECT_EQ(get_status()["counters"]["leader_move_count"], 0);
}

TEST_F(OverloadTest, WorkDoesNotMoveToDisksThatMeasureTheSameLimit) {
  start_cluster(3);
  ASSERT_TRUE(open_channels(30).empty());
  for (TestNode* merger : mergers_)
    merger->load.disk.throughput = {.bandwidth_kbps = 1000, .write_kbps = 900};
  simulation_.run_for(500ms);
  mergers_[0]->load.disk.sync_delay = 600ms;
  mergers_[0]->load.disk.lacks_bandwidth = true;
  simulation_.run_for(5s);
  EXPECT_EQ(get_status()["counters"]["leader_move_count"], 0);
  for (const size_t index : {1, 2}) mergers_[index]->load.disk.throughput.bandwidth_kbps = 2500;
  simulation_.run_for(2s);
  EXPECT_EQ(count_leaders(*mergers_[0]), 0);
}

TEST_F(OverloadTest, LongRoundTripsOfStarvedMergersMoveNoLeader) {
  start_cluster(3);
  ASSERT_TRUE(open_channels(30).empty());
  for (const size_t index : {1, 2})
    mergers_[index]->load = {.queueing_delay = 3ms, .is_starved = true, .network_delay = 30ms};
  simulation_.run_for(5s);
  EXPECT_EQ(get_status()["counters"]["leader_move_count"], 0);
}

TEST_F(OverloadTest, LeadersMoveToASingleReceiverOnlyAfterALastingOverload) {
  start_cluster(3);
  ASSERT_TRUE(open_channels(30).empty());
  mergers_[1]->load = mergers_[2]->load = {.queueing_delay = 40ms, .is_starved = true};
  simulation_.run_for(2s);
  EXPECT_EQ(get_status()["counters"]["leader_move_count"], 0);
  simulation_.run_for(2s);
  EXPECT_EQ(count_leaders(*mergers_[0]), 30);
}

TEST_F(OverloadTest, EvacuatedMergerGetsNoChannelUntilItsShortageIsOld) {
  start_loaded_cluster(4, 30);
  limited.clear();
  mergers_[0]->load = {.queueing_delay = 40ms, .is_starved = true};
  simulation_.run_for(1500ms);
  mergers_[0]->load = {};
  simulation_.run_for(2s);
  const size_t replica_count = count_replicas(*mergers_[0]);
  ASSERT_TRUE(open_channels(10).empty());
  EXPECT_EQ(count_replicas(*mergers_[0]), replica_count);
  simulation_.run_for(10s);
  ASSERT_TRUE(open_channels(10).empty());
  EXPECT_GT(count_replicas(*mergers_[0]), replica_count);
}

TEST_F(OverloadTest, RebalancingKeepsALeaderWhoseFollowersAreStarved) {
  start_loaded_cluster(3, 60);
  limited.clear();
  mergers_[1]->load.queueing_delay = mergers_[2]->load.queueing_delay = 40ms;
  mergers_[1]->load.is_starved = mergers_[2]->load.is_starved = true;
  simulation_.run_for(5s);
  mergers_[1]->load.queueing_delay = mergers_[2]->load.queueing_delay = 0ms;
  simulation_.run_for(30s);
  EXPECT_GT(count_leaders(*mergers_[0]), 40);
}

TEST_F(OverloadTest, PublishersMoveToAnIngestWithCapacity) {
  start_loaded_cluster(3, 20);
  add_node({.role = Role::ingest, .client_address = "spare:2"});
  limited = {ingest_};
  capacity = 10;
  simulation_.run_for(5s);
  EXPECT_THAT(ingest_->moved_publishers.size(), AllOf(Ge(10), Le(15)));
  EXPECT_EQ(ingest_->moved_publishers[get_id("channel-19")], "spare:2");
  ingest_->load.delayed_channels.clear();
  timer.reset();
  simulation_.run_for(1s);
  EXPECT_EQ(std::get<Error>(open_channel(make_request("late"))).redirect, "spare:2");
  EXPECT_EQ(list_live_channels().size(), 20);
}

TEST_F(OverloadTest, ReplicasLeaveSlowAndFullDisksButNotAfterABurstOfWrites) {
  start_loaded_cluster(6, 30);
  mergers_[0]->load.disk.sync_delay = 800ms;
  mergers_[1]->load.disk.sync_delay = 300ms;
  mergers_[2]->load.disk.capacity = 0;
  const size_t replica_count = count_replicas(*mergers_[1]);
  simulation_.run_for(1500ms);
  mergers_[1]->load.disk = {};
  simulation_.run_for(4s);
  EXPECT_EQ(count_replicas(*mergers_[0]), 0);
  EXPECT_GE(count_replicas(*mergers_[1]), replica_count);
  EXPECT_EQ(count_replicas(*mergers_[2]), 0);
}

class BandwidthShareTest : public OverloadTest {
 protected:
  /// Every replica then reserves bandwidth.
  BandwidthShareTest() { policy_.payload_copy_count = 3; }

  /// Returns the bandwidth of `count` replicas.
  uint64_t compute_kbps(uint64_t count) {
    return count * compute_replica_demand(get_view().get_channels().begin()->second.config.value()).kbps;
  }

  void set_throughput(uint64_t carried_count, uint64_t written_count) {
    for (TestNode* merger : mergers_)
      merger->load.disk.throughput = {compute_kbps(carried_count), compute_kbps(written_count)};
    simulation_.run_for(500ms);
  }
};

TEST_F(BandwidthShareTest, NewChannelsLeaveRoomForTheRepairOfAMerger) {
  start_loaded_cluster(4, 1);
  const uint64_t max_kbps = compute_kbps(21);
  for (TestNode* merger : mergers_) {
    kill_node(*merger);
    merger->entry.max_kbps = max_kbps;
    start_node(*merger);
    wait_for_nodes();
  }
  const std::vector<Error> errors = open_channels(40);
  ASSERT_FALSE(errors.empty());
  EXPECT_THAT(errors.front().message, HasSubstr("merger bandwidth"));
  for (const TestNode* merger : mergers_) EXPECT_LE(count_replicas(*merger), 14);
  kill_node(*mergers_[1]);
  simulation_.run_for(30s);
  EXPECT_EQ(count_replicas(*mergers_[1]), 0);
}

TEST_F(BandwidthShareTest, StandbyReservesHalfOfTheBandwidth) {
  policy_.payload_copy_count = 2;
  start_loaded_cluster(3, 1);
  const uint64_t max_kbps = compute_kbps(21);
  for (TestNode* merger : mergers_) {
    kill_node(*merger);
    merger->entry.max_kbps = max_kbps;
    start_node(*merger);
    wait_for_nodes();
  }
  EXPECT_FALSE(open_channels(40).empty());
  // With three copies, 14 fit.
  EXPECT_NEAR(list_live_channels().size(), 16, 1);
}

TEST_F(BandwidthShareTest, SpareZoneLeavesRoomForItsReplicasInTheOtherTwo) {
  policy_.headroom.spare_zone_count = 1;
  start_cluster(3, false);
  for (const char* zone : {"zone-0", "zone-1", "zone-2"}) {
    for (const Role role : {Role::video_processor, Role::audio_processor})
      add_node({.role = role, .zone = zone, .capacity_microcores = 64'000'000});
  }
  wait_for_nodes();
  start_channel("first");
  const uint64_t max_kbps = compute_kbps(21);
  for (TestNode* merger : mergers_) {
    kill_node(*merger);
    merger->entry.max_kbps = max_kbps;
    start_node(*merger);
    wait_for_nodes();
  }
  const std::vector<Error> errors = open_channels(20);
  ASSERT_FALSE(errors.empty());
  EXPECT_THAT(errors.front().message, HasSubstr("merger bandwidth"));
  EXPECT_EQ(list_live_channels().size(), 12);
}

TEST_F(BandwidthShareTest, BurstStopsAtTheShareOfTheMeasuredDiskBandwidth) {
  start_loaded_cluster(3, 8);
  set_throughput(21, 8);
  const std::vector<Error> errors = open_channels(20);
  EXPECT_EQ(list_live_channels().size(), 14);
  ASSERT_FALSE(errors.empty());
  EXPECT_THAT(errors.front().message, HasSubstr("merger disk bandwidth"));
}

TEST_F(BandwidthShareTest, ReportsWithoutAnEstimateAdmitNoBurst) {
  start_loaded_cluster(3, 8);
  set_throughput(12, 8);
  simulation_.run_for(5s);
  set_throughput(0, 0);
  EXPECT_EQ(open_channels(20).size(), 20);
}

TEST_F(BandwidthShareTest, BriefLowEstimatePostponesAStartWithoutRefusingIt) {
  start_loaded_cluster(3, 8);
  set_throughput(9, 8);
  timer.emplace(ingest_->host, 2s,
                [this] { mergers_[0]->load = mergers_[1]->load = mergers_[2]->load = {}; });
  start_channel("news", StartRetry::enabled);
  EXPECT_EQ(mergers_[0]->load.disk.throughput, DiskThroughput{});
}

TEST_F(BandwidthShareTest, EstimateOfALightlyLoadedDiskRefusesNothing) {
  start_loaded_cluster(3, 8);
  set_throughput(8, 1);
  simulation_.run_for(5s);
  EXPECT_TRUE(open_channels(4).empty());
}

/// A channel needs about 4.7 MB on a disk that is low on space.
class DiskSpaceTest : public OverloadTest {
 protected:
  void set_disks(size_t merger_count, const DiskLoad& disk) {
    for (TestNode* merger : std::span(mergers_).first(merger_count)) merger->load.disk = disk;
  }

  void finish_stopping_channels() {
    edit_report_ = [live_channels = list_live_channels()](ChannelReport& report) {
      report.is_ended = !std::ranges::binary_search(live_channels, report.channel);
    };
    refresh_reports();
  }
};

TEST_F(DiskSpaceTest, NewestChannelsEndAndExpireEarlyWhenTwoDisksCannotHoldAll) {
  start_loaded_cluster(3, 20);
  set_disks(3, {.capacity = 0, .max_size = 120'000'000});
  set_disks(1, {.capacity = 0, .max_size = 50'000'000});
  simulation_.run_for(10s);
  EXPECT_EQ(list_live_channels().size(), 20);

  set_disks(2, {.capacity = 0, .max_size = 50'000'000});
  simulation_.run_for(1s);
  const std::vector<ChannelId> channels = list_live_channels();
  EXPECT_THAT(channels.size(), AllOf(Ge(9), Le(12)));
  EXPECT_EQ(channels.back(), get_id("channel-" + std::to_string(channels.size() - 1)));
  EXPECT_THAT(get_entry(get_id("channel-19")).shed_reason, HasSubstr("is full"));

  finish_stopping_channels();
  simulation_.run_for(2s);
  EXPECT_EQ(get_view().get_channels().size(), 20);
  simulation_.run_for(2s);
  EXPECT_EQ(get_view().get_channels().size(), channels.size());
  EXPECT_EQ(list_live_channels(), channels);
}

TEST_F(DiskSpaceTest, ChannelWithAHigherPriorityOutlivesOlderOnes) {
  start_loaded_cluster(3, 19);
  const ChannelId newest = start_channel("news");
  execute_request({.action = AdminAction::set_priority, .name = "news", .priority = 1});
  set_disks(3, {.capacity = 0, .max_size = 50'000'000});
  simulation_.run_for(1s);
  EXPECT_EQ(get_entry(newest).state, ChannelState::live);
  EXPECT_THAT(get_entry(get_id("channel-18")).shed_reason, HasSubstr("is full"));
}

TEST_F(DiskSpaceTest, LogsThatStayFullEndChannelsUntilTheyRecover) {
  start_loaded_cluster(3, 20);
  set_disks(3, {.is_congested = true, .capacity = 0, .max_size = 120'000'000, .is_full = true});
  simulation_.run_for(2s);
  EXPECT_EQ(list_live_channels().size(), 20);
  simulation_.run_for(2s);
  EXPECT_EQ(list_live_channels().size(), 10);
  finish_stopping_channels();
  simulation_.run_for(5s);
  EXPECT_EQ(list_live_channels().size(), 10);
  simulation_.run_for(2s);
  EXPECT_EQ(list_live_channels().size(), 5);
  set_disks(3, {.capacity = 0, .max_size = 120'000'000});
  simulation_.run_for(20s);
  EXPECT_EQ(list_live_channels().size(), 5);
}

TEST_F(DiskSpaceTest, FullLogsGetSpaceBeforeTheRemainingChannelsStall) {
  start_loaded_cluster(3, 20);
  set_disks(3, {.is_congested = true, .capacity = 0, .max_size = 50'000'000, .is_full = true});
  simulation_.run_for(500ms);
  const size_t live_count = list_live_channels().size();
  ASSERT_THAT(live_count, AllOf(Ge(9), Le(12)));
  finish_stopping_channels();
  simulation_.run_for(1500ms);
  EXPECT_KNOWN_ISSUE(get_view().get_channels().size() == 20)
      << "ended channels keep their space on full disks for 3 s";
  EXPECT_EQ(get_view().get_channels().size(), live_count);
}

TEST_F(DiskSpaceTest, ChannelsMoveInsteadOfEndingWhileOtherDisksHaveSpace) {
  start_loaded_cluster(6, 20);
  set_disks(3, {.capacity = 0, .max_size = 10'000'000});
  simulation_.run_for(10s);
  EXPECT_EQ(count_replicas(*mergers_[0]), 0);
  EXPECT_EQ(list_live_channels().size(), 20);
}

}  // namespace
}  // namespace tracksplit

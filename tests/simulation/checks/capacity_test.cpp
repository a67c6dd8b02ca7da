#include <gmock/gmock.h>

#include "client/publisher.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

class CapacityTest : public ScriptedRunTest {
 protected:
  CapacityTest() {
    plan.cluster.node_counts[Role::merger] = 3;
    plan.cluster.policy.retention = 60s;
    plan.workloads.front().source.has_full_payloads = true;
  }

  void set_disk_capacity(uint64_t size) {
    for (SimulatedNode* merger : get_cluster().list_nodes(Role::merger))
      merger->process->log_store->get_options().capacity = size;
  }

  /// Starts a second channel that declares 25 frames/s and 100 kbit/s.
  void start_publisher() {
    publisher.emplace(
        get_workload().get_viewer_host(),
        PublisherOptions{.addresses = get_cluster().list_client_addresses(Role::ingest),
                         .channel = {.name = "excess", .rates = {.video = {40ms, 100}}}},
        Publisher::Handlers{.on_finished = [this](std::optional<Error> cause) { error = std::move(cause); }});
  }

  void publish_video(Duration duration, Duration interval, size_t frame_size) {
    const Bytes payload = Bytes::copy_from(std::string(frame_size, 'x'));
    for (Duration time{}; time < duration && !error; time += interval) {
      ASSERT_TRUE(publisher.value().publish({.flags = unit_flags::keyframe,
                                             .timestamp = SourceTime(time),
                                             .duration_us = static_cast<uint32_t>(interval.count()),
                                             .payload = payload}));
      run_for(interval);
    }
  }

  const ChannelEntry& get_entry() { return *get_cluster().find_entry("excess"); }

  std::optional<Publisher> publisher;
  std::optional<Error> error;
};

TEST_F(CapacityTest, ChannelContinuesWhenAllDisksHoldLessThanItsRetention) {
  start_run();
  run_for(30s);
  set_disk_capacity(list_replicas().front()->data.disk.get_used_size());
  run_for(90s);
  expect_live_viewer(1s);
  expect_takeovers(0);
}

TEST_F(CapacityTest, ReservationFollowsAPublisherThatSendsTenTimesItsDeclaredRates) {
  start_run();
  start_publisher();
  publish_video(20s, 4ms, 500);
  EXPECT_FALSE(error);
  const SourceRate reserved = get_entry().config.value().request.rates.video;
  EXPECT_EQ(reserved.unit_interval, 4ms);
  EXPECT_NEAR(reserved.kbps, 1000, 20);
  EXPECT_LT(publisher.value().get_buffered_size(), 25 * 500) << "the leader still paces at the declared rate";
}

TEST_F(CapacityTest, ExcessThatDoesNotFitEndsOnlyItsOwnChannel) {
  start_run();
  set_disk_capacity(20'000'000);
  start_publisher();
  publish_video(20s, 40ms, 50'000);
  EXPECT_EQ(error.value().code, ErrorCode::capacity_exhausted);
  EXPECT_THAT(error.value().message, testing::HasSubstr("merger disk"));
  run_for(3s);
  EXPECT_EQ(get_entry().state, ChannelState::ended);
  expect_live_viewer(200ms);
}

TEST_F(CapacityTest, EncoderAFifthAboveItsBitrateInAFullClusterContinuesLastInTheOrder) {
  start_run();
  start_publisher();
  run_for(1s);
  set_disk_capacity(5'000'000);
  publish_video(120s, 40ms, 600);
  EXPECT_FALSE(error);
  EXPECT_EQ(get_entry().config.value().request.rates.video.kbps, 100);
  EXPECT_TRUE(get_entry().exceeds_reservation);
  EXPECT_LT(publisher.value().get_buffered_size(), 5 * 600);
  expect_live_viewer(1s);
}

TEST_F(CapacityTest, PublisherWithOnlyHeartbeatsLosesItsReservation) {
  plan.workloads.front().source.has_full_payloads = false;
  start_run();
  start_publisher();
  publish_video(1s, 40ms, 100);
  run_for(305s);
  EXPECT_THAT(error.value().message, testing::HasSubstr("no unit for 300 s"));
  EXPECT_EQ(get_entry().state, ChannelState::ended);
}

}  // namespace
}  // namespace tracksplit

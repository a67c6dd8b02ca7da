#include "roles/coordinator/monitoring/delay_monitor.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "adapters/directory/directory_view.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr NodeId ingest{1};
constexpr NodeId leader{2};
constexpr NodeId edge{3};
constexpr NodeId processor{4};
constexpr ChannelId channel{7};

class DelayMonitorTest : public testing::Test {
 protected:
  DelayMonitorTest() {
    for (const auto& [id, name] :
         {std::pair(ingest, "ingest"), {leader, "leader"}, {edge, "edge"}, {processor, "processor"}})
      view_.put_node({.id = id, .name = name});
    view_.put_channel({.id = channel, .name = "shop", .state = ChannelState::live});
  }

  /// Sends a frame every 4 s. The nodes' clocks are hours apart, and the later hops report first.
  void send_frames(Duration duration, Duration uplink_delay, Duration edge_delay = 3ms) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 4s) {
      const SourceTime timestamp(now_.time_since_epoch() - 3s - uplink_delay);
      const auto make_sample = [&](FramePoint point, Duration time) {
        return ReportedSample{point, channel, timestamp, 3s - time};
      };
      send_report(edge, {.samples = {make_sample(FramePoint::edge_received, 170ms + edge_delay)}});
      send_report(leader, {.samples = {make_sample(FramePoint::leader_received, 2ms),
                                       make_sample(FramePoint::leader_decided, 162ms),
                                       make_sample(FramePoint::leader_released, 163ms),
                                       make_sample(FramePoint::leader_committed, 170ms)}});
      send_report(ingest, {.samples = {make_sample(FramePoint::ingest_received, 0ms)}});
    }
  }
  void send_report(NodeId node, ReportFrameTimes report) {
    report.send_time = now_.time_since_epoch() + to_integer(node) * Duration(5h);
    monitor_.add_report(node, report, now_);
  }
  json describe_channel() const { return monitor_.describe_channel(channel, now_); }
  json list_late_channels() const { return monitor_.describe_cluster(now_).at("late_channels"); }

 private:
  DirectoryView view_;
  DelayMonitor monitor_{view_};
  Instant now_{1h};
};

TEST_F(DelayMonitorTest, JoinsSamplesAcrossClocksAndKeepsThirtyMinutes) {
  send_frames(40min, 0ms);
  const json delays = describe_channel();
  EXPECT_EQ(delays["points"].size(), 119);
  EXPECT_EQ(delays["points"].back(),
            json::parse(R"({"age_ms": 15000, "uplink": 0, "to_leader": 2, "video": 160,
                                                     "audio": 1, "commit": 7, "to_edge": 3})"));
  EXPECT_EQ(delays["late_hops"], json::array());
}

TEST_F(DelayMonitorTest, ADelayedUplinkStaysLateUntilItEnds) {
  send_frames(20s, 0ms);
  send_frames(10min, 1s);
  EXPECT_EQ(list_late_channels(), json{"shop"});
  EXPECT_EQ(describe_channel()["late_hops"].size(), 1);
  EXPECT_EQ(describe_channel()["late_hops"][0]["location"], "on the publisher's uplink to ingest");
  EXPECT_NEAR(describe_channel()["late_hops"][0]["max_lateness_ms"].get<double>(), 1000, 5);

  send_frames(29min, 0ms);
  EXPECT_EQ(list_late_channels(), json::array());
  EXPECT_EQ(describe_channel()["late_hops"].size(), 1);
  send_frames(2min, 0ms);
  EXPECT_EQ(describe_channel()["late_hops"], json::array());
}

TEST_F(DelayMonitorTest, ANewSessionMayHaveAnotherOffset) {
  send_frames(20s, 0ms);
  send_report(leader, {.samples = {{FramePoint::session_started, channel}}});
  send_frames(20s, 30s);
  EXPECT_EQ(describe_channel()["late_hops"], json::array());
}

TEST_F(DelayMonitorTest, OnePauseIsListedButOnlyALastingDelayMakesAChannelLate) {
  send_report(leader, {.late_frames = {{channel, Hop::processing, processor, 3, 200ms}}});
  send_frames(8s, 0ms);
  EXPECT_EQ(describe_channel()["late_hops"][0]["location"], "in processing on processor");
  EXPECT_EQ(list_late_channels(), json::array());
  send_frames(12s, 0ms, 400ms);
  EXPECT_EQ(describe_channel()["late_hops"][0]["location"], "at or before the edge edge");
  EXPECT_EQ(list_late_channels(), json{"shop"});
}

TEST_F(DelayMonitorTest, SlightDelaysNeitherProlongNorReplaceASevereOne) {
  send_frames(20s, 0ms, 400ms);
  send_frames(5min, 0ms, 70ms);
  EXPECT_EQ(list_late_channels(), json::array());
  EXPECT_EQ(describe_channel()["late_hops"][0]["max_lateness_ms"], 400);
  EXPECT_GT(describe_channel()["late_hops"][0]["age_ms"], 300'000);
}

}  // namespace
}  // namespace tracksplit

#include "merger/input_stream.h"

#include <gtest/gtest.h>

#include "merge/channel_log_builder.h"
#include "simulation/simulation.h"

namespace tracksplit {
namespace {

class InputStreamTest : public testing::Test {
 protected:
  void tick_for(Duration duration) {
    const PeriodicTimer timer(host, 100ms, [this] { input.tick(); });
    simulation.run_for(duration);
  }

  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("merger");
  Link link;
  ChannelLogBuilder log;
  InputStream input{host, ChannelId{2}, log.state, [this](Record record) { log.append(std::move(record)); }};
};

TEST_F(InputStreamTest, IncarnationWithoutAUnitEndsSoonAfterItsPublisherLeaves) {
  input.handle(link, OpenInput{.session = {.id = 1}});
  tick_for(20s);
  input.close_all(link);
  tick_for(4s);
  EXPECT_FALSE(log.state.get_input().is_ended);
  tick_for(2s);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(InputStreamTest, IncarnationWithAUnitWaitsAMinuteForItsPublisher) {
  log.add_unit(Source::audio, 0s, 20ms);
  tick_for(59s);
  EXPECT_FALSE(log.state.get_input().is_ended);
  tick_for(2s);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(InputStreamTest, LastUnitsOfASilentPublisherAreOutput) {
  input.handle(link, OpenInput{.session = {.id = 1}});
  log.add_unit(Source::video, 0s, 33ms, true);
  log.add_unit(Source::video, 33ms, 33ms);
  log.add_unit(Source::audio, 0s, 20ms);
  log.process_all();
  tick_for(59s);
  EXPECT_EQ(log.get_bundles(0).size(), 1);
  tick_for(2s);
  EXPECT_EQ(log.get_bundles(0).size(), 2);
  EXPECT_FALSE(log.state.get_input().is_ended);
  const size_t record_count = log.records.size();
  tick_for(2s);
  EXPECT_EQ(log.records.size(), record_count);
}

TEST(InputStreamRateTest, SourceWithALowRateIsNotSilentBetweenItsUnits) {
  Simulation simulation;
  Link link;
  ChannelConfig config = ChannelLogBuilder::make_config();
  config.request.rates.video.unit_interval = 2s;
  ChannelLogBuilder log(config);
  InputStream input(simulation.add_host("merger"), ChannelId{2}, log.state,
                    [&log](Record record) { log.append(std::move(record)); });
  input.handle(link, OpenInput{.session = {.id = 1}});
  const auto send_unit = [&](Source source, uint64_t sequence, Duration timestamp) {
    input.handle(link, InputUnit{.unit = {.source = source,
                                          .flags = unit_flags::keyframe,
                                          .sequence = sequence,
                                          .timestamp = SourceTime(timestamp)}});
    input.admit_units();
  };
  // Audio runs 300 ms ahead of video.
  for (uint64_t packet = 0; packet < 300; ++packet) {
    send_unit(Source::audio, packet, 20ms * packet);
    if (packet % 100 == 15) send_unit(Source::video, packet / 100, 2s * (packet / 100));
    simulation.run_for(20ms);
  }
  EXPECT_EQ(log.state.get_input().sources.video.next_sequence, 3);
  EXPECT_TRUE(log.state.get_input().rejected.empty());
}

/// An incarnation that continues a lost one, opened by the publisher of that one.
class ContinuationTest : public InputStreamTest {
 protected:
  ContinuationTest() {
    input.follow_entry({.id = ChannelId{2}, .timeline_start = ChannelId{1}});
    input.handle(link,
                 OpenInput{.session = {.id = 1, .first_sequence = {90, 150}}, .has_timestamp_offset = true});
  }
};

TEST_F(ContinuationTest, RestartedEncoderEndsItWhileItHasNoUnit) {
  ASSERT_EQ(log.state.get_input().session_id, 1);
  input.handle(link, OpenInput{.session = {.id = 2}});
  EXPECT_EQ(log.state.get_input().session_id, 1);
  EXPECT_TRUE(log.state.get_input().is_ended);
}

TEST_F(ContinuationTest, RestartedEncoderTakesItOverOnceItHasAUnit) {
  log.add_unit(Source::video, 3s, 40ms, true);
  input.handle(link, OpenInput{.session = {.id = 2}});
  EXPECT_EQ(log.state.get_input().session_id, 2);
  EXPECT_FALSE(log.state.get_input().is_ended);
}

}  // namespace
}  // namespace tracksplit

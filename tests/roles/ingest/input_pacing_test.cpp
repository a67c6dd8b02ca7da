#include "client/publisher.h"
#include "roles/ingest/fake_cluster.h"

namespace tracksplit {
namespace {

/// Six channels send 100 units/s each through one ingest to a lagging merger.
class InputPacingTest : public FakeClusterTest {
 protected:
  static constexpr size_t channel_count = 6;

  InputPacingTest() {
    for (size_t index = 0; index < channel_count; ++index) {
      publishers.emplace_back(
          client_host,
          PublisherOptions{.addresses = {addresses[0]}, .channel = make_request(std::to_string(index))},
          Publisher::Handlers{.on_finished = [](const std::optional<Error>& error) { EXPECT_FALSE(error); }});
      simulation.run_for(500ms);
    }
    source_timer.emplace(client_host, 20ms, [this] {
      const uint64_t sequence = published.size() / 2;
      for (const Source source : all_sources) {
        published.push_back(make_unit(source, sequence));
        for (Publisher& publisher : publishers) EXPECT_TRUE(publisher.publish(published.back()));
      }
    });
    mergers[0]->announce_lag({.is_lagging = true});
  }

  void run_merger(size_t units_per_second, Duration duration) {
    for (; duration > 0us; duration -= 10ms) {
      mergers[0]->process_units(units_per_second / 100);
      simulation.run_for(10ms);
    }
  }

  Duration get_backlog(ChannelId channel) {
    return (std::ssize(published) - std::ssize(state.logs[channel].units)) * 10ms;
  }

  void finish_publishers() {
    source_timer.reset();
    for (Publisher& publisher : publishers) publisher.finish();
  }

  void expect_complete_streams() {
    EXPECT_EQ(state.logs.size(), channel_count);
    for (const auto& [channel, log] : state.logs) {
      EXPECT_TRUE(log.units == published) << "channel=" << to_integer(channel);
      EXPECT_TRUE(log.progress.is_ended);
    }
  }

  std::deque<Publisher> publishers;
  std::vector<Unit> published;
  std::optional<PeriodicTimer> source_timer;
};

TEST_F(InputPacingTest, WithMergersOfAnEarlierVersionOldestChannelsKeepUpAndEndsFollowDeferredUnits) {
  for (auto& [id, node] : state.nodes) node.protocol_version = 2;
  for (auto& [id, channel] : state.channels) channel.timeline_start = id;
  run_merger(300, 8s);
  EXPECT_LT(get_backlog(ChannelId{1}), max_output_delay / 2);
  EXPECT_LT(get_backlog(ChannelId{2}), max_output_delay / 2);
  EXPECT_GT(get_backlog(ChannelId{channel_count}), 3s);
  finish_publishers();
  run_merger(300, 10s);
  expect_complete_streams();
}

TEST_F(InputPacingTest, ShortDeficitIsSharedByAllChannels) {
  run_merger(300, 1500ms);
  EXPECT_GT(get_backlog(ChannelId{1}), 400ms);
  EXPECT_LT(get_backlog(ChannelId{channel_count}), 1s);
}

TEST_F(InputPacingTest, MergerThatKeepsUpDelaysNoChannel) {
  run_merger(1200, 4s);
  EXPECT_LE(get_backlog(ChannelId{channel_count}), 20ms);
}

TEST_F(InputPacingTest, BacklogWaitsInTheIngestOnlyIfTheQuorumNeedsALaggingFollower) {
  mergers[0]->announce_lag({});
  mergers[0]->queue_acknowledgements();
  mergers[1]->announce_lag({.lacks_disk_bandwidth = true});
  run_merger(300, 1s);
  EXPECT_LE(get_backlog(ChannelId{1}), 20ms);
  mergers[2]->announce_lag({.is_lagging = true});
  run_merger(300, 3s);
  EXPECT_LT(mergers[0]->count_queued_units(), 150);
}

TEST_F(InputPacingTest, EndOfLagReleasesDeferredUnits) {
  run_merger(0, 1s);
  finish_publishers();
  mergers[0]->announce_lag({});
  simulation.run_for(100ms);
  expect_complete_streams();
}

TEST_F(InputPacingTest, NextLeaderReceivesDeferredUnits) {
  run_merger(0, 1s);
  finish_publishers();
  elect_merger(1);
  simulation.run_for(1s);
  expect_complete_streams();
}

}  // namespace
}  // namespace tracksplit

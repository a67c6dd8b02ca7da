#include <list>

#include "base/net/event_loop.h"
#include "client/publisher.h"
#include "client/viewer.h"
#include "cluster/command.h"

namespace tracksplit {
namespace {

/// Publishes one channel on its own thread, and checks that an output holds every unit once, processed.
class CheckedChannel {
 public:
  CheckedChannel(const Cluster& cluster, const std::string& name)
      : publisher_(loop_,
                   {.addresses = cluster.get_client_addresses(Role::ingest),
                    .channel = {.name = name, .rates = {{interval, 100}, {interval, 100}}}},
                   {.on_accepted = [this](ChannelId, const std::string&) { is_accepted_ = true; },
                    .on_outcome = [](const Unit&, UnitOutcome outcome,
                                     auto) { EXPECT_EQ(outcome, UnitOutcome::acknowledged); },
                    .on_finished = [this](const std::optional<Error>& error) { handle_finished(error); }}),
        viewer_(loop_,
                {.addresses = cluster.get_client_addresses(Role::edge),
                 .channel = name,
                 .language = "de",
                 .cursor = Cursor{},
                 .wait_for_channel = true},
                {.on_bundle = [this](const Bundle& bundle) { check_bundle(bundle); },
                 .on_finished = [this](const std::optional<Error>& error) { handle_finished(error); }}),
        thread_([this] { loop_.run(); }) {}
  ~CheckedChannel() {
    loop_.stop();
    thread_.join();
  }

  /// Returns true once a frame that is published after the call has reached the viewer.
  bool wait_for_new_frame() const {
    const uint64_t count = published_count_;
    return wait_until([&] { return received_counts_.video > count; });
  }

  void finish() {
    loop_.post([this] {
      is_ending_ = true;
      publisher_.finish();
    });
    ASSERT_TRUE(wait_until([&] { return finished_count_ == 2; }));
    for (const Source source : all_sources) EXPECT_EQ(received_counts_[source], published_count_);
  }

 private:
  static constexpr Duration interval = 40ms;

  void publish_units() {
    if (!is_accepted_ || is_ending_) return;
    for (const Source source : all_sources) {
      const bool is_keyframe = source == Source::audio || published_count_ % 25 == 0;
      EXPECT_TRUE(publisher_.publish({.source = source,
                                      .flags = is_keyframe ? unit_flags::keyframe : uint8_t{0},
                                      .timestamp = SourceTime(interval * published_count_.load()),
                                      .duration_us = interval.count(),
                                      .payload = Bytes::copy_from(std::string(500, 'x'))}));
    }
    ++published_count_;
  }

  void check_bundle(const Bundle& bundle) {
    for (const auto* units : {&bundle.video.frames, &bundle.audio.packets}) {
      for (const OutputUnit& output : *units) {
        EXPECT_EQ(output.unit.sequence, received_counts_[output.unit.source]++);
        EXPECT_EQ(output.fallback_reason, FallbackReason::none) << "sequence " << output.unit.sequence;
      }
    }
  }

  void handle_finished(const std::optional<Error>& error) {
    EXPECT_FALSE(error) << error->message;
    ++finished_count_;
  }

  EventLoop loop_;
  bool is_accepted_ = false;
  bool is_ending_ = false;
  std::atomic<uint64_t> published_count_ = 0;
  PerSource<std::atomic<uint64_t>> received_counts_;
  std::atomic<int> finished_count_ = 0;
  Publisher publisher_;
  Viewer viewer_;
  PeriodicTimer timer_{loop_, interval, [this] { publish_units(); }};
  std::thread thread_;
};

TEST(RollingRestartTest, CausesNoLossAndNoFallback) {
  Cluster cluster({.executable = get_built_program("tracksplit"),
                   .node_counts = {{Role::coordinator, 3},
                                   {Role::ingest, 2},
                                   {Role::merger, 3},
                                   {Role::video_processor, 2},
                                   {Role::audio_processor, 2},
                                   {Role::edge, 2}}});
  ASSERT_TRUE(cluster.wait_until_ready());
  std::list<CheckedChannel> channels;
  for (const char* name : {"first", "second", "third"})
    ASSERT_TRUE(channels.emplace_back(cluster, name).wait_for_new_frame());

  for (const NodeInfo& node : cluster.get_nodes()) {
    SCOPED_TRACE(node.name);
    cluster.drain_node(node.name);
    ASSERT_TRUE(wait_until([&] { return cluster.get_node(node.name).state == ProcessState::stopped; }, 120s));
    cluster.start_node(node.name);
    ASSERT_TRUE(cluster.wait_until_ready());
    for (const CheckedChannel& channel : channels) ASSERT_TRUE(channel.wait_for_new_frame());
  }
  for (CheckedChannel& channel : channels) channel.finish();
  EXPECT_THAT(cluster.take_unexpected_exits(), testing::IsEmpty());
}

}  // namespace
}  // namespace tracksplit

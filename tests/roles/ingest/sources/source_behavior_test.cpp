// What real sources do, from the publisher to the viewer, on the production roles in the simulator.

#include <gmock/gmock.h>

#include "client/publisher.h"
#include "client/viewer.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "simulation/cluster/simulated_cluster.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration unit_interval = 40ms;
constexpr uint64_t keyframe_interval = 25;

/// A unit as viewers must see it: incarnation, source and duration. Each unit has a duration of its own,
/// which survives processing and timestamp offsets.
using UnitKey = std::tuple<ChannelId, Source, uint32_t>;

/// Publishes a unit of each source every 40 ms, from timestamp zero.
struct Encoder {
  Encoder(Runtime& runtime, SimulatedCluster& cluster, const std::string& name, uint32_t first_duration_us,
          bool is_backup = false)
      : next_duration_us(first_duration_us),
        publisher(runtime,
                  {.addresses = cluster.list_client_addresses(Role::ingest),
                   .channel = {.name = name, .rates = {{unit_interval, 100}, {unit_interval, 64}}},
                   .is_backup = is_backup},
                  {.on_accepted = [this](ChannelId id, auto) { incarnation = id; },
                   .on_outcome = [this](auto... arguments) { record_outcome(arguments...); },
                   .on_finished = [this](const std::optional<Error>& error) { result = error; },
                   .on_delayed = [this] { ++delay_report_count; }}),
        timer(runtime, unit_interval, [this] {
          if (incarnation != ChannelId::none && is_running && !result) publish_next_units();
        }) {}

  void publish_next_units() {
    for (const Source source : all_sources) {
      if (is_silent[source]) continue;
      const bool is_keyframe = source == Source::audio || index % keyframe_interval == 0;
      EXPECT_TRUE(publisher.publish(
          {.source = source,
           .flags = static_cast<uint8_t>(extra_flags | (is_keyframe ? unit_flags::keyframe : 0)),
           .timestamp = SourceTime(unit_interval * index + std::exchange(next_timestamp_error[source], 0us)),
           .duration_us = next_duration_us,
           .payload = Bytes::copy_from(std::string(200, 'x'))}));
    }
    ++index;
    ++next_duration_us;
  }

  void record_outcome(const Unit& unit, UnitOutcome outcome, std::optional<RejectReason> reason) {
    if (reason) ++rejection_counts[*reason];
    keys[outcome].emplace(incarnation, unit.source, unit.duration_us);
  }

  bool is_running = true;
  uint8_t extra_flags = 0;
  PerSource<bool> is_silent;
  PerSource<Duration> next_timestamp_error;
  uint64_t index = 0;
  size_t delay_report_count = 0;
  uint32_t next_duration_us;
  ChannelId incarnation = ChannelId::none;
  std::map<UnitOutcome, std::set<UnitKey>> keys;
  std::map<RejectReason, size_t> rejection_counts;
  std::optional<std::optional<Error>> result;
  Publisher publisher;
  PeriodicTimer timer;
};

/// Of the ingest that knows the most channels, since each knows only those of its publishers.
const Directory& get_directory(SimulatedCluster& cluster) {
  const auto count_channels = [](const SimulatedNode* node) {
    return node->process == nullptr ? 0 : node->process->directory->get_channels().size();
  };
  return *std::ranges::max(cluster.list_nodes(Role::ingest), {}, count_channels)->process->directory;
}

struct Recording {
  Recording(Runtime& runtime, SimulatedCluster& source_cluster, const std::string& name)
      : cluster(source_cluster),
        viewer(runtime,
               {.addresses = cluster.list_client_addresses(Role::edge),
                .channel = name,
                .language = "fr",
                .cursor = Cursor{},
                .wait_for_channel = true},
               {.on_bundle = [this, &runtime](const Bundle& bundle) { record_bundle(bundle, runtime.now()); },
                .on_finished =
                    [this](const std::optional<Error>& error) {
                      EXPECT_FALSE(error) << error->message;
                      is_finished = true;
                    }}) {}

  void record_bundle(const Bundle& bundle, Instant now) {
    max_gap = std::max(max_gap, now - last_bundle_time.value_or(now));
    last_bundle_time = now;
    for (const OutputUnit& frame : bundle.video.frames) {
      if (!frame.unit.has_flag(unit_flags::decode_only)) record_unit(frame.unit);
    }
    for (const OutputUnit& packet : bundle.audio.packets) {
      record_unit(packet.unit);
      if (bundle.video.frames.empty()) continue;
      EXPECT_LE(abs(packet.unit.timestamp - bundle.video.frames.back().unit.timestamp), max_skew);
    }
  }

  void record_unit(const Unit& unit) {
    EXPECT_FALSE(unit.has_flag(unit_flags::fallback));
    repeated_count += unit.has_flag(unit_flags::repeated) ? 1 : 0;
    EXPECT_GT(unit.timestamp, std::exchange(last_timestamps[unit.source], unit.timestamp));
    // A cut gives the cursor an id that has no entry.
    const ChannelId id = viewer.get_cursor()->incarnation;
    if (id != incarnation && get_directory(cluster).find_channel(id) != nullptr) incarnation = id;
    EXPECT_TRUE(keys.emplace(incarnation, unit.source, unit.duration_us).second);
  }

  SimulatedCluster& cluster;
  ChannelId incarnation = ChannelId::none;
  std::set<UnitKey> keys;
  PerSource<std::optional<SourceTime>> last_timestamps;
  std::optional<Instant> last_bundle_time;
  Duration max_gap{};
  size_t repeated_count = 0;
  bool is_finished = false;
  Viewer viewer;
};

class SourceBehaviorTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.run_until([&] { return cluster.is_ready(); }, 30s));
    simulation.run_for(2s);
    encoder.emplace(host, cluster, "news", 36'000);
    recording.emplace(host, cluster, "news");
  }

  void finish_stream(Encoder& last_encoder) {
    last_encoder.is_running = false;
    last_encoder.publisher.finish();
    ASSERT_TRUE(simulation.run_until([&] { return recording->is_finished && last_encoder.result; }, 60s));
    EXPECT_FALSE(*last_encoder.result);
  }

  void expect_exactly_acknowledged_units() {
    finish_stream(*encoder);
    EXPECT_THAT(recording->keys, testing::ContainerEq(encoder->keys[UnitOutcome::acknowledged]));
  }

  /// The log has been taken over, and the publisher has noticed nothing.
  void expect_takeover(ChannelId first_incarnation) {
    EXPECT_FALSE(get_directory(cluster).find_channel(first_incarnation)->generations.empty());
    EXPECT_EQ(encoder->incarnation, first_incarnation);
    EXPECT_THAT(encoder->keys[UnitOutcome::unknown], IsEmpty());
  }

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.node_counts[Role::merger] = 5;
    options.policy.pipelines = {make_synthetic_pipeline()};
    return options;
  }

  Simulation simulation;
  SimulatedCluster cluster{simulation, make_options()};
  SimulatedRuntime& host = simulation.add_host("client");
  std::optional<Encoder> encoder;
  std::optional<Recording> recording;
};

TEST_F(SourceBehaviorTest, EncoderThatRestartsAtZeroTakesOver) {
  simulation.run_for(5s);
  Encoder successor(host, cluster, "news", 39'000);
  simulation.run_for(5s);
  finish_stream(successor);
  ASSERT_TRUE(encoder->result && *encoder->result);
  EXPECT_EQ((*encoder->result)->code, ErrorCode::replaced);
  EXPECT_EQ(successor.keys[UnitOutcome::acknowledged].size(), 2 * successor.index);
  for (Encoder* item : {&*encoder, &successor}) {
    EXPECT_TRUE(std::ranges::includes(recording->keys, item->keys[UnitOutcome::acknowledged]));
  }
  EXPECT_LT(recording->max_gap, 200ms);
}

TEST_F(SourceBehaviorTest, BackupWaitsAndTakesOverWithinOneSecond) {
  simulation.run_for(2s);
  Encoder backup(host, cluster, "news", 37'000, true);
  simulation.run_for(20s);
  EXPECT_EQ(backup.incarnation, ChannelId::none);
  EXPECT_FALSE(encoder->result);

  encoder->is_running = false;
  simulation.run_for(1s);
  EXPECT_EQ(backup.incarnation, encoder->incarnation);

  // A deliberate end leaves the stream to the next backup too.
  Encoder second_backup(host, cluster, "news", 38'000, true);
  simulation.run_for(2s);
  backup.is_running = false;
  backup.publisher.finish();
  simulation.run_for(1s);
  EXPECT_EQ(second_backup.incarnation, encoder->incarnation);
  finish_stream(second_backup);
  EXPECT_LT(recording->max_gap, 1s);
}

TEST_F(SourceBehaviorTest, BackupIsToldWhileThePublisherSendsABacklog) {
  simulation.run_for(2s);
  Encoder backup(host, cluster, "news", 39'000, true);
  simulation.run_for(3s);
  EXPECT_EQ(backup.delay_report_count, 0);

  for (int count = 0; count < 1000; ++count) encoder->publish_next_units();
  encoder->is_running = false;
  // The gateway discards the frames of a backup that gets no report for 1.5 s.
  for (int second = 0; second < 60 && backup.incarnation == ChannelId::none; ++second) {
    backup.delay_report_count = 0;
    simulation.run_for(1s);
    EXPECT_TRUE(backup.delay_report_count > 0 || backup.incarnation != ChannelId::none) << second;
  }
  finish_stream(backup);
  EXPECT_EQ(encoder->keys[UnitOutcome::acknowledged].size(), 2 * encoder->index);
}

TEST_F(SourceBehaviorTest, BackupWithInputReplacesAPublisherThatOnlyRepeatsItsPicture) {
  encoder->is_silent.audio = true;
  simulation.run_for(5s);
  recording->max_gap = {};
  Encoder backup(host, cluster, "news", 37'000, true);
  backup.is_silent.audio = true;
  encoder->extra_flags = unit_flags::repeated;
  simulation.run_for(10s);
  EXPECT_EQ(backup.incarnation, ChannelId::none);
  EXPECT_GT(recording->repeated_count, 9s / unit_interval);

  for (int count = 0; count < 2; ++count) {
    backup.publisher.report_new_input();
    simulation.run_for(200ms);
  }
  EXPECT_EQ(backup.incarnation, encoder->incarnation);
  simulation.run_for(5s);
  finish_stream(backup);
  EXPECT_LT(recording->max_gap, 1s);
}

TEST_F(SourceBehaviorTest, StreamEndsIfTheWaitingBackupDisconnects) {
  simulation.run_for(2s);
  encoder->is_running = false;
  Encoder backup(host, cluster, "news", 37'000, true);
  simulation.run_for(2s);
  {
    const Encoder second_backup(host, cluster, "news", 38'000, true);
    simulation.run_for(1s);
  }
  finish_stream(backup);
}

TEST_F(SourceBehaviorTest, PublisherOfAnotherFormatCannotTakeOver) {
  simulation.run_for(2s);
  std::optional<Error> refusal;
  const Publisher other(
      host,
      {.addresses = cluster.list_client_addresses(Role::ingest),
       .channel = {.name = "news", .format = MediaFormat::h264_aac, .rates = {{unit_interval, 100}, {}}}},
      {.on_finished = [&](const std::optional<Error>& error) { refusal = error; }});
  simulation.run_for(2s);
  ASSERT_TRUE(refusal);
  EXPECT_THAT(refusal->message, testing::HasSubstr("format=1 cannot take over"));
  expect_exactly_acknowledged_units();
}

TEST_F(SourceBehaviorTest, AudioThatStartsLateIsOutput) {
  encoder->is_silent.audio = true;
  simulation.run_for(8s);
  EXPECT_GT(recording->keys.size(), 150);
  encoder->is_silent.audio = false;
  simulation.run_for(3s);
  expect_exactly_acknowledged_units();
  EXPECT_THAT(encoder->rejection_counts, IsEmpty());
}

TEST_F(SourceBehaviorTest, SilentVideoDoesNotStopAudio) {
  simulation.run_for(3s);
  encoder->is_silent.video = true;
  simulation.run_for(15s);
  encoder->is_silent.video = false;
  simulation.run_for(3s);
  expect_exactly_acknowledged_units();
  EXPECT_FALSE(encoder->rejection_counts.contains(RejectReason::late));
  EXPECT_LT(recording->max_gap, 1200ms);
}

TEST_F(SourceBehaviorTest, UnitBehindGapIsRejectedAsLate) {
  simulation.run_for(3s);
  encoder->is_silent.audio = true;
  simulation.run_for(4s);
  encoder->is_silent.audio = false;
  encoder->next_timestamp_error.audio = -2s;
  simulation.run_for(2s);
  expect_exactly_acknowledged_units();
  EXPECT_THAT(encoder->rejection_counts, ElementsAre(std::pair(RejectReason::late, 1)));
}

TEST_F(SourceBehaviorTest, SingleFarFutureTimestampIsRejected) {
  simulation.run_for(3s);
  encoder->next_timestamp_error.audio = 24h;
  simulation.run_for(3s);
  expect_exactly_acknowledged_units();
  EXPECT_THAT(encoder->rejection_counts, ElementsAre(std::pair(RejectReason::timestamp_jump, 1)));
  EXPECT_LT(recording->max_gap, 200ms);
}

TEST_F(SourceBehaviorTest, BacklogSlowsOnlyItsOwnPublisher) {
  const Encoder bystander(host, cluster, "sport", 36'000);
  const Recording bystander_recording(host, cluster, "sport");
  simulation.run_for(3s);
  for (int count = 0; count < 1500; ++count) encoder->publish_next_units();
  simulation.run_for(3s);
  expect_exactly_acknowledged_units();
  EXPECT_EQ(recording->keys.size(), 2 * encoder->index);
  EXPECT_LT(bystander_recording.max_gap, 100ms);
}

TEST_F(SourceBehaviorTest, LogWithoutQuorumIsTakenOver) {
  simulation.run_for(3s);
  const ChannelId first_incarnation = encoder->incarnation;
  const Directory& directory = get_directory(cluster);
  const std::vector<NodeId> replicas = directory.find_channel(first_incarnation)->replicas;
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*cluster.find_node(replicas[index]));
  simulation.run_for(15s);
  expect_takeover(first_incarnation);
  expect_exactly_acknowledged_units();
  EXPECT_LT(recording->max_gap, 500ms);
}

TEST_F(SourceBehaviorTest, VideoThatStopsJustBeforeALostQuorumDoesNotStallTheAudio) {
  simulation.run_for(3s);
  encoder->is_silent.video = true;
  simulation.run_for(70ms);
  const ChannelId first_incarnation = encoder->incarnation;
  const Directory& directory = get_directory(cluster);
  const std::vector<NodeId> replicas = directory.find_channel(first_incarnation)->replicas;
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*cluster.find_node(replicas[index]));
  recording->max_gap = {};
  simulation.run_for(6s);
  expect_takeover(first_incarnation);
  EXPECT_LT(recording->max_gap / 1ms, 2000);
}

TEST_F(SourceBehaviorTest, PausedVideoDoesNotDelayTheAudioAfterATakeover) {
  simulation.run_for(3s);
  encoder->is_silent.video = true;
  simulation.run_for(4s);
  const ChannelId first_incarnation = encoder->incarnation;
  const Directory& directory = get_directory(cluster);
  const std::vector<NodeId> replicas = directory.find_channel(first_incarnation)->replicas;
  for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*cluster.find_node(replicas[index]));
  recording->max_gap = {};
  simulation.run_for(6s);
  encoder->is_silent.video = false;
  simulation.run_for(2s);
  finish_stream(*encoder);

  expect_takeover(first_incarnation);
  EXPECT_LT(recording->max_gap / 1ms, 2000);
  EXPECT_THAT(encoder->rejection_counts, IsEmpty());
}

class SilenceDuringLagTest : public SourceBehaviorTest {
 protected:
  /// One replica lags for `lag_duration` without video, and then the other two fail. Returns the number of
  /// acknowledged units that the viewer lacks.
  size_t count_skipped_units(Duration lag_duration) {
    const ChannelId first_incarnation = encoder->incarnation;
    const Directory& directory = get_directory(cluster);
    const std::vector<NodeId> replicas = directory.find_channel(first_incarnation)->replicas;
    // A spare merger that reached the leader would replace the lagging replica.
    for (const size_t index : {0, 1}) {
      for (SimulatedNode* merger : cluster.list_nodes(Role::merger)) {
        if (merger->data.id != replicas[0] && merger->data.id != replicas[1])
          simulation.get_network().partition(cluster.find_node(replicas[index])->host, merger->host);
      }
    }
    encoder->is_silent.video = true;
    simulation.run_for(lag_duration);
    for (const size_t index : {0, 1}) SimulatedCluster::kill_node(*cluster.find_node(replicas[index]));
    simulation.run_for(5s);
    expect_takeover(first_incarnation);
    finish_stream(*encoder);
    return std::ranges::count_if(encoder->keys[UnitOutcome::acknowledged],
                                 [&](const UnitKey& key) { return !recording->keys.contains(key); });
  }
};

TEST_F(SilenceDuringLagTest, ViewerGetsEveryUnitIfTheVideoWasSilentBefore) {
  simulation.run_for(3s);
  encoder->is_silent.video = true;
  simulation.run_for(3s);
  EXPECT_EQ(count_skipped_units(500ms), 0);
}

TEST_F(SilenceDuringLagTest, ViewerGetsEveryUnitIfTheVideoFallsSilent) {
  simulation.run_for(3s);
  EXPECT_EQ(count_skipped_units(2s), 0);
}

}  // namespace
}  // namespace tracksplit

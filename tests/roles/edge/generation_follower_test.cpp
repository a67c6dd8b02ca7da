// Viewers across lossy takeovers.

#include <numeric>

#include "protocol/peer/packager_messages.h"
#include "roles/edge/edge_fixture.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ChannelId second_generation{13};
constexpr ChannelId third_generation{17};

std::vector<uint64_t> list_sequences(uint64_t first, uint64_t end) {
  std::vector<uint64_t> sequences(end - first);
  std::iota(sequences.begin(), sequences.end(), first);
  return sequences;
}

/// Expects each frame to be decodable.
struct Playback {
  void add_bundle(const Bundle& bundle, Duration time) {
    for (const OutputUnit& packet : bundle.audio.packets) packets.push_back(packet.unit.sequence);
    for (const OutputUnit& caption : bundle.audio.captions) captions.push_back(caption.unit.sequence);
    for (const OutputUnit& frame : bundle.video.frames) {
      const std::string_view text = frame.unit.payload.as_text();
      const std::string_view name = text.substr(0, text.find('<'));
      if (!frame.unit.has_flag(unit_flags::keyframe)) {
        EXPECT_EQ(text.substr(name.size() + 1, text.find(' ') - name.size() - 1), decoded_name);
      }
      decoded_name = name;
      EXPECT_EQ(frame.unit.timestamp, get_scripted_time(frame.unit.sequence));
      if (frame.unit.has_flag(unit_flags::decode_only)) continue;
      frames.push_back(frame.unit.sequence);
      frame_times.push_back(time);
    }
  }

  std::unique_ptr<Viewer> viewer;
  std::vector<Cursor> accepted_cursors;
  std::vector<uint64_t> frames;
  std::vector<Duration> frame_times;
  std::vector<uint64_t> packets;
  std::vector<uint64_t> captions;
  /// Each with the number of frames before it.
  std::vector<std::pair<size_t, LostRange>> losses;
  std::vector<ErrorCode> interruptions;
  std::optional<ErrorCode> final_error;
  bool is_finished = false;
  std::string decoded_name;
};

class TakeoverViewerTest : public ProtocolFixture {
 protected:
  Playback& start_playback(ViewerOptions options = {}) {
    options.channel = "news";
    if (options.addresses.empty()) options.addresses = {edge.address};
    Playback& playback = playbacks.emplace_back();
    playback.viewer = std::make_unique<Viewer>(
        protocol == ViewerProtocol::browser ? browser_runtime : static_cast<Runtime&>(viewer_host), options,
        Viewer::Handlers{
            .on_accepted =
                [&playback](const WatchAccepted& accepted, const std::string&) {
                  const auto& cursors = playback.accepted_cursors;
                  if (!cursors.empty() && cursors.back().incarnation != accepted.cursor.incarnation)
                    playback.decoded_name.clear();
                  playback.accepted_cursors.push_back(accepted.cursor);
                },
            .on_bundle = [this, &playback](
                             const Bundle& bundle) { playback.add_bundle(bundle, simulation.get_time()); },
            .on_interrupted =
                [&playback](const Error& cause) { playback.interruptions.push_back(cause.code); },
            .on_finished =
                [&playback](const std::optional<Error>& error) {
                  playback.is_finished = true;
                  if (error) playback.final_error = error->code;
                },
            .on_loss =
                [&playback](const UnitsLost& loss) {
                  for (const LostRange& range : loss.ranges)
                    playback.losses.emplace_back(playback.frames.size(), range);
                }});
    return playback;
  }

  /// For a viewer that has read `generation` up to `next_bundle`.
  static ViewerOptions make_resumption(ChannelId generation, BundleIndex next_bundle) {
    const SourceTime time = get_scripted_time(next_bundle - 1);
    return {.cursor = Cursor{generation, next_bundle}, .last_timestamps = {time, time}};
  }

  /// The leader fails after releasing the bundles before `end`.
  void stall_at(BundleIndex end) {
    ASSERT_TRUE(simulation.run_until([&] { return channel.released_ends[0] == end; }, 120s));
    channel.is_stalled = {true, true};
    simulation.run_for(20ms);
    channel.leader = NodeId::none;
  }

  /// The new leader has the bundles before `shared_end`, and those before `released_end` at once.
  void take_over(ChannelId generation, BundleIndex shared_end, BundleIndex released_end) {
    channel.cut_log(generation, shared_end, get_scripted_time(channel.released_ends[0] + 2));
    channel.released_ends = {released_end, released_end};
    channel.is_stalled = {};
    channel.leader = NodeId{2};
    view.channels.at(first_channel).generations.push_back({.id = generation, .term = channel.term});
    view.notify_channel_change(first_channel);
  }

  void expect_each_unit_from(const Playback& playback, uint64_t first) {
    channel.is_ended = true;
    simulation.run_for(channel.hold_time + 1s);
    EXPECT_EQ(playback.frames, list_sequences(first, channel.released_ends[0] + channel.lost_count));
    EXPECT_EQ(playback.packets, playback.frames);
    EXPECT_TRUE(playback.is_finished);
    EXPECT_EQ(playback.final_error, std::nullopt);
  }

  ScriptedChannel& channel = add_channel(first_channel);
  EdgeNode& edge = add_edge();
  std::deque<Playback> playbacks;
};
INSTANTIATE_TEST_SUITE_P(, TakeoverViewerTest, ProtocolFixture::list_protocols(), ProtocolFixture::get_name);

TEST_P(TakeoverViewerTest, ViewerBeyondTheCutContinuesAfterItsLastUnitWithoutAReconnectOrAReplay) {
  const Playback& playback = start_playback();
  stall_at(50);
  channel.disk_read_time = 5s;
  take_over(second_generation, 44, 46);
  simulation.run_for(400ms);
  EXPECT_THAT(playback.accepted_cursors,
              ElementsAre(Cursor{first_channel, 0}, Cursor{second_generation, 50}));
  EXPECT_EQ(edge.get_metric("/gauges/replay_feed_count"), 0);
  expect_each_unit_from(playback, 0);
  EXPECT_THAT(playback.interruptions, IsEmpty());
}

TEST_P(TakeoverViewerTest, ViewerBeforeTheCutReadsItsGenerationUpToIt) {
  const Playback& playback = start_playback();
  stall_at(50);
  take_over(second_generation, 55, 60);
  expect_each_unit_from(playback, 0);
  EXPECT_THAT(playback.accepted_cursors,
              ElementsAre(Cursor{first_channel, 0}, Cursor{second_generation, 55}));
}

TEST_P(TakeoverViewerTest, LosslessTakeoverIsInvisible) {
  const Playback& playback = start_playback();
  stall_at(50);
  channel.term = make_first_term(1);
  channel.leader = NodeId{2};
  channel.is_stalled = {};
  view.channels.at(first_channel).generations.push_back({.id = second_generation, .term = channel.term});
  view.notify_channel_change(first_channel);
  simulation.run_for(1s);
  expect_each_unit_from(playback, 0);
  EXPECT_THAT(playback.accepted_cursors, ElementsAre(Cursor{first_channel, 0}));
}

TEST_P(TakeoverViewerTest, ViewerSkipsAnOverlapOfSeveralReplayFeeds) {
  const Playback& playback = start_playback();
  stall_at(640);
  take_over(second_generation, 100, 700);
  simulation.run_for(2s);
  expect_each_unit_from(playback, 0);
  EXPECT_THAT(playback.interruptions, IsEmpty());
}

TEST_P(TakeoverViewerTest, ViewerFarBeyondTheCutNeedsNoHistoryBeforeItsOwnPosition) {
  const Playback& playback = start_playback();
  stall_at(640);
  take_over(second_generation, 100, 700);
  channel.first_retained_index = 600;
  simulation.run_for(2s);
  expect_each_unit_from(playback, 0);
}

TEST_P(TakeoverViewerTest, ViewerIsFoundAtAnEarlierIndexOfALogThatHasLostUnits) {
  stall_at(640);
  channel.lost_count = 300;
  take_over(second_generation, 100, 700);
  const Playback& playback = start_playback(make_resumption(first_channel, 640));
  simulation.run_for(2s);
  expect_each_unit_from(playback, 640);
  EXPECT_THAT(playback.accepted_cursors, ElementsAre(Cursor{second_generation, 340}));
}

TEST_P(TakeoverViewerTest, GenerationThatEndsWithinTheOverlapAddsNoUnit) {
  const Playback& playback = start_playback();
  stall_at(100);
  take_over(second_generation, 80, 90);
  channel.is_ended = true;
  simulation.run_for(1s);
  EXPECT_EQ(playback.frames, list_sequences(0, 100));
  EXPECT_TRUE(playback.is_finished);
  EXPECT_EQ(playback.final_error, std::nullopt);
}

TEST_P(TakeoverViewerTest, SecondTakeoverDuringTheSpliceRepeatsNothing) {
  const Playback& playback = start_playback();
  stall_at(100);
  take_over(second_generation, 70, 72);
  stall_at(85);
  take_over(third_generation, 80, 82);
  simulation.run_for(2s);
  expect_each_unit_from(playback, 0);
  EXPECT_THAT(playback.accepted_cursors,
              ElementsAre(Cursor{first_channel, 0}, Cursor{third_generation, 100}));
}

TEST_P(TakeoverViewerTest, DelayHidesTheTakeoverAndReleasesNothingEarly) {
  channel.hold_time = 10s;
  const Playback& playback = start_playback();
  stall_at(400);
  simulation.run_for(300ms);
  take_over(second_generation, 390, 408);
  simulation.run_for(12s);
  const Playback& later = start_playback();
  expect_each_unit_from(playback, 0);
  for (size_t index = 0; index < playback.frames.size(); ++index) {
    EXPECT_GE(playback.frame_times[index], channel.hold_time + index * bundle_interval) << index;
    // The scripted merger stamps a bundle when it sends it, so only those after the stall are late.
    if (index < 400) {
      EXPECT_LT(playback.frame_times[index], channel.hold_time + (index + 2) * bundle_interval) << index;
    }
  }
  ASSERT_FALSE(later.frames.empty());
  expect_each_unit_from(later, later.frames.front());
}

TEST_P(TakeoverViewerTest, LostRangeIsNamedOnceBeforeTheFirstUnitAfterIt) {
  const Playback& playback = start_playback();
  stall_at(50);
  channel.lost_count = 20;
  take_over(second_generation, 45, 46);
  simulation.run_for(1s);
  LostRange video_range{Source::video, get_scripted_time(49) + 1us, get_scripted_time(65)};
  EXPECT_THAT(playback.losses, ElementsAre(std::pair(50, video_range), testing::Key(50)));
  std::vector<uint64_t> expected = list_sequences(0, playback.frames.back() + 1);
  expected.erase(expected.begin() + 50, expected.begin() + 65);
  EXPECT_EQ(playback.frames, expected);

  const Playback& reader = start_playback({.cursor = Cursor{second_generation, 0}});
  simulation.run_for(1s);
  video_range.first_timestamp = get_scripted_time(45);
  EXPECT_THAT(reader.losses, ElementsAre(std::pair(45, video_range), testing::Key(45)));
}

TEST_P(TakeoverViewerTest, ViewerKeepsTheCachedUnitsThatTheLogHasLost) {
  channel.hold_time = 2s;
  const Playback& playback = start_playback();
  stall_at(100);
  channel.lost_count = 20;
  take_over(second_generation, 75, 76);
  simulation.run_for(200ms);
  Playback& resumed = start_playback(make_resumption(first_channel, 55));
  resumed.decoded_name = "10/54";
  simulation.run_for(3s);
  expect_each_unit_from(resumed, 55);
  expect_each_unit_from(playback, 0);
  EXPECT_THAT(playback.losses, IsEmpty());
}

TEST_P(TakeoverViewerTest, ViewerBringsItsTimestampsToAnotherEdge) {
  Playback& playback = start_playback();
  stall_at(58);
  playback.viewer->set_addresses({add_edge().address});
  edge.host->pause();
  take_over(second_generation, 40, 70);
  simulation.run_for(2s);
  expect_each_unit_from(playback, 0);
  EXPECT_THAT(playback.accepted_cursors,
              ElementsAre(Cursor{first_channel, 0}, Cursor{second_generation, 58}));
}

TEST_P(TakeoverViewerTest, CursorWithoutTimestampsContinuesAfterTheReleasedBound) {
  stall_at(50);
  take_over(second_generation, 40, 70);
  expect_each_unit_from(start_playback({.cursor = Cursor{first_channel, 45}}), 53);
}

TEST_P(TakeoverViewerTest, CursorWithoutTimestampsExpiresIfNoBoundIsKnown) {
  stall_at(50);
  take_over(second_generation, 40, 70);
  channel.cuts.back().released_bound.reset();
  const Playback& playback = start_playback({.cursor = Cursor{first_channel, 45}});
  simulation.run_for(1s);
  EXPECT_EQ(playback.final_error, ErrorCode::cursor_expired);
}

TEST_P(TakeoverViewerTest, CursorOfAGenerationThatIsNoAncestorIsSpliced) {
  stall_at(200);
  view.channels.at(first_channel).generations.push_back({.id = second_generation});
  take_over(third_generation, 190, 220);
  expect_each_unit_from(start_playback(make_resumption(second_generation, 170)), 170);
}

TEST_P(TakeoverViewerTest, CursorOfAGenerationThatIsNoAncestorNeedsNoEarlierHistory) {
  stall_at(200);
  view.channels.at(first_channel).generations.push_back({.id = second_generation});
  take_over(third_generation, 190, 220);
  channel.first_retained_index = 150;
  expect_each_unit_from(start_playback(make_resumption(second_generation, 170)), 170);
}

TEST_P(TakeoverViewerTest, FramesWhoseKeyframeIsNotRetainedAreNamedAsLost) {
  stall_at(88);
  take_over(second_generation, 80, 100);
  channel.first_retained_index = 70;
  const Playback& playback = start_playback(make_resumption(first_channel, 88));
  simulation.run_for(1s);
  EXPECT_EQ(playback.packets.at(0), 88);
  EXPECT_EQ(playback.frames.at(0), 90);
  const auto make_loss = [](uint64_t sequence) {
    return std::pair(size_t{0},
                     LostRange{Source::video, get_scripted_time(sequence), get_scripted_time(sequence + 1)});
  };
  EXPECT_THAT(playback.losses, ElementsAre(make_loss(88), make_loss(89)));
}

TEST_P(TakeoverViewerTest, ViewerWithoutACaptionGetsOneThatTheNewGenerationHasInAnEarlierBundle) {
  channel.caption_index = 20;
  const Playback& playback = start_playback();
  stall_at(100);
  take_over(second_generation, 0, 100);
  expect_each_unit_from(playback, 0);
  EXPECT_THAT(playback.captions, ElementsAre(20));
}

TEST_P(TakeoverViewerTest, LossOfLaggingCaptionsIsNamed) {
  stall_at(100);
  channel.lost_count = 20;
  take_over(second_generation, 60, 100);
  ViewerOptions options = make_resumption(first_channel, 100);
  options.last_timestamps.caption = get_scripted_time(70);
  const Playback& playback = start_playback(options);
  expect_each_unit_from(playback, 100);
  const LostRange range{Source::audio, get_scripted_time(70) + 1us, get_scripted_time(80)};
  EXPECT_THAT(playback.losses, ElementsAre(std::pair(0, range)));
}

TEST_P(TakeoverViewerTest, SpliceIsResumedAtAnotherEdge) {
  stall_at(50);
  take_over(second_generation, 40, 70);
  // The viewer has been sent bundle 44 for its audio alone.
  ViewerOptions options = make_resumption(second_generation, 45);
  options.last_timestamps.frame = get_scripted_time(47);
  const Playback& playback = start_playback(options);
  simulation.run_for(100ms);
  EXPECT_THAT(playback.accepted_cursors, ElementsAre(Cursor{second_generation, 45}));
  EXPECT_EQ(playback.packets.at(0), 45);
  EXPECT_EQ(playback.frames, list_sequences(48, playback.packets.back() + 1));
}

TEST_P(TakeoverViewerTest, SpliceIsResumedIfAnAbandonedGenerationHasReleasedMoreThanTheCutKnows) {
  stall_at(50);
  take_over(second_generation, 44, 70);
  ViewerOptions options = make_resumption(second_generation, 60);
  options.last_timestamps = {get_scripted_time(62), get_scripted_time(64)};
  const Playback& playback = start_playback(options);
  simulation.run_for(400ms);
  EXPECT_EQ(playback.frames.at(0), 63);
  EXPECT_EQ(playback.packets.at(0), 65);
}

TEST_P(TakeoverViewerTest, SpliceOfALaggingTrackIsResumedLongAfterTheCut) {
  stall_at(50);
  take_over(second_generation, 40, 1000);
  ViewerOptions options = make_resumption(second_generation, 45);
  options.last_timestamps = {get_scripted_time(900), get_scripted_time(47)};
  const Playback& playback = start_playback(options);
  simulation.run_for(1s);
  EXPECT_EQ(playback.packets.at(0), 48);
}

TEST_P(TakeoverViewerTest, ViewerThatLeftBeforeItsFirstFrameOfAGenerationGetsTheReferences) {
  stall_at(50);
  take_over(second_generation, 44, 70);
  channel.cuts.back().released_bound.reset();
  const Playback& first = start_playback(make_resumption(second_generation, 50));
  stall_at(100);
  take_over(third_generation, 95, 100);
  expect_each_unit_from(first, 50);
  expect_each_unit_from(start_playback(make_resumption(second_generation, 50)), 50);
}

TEST_P(TakeoverViewerTest, ReaderOfTheWholeLogFollowsEveryGeneration) {
  stall_at(200);
  take_over(second_generation, 190, 200);
  stall_at(400);
  take_over(third_generation, 385, 400);
  simulation.run_for(10s);
  expect_each_unit_from(start_playback({.cursor = Cursor{first_channel, 0}, .pin_incarnation = true}), 0);
}

TEST_P(TakeoverViewerTest, CursorBeforeTheRetainedBundlesOfTheNewLogExpires) {
  stall_at(100);
  take_over(second_generation, 50, 300);
  channel.first_retained_index = 200;
  const Playback& playback = start_playback(make_resumption(first_channel, 100));
  simulation.run_for(1s);
  EXPECT_EQ(playback.final_error, ErrorCode::cursor_expired);
  EXPECT_THAT(playback.frames, IsEmpty());
}

TEST_P(TakeoverViewerTest, ViewerAheadOfTheEdgeWaitsForItsGeneration) {
  start_playback();
  stall_at(60);
  view.channels.at(first_channel).generations.push_back({.id = second_generation});
  const Playback& playback = start_playback({.cursor = Cursor{second_generation, 30}});
  simulation.run_for(300ms);
  EXPECT_THAT(playback.accepted_cursors, IsEmpty());
  take_over(second_generation, 20, 70);
  expect_each_unit_from(playback, 30);
}

TEST_P(TakeoverViewerTest, ViewerThatStaysAheadOfTheLogGetsAnError) {
  stall_at(50);
  take_over(second_generation, 40, 50);
  const Playback& playback = start_playback(make_resumption(first_channel, 100'000));
  simulation.run_for(10s);
  // A pause of the output does not count.
  channel.is_stalled = {true, true};
  simulation.run_for(40s);
  channel.is_stalled = {};
  simulation.run_for(20s);
  EXPECT_FALSE(playback.is_finished);
  simulation.run_for(15s);
  EXPECT_EQ(playback.final_error, ErrorCode::cursor_expired);
}

TEST_P(TakeoverViewerTest, RelayedEdgesFollowTheTakeoverAndReturnToTheTree) {
  edge.crash();
  view.nodes.erase(NodeId{101});
  for (int count = 0; count < 6; ++count) add_edge({.max_direct_edge_count = 1});
  for (size_t index = 1; index < edges.size(); ++index)
    start_playback({.addresses = {edges[index].address}, .cursor = Cursor{first_channel, 0}});
  stall_at(150);
  take_over(second_generation, 140, 145);
  simulation.run_for(6s);
  EXPECT_EQ(count_merger_subscriptions(), 1);
  for (const Playback& playback : playbacks) expect_each_unit_from(playback, 0);
}

TEST_P(TakeoverViewerTest, SplicedViewersShareWritesAgain) {
  for (int count = 0; count < 50; ++count) start_playback();
  stall_at(50);
  take_over(second_generation, 44, 50);
  simulation.run_for(200ms);
  const uint64_t write_count = edge.get_metric("/counters/group_write_count");
  simulation.run_for(10 * bundle_interval);
  EXPECT_EQ(edge.get_metric("/counters/group_write_count") - write_count, 500);
}

class TakeoverPackagerTest : public TakeoverViewerTest {
 protected:
  struct Stream {
    std::unique_ptr<Connection> connection;
    std::vector<Cursor> accepted_cursors;
    FeedDescription description;
    Playback playback;
  };

  const Stream& open_stream(std::optional<Cursor> cursor) {
    Stream& stream = streams.emplace_back(Stream{viewer_host.connect(listener->get_address())});
    const auto handle_frame = [&stream](const Frame& frame) {
      dispatch_frame<WatchAccepted>(
          frame, [&](const auto& item) { stream.accepted_cursors.push_back(item.cursor); });
      dispatch_frame<FeedDescription>(frame, [&](const auto& item) { stream.description = item; });
      dispatch_frame<Bundle>(frame, [&](const Bundle& bundle) { stream.playback.add_bundle(bundle, {}); });
    };
    stream.connection->set_handlers({.on_frame = handle_frame, .on_close = [](const std::string&) {}});
    stream.connection->send(WatchRequest{.channel = "news", .cursor = cursor});
    simulation.run_for(100ms);
    return stream;
  }

  std::unique_ptr<Listener> listener =
      edge.host->listen("127.0.0.1:0", [this](std::unique_ptr<Connection> accepted) {
        edge.edge->accept_internal_viewer(std::move(accepted));
      });
  std::deque<Stream> streams;
};
INSTANTIATE_TEST_SUITE_P(, TakeoverPackagerTest, testing::Values(ViewerProtocol::native),
                         ProtocolFixture::get_name);

TEST_P(TakeoverPackagerTest, EachGenerationIsPackagedFromItsCutAndMissesNoUnit) {
  const Stream& live = open_stream(std::nullopt);
  stall_at(50);
  take_over(second_generation, 44, 70);
  simulation.run_for(100ms);
  EXPECT_THAT(live.accepted_cursors, ElementsAre(Cursor{first_channel, 0}, Cursor{second_generation, 44}));
  EXPECT_EQ(live.playback.frames, list_sequences(0, 50));

  EXPECT_EQ(open_stream(Cursor{first_channel, 0}).playback.frames, list_sequences(0, 44));
  EXPECT_EQ(streams.back().description.released_end, 44);
  const Stream& probe = open_stream(std::nullopt);
  EXPECT_EQ(probe.accepted_cursors.at(0).incarnation, second_generation);
  EXPECT_EQ(probe.description.first_bundle, 44);
  EXPECT_EQ(open_stream(Cursor{second_generation, 44}).playback.frames.at(0), 44);
}

}  // namespace
}  // namespace tracksplit

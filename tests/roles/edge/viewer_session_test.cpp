#include "base/core/checksum.h"
#include "known_issues/expected_failure.h"
#include "roles/edge/edge_fixture.h"

namespace tracksplit {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class ViewerSessionTest : public ProtocolFixture {
 protected:
  void expect_whole_broadcast(const Recording& recording, BundleIndex first_bundle) {
    EXPECT_THAT(recording.accepted_cursors, ElementsAre(Cursor{first_channel, first_bundle}));
    EXPECT_EQ(recording.arrival_times.size(), channel.released_ends[0] - first_bundle);
    EXPECT_TRUE(recording.is_finished);
    EXPECT_EQ(recording.final_error, std::nullopt);
  }

  ScriptedChannel& channel = add_channel(first_channel);
  EdgeNode& edge = add_edge();
};

class NativeSessionTest : public EdgeFixture {
 protected:
  /// Sends `messages` without the client library and returns the edge's first Error.
  template <class... Messages>
  std::optional<Error> receive_error(const Messages&... messages) {
    std::optional<Error> error;
    const auto connection = viewer_host.connect(edge.address);
    connection->set_handlers({.on_frame = [&](const Frame& frame) {
      dispatch_frame<Error>(frame, [&](const Error& received) { error = received; });
    }});
    (connection->send(messages), ...);
    EXPECT_TRUE(simulation.run_until([&] { return error.has_value(); }, 10s));
    return error;
  }

  ScriptedChannel& channel = add_channel(first_channel);
  EdgeNode& edge = add_edge();
};

TEST_P(ViewerSessionTest, AllViewersAndLanguagesShareOneSubscription) {
  const Recording& spanish = add_viewer();
  const Recording& french = add_viewer({.language = "fr"});
  simulation.run_for(2s);
  EXPECT_THAT(spanish.accepted_cursors, ElementsAre(Cursor{first_channel, 0}));
  expect_live(spanish);
  expect_live(french, 1);
  EXPECT_EQ(edge.get_metric("/counters/subscription_count"), 1);
}

TEST_P(ViewerSessionTest, NewViewerStartsAtTheLastJoinPointWithColdAndWarmCache) {
  simulation.run_for(70 * bundle_interval);
  const Recording& first = add_viewer();
  simulation.run_for(240 * bundle_interval);
  const Recording& second = add_viewer();
  simulation.run_for(100ms);
  EXPECT_THAT(first.accepted_cursors, ElementsAre(Cursor{first_channel, 60}));
  EXPECT_THAT(second.accepted_cursors, ElementsAre(Cursor{first_channel, 300}));
  expect_live(second);
  EXPECT_LT(edge.get_metric("/gauges/cached_bytes"), 1'200'000);
}

TEST_P(ViewerSessionTest, NewViewerNeverStartsAtADeltaFrame) {
  channel.join_offset = 5;
  simulation.run_for(70 * bundle_interval);
  const Recording& recording = add_viewer();
  simulation.run_for(2s);
  EXPECT_THAT(recording.accepted_cursors, ElementsAre(Cursor{first_channel, 90}));
}

TEST_P(ViewerSessionTest, ViewersNeverMoveToAnIncarnationThatIsWithdrawnWhileStarting) {
  const Recording& earlier = add_viewer();
  simulation.run_for(1s);
  add_channel(ChannelId{20});
  view.channels.at(ChannelId{20}).state = ChannelState::starting;
  channel.is_ended = true;
  const Recording& later = add_viewer();
  simulation.run_for(2s);
  view.channels.erase(ChannelId{20});
  add_channel(ChannelId{30});
  simulation.run_for(500ms);
  EXPECT_THAT(earlier.accepted_cursors, ElementsAre(Cursor{first_channel, 0}));
  EXPECT_TRUE(earlier.is_finished);
  EXPECT_THAT(later.accepted_cursors, ElementsAre(Cursor{ChannelId{30}, 0}));
}

TEST_P(ViewerSessionTest, OldCursorIsReplayedAndThenJoinsTheLiveFeed) {
  simulation.run_for(20s);
  const Recording& recording = add_viewer({.cursor = Cursor{first_channel, 7}});
  simulation.run_for(2s);
  EXPECT_THAT(recording.accepted_cursors, ElementsAre(Cursor{first_channel, 7}));
  expect_live(recording);
  EXPECT_EQ(count_merger_subscriptions(), 1);
  EXPECT_EQ(edge.get_metric("/gauges/replay_feed_count"), 0);
}

TEST_P(ViewerSessionTest, ViewerThatMayBeHedgingIsAcceptedOnceTheReplayHasItsBundle) {
  simulation.run_for(20s);
  channel.disk_read_time = 2s;
  const Recording& recording = add_viewer({.cursor = Cursor{first_channel, 7}});
  simulation.run_for(1500ms);
  EXPECT_THAT(recording.accepted_cursors, IsEmpty());
  channel.disk_read_time = 0s;
  simulation.run_for(4s);
  EXPECT_THAT(recording.accepted_cursors, ElementsAre(Cursor{first_channel, 7}));
  EXPECT_THAT(recording.interruptions, IsEmpty());
  expect_live(recording);
}

TEST_P(ViewerSessionTest, ReplayIsPacedByTheViewer) {
  simulation.run_for(60s);
  Recording& recording = add_viewer({.cursor = Cursor{first_channel, 0}});
  ASSERT_TRUE(simulation.run_until([&] { return !recording.arrival_times.empty(); }, 1s));
  recording.viewer->set_reading_paused(true);
  simulation.run_for(5s);
  EXPECT_LT(edge.get_metric("/gauges/cached_bytes"), 3'000'000);
  EXPECT_EQ(count_merger_subscriptions(), 1);
  recording.viewer->set_reading_paused(false);
  simulation.run_for(3s);
  expect_live(recording);
  EXPECT_THAT(recording.interruptions, IsEmpty());
}

TEST_P(ViewerSessionTest, CursorAheadOfTheEdgeWaitsWithHeartbeats) {
  const Recording& recording = add_viewer({.cursor = Cursor{first_channel, 100}});
  simulation.run_for(5s);
  EXPECT_THAT(recording.accepted_cursors, ElementsAre(Cursor{first_channel, 100}));
  expect_live(recording);
}

TEST_F(NativeSessionTest, RefusalsNameTheirCause) {
  add_channel(ChannelId{11}, "sport");
  view.removed_channels.insert(ChannelId{3});
  simulation.run_for(5s);
  channel.first_retained_index = 60;
  const std::vector<std::pair<ViewerOptions, ErrorCode>> cases{
      {{.channel = "missing"}, ErrorCode::unknown_channel},
      {{.language = "xx"}, ErrorCode::unknown_language},
      {{.cursor = Cursor{first_channel, 59}}, ErrorCode::cursor_expired},
      {{.cursor = Cursor{ChannelId{3}, 0}, .pin_incarnation = true}, ErrorCode::cursor_expired},
      {{.cursor = Cursor{first_channel, UINT64_MAX}}, ErrorCode::invalid_request},
      {{.cursor = Cursor{ChannelId{11}, 0}}, ErrorCode::invalid_request}};
  for (const auto& [options, expected_code] : cases) {
    const Recording& recording = add_viewer(options);
    simulation.run_for(1s);
    EXPECT_EQ(recording.final_error, expected_code);
    EXPECT_THAT(recording.arrival_times, IsEmpty());
  }
  EXPECT_EQ(edge.get_metric("/item_count"), 0);
}

TEST_F(NativeSessionTest, BadConnectionsGetAnErrorAndAffectNoViewer) {
  const Recording& recording = add_viewer();
  const WatchRequest request{.channel = "news", .language = "es"};
  const Error timeout_error = receive_error().value();
  EXPECT_THAT(timeout_error.message, testing::HasSubstr("no WatchRequest"));
  EXPECT_EQ(timeout_error.code, ErrorCode::unavailable);
  EXPECT_EQ(receive_error(PublishEnd{})->code, ErrorCode::malformed_message);
  EXPECT_EQ(receive_error(request, request)->code, ErrorCode::malformed_message);
  EXPECT_EQ(receive_error(WatchRequest{.channel = std::string(20'000, 'x')})->code,
            ErrorCode::message_too_large);
  expect_live(recording);
  EXPECT_THAT(recording.interruptions, IsEmpty());
}

TEST_P(ViewerSessionTest, StalledOutputDoesNotDelayAnother) {
  const Recording& spanish = add_viewer();
  const Recording& french = add_viewer({.language = "fr"});
  simulation.run_for(1s);
  channel.is_stalled[0] = true;
  simulation.run_for(6s);
  channel.is_stalled[0] = false;
  simulation.run_for(1s);
  EXPECT_LT(french.get_longest_gap(), 50ms);
  expect_live(spanish);
  EXPECT_THAT(spanish.interruptions, IsEmpty());
}

TEST_P(ViewerSessionTest, LeaderChangeWithUnevenOutputsDeliversEachBundleOnce) {
  const Recording& spanish = add_viewer();
  const Recording& french = add_viewer({.language = "fr"});
  simulation.run_for(1s);
  channel.is_stalled[0] = true;
  simulation.run_for(500ms);
  merger_hosts[0]->pause();
  simulation.run_for(400ms);
  elect_leader(channel, 1);
  channel.is_stalled[0] = false;
  simulation.run_for(500ms);
  merger_hosts[0]->resume();
  simulation.run_for(500ms);
  for (const Recording* recording : {&spanish, &french}) {
    EXPECT_THAT(recording->interruptions, IsEmpty());
    expect_live(*recording);
  }
  EXPECT_LT(french.get_longest_gap(), 460ms);
}

TEST_P(ViewerSessionTest, HoldTimeDelaysBundlesInOrder) {
  channel.hold_time = 300ms;
  const Recording& recording = add_viewer();
  simulation.run_for(1010ms);
  EXPECT_NEAR(recording.arrival_times.at(0) / 1ms, 340, 3);
  channel.hold_time = 0ms;
  simulation.run_for(1s);
  EXPECT_NEAR(recording.arrival_times.at(24) / 1ms, 1300, 3);
  EXPECT_EQ(recording.arrival_times.at(25) / 1ms, recording.arrival_times.at(24) / 1ms);
  expect_live(recording);
}

TEST_P(ViewerSessionTest, PrivatePicturesAreWithheld) {
  channel.is_private = true;
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  ASSERT_GT(recording.withheld_bundles.size(), 20);
  EXPECT_EQ(recording.withheld_bundles.size(), recording.arrival_times.size());
  for (const Bundle& bundle : recording.withheld_bundles) {
    const Unit& frame = bundle.video.frames.at(0).unit;
    EXPECT_TRUE(frame.payload.empty());
    EXPECT_EQ(frame.checksum, compute_checksum({}));
    EXPECT_EQ(frame.sequence, bundle.index);
    EXPECT_TRUE(bundle.audio == ScriptedChannel::make_bundle(first_channel, bundle.index, 0).audio);
  }
}

TEST_P(ViewerSessionTest, EndFollowsTheLastHeldBundle) {
  channel.hold_time = 500ms;
  const Recording& recording = add_viewer();
  simulation.run_for(2s);
  channel.is_ended = true;
  simulation.run_for(1s);
  EXPECT_TRUE(recording.is_finished);
  EXPECT_EQ(recording.final_error, std::nullopt);
  EXPECT_EQ(recording.arrival_times.size(), channel.released_ends[0]);
}

TEST_P(ViewerSessionTest, BroadcastIsReadToItsEndAfterTheNextOneHasStarted) {
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  add_channel(ChannelId{20});
  simulation.run_for(3s);
  channel.is_ended = true;
  simulation.run_for(1010ms);
  expect_whole_broadcast(recording, 0);
  EXPECT_THAT(recording.interruptions, IsEmpty());
}

TEST_P(ViewerSessionTest, OldCursorWaitsForAMergerThatStillReadsTheEarlierBroadcast) {
  simulation.run_for(10s);
  channel.is_ended = true;
  channel.disk_read_time = 900ms;
  channel.leader = NodeId::none;
  add_channel(ChannelId{20});
  const Recording& recording = add_viewer({.cursor = Cursor{first_channel, 100}});
  simulation.run_for(1s);
  elect_leader(channel, 1);
  simulation.run_for(6s);
  expect_whole_broadcast(recording, 100);
}

TEST_P(ViewerSessionTest, ViewerWaitsForAnElectionOfAnEndedBroadcast) {
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  channel.leader = NodeId::none;
  simulation.run_for(1s);
  channel.is_ended = true;
  view.channels.at(first_channel).state = ChannelState::ended;
  add_channel(ChannelId{20});
  simulation.run_for(500ms);
  elect_leader(channel, 1);
  simulation.run_for(1s);
  expect_whole_broadcast(recording, 0);
}

TEST_P(ViewerSessionTest, PausedEdgeDoesNotTakeTheMergersOfAnEarlierBroadcastForUnreachable) {
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  channel.leader = NodeId::none;
  add_channel(ChannelId{20});
  simulation.run_for(1s);
  // The mergers report the edge as silent, and withdraw that report one round trip after the pause.
  edge.host->pause();
  channel.is_ended = true;
  elect_leader(channel, 1);
  simulation.run_for(300ms);
  edge.host->resume();
  simulation.run_for(1s);
  expect_whole_broadcast(recording, 0);
}

TEST_P(ViewerSessionTest, ViewerGetsAnErrorInsteadOfTheRepeatsOfARolledBackLog) {
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  channel.is_stalled = {true, true};
  simulation.run_for(100ms);
  const size_t bundle_count = recording.arrival_times.size();
  elect_leader(channel, 1);
  channel.repeated_count = 3;
  simulation.run_for(200ms);
  channel.is_stalled = {};
  simulation.run_for(1s);
  EXPECT_EQ(recording.final_error, ErrorCode::cursor_expired);
  EXPECT_EQ(recording.arrival_times.size(), bundle_count);
}

TEST_F(NativeSessionTest, ViewerThatChangesItsEdgeGetsAnErrorInsteadOfTheRepeatsOfARolledBackLog) {
  const EdgeNode& other_edge = add_edge();
  std::vector<uint64_t> sequences;
  std::optional<Error> error;
  const Viewer viewer(
      viewer_host, {.addresses = {edge.address, other_edge.address}, .channel = "news", .language = "es"},
      {.on_bundle =
           [&](const Bundle& bundle) { sequences.push_back(bundle.video.frames.at(0).unit.sequence); },
       .on_finished = [&](const std::optional<Error>& cause) { error = cause; }});
  simulation.run_for(1s);
  channel.is_stalled = {true, true};
  simulation.run_for(100ms);
  const size_t bundle_count = sequences.size();
  ASSERT_GT(bundle_count, 20);
  ASSERT_EQ(other_edge.get_metric("/counters/subscription_count"), 0);
  elect_leader(channel, 1);
  channel.repeated_count = 3;
  edge.crash();
  channel.is_stalled = {};
  simulation.run_for(2s);
  EXPECT_EQ(sequences.size(), bundle_count);
  EXPECT_EQ(error.value().code, ErrorCode::cursor_expired);
}

TEST_F(NativeSessionTest, CursorAtAnotherEdgeGetsAnErrorInsteadOfTheRepeatsOfARolledBackLog) {
  const EdgeNode& other_edge = add_edge();
  std::vector<uint64_t> sequences;
  std::optional<Error> error;
  const Viewer::Handlers handlers{
      .on_bundle =
          [&](const Bundle& bundle) { sequences.push_back(bundle.video.frames.at(0).unit.sequence); },
      .on_finished = [&](const std::optional<Error>& cause) { error = cause; }};
  ViewerOptions options{.addresses = {edge.address}, .channel = "news", .language = "es"};
  std::optional<Viewer> viewer(std::in_place, viewer_host, options, handlers);
  simulation.run_for(1s);
  channel.is_stalled = {true, true};
  simulation.run_for(100ms);
  const size_t bundle_count = sequences.size();
  ASSERT_GT(bundle_count, 20);
  elect_leader(channel, 1);
  channel.repeated_count = 3;
  // A new Viewer has only the cursor, like a client that compares no timestamps.
  options.addresses = {other_edge.address};
  options.cursor = viewer->get_cursor();
  viewer.emplace(viewer_host, options, handlers);
  channel.is_stalled = {};
  simulation.run_for(2s);
  EXPECT_KNOWN_ISSUE(sequences.size() > bundle_count &&
                     sequences[bundle_count] <= sequences[bundle_count - 1])
      << "the viewer gets sequence=" << sequences[bundle_count] << " again";
  EXPECT_EQ(error.value_or(Error{}).code, ErrorCode::cursor_expired);
}

TEST_P(ViewerSessionTest, ExpiredCursorIsNotMovedToTheNextBroadcast) {
  simulation.run_for(10s);
  channel.first_retained_index = 100;
  add_channel(ChannelId{20});
  const Recording& recording = add_viewer({.cursor = Cursor{first_channel, 30}});
  simulation.run_for(2s);
  EXPECT_EQ(recording.final_error, ErrorCode::cursor_expired);
}

TEST_P(ViewerSessionTest, CursorOfARemovedIncarnationIsNotMovedToTheNextBroadcast) {
  add_channel(ChannelId{20});
  view.channels.erase(first_channel);
  view.removed_channels.insert(first_channel);
  const Recording& recording = add_viewer({.cursor = Cursor{first_channel, 30}});
  simulation.run_for(2s);
  EXPECT_THAT(recording.accepted_cursors, IsEmpty());
  EXPECT_EQ(recording.final_error, ErrorCode::cursor_expired);
}

TEST_P(ViewerSessionTest, ReplayOfARemovedIncarnationIsNotMovedToTheNextBroadcast) {
  simulation.run_for(10s);
  channel.disk_read_time = 5s;
  const Recording& recording = add_viewer({.cursor = Cursor{first_channel, 30}});
  simulation.run_for(500ms);
  add_channel(ChannelId{20});
  view.channels.erase(first_channel);
  view.removed_channels.insert(first_channel);
  simulation.run_for(2s);
  EXPECT_EQ(recording.final_error, ErrorCode::cursor_expired);
}

TEST_P(ViewerSessionTest, ViewerIsNotMovedToTheNextShowIfTheEndIsUnreachable) {
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  channel.leader = NodeId::none;
  channel.is_ended = true;
  add_channel(ChannelId{20});
  simulation.run_for(5s);
  EXPECT_THAT(recording.accepted_cursors, ElementsAre(Cursor{first_channel, 0}));
}

TEST_P(ViewerSessionTest, HeldBundlesDoNotCountTowardsTheCacheLimit) {
  // 80 MB wait for their release.
  channel.hold_time = 8000 * bundle_interval;
  const Recording& first = add_viewer();
  ASSERT_TRUE(simulation.run_until([&] { return first.arrival_times.size() > 45; }, channel.hold_time + 5s));
  const Recording& second = add_viewer();
  simulation.run_for(100ms);
  EXPECT_THAT(second.accepted_cursors, ElementsAre(Cursor{first_channel, 30}));
}

TEST_F(NativeSessionTest, OnlyPinnedViewersKeepWaitingForABroadcastWhoseNameIsTaken) {
  const Recording& live = add_viewer();
  const Recording& pinned = add_viewer({.cursor = Cursor{first_channel, 0}, .pin_incarnation = true});
  simulation.run_for(1s);
  channel.leader = NodeId::none;
  simulation.run_for(6s);
  EXPECT_FALSE(live.is_finished);
  add_channel(ChannelId{20});
  simulation.run_for(200ms);
  EXPECT_EQ(live.final_error, ErrorCode::cursor_expired);
  elect_leader(channel, 2);
  channel.is_ended = true;
  simulation.run_for(1s);
  EXPECT_TRUE(pinned.is_finished);
  EXPECT_THAT(pinned.accepted_cursors, ElementsAre(Cursor{first_channel, 0}));
  EXPECT_EQ(pinned.arrival_times.size(), channel.released_ends[0]);
}

TEST_P(ViewerSessionTest, SlowViewerIsToldSoAndDelaysNoOther) {
  Recording& slow = add_viewer();
  const Recording& fast = add_viewer();
  simulation.run_for(1s);
  slow.viewer->set_reading_paused(true);
  ASSERT_TRUE(simulation.run_until([&] { return edge.get_metric("/counters/slow_viewer_count") == 1; }, 12s));
  slow.viewer->set_reading_paused(false);
  simulation.run_for(2s);
  EXPECT_THAT(slow.interruptions, ElementsAre(ErrorCode::too_slow));
  expect_live(slow);
  EXPECT_LT(fast.get_longest_gap(), 50ms);
}

TEST_P(ViewerSessionTest, CutOffEdgeSendsItsViewersElsewhere) {
  const EdgeNode& other_edge = add_edge();
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  for (SimulatedRuntime* host : merger_hosts) simulation.get_network().partition(*edge.host, *host);
  simulation.run_for(2s);
  EXPECT_EQ(recording.address, other_edge.address);
  EXPECT_LT(recording.get_longest_gap(), 600ms);
  expect_live(recording);
}

TEST_P(ViewerSessionTest, DelayHidesAnOutageOfAllEdges) {
  add_edge();
  channel.hold_time = 5s;
  const Recording& recording = add_viewer();
  simulation.run_for(6s);
  for (const EdgeNode& node : edges) {
    for (SimulatedRuntime* host : merger_hosts) simulation.get_network().partition(*node.host, *host);
  }
  simulation.run_for(4s);
  EXPECT_THAT(recording.interruptions, IsEmpty());
  EXPECT_GE(recording.arrival_times.size(), 5s / bundle_interval - 2);
  EXPECT_LT(recording.get_longest_gap(), 50ms);
}

TEST_P(ViewerSessionTest, EdgeWithoutACoordinatorAsksAnotherAboutAnUnknownOrEndedChannel) {
  const EdgeNode& other_edge = add_edge();
  simulation.run_for(1s);
  channel.is_ended = true;
  view.channels.at(first_channel).state = ChannelState::ended;
  view.is_coordinator_reachable = false;
  const Recording& ended = add_viewer({.addresses = {edge.address}});
  const Recording& unknown = add_viewer({.addresses = {edge.address}, .channel = "missing"});
  simulation.run_for(2s);
  EXPECT_EQ(ended.address, other_edge.address);
  EXPECT_TRUE(ended.is_finished);
  EXPECT_EQ(unknown.final_error, ErrorCode::unknown_channel);
  EXPECT_EQ(other_edge.get_metric("/counters/refused_viewer_count"), 1);
}

TEST_P(ViewerSessionTest, EdgeWithoutACoordinatorAsksAnotherAboutAStoppedChannel) {
  const EdgeNode& other_edge = add_edge();
  simulation.run_for(1s);
  view.blocks.insert({BlockKind::channel, "news"});
  view.is_coordinator_reachable = false;
  const Recording& recording = add_viewer({.addresses = {edge.address}});
  simulation.run_for(2s);
  EXPECT_EQ(recording.final_error, ErrorCode::channel_ended);
  EXPECT_TRUE(recording.arrival_times.empty());
  EXPECT_EQ(other_edge.get_metric("/counters/refused_viewer_count"), 1);
}

TEST_P(ViewerSessionTest, CutOffEdgeWithAStaleViewReleasesItsViewers) {
  const EdgeNode& other_edge = add_edge();
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  const NodeId other_id = other_edge.directory->get_self_id();
  view.nodes[other_id].state = NodeState::down;
  view.notify_node_change(other_id);
  view.is_coordinator_reachable = false;
  for (SimulatedRuntime* host : merger_hosts) simulation.get_network().partition(*edge.host, *host);
  simulation.run_for(2s);
  EXPECT_EQ(recording.address, other_edge.address);
  EXPECT_LT(recording.get_longest_gap(), 600ms);
}

TEST_P(ViewerSessionTest, EdgeWithoutACoordinatorAdvisesToHedgeWhileItsLeaderIsIdle) {
  const Recording& recording = add_viewer();
  add_edge();
  simulation.run_for(1s);
  channel.is_stalled = {true, true};
  simulation.run_for(2s);
  EXPECT_EQ(edge.get_metric("/counters/switch_advice_count"), 0);
  view.is_coordinator_reachable = false;
  simulation.run_for(200ms);
  EXPECT_EQ(edge.get_metric("/counters/switch_advice_count"), 1);
  simulation.run_for(5s);
  channel.is_stalled = {};
  simulation.run_for(1s);
  expect_live(recording);
  EXPECT_THAT(recording.interruptions, IsEmpty());
}

TEST_F(NativeSessionTest, EdgeInAMinorityZoneRedirectsAViewerThatCannotHedge) {
  const EdgeNode& other_edge = add_edge();
  for (const auto& [has_coordinator, max_gap] : {std::pair(true, 1700ms), std::pair(false, 1200ms)}) {
    const std::unique_ptr<Connection> connection = viewer_host.connect(edge.address);
    std::optional<Error> error;
    connection->set_handlers({.on_frame =
                                  [&](const Frame& frame) {
                                    dispatch_frame<Error>(frame, [&](const Error& item) { error = item; });
                                  },
                              .on_close = [](const std::string&) {}});
    connection->send(WatchRequest{.channel = "news", .language = "es"});
    simulation.run_for(1s);
    ASSERT_FALSE(error);
    view.is_coordinator_reachable = has_coordinator;
    for (const size_t index : {0, 1}) simulation.get_network().partition(*edge.host, *merger_hosts[index]);
    simulation.run_for(max_gap);
    ASSERT_TRUE(error) << "has_coordinator=" << has_coordinator;
    EXPECT_EQ(error->redirect, other_edge.address);
    simulation.get_network().heal_partitions();
    simulation.run_for(10s);
  }
}

TEST_F(NativeSessionTest, ViewerThatCannotHedgeIsRedirectedIfAnotherEdgeIsDownWithTheMajority) {
  const NodeId other_id = add_edge().directory->get_self_id();
  add_viewer({.addresses = {edge.address}});
  simulation.run_for(1s);
  for (const size_t index : {0, 1}) simulation.get_network().partition(*edge.host, *merger_hosts[index]);
  for (const NodeId id : {NodeId{1}, NodeId{2}, other_id}) {
    view.nodes[id].state = NodeState::down;
    view.notify_node_change(id);
  }
  simulation.run_for(5s);
  const Duration start_time = simulation.get_time();
  EXPECT_EQ(receive_error(WatchRequest{.channel = "news"}).value().code, ErrorCode::unavailable);
  EXPECT_LT(simulation.get_time() - start_time, 200ms);
}

TEST_P(ViewerSessionTest, ResumingViewersDoNotWaitForTheJoinPointOfANewFeed) {
  const EdgeNode& other_edge = add_edge();
  const Recording& spanish = add_viewer();
  const Recording& french = add_viewer({.language = "fr"});
  simulation.run_for(55 * bundle_interval);
  channel.disk_read_time = 3s;
  edge.crash();
  simulation.run_for(1s);
  EXPECT_EQ(other_edge.get_metric("/gauges/replay_feed_count"), 1);
  simulation.run_for(4s);
  for (const Recording* recording : {&spanish, &french}) EXPECT_LT(recording->get_longest_gap(), 300ms);
  expect_live(spanish);
  expect_live(french, 1);
  EXPECT_EQ(count_merger_subscriptions(), 1);
}

/// The first edge's viewers leave during an outage of that edge, and a new one arrives after it.
class StaleFeedTest : public ViewerSessionTest {
 protected:
  StaleFeedTest() {
    add_edge();
    add_viewer();
    simulation.run_for(900ms);
    add_viewer({.cursor = Cursor{first_channel, 0}});
    simulation.run_for(100ms);
    channel.disk_read_time = 2s;
  }

  void expect_live_join() {
    const BundleIndex released_end = channel.released_ends[0];
    const Recording& recording = add_viewer({.addresses = {edge.address}});
    simulation.run_for(3s);
    ASSERT_EQ(recording.accepted_cursors.size(), 1);
    EXPECT_GT(recording.accepted_cursors[0].next_bundle + ScriptedChannel::join_interval, released_end);
    EXPECT_LT(recording.get_longest_gap(), 100ms);
    expect_live(recording);
  }
};

TEST_P(StaleFeedTest, NewViewerJoinsLiveAfterAPause) {
  edge.host->pause();
  simulation.run_for(9s);
  simulation.get_network().reset_connections(*edge.host);
  edge.host->resume();
  expect_live_join();
}

TEST_P(StaleFeedTest, NewViewerJoinsLiveAfterAPartition) {
  for (SimulatedRuntime* host : merger_hosts) simulation.get_network().partition(*edge.host, *host);
  simulation.run_for(4s);
  simulation.get_network().heal_partitions();
  simulation.get_network().reset_connections(*edge.host);
  simulation.run_for(200ms);
  expect_live_join();
}

TEST_P(ViewerSessionTest, FeedSurvivesAnOutageOfAllEdges) {
  add_edge();
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  for (const EdgeNode& node : edges) {
    for (SimulatedRuntime* host : merger_hosts) simulation.get_network().partition(*node.host, *host);
  }
  simulation.run_for(4s);
  simulation.get_network().heal_partitions();
  simulation.run_for(2s);
  expect_live(recording);
  EXPECT_EQ(edge.get_metric("/counters/subscription_count"), 1);
}

TEST_P(ViewerSessionTest, EdgeThatCannotReachOnlyTheLeaderSendsItsViewersElsewhere) {
  const EdgeNode& other_edge = add_edge();
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  simulation.get_network().partition(*edge.host, *merger_hosts[0]);
  simulation.run_for(3s);
  EXPECT_EQ(recording.address, other_edge.address);
  expect_live(recording);
}

TEST_P(ViewerSessionTest, EdgeThatHasNeverHeardTheLeaderSendsItsViewersElsewhere) {
  const EdgeNode& other_edge = add_edge();
  simulation.get_network().partition(*edge.host, *merger_hosts[0]);
  const Recording& recording = add_viewer();
  simulation.run_for(3s);
  ASSERT_EQ(recording.address, other_edge.address);
  expect_live(recording);
}

TEST_P(ViewerSessionTest, EdgeThatCannotHearANewLeaderSendsItsViewersElsewhere) {
  const EdgeNode& other_edge = add_edge();
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  simulation.get_network().partition(*edge.host, *merger_hosts[1]);
  simulation.run_for(1s);
  elect_leader(channel, 1);
  simulation.run_for(3s);
  ASSERT_EQ(recording.address, other_edge.address);
  expect_live(recording);
}

TEST_P(ViewerSessionTest, EdgeThatReachesOnlyOneFollowerSendsItsViewersElsewhere) {
  const EdgeNode& other_edge = add_edge();
  for (const size_t index : {0, 1}) simulation.get_network().partition(*edge.host, *merger_hosts[index]);
  const Recording& recording = add_viewer();
  simulation.run_for(7s);
  ASSERT_EQ(recording.address, other_edge.address);
  expect_live(recording);
}

TEST_P(ViewerSessionTest, ViewersWaitWhileTheChannelHasNoLeader) {
  add_edge();
  const Recording& recording = add_viewer();
  simulation.run_for(1s);
  merger_hosts[0]->pause();
  merger_hosts[1]->pause();
  simulation.run_for(4s);
  merger_hosts[1]->resume();
  elect_leader(channel, 2);
  simulation.run_for(1s);
  EXPECT_THAT(recording.interruptions, IsEmpty());
  expect_live(recording);
}

TEST_P(ViewerSessionTest, FullEdgeRedirectsAndAFullClusterRefuses) {
  edge.crash();
  view.nodes.erase(NodeId{101});
  const std::string first_address = add_edge({.max_viewer_count = 1}).address;
  const std::string second_address = add_edge({.max_viewer_count = 1}).address;
  for (int count = 0; count < 3; ++count) {
    add_viewer({.addresses = {first_address}});
    simulation.run_for(300ms);
  }
  EXPECT_EQ(recordings[0].address, first_address);
  EXPECT_EQ(recordings[1].address, second_address);
  EXPECT_THAT(recordings[2].accepted_cursors, IsEmpty());
  EXPECT_THAT(recordings[2].interruptions, Contains(ErrorCode::capacity_exhausted));
  recordings[0].viewer.reset();
  simulation.run_for(4s);
  expect_live(recordings[2]);
}

TEST_P(ViewerSessionTest, DrainMovesViewersGraduallyWithoutAGap) {
  const EdgeNode& other_edge = add_edge();
  for (int count = 0; count < 100; ++count) add_viewer();
  simulation.run_for(1s);
  bool is_drained = false;
  edge.edge->start_drain([&] { is_drained = true; });
  simulation.run_for(100ms);
  EXPECT_THAT(edge.get_metric("/item_count"), testing::AllOf(testing::Gt(20), testing::Lt(80)));
  ASSERT_TRUE(simulation.run_until([&] { return is_drained; }, 3s));
  edge.crash();
  simulation.run_for(1s);
  for (const Recording& recording : recordings) {
    EXPECT_EQ(recording.address, other_edge.address);
    EXPECT_LT(recording.get_longest_gap(), 70ms);
    expect_live(recording);
  }
}

TEST_P(ViewerSessionTest, UnusedFeedIsUnsubscribed) {
  Recording& recording = add_viewer();
  simulation.run_for(1s);
  recording.viewer.reset();
  simulation.run_for(6s);
  EXPECT_EQ(count_merger_subscriptions(), 0);
  EXPECT_EQ(edge.get_metric("/gauges/live_feed_count"), 0);
}

INSTANTIATE_TEST_SUITE_P(, StaleFeedTest, ProtocolFixture::list_protocols(), ProtocolFixture::get_name);
INSTANTIATE_TEST_SUITE_P(, ViewerSessionTest, ProtocolFixture::list_protocols(), ProtocolFixture::get_name);

}  // namespace
}  // namespace tracksplit

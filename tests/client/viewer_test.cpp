#include "client/viewer.h"

#include <gmock/gmock.h>

#include "simulation/simulation.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Records requests and answers each with `on_request`.
struct ScriptedEdge {
  ScriptedEdge(Simulation& simulation, const std::string& name)
      : host(simulation.add_host(name)),
        listener(host.listen(name + ":1", [this](auto accepted) { accept_connection(std::move(accepted)); })),
        heartbeat_timer(host, max_edge_silence, [this] {
          if (connection != nullptr && sends_heartbeats) connection->send(Heartbeat{});
        }) {}

  void accept_connection(std::unique_ptr<Connection> accepted) {
    connection = std::move(accepted);
    connection->set_handlers({.on_frame =
                                  [this](const Frame& frame) {
                                    if (frame.type == Heartbeat::type) return;
                                    requests.push_back(decode<WatchRequest>(frame.body));
                                    on_request(requests.back());
                                  },
                              .on_close = [this](const std::string&) { connection.reset(); }});
  }
  void send_bundles(const WatchRequest& request) {
    const Cursor cursor = request.cursor.value_or(Cursor{ChannelId{5}, 10});
    connection->send(WatchAccepted{cursor});
    for (const BundleIndex offset : {0, 1}) connection->send(Bundle{.index = cursor.next_bundle + offset});
  }
  void refuse_with(const Error& error) {
    on_request = [this, error](const WatchRequest&) { connection->send(error); };
  }

  SimulatedRuntime& host;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> connection;
  bool sends_heartbeats = true;
  PeriodicTimer heartbeat_timer;
  std::vector<WatchRequest> requests;
  std::function<void(const WatchRequest&)> on_request = [this](const auto& request) {
    send_bundles(request);
  };
};

class ViewerTest : public testing::Test {
 protected:
  void start_viewer(ViewerOptions options = {.addresses = {"first:1", "second:1"}}, Duration duration = 3s) {
    viewer.emplace(host, std::move(options),
                   Viewer::Handlers{
                       .on_bundle = [this](const Bundle& bundle) { indexes.push_back(bundle.index); },
                       .on_interrupted = [this](const Error& cause) { causes.push_back(cause.message); },
                       .on_finished =
                           [this](std::optional<Error> error) {
                             final_error = std::move(error);
                             viewer.reset();
                           },
                       .on_suspension = [this](const auto& message) { reasons.push_back(message.reason); }});
    simulation.run_for(duration);
  }

  /// Sends `frame_count` frames of 30 ms from the first edge, one per `interval`, and no heartbeats.
  void send_frames(int frame_count, Duration interval) {
    first.sends_heartbeats = false;
    for (int count = 0; count < frame_count; ++count, ++next_index) {
      ASSERT_NE(first.connection, nullptr);
      Bundle bundle{.index = next_index};
      bundle.video.frames.emplace_back().unit.timestamp = SourceTime(30ms * next_index);
      first.connection->send(bundle);
      simulation.run_for(interval);
    }
  }

  BundleIndex next_index = 12;
  std::vector<std::string> reasons;
  Simulation simulation;
  SimulatedRuntime& host = simulation.add_host("viewer");
  ScriptedEdge first{simulation, "first"};
  ScriptedEdge second{simulation, "second"};
  std::optional<Viewer> viewer;
  std::vector<BundleIndex> indexes;
  std::vector<std::string> causes;
  std::optional<Error> final_error;
};

TEST_F(ViewerTest, ResumesAtCursorOnNextAddressAtOnce) {
  start_viewer();
  first.connection.reset();
  simulation.run_for(5ms);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
  second.connection->send(WatchEnded{});
  simulation.run_for(5ms);
  EXPECT_FALSE(viewer);
  EXPECT_FALSE(final_error);
}

TEST_F(ViewerTest, LeavesSilentEdgeAndDeclinesRedirectBackToIt) {
  start_viewer();
  second.on_request = [&](const WatchRequest& request) {
    if (request.redirect_count == 255) return second.send_bundles(request);
    second.connection->send(Error{.code = ErrorCode::unavailable, .redirect = "first:1"});
  };
  first.host.pause();
  simulation.run_for(30ms);
  EXPECT_TRUE(second.requests.empty());
  simulation.run_for(110ms);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
}

TEST_F(ViewerTest, ReportsTheFailureOfItsEdgeToTheNextOne) {
  start_viewer();
  first.connection.reset();
  simulation.run_for(5ms);
  ASSERT_EQ(second.requests.size(), 1);
  EXPECT_EQ(second.requests[0].redirect_count, redirect_counts::after_failure);
}

TEST_F(ViewerTest, HedgesAnUnansweredRequest) {
  ScriptedEdge third{simulation, "third"};
  start_viewer();
  second.host.pause();
  first.connection.reset();
  simulation.run_for(5ms);
  viewer->set_addresses({"first:1", "second:1", "third:1"});
  simulation.run_for(185ms);
  EXPECT_TRUE(third.requests.empty());
  simulation.run_for(50ms);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
  second.host.resume();
  simulation.run_for(1s);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
  EXPECT_EQ(second.connection, nullptr);
}

TEST_F(ViewerTest, KeepsAnEarlierAttemptThatAnswersFirst) {
  ScriptedEdge third{simulation, "third"};
  start_viewer({.addresses = {"first:1", "second:1", "third:1"}});
  second.host.pause();
  third.host.pause();
  first.host.pause();
  simulation.run_for(390ms);
  second.host.resume();
  simulation.run_for(5ms);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
  EXPECT_EQ(second.requests.size(), 1);
}

TEST_F(ViewerTest, RedirectOfOneSlowAttemptDoesNotCloseTheOther) {
  ScriptedEdge third{simulation, "third"};
  third.host.pause();
  for (const auto& [redirecting, serving] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    redirecting->refuse_with({.code = ErrorCode::unavailable, .redirect = "third:1"});
    serving->on_request = std::bind_front(&ScriptedEdge::send_bundles, serving);
    first.sends_heartbeats = second.sends_heartbeats = false;
    first.host.pause();
    second.host.pause();
    indexes.clear();
    start_viewer({.addresses = {"first:1", "second:1"}}, 250ms);
    redirecting->host.resume();
    simulation.run_for(20ms);
    serving->host.resume();
    simulation.run_for(5ms);
    EXPECT_THAT(indexes, ElementsAre(10, 11));
    viewer.reset();
    simulation.run_for(5ms);
  }
}

TEST_F(ViewerTest, OnlyTheFirstHedgeAcceptsRedirects) {
  ScriptedEdge third{simulation, "third"};
  for (ScriptedEdge* edge : {&first, &second, &third}) {
    edge->sends_heartbeats = false;
    edge->on_request = [](const WatchRequest&) {};
  }
  start_viewer({.addresses = {"first:1", "second:1", "third:1"}}, 550ms);
  EXPECT_THAT((std::array{second.requests.at(0).redirect_count, third.requests.at(0).redirect_count}),
              testing::UnorderedElementsAre(0, redirect_counts::declined));
}

TEST_F(ViewerTest, RedirectsDoNotUseUpTheHedgesOfARound) {
  start_viewer({.addresses = {"first:1", "second:1"}});
  ScriptedEdge third{simulation, "third"};
  ScriptedEdge fourth{simulation, "fourth"};
  ScriptedEdge fifth{simulation, "fifth"};
  ScriptedEdge sixth{simulation, "sixth"};
  second.on_request = [&](const WatchRequest&) {
    second.connection->send(Error{.code = ErrorCode::unavailable, .redirect = "third:1"});
    viewer->set_addresses({"first:1", "sixth:1"});
  };
  third.refuse_with({.code = ErrorCode::unavailable, .redirect = "fourth:1"});
  fourth.refuse_with({.code = ErrorCode::unavailable, .redirect = "fifth:1"});
  fifth.refuse_with({.code = ErrorCode::unavailable});
  first.host.pause();
  simulation.run_for(200ms);
  EXPECT_EQ(fifth.requests.size(), 1);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
}

TEST_F(ViewerTest, HeartbeatsAloneCauseNoHedge) {
  start_viewer();
  simulation.run_for(1min);
  EXPECT_TRUE(second.requests.empty());
}

TEST_F(ViewerTest, CancelsItsHedgeWhenTheEdgeAnswersAndLearnsItsLateness) {
  start_viewer();
  second.on_request = [](const WatchRequest&) {};
  for (int count = 0; count < 20; ++count) {
    first.host.pause();
    simulation.run_for(160ms);
    first.host.resume();
    simulation.run_for(410ms);
    EXPECT_EQ(second.connection, nullptr);
  }
  EXPECT_EQ(second.requests.size(), 2);
  EXPECT_EQ(first.requests.size(), 1);
  EXPECT_TRUE(causes.empty());
}

TEST_F(ViewerTest, LearnsTheSilencesOfALinkThatLosesRetransmissions) {
  start_viewer();
  second.on_request = [](const WatchRequest&) {};
  size_t request_count = 0;
  for (int count = 0; count < 20; ++count) {
    if (count == 2) request_count = second.requests.size();
    first.host.pause();
    simulation.run_for(600ms);
    first.host.resume();
    simulation.run_for(410ms);
  }
  EXPECT_EQ(second.requests.size(), request_count);
}

TEST_F(ViewerTest, DoesNotHedgeOnAFullLinkUntilItHasCaughtUp) {
  start_viewer();
  for (int count = 0; count < 5; ++count) {
    send_frames(20, 75ms);
    send_frames(1, 1s);
  }
  EXPECT_TRUE(second.requests.empty());
  EXPECT_TRUE(causes.empty());
  send_frames(400, 1ms);
  simulation.run_for(130ms);
  EXPECT_EQ(second.requests.size(), 1);
}

TEST_F(ViewerTest, HedgesOnceWhenItsLinkBecomesFull) {
  start_viewer();
  second.on_request = [](const WatchRequest&) {};
  send_frames(10, 30ms);
  send_frames(1, 150ms);
  send_frames(5, 900ms);
  EXPECT_EQ(second.requests.size(), 1);
  EXPECT_TRUE(causes.empty());
}

TEST_F(ViewerTest, DoesNotHedgeAtALossWithinASlowMessage) {
  start_viewer();
  first.sends_heartbeats = false;
  ByteQueue output;
  write_frame(output, Bundle{.index = next_index});
  const Bytes message = output.take_all();
  for (size_t offset = 0; offset < message.size(); ++offset) {
    simulation.run_for(offset == message.size() - 1 ? 900ms : 10ms);
    ASSERT_TRUE(second.requests.empty());
    first.connection->send_encoded(message.slice(offset, 1));
  }
  simulation.run_for(130ms);
  EXPECT_EQ(second.requests.size(), 1);
}

TEST_F(ViewerTest, DoesNotHedgeAHandshakeOnAFullLink) {
  start_viewer();
  send_frames(40, 75ms);
  second.host.pause();
  first.connection->send(Error{.code = ErrorCode::too_slow});
  simulation.run_for(1100ms);
  second.host.resume();
  simulation.run_for(5ms);
  EXPECT_EQ(first.requests.size(), 1);
  EXPECT_EQ(indexes.back(), next_index + 1);
}

TEST_F(ViewerTest, ResumesWithoutVideoAtACursorThatTheEdgeHasChosen) {
  first.on_request = [&](const WatchRequest&) { first.connection->send(WatchAccepted{{ChannelId{5}, 10}}); };
  start_viewer({.addresses = {"first:1", "second:1"}, .is_adaptive = true});
  first.connection.reset();
  simulation.run_for(3s);
  EXPECT_EQ(second.requests.at(0).rendition, audio_only_rendition);
  second.connection->send(BundlesSkipped{12, 50});
  simulation.run_for(5ms);
  second.connection.reset();
  simulation.run_for(1s);
  EXPECT_EQ(first.requests.at(1).cursor, (Cursor{ChannelId{5}, 50}));
  EXPECT_EQ(first.requests.at(1).rendition, audio_only_rendition);
}

TEST_F(ViewerTest, EndsASuspensionThatTheNextEdgeDoesNotRepeat) {
  start_viewer();
  first.connection->send(ChannelSuspension{"overload"});
  first.connection.reset();
  simulation.run_for(1s);
  EXPECT_EQ(reasons, (std::vector<std::string>{"overload", ""}));
}

TEST_F(ViewerTest, HedgesAtOnceAfterAPauseOfTheSource) {
  start_viewer();
  send_frames(10, 30ms);
  first.sends_heartbeats = true;
  first.connection->send(Heartbeat{});
  simulation.run_for(3s);
  send_frames(1, 130ms);
  EXPECT_EQ(second.requests.size(), 1);
}

TEST_F(ViewerTest, SwitchesWithoutAnInterruptionOrADuplicate) {
  start_viewer({.addresses = {"first:1"}});
  first.connection->send(SwitchServer{"second:1"});
  first.connection->send(Bundle{.index = 12});
  simulation.run_for(5ms);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
  EXPECT_EQ(first.connection, nullptr);
  EXPECT_TRUE(causes.empty());
}

TEST_F(ViewerTest, RepeatsTheRequestOfAHedgeThatIsSplicedBehindIt) {
  start_viewer();
  second.on_request = [](const WatchRequest&) {};
  first.connection->send(SwitchServer{"second:1"});
  simulation.run_for(10ms);
  ASSERT_EQ(second.requests.size(), 1);
  send_frames(2, 1ms);
  first.on_request = [](const WatchRequest&) {};
  second.connection->send(WatchAccepted{{ChannelId{6}, 12}});
  second.connection->send(Bundle{.index = 12});
  simulation.run_for(50ms);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
  EXPECT_EQ(first.requests.back().cursor, (Cursor{ChannelId{5}, 14}));
  EXPECT_EQ(first.requests.back().last_timestamps.frame, SourceTime(13 * 30ms));
}

TEST_F(ViewerTest, StaysIfNoOtherEdgeAccepts) {
  start_viewer();
  second.refuse_with({.code = ErrorCode::capacity_exhausted});
  first.connection->send(SwitchServer{});
  simulation.run_for(1s);
  first.connection->send(Bundle{.index = 12});
  simulation.run_for(5ms);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12));
  EXPECT_EQ(second.requests.size(), 1);
}

TEST_F(ViewerTest, OwnPauseIsNoTimeout) {
  start_viewer();
  viewer->set_reading_paused(true);
  simulation.run_for(2s);
  viewer->set_reading_paused(false);
  simulation.run_for(1s);
  host.pause();
  first.host.pause();
  simulation.run_for(2s);
  host.resume();
  simulation.run_for(100ms);
  first.host.resume();
  simulation.run_for(1s);
  EXPECT_TRUE(causes.empty());
}

TEST_F(ViewerTest, FollowsRedirectToUnlistedAddress) {
  first.refuse_with({.code = ErrorCode::unavailable, .redirect = "second:1"});
  start_viewer({.addresses = {"first:1"}});
  ASSERT_EQ(second.requests.size(), 1);
  EXPECT_EQ(second.requests[0].redirect_count, 1);
  EXPECT_THAT(indexes, ElementsAre(10, 11));
}

TEST_F(ViewerTest, RedirectLoopBacksOff) {
  first.refuse_with({.code = ErrorCode::unavailable, .redirect = "second:1"});
  second.refuse_with({.code = ErrorCode::unavailable, .redirect = "first:1"});
  start_viewer();
  EXPECT_GT(first.requests.size(), 4);
  EXPECT_LT(first.requests.size() + second.requests.size(), 25);
}

TEST_F(ViewerTest, WaitsForRetryAfterOnceEveryAddressRefused) {
  for (auto* edge : {&first, &second})
    edge->refuse_with({.code = ErrorCode::capacity_exhausted, .retry_after = 4s});
  start_viewer();
  EXPECT_EQ(first.requests.size(), 1);
  EXPECT_EQ(second.requests.size(), 1);
  simulation.run_for(2100ms);
  EXPECT_EQ(first.requests.size(), 2);
}

TEST_F(ViewerTest, UnknownChannelIsFinalUnlessWaiting) {
  first.refuse_with({.code = ErrorCode::unknown_channel});
  start_viewer();
  ASSERT_TRUE(final_error);
  EXPECT_EQ(final_error->code, ErrorCode::unknown_channel);
  start_viewer({.addresses = {"first:1", "second:1"}, .wait_for_channel = true});
  EXPECT_THAT(indexes, ElementsAre(10, 11));
}

TEST_F(ViewerTest, NeverDeliversBundleOutOfOrder) {
  start_viewer();
  first.connection->send(Bundle{.index = 11});
  simulation.run_for(5ms);
  EXPECT_THAT(causes, ElementsAre(HasSubstr("index=11, expected 12")));
  EXPECT_THAT(indexes, ElementsAre(10, 11, 12, 13));
}

TEST_F(ViewerTest, NeverStartsAfterItsCursor) {
  first.on_request = [this](const WatchRequest&) { first.send_bundles({}); };
  start_viewer({.addresses = {"first:1", "second:1"}, .cursor = Cursor{ChannelId{5}, 3}});
  EXPECT_THAT(causes, ElementsAre(HasSubstr("bundle=10, expected incarnation=5 bundle=3")));
  EXPECT_THAT(indexes, ElementsAre(3, 4));
}

TEST_F(ViewerTest, FollowsNewerIncarnationButNotOlder) {
  start_viewer();
  first.connection->send(WatchAccepted{{ChannelId{6}, 0}});
  first.connection->send(Bundle{.index = 0});
  first.connection->send(WatchAccepted{{ChannelId{5}, 12}});
  simulation.run_for(5ms);
  EXPECT_THAT(indexes, ElementsAre(10, 11, 0, 1, 2));
  EXPECT_EQ(viewer->get_cursor(), (Cursor{ChannelId{6}, 3}));
}

}  // namespace
}  // namespace tracksplit

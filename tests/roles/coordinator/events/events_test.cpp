#include <gmock/gmock.h>

#include "app/admin/cluster_client.h"
#include "known_issues/expected_failure.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

using namespace event_types;
using testing::IsEmpty;
using testing::SizeIs;

class EventsTest : public ControlPlaneTest {
 protected:
  /// Reads the store. An empty `type` selects all.
  std::vector<ClusterEvent> list_events(const std::string& type = "") const {
    std::vector<StoreWrite> entries;
    entries.reserve(store_state_.entries.size());
    for (const auto& [key, value] : store_state_.entries) entries.push_back({key, value});
    std::vector<ClusterEvent> events;
    std::ranges::copy_if(EventLog(entries).get_events(), std::back_inserter(events),
                         [&](const ClusterEvent& event) { return type.empty() || event.type == type; });
    return events;
  }

  void replace_leader() {
    TestCoordinator& leader = get_leader();
    kill_coordinator(leader);
    simulation_.run_for(6s);
    start_coordinator(leader);
  }
};

TEST_F(EventsTest, EachChangeIsAnnouncedOnceAcrossFailovers) {
  constexpr size_t channel_count = ChannelMonitor::max_write_count + 10;
  start_cluster(12);
  ASSERT_THAT(open_channels(channel_count, StartRetry::enabled), IsEmpty());
  output_activity_.fallback_reason = FallbackReason::no_processor;
  simulation_.run_for(2s);
  replace_leader();
  EXPECT_THAT(list_events(channel_recovered), IsEmpty());
  const nlohmann::json status = get_status("!");
  EXPECT_EQ(status["gauges"]["fallback_channel_count"], channel_count);
  EXPECT_THAT(status["channels_by_problem"]["fallback"], SizeIs(channel_count));

  output_activity_.fallback_reason = FallbackReason::none;
  replace_leader();
  edit_report_ = [](ChannelReport& report) { report.is_ended = true; };
  refresh_reports();
  replace_leader();
  for (const char* type : {channel_started, channel_fell_back, channel_recovered, channel_ended})
    EXPECT_EQ(list_events(type).size(), channel_count) << type;
  EXPECT_THAT(list_events(channel_degraded), IsEmpty());
  EXPECT_THAT(store_state_.entries,
              testing::Not(testing::Contains(testing::Key(testing::StartsWith("incident/")))));
}

TEST_F(EventsTest, ProblemThatBeginsAndEndsDuringAFailoverIsAnnounced) {
  start_cluster(3);
  start_channel("news");
  simulation_.run_for(1s);
  // The other coordinators take over only after the fallback.
  const TestCoordinator& leader = get_leader();
  for (TestCoordinator& coordinator : coordinators_) coordinator.host.pause();
  output_activity_.fallback_reason = FallbackReason::no_processor;
  simulation_.run_for(1s);
  output_activity_.fallback_reason = FallbackReason::none;
  simulation_.run_for(1s);
  for (TestCoordinator& coordinator : coordinators_) {
    if (&coordinator != &leader) coordinator.host.resume();
  }
  simulation_.run_for(9s);
  ASSERT_THAT(list_events(channel_started), SizeIs(1));
  EXPECT_KNOWN_ISSUE(list_events(channel_fell_back).empty() && list_events(channel_recovered).empty())
      << "the fallback has no event";
  EXPECT_THAT(list_events(channel_fell_back), SizeIs(1));
  EXPECT_THAT(list_events(channel_recovered), SizeIs(1));
}

TEST_F(EventsTest, LesserProblemIsAnnouncedOnlyIfItOutlastsTheRecovery) {
  start_cluster(3);
  start_channel("news");
  for (const Duration lag_duration : {1s, 4s}) {
    output_activity_.output_age.reset();
    simulation_.run_for(4s);
    output_activity_.output_age = 0us;
    output_activity_.excess_lag = 4s;
    simulation_.run_for(lag_duration);
    output_activity_.excess_lag = 0s;
    simulation_.run_for(4s);
  }
  std::vector<std::string> reasons;
  for (const ClusterEvent& event : list_events(channel_degraded)) reasons.push_back(event.reason);
  EXPECT_THAT(reasons, testing::ElementsAre("stalled", "stalled", "lagging"));
  EXPECT_THAT(list_events(channel_recovered), SizeIs(2));
}

TEST_F(EventsTest, AChannelWithoutAnEdgeIsNotHealthy) {
  start_cluster(3);
  start_channel("news");
  kill_node(*edge_);
  simulation_.run_for(4s);
  EXPECT_EQ(get_status("!")["gauges"]["no_edge_channel_count"], 1);
  start_node(*edge_);
  simulation_.run_for(4s);
  EXPECT_THAT(list_events(channel_degraded), SizeIs(1));
  EXPECT_THAT(list_events(channel_recovered), SizeIs(1));
}

TEST_F(EventsTest, ALostReplicaIsAnnounced) {
  start_cluster(3);
  const ChannelId channel = start_channel("news");
  simulation_.run_for(1s);
  const auto leader = get_status("news")["channels"][0]["leader"].get<std::string>();
  kill_node(*mergers_[mergers_[0]->entry.name == leader ? 1 : 0]);
  simulation_.run_for(30s);
  ASSERT_EQ(get_status("news")["channels"][0]["condition"], "under_replicated");
  const std::vector<ClusterEvent> events = list_events(channel_degraded);
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events.front().incarnation, channel);
  EXPECT_EQ(events.front().reason, "under_replicated");
}

TEST_F(EventsTest, ALostReplicaHidesNoLaterProblem) {
  start_cluster(3);
  start_channel("news");
  simulation_.run_for(1s);
  const auto leader = get_status("news")["channels"][0]["leader"].get<std::string>();
  TestNode& follower = *mergers_[mergers_[0]->entry.name == leader ? 1 : 0];
  kill_node(follower);
  simulation_.run_for(20s);
  for (int index = 0; index < 2; ++index) {
    output_activity_.excess_lag = 4s;
    simulation_.run_for(4s);
    output_activity_.excess_lag = 0s;
    simulation_.run_for(4s);
  }
  replace_leader();
  simulation_.run_for(20s);
  std::vector<std::string> reasons;
  for (const ClusterEvent& event : list_events(channel_degraded)) reasons.push_back(event.reason);
  EXPECT_THAT(reasons, testing::ElementsAre("under_replicated", "lagging", "under_replicated", "lagging",
                                            "under_replicated"));
  EXPECT_THAT(list_events(channel_recovered), IsEmpty());
  start_node(follower);
  simulation_.run_for(5s);
  EXPECT_THAT(list_events(channel_recovered), SizeIs(1));
}

TEST_F(EventsTest, AReplicaThatReturnsSoonIsNotAnnounced) {
  start_cluster(3);
  start_channel("news");
  simulation_.run_for(1s);
  const auto leader = get_status("news")["channels"][0]["leader"].get<std::string>();
  TestNode& follower = *mergers_[mergers_[0]->entry.name == leader ? 1 : 0];
  kill_node(follower);
  simulation_.run_for(6s);
  start_node(follower);
  simulation_.run_for(20s);
  EXPECT_THAT(list_events(channel_degraded), IsEmpty());
}

TEST_F(EventsTest, AnEndedChannelKeepsItsViewersDuringThePlayoutDelay) {
  start_cluster(3);
  ChannelRequest request = make_request("news");
  request.playout_delay = 20s;
  open_channel(request);
  add_node({.role = Role::edge});
  simulation_.run_for(2s);
  edit_report_ = [](ChannelReport& report) { report.is_ended = true; };
  refresh_reports();
  ended_audiences_ = {{ChannelId{get_status("news")["channels"][0]["incarnation"].get<uint64_t>()}, 7}};
  simulation_.run_for(15s);
  nlohmann::json status = get_status("news");
  EXPECT_EQ(status["channels"][0]["state"], "ended");
  EXPECT_EQ(status["channels"][0]["condition"], "playing_out");
  EXPECT_EQ(status["channels"][0]["viewer_count"], 14);
  EXPECT_EQ(get_status("!")["gauges"]["cluster_viewer_count"], 14);

  ended_audiences_.clear();
  simulation_.run_for(8s);
  status = get_status("news");
  EXPECT_EQ(status["channels"][0]["condition"], "ended");
  EXPECT_EQ(get_status("!")["gauges"]["cluster_viewer_count"], 0);
}

TEST_F(EventsTest, AChannelThatEndsAfterALongPauseHasNothingToPlayOut) {
  start_cluster(3);
  ChannelRequest request = make_request("news");
  request.playout_delay = 20s;
  open_channel(request);
  output_activity_.input_age = output_activity_.output_age = 21s;
  simulation_.run_for(2s);
  edit_report_ = [](ChannelReport& report) { report.is_ended = true; };
  refresh_reports();
  simulation_.run_for(1s);
  EXPECT_EQ(get_status("news")["channels"][0]["condition"], "ended");
}

TEST_F(EventsTest, AStoppedChannelIsReportedAsStopping) {
  start_cluster(3);
  start_channel("news");
  ClusterClient client(simulation_.add_host("operator"), coordinator_addresses_);
  client.execute_request({AdminAction::stop_channel, "news"}, [](const AdminResult&) {});
  simulation_.run_for(1s);
  ASSERT_THAT(list_events(channel_stopping), SizeIs(1));
  EXPECT_EQ(list_events(channel_stopping).front().channel, "news");
}

TEST_F(EventsTest, OnlyOneOfThreeMergersDrainsAtSimultaneousRequests) {
  start_cluster(3);
  start_channel("news");
  ClusterClient client(simulation_.add_host("operator"), coordinator_addresses_);
  std::vector<AdminOutcome> outcomes;
  for (const TestNode* merger : mergers_) {
    client.drain_node(merger->entry.name, /*is_forced=*/false,
                      [&](const AdminResult& result) { outcomes.push_back(result.outcome); });
  }
  simulation_.run_for(1s);
  EXPECT_THAT(outcomes, testing::UnorderedElementsAre(AdminOutcome::ok, AdminOutcome::conflict,
                                                      AdminOutcome::conflict));
  EXPECT_THAT(list_events(node_draining), SizeIs(1));
}

TEST_F(EventsTest, EndedChannelHasNoProblem) {
  start_cluster(3);
  start_channel("news");
  output_activity_.fallback_reason = FallbackReason::deadline;
  simulation_.run_for(1s);
  EXPECT_EQ(get_status("news")["channels"][0]["condition"], "fallback");
  edit_report_ = [](ChannelReport& report) { report.is_ended = true; };
  refresh_reports();
  simulation_.run_for(1s);
  EXPECT_EQ(get_status("news")["channels"][0]["condition"], "ended");
  EXPECT_EQ(get_status()["gauges"]["fallback_channel_count"], 0);
}

TEST_F(EventsTest, OnlyAnUnfinishedDrainIsAFailure) {
  start_cluster(3);
  start_channel("news");
  for (TestNode* merger : {mergers_[0], mergers_[1]}) merger->directory->announce_drain();
  mergers_[0]->directory->announce_drain_end();
  simulation_.run_for(1s);
  for (TestNode* merger : {mergers_[0], mergers_[1]}) kill_node(*merger);
  replace_leader();
  ASSERT_THAT(list_events(node_failed), SizeIs(1));
  EXPECT_EQ(list_events(node_failed).front().node, mergers_[1]->entry.name);
  EXPECT_THAT(list_events(node_drained), SizeIs(1));
}

TEST_F(EventsTest, ImmediateRestartIsAFailureButANewRegistrationIsNot) {
  start_cluster(3);
  replace_leader();
  mergers_[1]->directory->announce_drain();
  const size_t join_count = list_events(node_joined).size();
  kill_node(*mergers_[0]);
  start_node(*mergers_[0]);
  simulation_.run_for(2s);
  ASSERT_THAT(list_events(node_failed), SizeIs(1));
  EXPECT_EQ(list_events(node_failed).front().node, mergers_[0]->entry.name);
  EXPECT_THAT(list_events(node_joined), SizeIs(join_count + 1));
}

TEST_F(EventsTest, RefusalsOfAnIngestAreLimitedAndCarryOnlyValidNames) {
  start_cluster(3);
  ingest_->refusals = {{"<b>", RefusalCause::unauthorized},
                       {"", RefusalCause::invalid_token, 900},
                       {"news", RefusalCause::unusable_stream},
                       {"news", RefusalCause::unusable_stream, 2}};
  simulation_.run_for(EventLimiter::window_duration + 2s);
  const std::vector<ClusterEvent> events = list_events(channel_refused);
  ASSERT_THAT(events, SizeIs(4));
  EXPECT_THAT(events[0].channel + events[0].text, testing::StartsWith("a publisher was refused"));
  using Refusal = std::tuple<std::string, std::string, uint32_t>;
  std::vector<Refusal> refusals;
  refusals.reserve(events.size());
  for (const ClusterEvent& event : events) refusals.emplace_back(event.channel, event.reason, event.count);
  EXPECT_EQ(refusals, (std::vector<Refusal>{{"", "unauthorized", 1},
                                            {"", "invalid_token", 900},
                                            {"news", "unusable_stream", 1},
                                            {"news", "unusable_stream", 2}}));
}

TEST_F(EventsTest, FailoverLosesNoEventThatIsStillBeingAggregated) {
  start_cluster(3);
  const ChannelId channel = start_channel("news");
  mergers_[0]->moves.assign(40, {.channel = channel, .from = nodes_.back().entry.id, .reason = "silent"});
  ingest_->refusals.assign(3, {"news", RefusalCause::unusable_stream});
  ASSERT_TRUE(
      simulation_.run_until([&] { return mergers_[0]->moves.empty() && ingest_->refusals.empty(); }, 5s));
  simulation_.run_for(250ms);
  ASSERT_THAT(list_events(tracks_moved), IsEmpty());
  for (int round = 0; round < 2; ++round) replace_leader();
  ASSERT_THAT(list_events(tracks_moved), SizeIs(1));
  EXPECT_EQ(list_events(tracks_moved).front().count, 40);
  ASSERT_THAT(list_events(channel_refused), SizeIs(2));
  EXPECT_EQ(list_events(channel_refused).back().count, 2);
}

TEST_F(EventsTest, ReportToACoordinatorThatHasJustFailedIsRepeated) {
  start_cluster(3);
  ingest_->refusals = {{"news", RefusalCause::unusable_stream}};
  // The leader fails while the report is in flight.
  ASSERT_TRUE(simulation_.run_until([&] { return ingest_->refusals.empty(); }, 5s));
  replace_leader();
  ingest_->refusals = {{"sport", RefusalCause::unusable_stream}};
  simulation_.run_for(EventLimiter::window_duration + 2s);
  std::vector<std::string> names;
  for (const ClusterEvent& event : list_events(channel_refused)) names.push_back(event.channel);
  EXPECT_THAT(names, testing::ElementsAre("news", "sport"));
}

TEST_F(EventsTest, RefusalOfACoordinatorThatFailsAtOnceHasAnEvent) {
  start_cluster(3, false);
  simulation_.run_for(4s);
  ASSERT_EQ(std::get<Error>(open_channel(make_request("news"))).code, ErrorCode::capacity_exhausted);
  replace_leader();
  EXPECT_THAT(list_events(channel_refused), SizeIs(1));
}

TEST_F(EventsTest, StoredReportCountsOnceAfterAFailoverAndThatOfARestartedNodeCounts) {
  start_cluster(3);
  ingest_->refusals = {{"news", RefusalCause::unusable_stream}};
  simulation_.run_for(2s);
  replace_leader();
  simulation_.run_for(2s);
  kill_node(*ingest_);
  start_node(*ingest_);
  ingest_->refusals = {{"sport", RefusalCause::unusable_stream}};
  simulation_.run_for(EventLimiter::window_duration + 2s);
  std::vector<std::string> names;
  for (const ClusterEvent& event : list_events(channel_refused)) names.push_back(event.channel);
  EXPECT_THAT(names, testing::ElementsAre("news", "sport"));
}

TEST_F(EventsTest, StormOfRefusalsIsCountedInFewEventsAndNoExtraTransaction) {
  start_cluster(3, false);
  simulation_.run_for(4s);
  const int64_t first_revision = store_state_.leader.revision;
  const Duration start_time = simulation_.get_time();
  for (int round = 0; round < 10; ++round) ASSERT_THAT(open_channels(500), SizeIs(500));
  simulation_.run_for(EventLimiter::window_duration + 1s);
  const std::vector<ClusterEvent> events = list_events(channel_refused);
  ASSERT_THAT(events, SizeIs(EventLimiter::max_event_count + 1));
  EXPECT_EQ(events.back().count, 5000 - EventLimiter::max_event_count);
  EXPECT_EQ(events.back().channel, "");
  EXPECT_LE(store_state_.leader.revision - first_revision, (simulation_.get_time() - start_time) / 200ms + 1);
}

TEST_F(EventsTest, MovesOfAllMergersFormOneEventWithTheTimeOfTheFirst) {
  start_cluster(3);
  const TrackMove move{
      .channel = start_channel("news"), .from = nodes_.back().entry.id, .reason = "silent", .age = 20s};
  simulation_.run_for(30s);
  const Duration report_time = unix_time_ + simulation_.get_time();
  for (TestNode* merger : mergers_) merger->moves.assign(40, move);
  simulation_.run_for(3s);
  replace_leader();
  ASSERT_THAT(list_events(tracks_moved), SizeIs(1));
  EXPECT_EQ((list_events(tracks_moved).front().time + move.age - report_time) / 1s, 0);
  EXPECT_EQ(get_status("!")["recent_moves"][0]["track_count"], 120);
}

TEST_F(EventsTest, WebhookGetsEveryEventInOrderDespiteFailuresAndAFailover) {
  std::vector<ClusterEvent> received;
  size_t failure_count = 0;
  bool is_receiver_up = true;
  receive_events_ = [&](const EventPage& page) {
    if (is_receiver_up) received.insert(received.end(), page.events.begin(), page.events.end());
    failure_count += is_receiver_up ? 0 : 1;
    return is_receiver_up ? "" : "refused";
  };
  start_cluster(3);
  simulation_.run_for(1s);
  is_receiver_up = false;
  ASSERT_THAT(open_channels(120), IsEmpty());
  simulation_.run_for(60s);
  EXPECT_LE(failure_count, 7);
  replace_leader();
  is_receiver_up = true;
  simulation_.run_for(10s);
  EXPECT_EQ(received, list_events());
  EXPECT_EQ(get_status()["gauges"]["webhook_pending_event_count"], 0);
}

}  // namespace
}  // namespace tracksplit

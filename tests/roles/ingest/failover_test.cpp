#include "adapters/status/status_document.h"
#include "client/publisher.h"
#include "roles/ingest/fake_cluster.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

/// Publishes a unit of each source every 20 ms through the client library.
class IngestFailoverTest : public FakeClusterTest {
 protected:
  void start_publisher(const std::vector<std::string>& ingest_addresses) {
    publisher.emplace(client_host, PublisherOptions{.addresses = ingest_addresses, .channel = make_request()},
                      Publisher::Handlers{.on_accepted =
                                              [this](ChannelId, const std::string& address) {
                                                accepted_addresses.push_back(address);
                                              },
                                          .on_outcome = [this](const Unit& unit, UnitOutcome outcome,
                                                               auto) { record_outcome(unit, outcome); },
                                          .on_finished =
                                              [this](std::optional<Error> error) {
                                                source_timer.reset();
                                                final_error = std::move(error);
                                                is_finished = true;
                                              }});
    source_timer.emplace(client_host, 20ms, [this] {
      const uint64_t sequence = published.size() / 2;
      for (const Source source : all_sources) {
        EXPECT_TRUE(publisher->publish(published.emplace_back(generate_unit(source, sequence))));
      }
    });
    simulation.run_for(3s);
  }

  void record_outcome(const Unit& unit, UnitOutcome outcome) {
    outcomes[outcome].push_back(unit);
    max_outcome_gap = std::max(max_outcome_gap, simulation.get_time() - last_outcome_time);
    last_outcome_time = simulation.get_time();
  }

  void finish_stream() {
    simulation.run_for(3s);
    source_timer.reset();
    publisher->finish();
    ASSERT_TRUE(simulation.run_until([&] { return is_finished; }, 5s));
    EXPECT_FALSE(final_error) << final_error->message;
  }

  /// Every unit is acknowledged and logged once, in its original order.
  void expect_complete_stream(Duration max_gap) {
    finish_stream();
    EXPECT_EQ(state.logs.size(), 1);
    EXPECT_TRUE(state.logs[ChannelId{1}].units == published);
    EXPECT_EQ(outcomes[UnitOutcome::acknowledged].size(), published.size());
    EXPECT_LE(max_outcome_gap, max_gap);
  }

  void lose_quorum() {
    state.has_quorum = false;
    crash_merger(2);
    state.nodes[get_merger_id(2)].state = NodeState::down;
  }

  /// Shows `ingest_index` a generation whose recovery leader is the second merger.
  void start_generation(size_t ingest_index) {
    state.channels[channel].generations.push_back({.term = generation_term,
                                                   .voters = {{get_merger_id(1)}},
                                                   .ingest = directories[ingest_index].get_self_id()});
    directories[ingest_index].announce_change(channel);
  }

  /// The recovery leader leads, with a log that lacks the last `lost_count` units.
  void finish_takeover(size_t lost_count) {
    FakeLog& log = state.logs[channel];
    for (; lost_count > 0; --lost_count, log.units.pop_back())
      --log.progress.next_sequence[log.units.back().source];
    state.has_quorum = true;
    state.term = generation_term;
    elect_merger(1);
  }

  static constexpr ChannelId channel{1};
  static constexpr Term generation_term = make_first_term(1);
  std::function<Unit(Source, uint64_t)> generate_unit = [](Source source, uint64_t sequence) {
    return make_unit(source, sequence);
  };
  std::optional<Publisher> publisher;
  std::optional<PeriodicTimer> source_timer;
  std::vector<Unit> published;
  std::map<UnitOutcome, std::vector<Unit>> outcomes;
  std::vector<std::string> accepted_addresses;
  Duration last_outcome_time{};
  Duration max_outcome_gap{};
  std::optional<Error> final_error;
  bool is_finished = false;
};

TEST_F(IngestFailoverTest, IngestAndPublisherKeepTheLastFiveSeconds) {
  start_publisher({addresses[0]});
  simulation.run_for(10s);
  const auto get_retained_size = [&] {
    return ingests[0]->get_status().gauges.at("retained_byte_count").get<size_t>();
  };
  // Only the first frame is a keyframe, so every frame is a reference.
  const size_t expected_size = (published.size() / 2 + 5s / 20ms) * published.front().payload.size();
  EXPECT_NEAR(publisher->get_retained_size(), expected_size, expected_size * 0.02);
  EXPECT_NEAR(get_retained_size(), expected_size, expected_size * 0.02);

  source_timer.reset();
  publisher.reset();
  simulation.run_for(4900ms);
  EXPECT_NEAR(get_retained_size(), expected_size, expected_size * 0.02);
  simulation.run_for(200ms);
  EXPECT_EQ(get_retained_size(), 0);
}

TEST_F(IngestFailoverTest, BusyIngestRefusesAHedgeButTakesAPublisherThatHasLostItsIngest) {
  start_publisher(addresses);
  ingest_hosts[1]->set_overrunning(true);
  ingest_hosts[0]->pause();
  simulation.run_for(200ms);
  ingest_hosts[0]->resume();
  simulation.run_for(3s);
  EXPECT_EQ(ingests[1]->get_status().counters["error_count"], 1);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0]));

  crash_ingest(0);
  expect_complete_stream(300ms);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0], addresses[1]));
}

TEST_F(IngestFailoverTest, NewLeaderReceivesUnacknowledgedUnitsAtOnce) {
  start_publisher(addresses);
  crash_merger(0);
  simulation.run_for(100ms);
  elect_merger(1);
  expect_complete_stream(125ms);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0]));
}

TEST_F(IngestFailoverTest, PausedLeaderIsReplacedWithoutMovingThePublisher) {
  start_publisher(addresses);
  merger_hosts[0]->pause();
  simulation.run_for(400ms);
  elect_merger(2);
  simulation.run_for(1s);
  merger_hosts[0]->resume();
  expect_complete_stream(425ms);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0]));
}

TEST_F(IngestFailoverTest, CrashedIngestIsLeftAtOnceWithoutCoordinator) {
  start_publisher(addresses);
  state.is_coordinator_reachable = false;
  crash_ingest(0);
  expect_complete_stream(30ms);
}

TEST_F(IngestFailoverTest, PausedIngestIsLeftByAHedge) {
  start_publisher(addresses);
  ingest_hosts[0]->pause();
  simulation.run_for(1s);
  ingest_hosts[0]->resume();
  expect_complete_stream(120ms);
}

TEST_F(IngestFailoverTest, PausedPublisherKeepsItsIngest) {
  start_publisher(addresses);
  client_host.pause();
  simulation.run_for(2s);
  client_host.resume();
  expect_complete_stream(2100ms);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0]));
}

TEST_F(IngestFailoverTest, IsolatedIngestRedirects) {
  start_publisher({addresses[0]});
  for (const auto* merger : merger_hosts) simulation.get_network().partition(*ingest_hosts[0], *merger);
  expect_complete_stream(120ms);
}

TEST_F(IngestFailoverTest, IsolatedIngestRedirectsOutOfItsZone) {
  // The zone has many further ingests, which would be cut off too.
  const NodeEntry self = state.nodes.at(directories[0].get_self_id());
  for (uint64_t count = 0; count < 50; ++count) {
    NodeEntry& entry = state.nodes[NodeId{1000 + count}] = self;
    entry.id = NodeId{1000 + count};
  }
  state.nodes.at(directories[1].get_self_id()).zone = "other";
  start_publisher({addresses[0]});
  for (const auto* merger : merger_hosts) simulation.get_network().partition(*ingest_hosts[0], *merger);
  expect_complete_stream(120ms);
}

TEST_F(IngestFailoverTest, IngestThatCannotSendRedirects) {
  start_publisher({addresses[0]});
  for (const auto* merger : merger_hosts) simulation.get_network().block(*ingest_hosts[0], *merger);
  expect_complete_stream(700ms);
}

// The links stay up, but no WatchLeader arrives, so there is no stream to probe.
TEST_F(IngestFailoverTest, IngestThatCannotSendRedirectsANewConnection) {
  start_publisher({addresses[0]});
  for (const auto* merger : merger_hosts) simulation.get_network().block(*ingest_hosts[0], *merger);
  publisher->reconnect_after(100ms);
  expect_complete_stream(700ms);
}

TEST_F(IngestFailoverTest, IngestThatCannotSendReleasesThePublisherWithoutKnowingAnotherIngest) {
  start_publisher(addresses);
  state.nodes[directories[1].get_self_id()].state = NodeState::down;
  for (const auto* merger : merger_hosts) simulation.get_network().block(*ingest_hosts[0], *merger);
  expect_complete_stream(700ms);
}

// A real leader also sends a CloseStream for each publisher that has already moved.
TEST_F(IngestFailoverTest, UnsolicitedMessagesDoNotHideThatTheIngestCannotSend) {
  start_publisher(addresses);
  const PeriodicTimer notice_timer(*merger_hosts[0], 400ms, [this] { mergers[0]->announce_leadership(); });
  for (const auto* merger : merger_hosts) simulation.get_network().block(*ingest_hosts[0], *merger);
  expect_complete_stream(700ms);
}

TEST_F(IngestFailoverTest, RedirectedPublisherReturnsToARecentlyFailedIngest) {
  start_publisher(addresses);
  ingest_hosts[0]->pause();
  simulation.run_for(1s);
  ingest_hosts[0]->resume();
  simulation.run_for(1s);
  for (const auto* merger : merger_hosts) simulation.get_network().block(*ingest_hosts[1], *merger);
  expect_complete_stream(700ms);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0], addresses[1], addresses[0]));
}

TEST_F(IngestFailoverTest, IngestCutOffFromLeaderAloneRedirects) {
  start_publisher({addresses[0]});
  simulation.get_network().partition(*ingest_hosts[0], *merger_hosts[0]);
  expect_complete_stream(1s);
}

TEST_F(IngestFailoverTest, StalledDiskDoesNotMoveThePublisher) {
  start_publisher(addresses);
  state.is_withholding_acks = true;
  simulation.run_for(4s);
  state.is_withholding_acks = false;
  expect_complete_stream(4100ms);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0]));
}

TEST_F(IngestFailoverTest, DrainRedirects) {
  start_publisher({addresses[0]});
  bool is_drained = false;
  ingests[0]->start_drain([&] { is_drained = true; });
  expect_complete_stream(30ms);
  EXPECT_TRUE(is_drained);
  EXPECT_EQ(accepted_addresses, addresses);
}

TEST_F(IngestFailoverTest, OutageOfAllMergersOnlyDelays) {
  start_publisher(addresses);
  state.can_place_channel = false;
  for (size_t index = 0; index < merger_count; ++index) {
    crash_merger(index);
    state.nodes[get_merger_id(index)].state = NodeState::down;
  }
  state.leader = NodeId::none;
  simulation.run_for(8s);
  for (size_t index = 0; index < merger_count; ++index) {
    mergers[index] = std::make_unique<FakeMerger>(*merger_hosts[index], state, get_merger_id(index));
  }
  simulation.run_for(500ms);
  state.can_place_channel = true;
  simulation.run_for(500ms);
  elect_merger(1);
  expect_complete_stream(10s);
}

TEST_F(IngestFailoverTest, QuorumLossWithoutCoordinatorOnlyDelays) {
  start_publisher(addresses);
  state.is_coordinator_reachable = false;
  lose_quorum();
  simulation.run_for(8s);
  state.has_quorum = true;
  elect_merger(1);
  expect_complete_stream(8100ms);
}

TEST_F(IngestFailoverTest, StalledStreamRepeatsItsRequestForATakeover) {
  start_publisher(addresses);
  EXPECT_THAT(state.takeover_requests, IsEmpty());
  lose_quorum();
  simulation.run_for(150ms);
  ASSERT_EQ(state.takeover_requests.size(), 1);
  simulation.run_for(2s);
  const RequestTakeover& request = state.takeover_requests.back();
  EXPECT_GE(request.stall_time, 1800ms);
  EXPECT_THAT(request.unreachable_mergers, ElementsAre(get_merger_id(2)));
  EXPECT_TRUE(request.is_publishing);
  EXPECT_LE(state.takeover_requests.size(), 2s / default_timing.heartbeat_interval);
}

TEST_F(IngestFailoverTest, IngestReplaysTheUnitsThatATakeoverHasCut) {
  start_publisher(addresses);
  lose_quorum();
  simulation.run_for(300ms);
  start_generation(0);
  finish_takeover(100);
  expect_complete_stream(350ms);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0]));
  ASSERT_EQ(state.logs[channel].replayed_units.size(), 100);
  // The units keep their stamps.
  const auto& frames = state.logs[channel].replayed_units;
  const Duration span = std::next(frames.begin(), 49)->second.arrival.time.unix_time -
                        frames.begin()->second.arrival.time.unix_time;
  EXPECT_NEAR(to_seconds(span), 0.98, 0.01);
}

TEST_F(IngestFailoverTest, SealedIngestAcknowledgesNothingOfTheOldGeneration) {
  start_publisher(addresses);
  start_generation(0);
  simulation.run_for(10ms);
  const size_t acknowledged_count = outcomes[UnitOutcome::acknowledged].size();
  simulation.run_for(200ms);
  EXPECT_EQ(outcomes[UnitOutcome::acknowledged].size(), acknowledged_count);
  ASSERT_GT(state.seals.size(), 1);
  EXPECT_EQ(state.seals.back().term, generation_term);
  EXPECT_EQ(state.seals.back().released_bound, state.logs[channel].units.back().timestamp);
  finish_takeover(0);
  expect_complete_stream(250ms);
}

TEST_F(IngestFailoverTest, PublisherCarriesTheSealToAnIngestThatLacksTheGeneration) {
  start_publisher(addresses);
  start_generation(0);
  finish_takeover(0);
  simulation.run_for(1s);
  crash_ingest(0);
  state.channels[channel].generations.clear();
  state.term = Term{1};
  elect_merger(0);
  const size_t acknowledged_count = outcomes[UnitOutcome::acknowledged].size();
  simulation.run_for(500ms);
  EXPECT_LE(outcomes[UnitOutcome::acknowledged].size(), acknowledged_count + 2);
  EXPECT_EQ(get_generation_number(state.takeover_requests.back().highest_term), 1);
  state.term = generation_term + 5;
  elect_merger(1);
  expect_complete_stream(600ms);
}

TEST_F(IngestFailoverTest, PublisherOutlastsALeaderThatHasMissedItsOffer) {
  start_publisher(addresses);
  crash_ingest(0);
  // The fake leader ignores offers until it leads a later generation.
  FakeLog& log = state.logs[channel];
  for (int count = 0; count < 10; ++count, log.units.pop_back())
    --log.progress.next_sequence[log.units.back().source];
  simulation.run_for(200ms);
  EXPECT_FALSE(is_finished);
  finish_takeover(0);
  expect_complete_stream(2s);
}

TEST_F(IngestFailoverTest, SlowTakeoverDoesNotMoveThePublisher) {
  start_publisher(addresses);
  for (const size_t index : {0, 2}) crash_merger(index);
  simulation.run_for(200ms);
  start_generation(0);
  simulation.run_for(3s);
  finish_takeover(0);
  expect_complete_stream(3300ms);
  EXPECT_THAT(accepted_addresses, ElementsAre(addresses[0]));
}

TEST_F(IngestFailoverTest, ClosedConnectionIsStillReplayed) {
  start_publisher(addresses);
  source_timer.reset();
  simulation.run_for(100ms);
  publisher.reset();
  for (const size_t index : {0, 2}) crash_merger(index);
  simulation.run_for(20s);
  start_generation(0);
  finish_takeover(100);
  simulation.run_for(100ms);
  EXPECT_TRUE(state.logs[channel].units == published);
}

TEST_F(IngestFailoverTest, DeferredPayloadsOutliveASlowLeaderAndTheirConnection) {
  generate_unit = [](Source source, uint64_t sequence) {
    Unit unit = make_unit(source, sequence, source == Source::video ? 1000 : 100);
    if (source == Source::video && sequence % 25 == 0) unit.flags = unit_flags::keyframe;
    return unit;
  };
  state.deferral = {generation_term, SourceTime(2600ms)};
  start_publisher(addresses);
  lose_quorum();
  simulation.run_for(300ms);
  start_generation(0);
  finish_takeover(200);
  simulation.run_for(10s);
  source_timer.reset();
  publisher.reset();
  for (size_t request_count = 1; request_count <= 3; ++request_count) {
    mergers[1]->request_payloads();
    simulation.run_for(10s);
    EXPECT_EQ(state.payload_reply_count, request_count);
  }
  simulation.run_for(21s);
  EXPECT_EQ(ingests[0]->get_status().gauges.at("retained_byte_count").get<size_t>(), 0);
}

TEST_F(IngestFailoverTest, OnlyAFinalStreamAsksForATakeoverWithoutItsPublisher) {
  start_publisher(addresses);
  source_timer.reset();
  publisher.reset();
  simulation.run_for(100ms);
  for (const size_t index : {0, 2}) crash_merger(index);
  simulation.run_for(10s);
  EXPECT_THAT(state.takeover_requests, IsEmpty());
  state.channels[channel].state = ChannelState::stopping;
  simulation.run_for(100ms);
  EXPECT_THAT(state.takeover_requests, Not(IsEmpty()));
  start_generation(0);
  simulation.run_for(100ms);
  EXPECT_THAT(state.seals, Not(IsEmpty()));
}

TEST_F(IngestFailoverTest, LaggingQuorumOnlyDelaysWithoutATakeover) {
  start_publisher(addresses);
  state.can_place_channel = false;
  state.is_withholding_acks = state.is_leader_uncommitted = true;
  crash_merger(0);
  state.nodes[get_merger_id(0)].state = NodeState::down;
  elect_merger(1);
  simulation.run_for(8s);
  state.is_withholding_acks = state.is_leader_uncommitted = false;
  elect_merger(1);
  expect_complete_stream(9s);
}

TEST_F(IngestFailoverTest, SessionWithoutAcknowledgementSurvivesATakeover) {
  state.is_withholding_acks = true;
  start_publisher(addresses);
  ASSERT_THAT(accepted_addresses, ElementsAre(addresses[0]));
  ASSERT_TRUE(outcomes.empty());
  lose_quorum();
  simulation.run_for(1s);
  state.is_withholding_acks = false;
  start_generation(0);
  finish_takeover(100);
  expect_complete_stream(4100ms);
}

TEST_F(IngestFailoverTest, PublisherReplaysIfItsIngestHasFailedToo) {
  start_publisher(addresses);
  lose_quorum();
  simulation.run_for(4990ms);
  crash_ingest(0);
  simulation.run_for(300ms);
  start_generation(1);
  finish_takeover(100);
  expect_complete_stream(5400ms);
  EXPECT_EQ(state.logs[channel].replayed_units.size(), 100);
}

TEST_F(IngestFailoverTest, LiveChannelWaitsForALateTakeover) {
  start_publisher(addresses);
  lose_quorum();
  simulation.run_for(7s);
  start_generation(0);
  finish_takeover(100);
  expect_complete_stream(7100ms);
}

TEST_F(IngestFailoverTest, AdmissionRefusalIsFinalForNewChannel) {
  state.admission_refusal = Error{.code = ErrorCode::capacity_exhausted, .message = "video processors"};
  start_publisher(addresses);
  ASSERT_TRUE(final_error);
  EXPECT_EQ(final_error->message, "video processors");
}

TEST_F(IngestFailoverTest, TakeoverWithoutCoordinatorReplacesPublisher) {
  start_publisher(addresses);
  state.is_coordinator_reachable = false;
  std::vector<std::pair<UnitOutcome, std::optional<RejectReason>>> successor_outcomes;
  Publisher successor(
      client_host, {.addresses = {addresses[1]}, .channel = make_request()},
      {.on_outcome = [&](const Unit&, UnitOutcome outcome, std::optional<RejectReason> reason) {
        successor_outcomes.emplace_back(outcome, reason);
      }});
  // The fake merger rejects an empty payload as late.
  for (const uint64_t index : {0, 1, 2}) {
    ASSERT_TRUE(successor.publish(make_unit(Source::audio, index, index == 1 ? 0 : 10)));
  }
  simulation.run_for(1s);
  ASSERT_TRUE(final_error);
  EXPECT_EQ(final_error->code, ErrorCode::replaced);
  EXPECT_THAT(successor_outcomes, ElementsAre(std::pair(UnitOutcome::acknowledged, std::nullopt),
                                              std::pair(UnitOutcome::rejected, RejectReason::late),
                                              std::pair(UnitOutcome::acknowledged, std::nullopt)));
}

TEST_F(IngestFailoverTest, RandomResetsAndElectionsLoseNothing) {
  start_publisher(addresses);
  Random& random = simulation.get_random();
  for (int step = 0; step < 300; ++step) {
    const uint64_t choice = random.generate();
    if (choice % 3 == 0) {
      elect_merger(choice / 3 % merger_count);
    } else {
      simulation.get_network().reset_connections(*ingest_hosts[choice / 3 % ingest_count],
                                                 choice % 3 == 1 ? &client_host : nullptr);
    }
    simulation.run_for(Duration(random.generate() % 600'000));
  }
  expect_complete_stream(3s);
}

}  // namespace
}  // namespace tracksplit

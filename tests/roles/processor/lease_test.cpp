#include <nlohmann/json.hpp>

#include "adapters/links/status_query.h"
#include "roles/processor/lease_runner.h"
#include "roles/processor/processor_fixture.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

OfferLease as_failover(OfferLease offer) {
  offer.reservation = Reservation::failover;
  return offer;
}

TEST(ProcessorLease, OnlyAFailoverUsesTheHeadroom) {
  ProcessorCluster cluster(2);
  EXPECT_EQ(cluster.merger.offer_lease(make_offer(1, {}, 1'900'000)), "accepted");
  EXPECT_THAT(cluster.merger.offer_lease(make_offer(2, {}, 1)), HasSubstr("limit_microcores=1900000"));
  EXPECT_EQ(cluster.merger.offer_lease(as_failover(make_offer(3, {}, 80'000))), "accepted");
  EXPECT_THAT(cluster.merger.offer_lease(as_failover(make_offer(4, {}, 1))),
              HasSubstr("limit_microcores=1980000"));
  EXPECT_THAT(cluster.merger.offer_lease(make_offer(5, {}, UINT64_MAX)), HasSubstr("exceeds"));

  cluster.merger.send(ReleaseLease{make_offer(1).lease});
  EXPECT_EQ(cluster.merger.offer_lease(make_offer(6, {}, 1'000'000)), "accepted");
  cluster.simulation.run_for(50ms);
  EXPECT_EQ(cluster.merger.load->reserved.microcores, 1'080'000);
  EXPECT_EQ(cluster.merger.load->reserved.track_count, 2);
  EXPECT_EQ(cluster.directory.get_load().item_count, 2);
}

TEST(ProcessorLease, TrackLimitHoldsForAFailoverToo) {
  ProcessorCluster cluster(1, Source::video, 1);
  EXPECT_EQ(cluster.merger.offer_lease(make_offer(1)), "accepted");
  EXPECT_THAT(cluster.merger.offer_lease(as_failover(make_offer(2))), HasSubstr("max_track_count=1"));
}

TEST(ProcessorLease, RefusesTheOtherPoolAndInvalidStages) {
  ProcessorCluster cluster;
  EXPECT_THAT(cluster.merger.offer_lease(make_offer(1, {}, 1, Source::audio)), HasSubstr("video_processor"));
  OfferLease offer = make_offer(2);
  offer.track.stage.parameters = R"({"cpu_ms": 1})";
  EXPECT_THAT(cluster.merger.offer_lease(offer), HasSubstr("cpu_ms"));
  offer.track.stage.kind = "absent";
  EXPECT_THAT(cluster.merger.offer_lease(offer), HasSubstr("unknown stage kind"));
  EXPECT_EQ(cluster.merger.stage_error_count, 2);
}

TEST(ProcessorLease, HigherTermFencesOnlyItsChannel) {
  ProcessorCluster cluster;
  const OfferLease old_offer = make_offer(1, {.delay = 100ms});
  const OfferLease bystander = make_offer(2, {.delay = 100ms});
  for (const OfferLease& offer : {old_offer, bystander}) {
    ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
    cluster.merger.send(make_work(offer, Position{}, unit_flags::keyframe));
  }
  RecordingMerger new_leader(cluster.simulation, 3);
  OfferLease new_offer = old_offer;
  new_offer.lease.epoch.term = Term{2};
  ASSERT_EQ(new_leader.offer_lease(new_offer), "accepted");
  cluster.simulation.run_for(1s);
  EXPECT_EQ(cluster.merger.answers[old_offer.lease], "term=1 is below current_term=2");
  EXPECT_TRUE(cluster.merger.results[old_offer.lease].empty());
  EXPECT_EQ(cluster.merger.results[bystander.lease].size(), 1);

  new_leader.send(ReleaseLease{new_offer.lease});
  cluster.simulation.run_for(30s);
  EXPECT_EQ(cluster.merger.offer_lease(old_offer), "term=1 is below current_term=2");
}

TEST(ProcessorLease, OnlyTheOfferingLinkControlsALease) {
  ProcessorCluster cluster;
  const OfferLease offer = make_offer(1);
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  RecordingMerger other(cluster.simulation, 3);
  other.send(make_work(offer, Position{}));
  other.send(ReleaseLease{offer.lease});
  cluster.simulation.run_for(100ms);
  EXPECT_TRUE(cluster.merger.results.empty());
  EXPECT_EQ(cluster.merger.load->reserved.track_count, 1);
}

TEST(ProcessorLease, LeaseOfAClosedLinkEndsUnlessItIsResumed) {
  ProcessorCluster cluster;
  ASSERT_EQ(cluster.merger.offer_lease(make_offer(1)), "accepted");
  cluster.simulation.get_network().reset_connections(cluster.merger.host);
  cluster.simulation.run_for(100ms);
  EXPECT_EQ(cluster.merger.load->reclaimable.track_count, 1);
  cluster.simulation.run_for(lease_resume_timeout);
  EXPECT_EQ(cluster.directory.get_load().item_count, 0);
}

/// The first leader has sent positions 0 to 3, and the second one's log has decided position 0.
class ResumeTest : public testing::Test {
 protected:
  ResumeTest() {
    cluster.merger.offer_lease(offer);
    for (Position position{}; position < Position{4}; ++position)
      cluster.merger.send(make_work(offer, position));
    cluster.simulation.run_for(200ms);
    new_leader.send(ResumeLease{offer.lease, Term{2}, Position{1}});
  }

  std::vector<Position> send_and_list_results(const Work& work) {
    new_leader.send(work);
    cluster.simulation.run_for(5ms);
    std::vector<Position> positions;
    for (const auto& [time, result] : new_leader.results[offer.lease]) positions.push_back(result.position);
    return positions;
  }

  ProcessorCluster cluster;
  RecordingMerger new_leader{cluster.simulation, 3};
  const OfferLease offer = make_offer(1, {.delay = 150ms});
};

TEST_F(ResumeTest, ReturnsTheResultsAtOnceWhenAllConsumedInputHasMatched) {
  EXPECT_THAT(send_and_list_results(make_work(offer, Position{1})), testing::IsEmpty());
  EXPECT_THAT(send_and_list_results(make_work(offer, Position{2})), testing::IsEmpty());
  EXPECT_THAT(send_and_list_results(make_work(offer, Position{3})),
              testing::ElementsAre(Position{0}, Position{1}, Position{2}, Position{3}));
  EXPECT_EQ(cluster.merger.answers[offer.lease], "term=1 is below current_term=2");
}

TEST_F(ResumeTest, ReturnsNoResultIfTheStageHasConsumedDiscardedInput) {
  new_leader.send(make_work(offer, Position{1}));
  new_leader.send(make_work(offer, Position{2}));
  Work other_work = make_work(offer, Position{9});
  other_work.position = Position{3};
  EXPECT_THAT(send_and_list_results(other_work), testing::IsEmpty());
  EXPECT_EQ(new_leader.answers[offer.lease], "the stage has consumed another unit at position=3");
}

TEST_F(ResumeTest, ReturnsTheSameCommittedResultsToALogThatHasLostThem) {
  for (Position position{1}; position < Position{5}; ++position) {
    Work work = make_work(offer, position);
    work.committed_end = position;
    send_and_list_results(work);
    cluster.simulation.run_for(position == Position{3} ? 4500ms : 0ms);
  }
  cluster.simulation.run_for(200ms);
  const auto first_results = std::exchange(new_leader.results[offer.lease], {});
  new_leader.send(ResumeLease{offer.lease, Term{3}, Position{2}});
  for (const Position position : {Position{2}, Position{3}}) new_leader.send(make_work(offer, position));
  EXPECT_THAT(send_and_list_results(make_work(offer, Position{4})),
              testing::ElementsAre(Position{2}, Position{3}, Position{4}));
  EXPECT_EQ(new_leader.results[offer.lease].back().result.payload, first_results.back().result.payload);
}

TEST_F(ResumeTest, RefusesAnEarlierTermAndAWatermarkWhoseResultsAreDropped) {
  for (Position position{1}; position < Position{5}; ++position) {
    if (position == Position{4}) cluster.simulation.run_for(5s);
    Work work = make_work(offer, position);
    work.committed_end = position;
    send_and_list_results(work);
  }
  cluster.merger.answers.clear();
  cluster.merger.send(ResumeLease{offer.lease, Term{1}, Position{4}});
  cluster.simulation.run_for(5ms);
  EXPECT_EQ(cluster.merger.answers[offer.lease], "term=1 is below current_term=2");
  cluster.merger.send(ResumeLease{offer.lease, Term{3}, Position{3}});
  cluster.simulation.run_for(5ms);
  EXPECT_EQ(cluster.merger.answers[offer.lease], "no lease can resume at watermark=3");
}

TEST(ProcessorLease, DuplicatesYieldInTheOrderOfTheirAudiences) {
  ProcessorCluster cluster(1, Source::video, 2);
  const auto offer_lease = [&](uint64_t channel, Reservation reservation, uint32_t viewer_count = 0) {
    OfferLease offer = make_offer(channel);
    offer.reservation = reservation;
    offer.viewer_count = viewer_count;
    return cluster.merger.offer_lease(offer);
  };
  EXPECT_EQ(offer_lease(1, Reservation::duplicate, 500), "accepted");
  EXPECT_EQ(offer_lease(2, Reservation::duplicate, 50), "accepted");
  EXPECT_THAT(offer_lease(3, Reservation::duplicate, 50), HasSubstr("max_track_count"));
  EXPECT_EQ(offer_lease(4, Reservation::duplicate, 100), "accepted");
  EXPECT_EQ(offer_lease(5, Reservation::planned), "accepted");
  EXPECT_EQ(offer_lease(6, Reservation::standby), "accepted");
  EXPECT_THAT(cluster.merger.answers[make_offer(2).lease], HasSubstr("preempted"));
  EXPECT_THAT(cluster.merger.answers[make_offer(4).lease], HasSubstr("preempted"));
  EXPECT_EQ(cluster.merger.answers[make_offer(1).lease], "accepted");

  cluster.merger.send(ReserveLease{make_offer(6).lease, Reservation::failover});
  cluster.simulation.run_for(50ms);
  EXPECT_THAT(cluster.merger.answers[make_offer(1).lease], HasSubstr("preempted"));
  EXPECT_EQ(cluster.merger.load->reserved.track_count, 2);
}

TEST(ProcessorLease, OnlyAFailoverPreemptsAnOptionalMove) {
  ProcessorCluster cluster(1, Source::video, 1);
  OfferLease move = make_offer(1);
  move.reservation = Reservation::optional_move;
  ASSERT_EQ(cluster.merger.offer_lease(move), "accepted");
  EXPECT_THAT(cluster.merger.offer_lease(make_offer(2)), HasSubstr("max_track_count"));
  OfferLease failover = make_offer(3);
  failover.reservation = Reservation::failover;
  EXPECT_EQ(cluster.merger.offer_lease(failover), "accepted");
  EXPECT_THAT(cluster.merger.answers[move.lease], HasSubstr("preempted"));
}

TEST(ProcessorLease, SilentMergerKeepsItsLeaseUntilAFailoverNeedsTheCapacity) {
  ProcessorCluster cluster(1, Source::video, 1);
  RecordingMerger other(cluster.simulation, 3);
  ASSERT_EQ(cluster.merger.offer_lease(make_offer(1)), "accepted");
  cluster.merger.host.pause();
  cluster.simulation.run_for(1s);
  EXPECT_THAT(other.offer_lease(make_offer(2)), HasSubstr("max_track_count"));
  EXPECT_EQ(other.offer_lease(as_failover(make_offer(2))), "accepted");
  cluster.merger.host.resume();
  cluster.simulation.run_for(100ms);
  EXPECT_THAT(cluster.merger.answers[make_offer(1).lease], HasSubstr("not renewed"));
}

TEST(ProcessorLease, InvalidWorkEndsOnlyItsLease) {
  ProcessorCluster cluster;
  std::vector<OfferLease> offers;
  for (uint64_t channel = 1; channel <= 6; ++channel) {
    offers.push_back(make_offer(channel, {.delay = 500ms}));
    ASSERT_EQ(cluster.merger.offer_lease(offers.back()), "accepted");
    cluster.merger.send(make_work(offers.back(), Position{}, unit_flags::keyframe));
  }
  cluster.merger.send(make_work(offers[0], Position{2}));
  cluster.merger.send(make_work(offers[1], Position{1}, unit_flags::decode_only));
  cluster.merger.send(FlushLease{offers[2].lease});
  cluster.merger.send(make_work(offers[2], Position{1}));
  Work corrupt_work = make_work(offers[3], Position{1});
  ++corrupt_work.unit.checksum;
  cluster.merger.send(corrupt_work);
  for (Position position{1}; position <= Position{max_pending_unit_count}; ++position) {
    cluster.merger.send(make_work(offers[4], position));
  }
  cluster.simulation.run_for(1s);
  EXPECT_EQ(cluster.merger.answers[offers[0].lease], "position=2 differs from expected_position=1");
  EXPECT_THAT(cluster.merger.answers[offers[1].lease], HasSubstr("follows a live unit"));
  EXPECT_THAT(cluster.merger.answers[offers[2].lease], HasSubstr("follows FlushLease"));
  EXPECT_THAT(cluster.merger.answers[offers[3].lease], HasSubstr("checksum mismatch"));
  EXPECT_THAT(cluster.merger.answers[offers[4].lease], HasSubstr("lease queue is full"));
  EXPECT_EQ(cluster.merger.results[offers[5].lease].size(), 1);
  EXPECT_EQ(cluster.merger.load->reserved.track_count, 1);
}

TEST(ProcessorDrain, RefusesOffersAndEndsWithTheLastLease) {
  ProcessorCluster cluster;
  const OfferLease offer = make_offer(1);
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  int drained_count = 0;
  cluster.processor.start_drain([&] { ++drained_count; });
  EXPECT_EQ(cluster.directory.find_node(processor_id)->state, NodeState::draining);
  EXPECT_THAT(cluster.merger.offer_lease(as_failover(make_offer(2))), HasSubstr("draining"));
  cluster.merger.send(make_work(offer, Position{}, unit_flags::keyframe));
  cluster.simulation.run_for(5s);
  EXPECT_TRUE(cluster.merger.load->is_draining);
  EXPECT_EQ(cluster.merger.results[offer.lease].size(), 1);
  EXPECT_EQ(drained_count, 0);
  cluster.merger.send(ReleaseLease{offer.lease});
  cluster.simulation.run_for(10ms);
  EXPECT_EQ(drained_count, 1);
}

TEST(ProcessorDrain, EndsAtItsTimeout) {
  ProcessorCluster cluster;
  ASSERT_EQ(cluster.merger.offer_lease(make_offer(1)), "accepted");
  int drained_count = 0;
  cluster.processor.start_drain([&] { ++drained_count; });
  cluster.simulation.run_for(ProcessorOptions().drain_timeout + 1ms);
  EXPECT_EQ(drained_count, 1);
  cluster.merger.send(ReleaseLease{make_offer(1).lease});
  cluster.simulation.run_for(1s);
  EXPECT_EQ(drained_count, 1);
}

TEST(ProcessorDrain, ContinuesWhileALeaseIsMovingUpToALimit) {
  ProcessorCluster cluster;
  const OfferLease offer = make_offer(1);
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  int drained_count = 0;
  cluster.processor.start_drain([&] { ++drained_count; });
  ReserveLease reservation = get_reservation_request(offer);
  reservation.is_leaving = true;
  cluster.merger.send(reservation);
  cluster.simulation.run_for(ProcessorOptions().max_drain_duration - 1s);
  EXPECT_EQ(drained_count, 0);
  cluster.simulation.run_for(2s);
  EXPECT_EQ(drained_count, 1);
}

TEST(ProcessorStatus, ReportsLeasesAndComputationTime) {
  ProcessorCluster cluster;
  const OfferLease offer = make_offer(1, {.cpu = 300us, .decode_cpu = 100us});
  ASSERT_EQ(cluster.merger.offer_lease(offer), "accepted");
  cluster.merger.send(make_work(offer, Position{}, unit_flags::keyframe | unit_flags::decode_only));
  cluster.merger.send(make_work(offer, Position{1}));
  cluster.simulation.run_for(100ms);
  nlohmann::json status;
  const auto query =
      query_status(cluster.merger.host, processor_address, {.channel = "channel1"}, 1s,
                   [&](const StatusResult& result) { status = nlohmann::json::parse(result.json.value()); });
  cluster.simulation.run_for(100ms);
  EXPECT_EQ(status["name"], "p0");
  EXPECT_EQ(status["role"], "video_processor");
  EXPECT_EQ(status["is_ready"], true);
  EXPECT_EQ(status["item_count"], 1);
  EXPECT_NEAR(status["counters"]["stage_cpu_us"].get<double>(), 300, 11);
  EXPECT_NEAR(status["counters"]["decode_cpu_us"].get<double>(), 100, 11);
  EXPECT_EQ(status["leases"][0]["track"], "track");
}

}  // namespace
}  // namespace tracksplit

// Stalls, and channels or streams that end too early.

#include "bench/fault_observer.h"
#include "bench/verified_run.h"

namespace tracksplit::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

void fail_nodes(VerifiedRun& run, Role role, int count, NodeEffect effect = NodeEffect::unavailable) {
  for (int index = 0; index < count; ++index)
    run.cluster.add_node_change({.name = std::to_string(index), .role = role, .effect = effect, .start = 1s});
}

TEST(Continuity, ReportsGapOfOverTwoSecondsWithoutAnyFault) {
  for (const Duration length : {1900ms, 2100ms}) {
    VerifiedRun run;
    run.stall = {1s, 1s + length};
    EXPECT_EQ(run.check_bundles(run.make_bundles()).contains("stall"), length > 2s);
  }
}

TEST(Continuity, AllowsCutOnlyIfAMergerFailsBeforeTheRepairOfAnother) {
  struct Case {
    int merger_count;
    std::optional<Duration> second_failure_time;
    bool is_allowed;
  };
  for (const Case& item :
       {Case{4, std::nullopt, false}, Case{4, 3900ms, true}, Case{4, 4100ms, false}, Case{3, 9s, true}}) {
    VerifiedRun run(fmt::format("[cluster]\nmergers = {}", item.merger_count));
    fail_nodes(run, Role::merger, 1);
    if (const auto time = item.second_failure_time)
      run.cluster.add_node_change({.name = "second", .role = Role::merger, .start = *time});
    OutputVerifier verifier(run.recorder, run.ledger, run.channel, 0, 0us);
    verifier.handle_accepted(verifier.add_incarnation(VerifiedRun::incarnation), {ChannelId{8}, 0}, "edge");
    EXPECT_NE(count_violations(run.recorder.measurements.violations).contains("premature_end"),
              item.is_allowed);
  }
}

TEST(Continuity, AllowsStallOnlyIfTooFewNodesAreLeft) {
  struct Case {
    std::map<Role, int> failed_counts;
    bool is_allowed;
  };
  // The cluster has 3 coordinators, 2 ingests, 4 mergers, 4 video processors and 2 edges.
  const std::vector<Case> cases{{{{Role::video_processor, 1}}, false},
                                {{{Role::video_processor, 4}}, false},
                                {{{Role::ingest, 1}, {Role::edge, 1}}, false},
                                {{{Role::merger, 2}, {Role::coordinator, 1}}, false},
                                {{{Role::merger, 1}, {Role::coordinator, 3}}, false},
                                {{{Role::merger, 2}, {Role::coordinator, 2}}, true},
                                {{{Role::merger, 3}}, true},
                                {{{Role::ingest, 2}}, true},
                                {{{Role::edge, 2}}, true}};
  for (const Case& test_case : cases) {
    VerifiedRun run;
    for (const auto& [role, count] : test_case.failed_counts) fail_nodes(run, role, count);
    run.stall = {1s, 4600ms};
    EXPECT_EQ(run.check_bundles(run.make_bundles()).empty(), test_case.is_allowed)
        << "case " << &test_case - cases.data();
  }
}

TEST(Continuity, ReportsStallThatOutlastsAShortage) {
  for (const Duration end : {4400ms, 4600ms}) {
    VerifiedRun run;
    fail_nodes(run, Role::edge, 2);
    run.cluster.end_node_changes(0, 1500ms);
    run.stall = {1s, end};
    EXPECT_EQ(run.check_bundles(run.make_bundles()).contains("stall"), end == 4600ms);
  }
}

TEST(Continuity, CountsOnlyNodesThatCannotServeTowardsAShortage) {
  const std::vector<std::pair<std::string, bool>> cases{{"'pause'", true},
                                                        {"'fill_disk'", true},
                                                        {"'slow'\nfactor = 800", true},
                                                        {"'slow'\nfactor = 50", false},
                                                        {"'starve'", false},
                                                        {"'drain'", false}};
  for (const auto& [action, is_short] : cases) {
    VerifiedRun run("[cluster]\nmergers = 2\n[[faults]]\nat_s = 1\nrole = 'merger'\naction = " + action);
    FaultObserver(run.plan, run.cluster, [](const auto&) {
    }).handle_before_event({.nodes = {{.name = "merger-0", .role = Role::merger}}}, {}, 1s);
    EXPECT_EQ(!run.cluster.get_shortages().empty(), is_short) << action;
    run.cluster.record_node_exit("merger-0", 2s);
    EXPECT_EQ(run.cluster.get_shortages().size(), 1) << action;
  }
}

TEST(Continuity, ReportsDelayThatGrowsWithoutAGap) {
  VerifiedRun run;
  ViewerMeter meter(run.recorder, run.channel, 0, ViewerKind::audience, 0s);
  for (const Bundle& bundle : run.make_bundles())
    meter.handle_bundle(bundle, 160ms + static_cast<int64_t>(bundle.index) * 50ms);
  EXPECT_THAT(count_violations(run.recorder.measurements.violations), ElementsAre(Pair("stall", 1)));
}

TEST(Continuity, ReportsGapAfterWhichTheStreamSkipsAhead) {
  VerifiedRun run;
  const auto bundles = run.make_bundles();
  ViewerMeter meter(run.recorder, run.channel, 0, ViewerKind::audience, 0s);
  meter.handle_bundle(bundles[0], 160ms);
  meter.handle_bundle(bundles[120], 4160ms);
  EXPECT_THAT(run.recorder.measurements.violations.examples[to_integer(Violation::stall)],
              Contains(HasSubstr("no video for 4000 ms")));
}

TEST(Continuity, ReportsViewerWithoutAFirstFrameUnlessTheEdgesAreFull) {
  for (const ErrorCode code : {ErrorCode::unavailable, ErrorCode::capacity_exhausted}) {
    VerifiedRun run;
    ViewerMeter meter(run.recorder, run.channel, 0, ViewerKind::audience, 1s);
    meter.handle_error({.code = code}, false);
    meter.close(4s);
    EXPECT_EQ(count_violations(run.recorder.measurements.violations).contains("stall"),
              code == ErrorCode::unavailable);
  }
}

TEST(Continuity, ReportsRefusedViewerOfTheOnlyFailedEdge) {
  for (const int failed_count : {1, 2}) {
    VerifiedRun run("[cluster]\nedges = 3");
    fail_nodes(run, Role::edge, failed_count);
    const auto bundles = run.make_bundles();
    ViewerMeter meter(run.recorder, run.channel, 0, ViewerKind::audience, 0s);
    meter.handle_bundle(bundles[24], 960ms);
    meter.handle_error({.code = ErrorCode::capacity_exhausted}, false);
    meter.handle_bundle(bundles[25], 3200ms);
    EXPECT_EQ(count_violations(run.recorder.measurements.violations).contains("stall"), failed_count == 1);
  }
}

TEST(Continuity, AllowsTheGapsOfTheIdealSystem) {
  for (const char* settings :
       {"frame_rate = '1/3'", "[work.translate]\ndelay_ms = 2500",
        "[work.video]\nburst_delay_ms = 2500\nburst_duration_ms = 100\nburst_mean_interval_s = 2"}) {
    VerifiedRun run(settings);
    EXPECT_THAT(run.check_bundles(run.make_bundles()), IsEmpty()) << settings;
  }
}

TEST(Continuity, ReportsWatchEndedWhileThePublisherSends) {
  for (const bool has_publisher_ended : {false, true}) {
    VerifiedRun run;
    ViewerMeter(run.recorder, run.channel, 0, ViewerKind::audience, 0s).handle_stream_end(3s);
    if (has_publisher_ended) run.cluster.record_end(0, 3100ms);
    EXPECT_EQ(count_violations(merge_recorders({&run.recorder}).violations),
              (has_publisher_ended ? ViolationCounts{} : ViolationCounts{{"premature_end", 1}}));
  }
}

TEST(Continuity, AllowsEndingAChannelOnlyForLostCapacityOrAnExceededReservation) {
  struct Case {
    std::string settings;
    std::optional<Role> degraded_role;
    bool is_allowed;
    Duration admission_time{};
  };
  const std::vector<Case> cases{{"", std::nullopt, false},
                                {"may_be_refused = true", std::nullopt, false},
                                {"", Role::merger, false},
                                {"may_be_refused = true", Role::merger, true},
                                {"may_be_refused = true", Role::merger, false, 2s},
                                {"may_be_refused = true", Role::edge, false},
                                {"may_be_refused = true", Role::video_processor, false},
                                {"[cluster]\nvideo_processors = 1", Role::video_processor, true},
                                {"declared_video_kbps = 64", std::nullopt, true},
                                {"declared_video_kbps = 9000", std::nullopt, false},
                                {"restart_s = 2\nrestart_frame_rate = '60/1'", std::nullopt, true},
                                {"restart_s = 2", std::nullopt, false}};
  for (const Case& test_case : cases) {
    VerifiedRun run(test_case.settings);
    run.cluster.record_admission(0, test_case.admission_time);
    if (test_case.degraded_role) fail_nodes(run, *test_case.degraded_role, 1, NodeEffect::degraded);
    EXPECT_EQ(run.cluster.may_end_channel(run.channel, 3s), test_case.is_allowed)
        << "case " << &test_case - cases.data();
  }
}

TEST(Continuity, ReportsEvictionWithoutGroundsOrWithoutAStatedReason) {
  const auto check_eviction = [](const Error& cause, bool is_expected) {
    VerifiedRun run;
    run.ledger.record_eviction(cause, is_expected);
    return count_violations(run.recorder.measurements.violations);
  };
  const Error overload{.code = ErrorCode::capacity_exhausted, .message = "the mergers are overloaded"};
  EXPECT_THAT(check_eviction(overload, true), IsEmpty());
  EXPECT_THAT(check_eviction(overload, false), ElementsAre(Key("unexpected_refusal")));
  EXPECT_THAT(check_eviction({.code = ErrorCode::channel_ended}, true),
              ElementsAre(Key("unexpected_refusal")));
}

}  // namespace
}  // namespace tracksplit::bench

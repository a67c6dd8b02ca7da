#include "bench/shortage_checker.h"
#include "bench/verified_run.h"

namespace tracksplit::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

/// The channels share one merger, are in the order of admission, publish for 60 s, and are always late.
std::vector<ChannelService> make_services(size_t count) {
  std::vector<ChannelService> services;
  for (size_t index = 0; index < count; ++index) {
    services.push_back({.name = get_channel_name(index),
                        .first_incarnation = static_cast<ChannelId>(index + 1),
                        .keyframe_interval = 2s,
                        .stop_time = 60s,
                        .late_intervals = {{}},
                        .overdue_intervals = {{}}});
    services.back().record_nodes(Role::merger, {"merger"});
  }
  return services;
}

ViolationCounts check_services(const std::vector<ChannelService>& services, TimeInterval starvation = {}) {
  ViolationLog violations;
  check_suspensions(services, std::vector<Starvation>{{"merger", starvation}}, violations);
  return count_violations(violations);
}

TEST(Shortage, OrdersTheChannelsOfANodeByPriorityAndThenByAge) {
  std::vector<ChannelService> services = make_services(2);
  services[1].suspensions = {{10s, 15s}};
  EXPECT_THAT(check_services(services), IsEmpty());
  services[1].priority = 1;
  EXPECT_THAT(check_services(services), ElementsAre(Key("wrong_survivor")));
  std::swap(services[0].suspensions, services[1].suspensions);
  EXPECT_THAT(check_services(services), IsEmpty());
  services[1].priority = 0;
  EXPECT_THAT(check_services(services), ElementsAre(Key("wrong_survivor")));
  services[1].record_nodes(Role::merger, {"other"});
  EXPECT_THAT(check_services(services), IsEmpty());
}

TEST(Shortage, SumsShortInversionsExceptThoseOfOneCutoffChange) {
  struct TestCase {
    std::vector<TimeInterval> higher;
    std::vector<TimeInterval> lower;
    bool is_reported;
  };
  const std::vector<TimeInterval> repeated{{10s, 15s}, {20s, 25s}, {30s, 35s}};
  const std::vector<TestCase> test_cases{
      {{{10s, 11s}}, {}, false},
      {{{10s, 11s}, {20s, 21s}, {30s, 31s}}, {}, true},
      {repeated, {{10'400ms, 13s}, {20'400ms, 23s}, {30'400ms, 33s}}, false},
      {repeated, {{11'500ms, 15s}, {21'500ms, 25s}, {31'500ms, 35s}}, true},
      {repeated, {{10s, 12s}, {20s, 22s}, {30s, 32s}}, true},
  };
  for (size_t index = 0; index < test_cases.size(); ++index) {
    std::vector<ChannelService> services = make_services(2);
    services[0].suspensions = test_cases[index].higher;
    services[1].suspensions = test_cases[index].lower;
    EXPECT_EQ(check_services(services).contains("wrong_survivor"), test_cases[index].is_reported) << index;
  }
}

TEST(Shortage, ReportsALowerChannelThatOutlivesAnEndedOne) {
  std::vector<ChannelService> services = make_services(2);
  services[0].suspensions = {{10s}};
  services[0].forced_end_time = 20s;
  services[1].suspensions = {{10s, 19s}};
  EXPECT_THAT(check_services(services), ElementsAre(Key("wrong_survivor")));
  services[1].suspensions.clear();
  services[1].admission_time = 21s;
  EXPECT_THAT(check_services(services), IsEmpty());
}

TEST(Shortage, AllowsAnEndOnlyAfterTenSecondsOfRecentSuspensionAndDuringTheStarvation) {
  const auto check_end = [](std::vector<TimeInterval> suspensions, TimeInterval starvation = {}) {
    std::vector<ChannelService> services = make_services(1);
    services[0].suspensions = std::move(suspensions);
    services[0].stop_time = 45s;
    services[0].forced_end_time = 50s;
    return check_services(services, starvation);
  };
  EXPECT_THAT(check_end({{40s}}), IsEmpty());
  EXPECT_THAT(check_end({{35s, 44s}, {48s}}), IsEmpty());
  EXPECT_THAT(check_end({}), ElementsAre(Key("premature_end")));
  EXPECT_THAT(check_end({{41s}}), ElementsAre(Key("premature_end")));
  EXPECT_THAT(check_end({{5s, 14s}, {48s}}), ElementsAre(Key("premature_end")));
  EXPECT_THAT(check_end({{38s, 49s}}), ElementsAre(Key("premature_end")));
  EXPECT_THAT(check_end({{40s}}, {38s, 47s}), ElementsAre(Key("premature_end")));
}

TEST(Shortage, WithoutAStarvationOnlyAFullDiskEndsAChannelAtOnce) {
  for (const bool is_disk_full : {false, true}) {
    std::vector<ChannelService> services = make_services(1);
    services[0].forced_end_time = 20s;
    services[0].was_ended_by_full_disk = is_disk_full;
    for (const bool has_disk_limit : {false, true}) {
      ViolationLog violations;
      check_suspensions(services, {}, violations, has_disk_limit);
      EXPECT_EQ(count_violations(violations).contains("premature_end"), !(is_disk_full && has_disk_limit));
    }
  }
}

TEST(Shortage, ReportsASuspensionThatNeitherEndsTheChannelNorEndsWithTheStarvation) {
  const auto check_suspension = [](TimeInterval suspension, TimeInterval starvation) {
    std::vector<ChannelService> services = make_services(1);
    services[0].suspensions = {suspension};
    return check_services(services, starvation);
  };
  EXPECT_THAT(check_suspension({10s, 23s}, {8s}), IsEmpty());
  EXPECT_THAT(check_suspension({10s, 25s}, {8s}), ElementsAre(Key("late_resume")));
  EXPECT_THAT(check_suspension({10s}, {8s}), ElementsAre(Key("late_resume")));
  EXPECT_THAT(check_suspension({10s, 18s}, {8s, 11s}), IsEmpty());
  EXPECT_THAT(check_suspension({10s, 20s}, {8s, 11s}), ElementsAre(Key("late_resume")));
}

TEST(Shortage, ReportsASuspensionThatStartsAlthoughNoUnitIsLate) {
  const auto check_outcome = [](Duration send_time, Duration outcome_time, size_t channel_index) {
    std::vector<ChannelService> services = make_services(2);
    for (ChannelService& service : services) service.late_intervals = service.overdue_intervals = {};
    services[1].suspensions = {{10s, 14s}, {15s, 18s}};
    services[channel_index].record_outcome(send_time, outcome_time);
    return check_services(services);
  };
  EXPECT_THAT(check_outcome(9s, 10'500ms, 0), IsEmpty());
  EXPECT_THAT(check_outcome(8'500ms, 12s, 1), IsEmpty());
  EXPECT_THAT(check_outcome(9'500ms, 9'900ms, 0), ElementsAre(Key("needless_suspension")));
  EXPECT_THAT(check_outcome(9'100ms, 10s, 0), ElementsAre(Key("needless_suspension")));
  EXPECT_THAT(check_outcome(2s, 4s, 0), ElementsAre(Key("needless_suspension")));
  // The suspension itself has delayed these outcomes.
  EXPECT_THAT(check_outcome(9'600ms, 12s, 1), ElementsAre(Key("needless_suspension")));
  EXPECT_THAT(check_outcome(10'100ms, 12s, 1), ElementsAre(Key("needless_suspension")));
}

/// Ends all but the first `survivor_count` of `channel_count` channels.
std::vector<ChannelService> run_starved_cluster(size_t channel_count, size_t survivor_count) {
  std::vector<ChannelService> services = make_services(channel_count);
  for (size_t index = survivor_count; index < channel_count; ++index) {
    services[index].record_suspension(true, 12s);
    services[index].forced_end_time = 22s;
  }
  return services;
}

TEST(Shortage, RequiresSeventyPercentOfWhatAControlRunCarries) {
  struct TestCase {
    size_t survivor_count;
    size_t capacity;
    std::optional<uint32_t> expected_control_count;
    bool is_reported;
  };
  const std::vector<TestCase> test_cases{{0, 1, 1, true},     {4, 30, 6, true},     {30, 43, 43, true},
                                         {30, 42, 43, false}, {84, 119, {}, false}, {120, 120, {}, false}};
  for (const TestCase& test_case : test_cases) {
    std::optional<uint32_t> control_count;
    const auto run_control = [&](uint32_t channel_count) {
      control_count = channel_count;
      return run_starved_cluster(channel_count, test_case.capacity);
    };
    ViolationLog violations;
    check_survivor_count(run_starved_cluster(120, test_case.survivor_count),
                         std::vector<Starvation>{{"merger", {10s}}}, run_control, violations);
    EXPECT_EQ(control_count, test_case.expected_control_count) << test_case.survivor_count;
    EXPECT_EQ(count_violations(violations).contains("needless_suspension"), test_case.is_reported)
        << test_case.survivor_count;
  }
}

TEST(Shortage, ReportsAControlRunThatIsRefusedAChannel) {
  ViolationLog violations;
  check_survivor_count(
      run_starved_cluster(120, 30), std::vector<Starvation>{{"merger", {10s}}},
      [](uint32_t channel_count) { return make_services(channel_count - 1); }, violations);
  EXPECT_THAT(count_violations(violations), ElementsAre(Key("unexpected_refusal")));
}

TEST(Shortage, ReportsASuspensionWithoutGroundsOrWithoutANotice) {
  const auto check_suspension = [](std::optional<bool> is_expected) {
    VerifiedRun run;
    run.ledger.record_outcome(Source::video, 0, UnitOutcome::rejected, RejectReason::suspended);
    if (is_expected) run.ledger.record_suspension("overload", 1s, *is_expected);
    run.ledger.check_completeness({1, 0});
    return count_violations(run.recorder.measurements.violations);
  };
  EXPECT_THAT(check_suspension(true), IsEmpty());
  EXPECT_THAT(check_suspension(false), ElementsAre(Key("needless_suspension")));
  EXPECT_THAT(check_suspension(std::nullopt), ElementsAre(Key("unacked_unit")));
}

TEST(Shortage, ExcusesOnlyThePartOfAGapThatTheViewerWasToldOf) {
  const auto has_stall = [](Duration notice_time, Duration resume_time) {
    VerifiedRun run;
    const std::vector<Bundle> bundles = run.make_bundles();
    ViewerMeter meter(run.recorder, run.channel, 0, ViewerKind::verifying, 0us);
    meter.handle_bundle(bundles.front(), 200ms);
    meter.handle_suspension(true, notice_time);
    meter.handle_suspension(false, resume_time);
    meter.close(3500ms);
    return count_violations(run.recorder.measurements.violations).contains("stall");
  };
  EXPECT_FALSE(has_stall(1s, 3s));
  EXPECT_TRUE(has_stall(2500ms, 3s));
  EXPECT_TRUE(has_stall(500ms, 1s));
}

}  // namespace
}  // namespace tracksplit::bench

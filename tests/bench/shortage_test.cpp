#include "bench/shortage_checker.h"
#include "bench/verified_run.h"

namespace tracksplit::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

/// The channels share one merger, are in the order of admission, and publish for 30 s.
std::vector<ChannelService> make_services(size_t count) {
  std::vector<ChannelService> services;
  for (size_t index = 0; index < count; ++index) {
    services.push_back({.name = get_channel_name(index),
                        .first_incarnation = static_cast<ChannelId>(index + 1),
                        .keyframe_interval = 2s,
                        .stop_time = 30s});
    services.back().record_nodes(Role::merger, {"merger"});
  }
  return services;
}

ViolationCounts check_services(const std::vector<ChannelService>& services) {
  ViolationLog violations;
  check_suspensions(services, {"merger"}, violations);
  return count_violations(violations);
}

TEST(Shortage, ReportsASurvivorThatIsNewerThanASuspendedChannelOfTheSameNode) {
  std::vector<ChannelService> services = make_services(2);
  services[1].suspensions = {{10s, 15s}};
  EXPECT_THAT(check_services(services), IsEmpty());
  std::swap(services[0].suspensions, services[1].suspensions);
  EXPECT_THAT(check_services(services), ElementsAre(Key("wrong_survivor")));
  services[1].record_nodes(Role::merger, {"other"});
  EXPECT_THAT(check_services(services), IsEmpty());
}

TEST(Shortage, ReportsAnEndWithoutTenSecondsOfSuspension) {
  std::vector<ChannelService> services = make_services(1);
  services[0].forced_end_time = 20s;
  EXPECT_THAT(check_services(services), ElementsAre(Key("premature_end")));
  services[0].suspensions = {{5s, 14s}, {15s}};
  EXPECT_THAT(check_services(services), ElementsAre(Key("premature_end")));
  services[0].suspensions = {{10s}};
  EXPECT_THAT(check_services(services), IsEmpty());
  EXPECT_EQ(services[0].get_suspended_time(), 10s);
}

TEST(Shortage, RequiresAControlRunUnlessSeventyPercentSurvive) {
  const auto compute_count = [](size_t survivor_count) {
    std::vector<ChannelService> services = make_services(120);
    for (ChannelService& service : std::span(services).subspan(survivor_count)) {
      service.record_suspension(true, 12s);
      service.forced_end_time = 22s;
    }
    return compute_control_channel_count(services);
  };
  EXPECT_EQ(compute_count(0), 1);
  EXPECT_EQ(compute_count(4), 6);
  EXPECT_EQ(compute_count(30), 43);
  EXPECT_EQ(compute_count(84), std::nullopt);
  EXPECT_EQ(compute_count(120), std::nullopt);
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

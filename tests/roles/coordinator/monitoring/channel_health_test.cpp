#include "roles/coordinator/monitoring/channel_health.h"

#include <gmock/gmock.h>

#include <set>

namespace tracksplit {
namespace {

using enum ChannelProblem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ChannelHealthTest : public testing::Test {
 protected:
  void SetUp() override { report_for(5s, 1); }

  /// The output advances at `speed` times real time.
  void report_for(Duration duration, double speed, bool has_input = true) {
    const auto advance_age = [](std::optional<Duration>& age, bool is_active) {
      if (age || is_active) age = is_active ? 0us : *age + activity_report_interval;
    };
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += activity_report_interval;
      advance_age(output_.input_age, has_input);
      advance_age(output_.output_age, speed > 0);
      output_.output_time += std::chrono::duration_cast<Duration>(speed * activity_report_interval);
      health_.add_report(output_, now_);
      health_.add_report(PublisherActivity{.backlog = backlog_}, NodeId{1}, now_);
      health_.update_problems(now_);
      seen_problems_.insert(health_.get_problems().begin(), health_.get_problems().end());
    }
  }

  std::string explain_worst_problem() const {
    return health_.explain_problem(health_.get_problems().at(0), {});
  }

  Instant now_;
  ChannelHealth health_{33ms, now_};
  OutputActivity output_{.has_publisher = true};
  Duration backlog_{};
  std::set<ChannelProblem> seen_problems_;
};

TEST_F(ChannelHealthTest, DiagnosisCountsTheOutputThatThePlayoutDelayHolds) {
  ChannelConfig config;
  config.request.playout_delay = 20s;
  report_for(5s, 0, /*has_input=*/false);
  EXPECT_THAT(health_.explain_problem(no_input, config),
              HasSubstr("no new output for 5.0 s, and the playout delay holds 15.0 s more"));
  report_for(20s, 0, /*has_input=*/false);
  EXPECT_THAT(health_.explain_problem(no_input, config), HasSubstr("no output for 25.0 s"));
}

TEST_F(ChannelHealthTest, FailoversBurstsAndClockDriftAreNoProblem) {
  for (int burst = 0; burst < 50; ++burst) {
    report_for(1500ms, 0, burst % 2 == 0);
    report_for(500ms, 4);
  }
  report_for(10min, 0.999);
  EXPECT_THAT(seen_problems_, IsEmpty());
}

TEST_F(ChannelHealthTest, BurstyStageStallsNothingWhileEveryTrackKeepsItsDeclaredLatency) {
  output_.declared_delay = 11s;
  output_.has_bursty_stage = true;
  for (int sentence = 0; sentence < 20; ++sentence) {
    report_for(5s, 0);
    report_for(500ms, 11);
    report_for(2500ms, 1);
  }
  EXPECT_THAT(seen_problems_, IsEmpty());
  output_.excess_lag = 2s;
  report_for(2500ms, 0);
  EXPECT_THAT(health_.get_problems(), ElementsAre(stalled));
}

TEST_F(ChannelHealthTest, ViewerCountOutlastsALeaderThatReportedNoOutput) {
  ChannelHealth health(33ms, now_);
  EXPECT_EQ(health.get_viewer_count(), std::nullopt);
  health.add_report(OutputActivity{.viewer_count = 1}, now_);
  health.update_problems(now_ + 10s);
  EXPECT_EQ(health.get_output(), nullptr);
  EXPECT_EQ(health.get_viewer_count(), 1U);
}

TEST_F(ChannelHealthTest, NewCoordinatorTakesTheBitRateFromTheFirstReport) {
  ChannelHealth health(33ms, now_);
  health.add_report(OutputActivity{.term = Term{3}, .kbps = {.video = 2500, .audio = 128}}, now_);
  EXPECT_EQ(health.get_output()->kbps.video, 2500U);
  health.add_report(OutputActivity{.term = Term{4}}, now_);
  EXPECT_EQ(health.get_output()->kbps.video, 2500U) << "a new leader has not measured it yet";
}

TEST_F(ChannelHealthTest, LostUplinkIsAttributedToThePublisherAlone) {
  output_.declared_delay = 3s;
  report_for(2500ms, 0, false);
  EXPECT_THAT(explain_worst_problem(), HasSubstr("no output for 2.5 s: nothing usable arrives"));
  backlog_ = 2500ms;
  report_for(500ms, 0, false);
  report_for(4s, 0);
  EXPECT_THAT(health_.get_problems(), ElementsAre(no_input));
  backlog_ = 0s;
  report_for(2min, 1);
  EXPECT_THAT(health_.get_problems(), IsEmpty());
  EXPECT_THAT(seen_problems_, ElementsAre(no_input));
}

TEST_F(ChannelHealthTest, FullDisksAreAStallAcrossRepeatedElections) {
  health_.set_replicas({.congested_mergers = {"first", "second"}, .can_commit = false}, now_);
  for (Term term{1}; term <= Term{3}; ++term) {
    output_ = {.term = term};
    report_for(1s, 0, false);
  }
  EXPECT_THAT(seen_problems_, ElementsAre(stalled));
  EXPECT_THAT(explain_worst_problem(), HasSubstr("full or too slow on first, second"));
}

TEST_F(ChannelHealthTest, UnitsThatWaitAtTheIngestAreAStall) {
  backlog_ = 3s;
  report_for(3s, 0, false);
  EXPECT_THAT(health_.get_problems(), ElementsAre(stalled));
}

TEST_F(ChannelHealthTest, SilentLeaderWithoutMajorityHasNoQuorum) {
  health_.set_replicas(
      {.unreachable_mergers = {"first", "second"}, .has_quorum = false, .is_under_replicated = true}, now_);
  health_.update_problems(now_ + 3s);
  EXPECT_THAT(health_.get_problems(), ElementsAre(no_quorum, under_replicated));
  EXPECT_EQ(health_.get_output(), nullptr);
}

TEST_F(ChannelHealthTest, OutputSlowerThanRealTimeFallsBehindUntilItCatchesUp) {
  for (const auto& [speed, duration] : {std::pair(0.9, 10s), {0.99, 90s}}) {
    report_for(duration, speed);
    EXPECT_THAT(health_.get_problems(), ElementsAre(falling_behind)) << speed;
    report_for(1s, 2);
    EXPECT_THAT(health_.get_problems(), IsEmpty()) << speed;
  }
}

TEST_F(ChannelHealthTest, ListsEveryProblemOfAnAdvancingOutput) {
  output_.picture_fault = PictureFault::withheld;
  output_.fallback_reason = FallbackReason::no_processor;
  output_.is_audio_missing = true;
  output_.excess_lag = 2s;
  report_for(1s, 1);
  EXPECT_THAT(health_.get_problems(), ElementsAre(no_picture, no_audio, fallback, lagging));

  output_ = {.term = Term{1}, .output_time = output_.output_time};
  report_for(1s, 1);
  EXPECT_THAT(health_.get_problems(), ElementsAre(no_picture, no_audio)) << "a new leader has seen neither";
  output_.has_seen_picture = output_.has_seen_audio = true;
  report_for(1s, 1);
  EXPECT_THAT(health_.get_problems(), IsEmpty());
}

}  // namespace
}  // namespace tracksplit

#include "roles/merger/unit_rules.h"

#include <gtest/gtest.h>

#include "roles/merger/backlog_pacer.h"

namespace tracksplit {
namespace {

Unit make_frame(Duration timestamp, uint8_t flags = 0) {
  return {.flags = flags, .timestamp = SourceTime(timestamp), .duration_us = 40'000};
}

InputState make_running_input() {
  InputState input;
  input.apply_record(UnitRecord{Position{}, make_frame(100s, unit_flags::keyframe)});
  return input;
}

TEST(UnitRules, RejectsWhatCannotBeOutput) {
  InputState input = make_running_input();
  EXPECT_EQ(find_reject_reason(input, make_frame(101s), max_timestamp_step), std::nullopt);
  EXPECT_EQ(find_reject_reason(input, make_frame(200s), max_timestamp_step), RejectReason::timestamp_jump);
  input.apply_record(GapRecord{Source::video, SourceTime(102s)});
  EXPECT_EQ(find_reject_reason(input, make_frame(101s), max_timestamp_step), RejectReason::late);
  input.apply_record(RejectionRecord{Source::video, RejectReason::late});
  EXPECT_EQ(find_reject_reason(input, make_frame(103s), max_timestamp_step), RejectReason::missing_keyframe);
  EXPECT_EQ(find_reject_reason(input, make_frame(103s, unit_flags::keyframe), max_timestamp_step),
            std::nullopt);
}

TEST(UnitRules, LimitsTheGroupOfPictures) {
  InputState input = make_running_input();
  input.gop_frame_count = max_gop_frame_count;
  EXPECT_EQ(find_reject_reason(input, make_frame(101s), max_timestamp_step),
            RejectReason::keyframe_interval_too_long);
}

TEST(UnitRules, OffsetContinuesTheTimelineOnlyWhenTheEncoderRestarts) {
  EXPECT_EQ(choose_timestamp_offset({}, make_frame(5s), 0s, 1s), 0s);
  EXPECT_EQ(choose_timestamp_offset(make_running_input(), make_frame(101s), 0s, 1s), 0s);
  EXPECT_EQ(choose_timestamp_offset(make_running_input(), make_frame(0s), 0s, 1s), 100'140ms);
}

TEST(UnitRules, OffsetRemovesAStepThatExceedsTheTimeWithoutUnits) {
  EXPECT_EQ(choose_timestamp_offset(make_running_input(), make_frame(108s), 0s, 8s), 0s);
  EXPECT_EQ(choose_timestamp_offset(make_running_input(), make_frame(108s), 0s, 600ms), -7860ms);
}

TEST(BacklogPacer, AdmitsInRealTimeWhileCostlyStagesAreBehind) {
  for (const auto& [undecided_count, expected_count] : {std::pair(2, 885), std::pair(20, 262)}) {
    BacklogPacer pacer({.request = {.rates = {.video = {40ms}}}, .tracks = {{.cost_microcores = 200'000}}},
                       Source::video);
    int count = 0;
    for (Instant now(10s); now < Instant(20s); now += 1ms) {
      while (pacer.try_admit(now, 40ms, undecided_count)) ++count;
    }
    EXPECT_NEAR(count, expected_count, expected_count * 0.03);
  }
}

TEST(BacklogPacer, AdmitsLessOfABacklogWhenStagesAreCostly) {
  const auto count_admitted_in_one_second = [](uint64_t cost_microcores) {
    BacklogPacer pacer(
        {.request = {.rates = {.video = {40ms}}}, .tracks = {{.cost_microcores = cost_microcores}}},
        Source::video);
    int count = 0;
    for (Instant now(10s); now < Instant(11s); now += 1ms) {
      while (pacer.try_admit(now)) ++count;
    }
    return count;
  };
  EXPECT_NEAR(count_admitted_in_one_second(1000), 250, 2);
  EXPECT_NEAR(count_admitted_in_one_second(4'000'000), 41, 2);
}

}  // namespace
}  // namespace tracksplit

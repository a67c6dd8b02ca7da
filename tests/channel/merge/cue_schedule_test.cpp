#include "channel/merge/cue_schedule.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CueScheduleTest : public testing::Test {
 protected:
  /// Continues from a checkpoint before each bundle.
  VideoRelease release_bundle(Duration time, Duration duration = 40ms) {
    schedule = CueSchedule(decode<CueProgress>(encode_to_bytes(schedule.get_progress())));
    VideoRelease release{.timestamp = SourceTime(time), .duration = duration};
    schedule.complete_release(release, input);
    return release;
  }

  void add_frame(Duration time, Duration unix_time) {
    const UnitRecord record{.unit = {.timestamp = SourceTime(time)}, .arrival = {{ClockId{1}, unix_time}}};
    schedule.add_unit(record, input);
    input.apply_record(record);
  }

  InputState input;
  CueSchedule schedule{{}};
};

TEST_F(CueScheduleTest, BundleGetsTheCuesUpToItsTimeAndLaterOnesTheLatestOfEachKind) {
  const Cue first{1, SourceTime(1ms)};
  const Cue second{2, SourceTime(40ms)};
  const Cue splice{3, SourceTime(41ms), CueKind::scte35};
  for (const Cue& cue : {splice, second, first}) schedule.add_cue(cue);
  EXPECT_THAT(release_bundle(0ms).cues, IsEmpty());
  const VideoRelease release = release_bundle(40ms);
  EXPECT_THAT(release.cues, ElementsAre(first, second));
  EXPECT_THAT(release.timeline->current_cues, IsEmpty());
  EXPECT_THAT(release_bundle(80ms).cues, ElementsAre(splice));
  schedule.add_cue({4, SourceTime(2ms)});
  EXPECT_EQ(release_bundle(120ms).cues.size(), 1);
  EXPECT_THAT(release_bundle(160ms).timeline->current_cues, ElementsAre(second, splice));
}

TEST_F(CueScheduleTest, LastBundleOmitsTheCuesThatWereScheduledBeyondTheEnd) {
  add_frame(0ms, 1h);
  const Cue due{1, SourceTime(1ms)};
  for (const Cue& cue : {due, Cue{2, SourceTime(5s)}}) schedule.add_cue(cue);
  input.apply_record(EndRecord{});
  EXPECT_THAT(release_bundle(0ms).cues, IsEmpty());
  EXPECT_THAT(release_bundle(0ms, 0us).cues, ElementsAre(due));
}

TEST_F(CueScheduleTest, RemembersABoundedNumberOfIds) {
  for (uint64_t id = 1; id <= max_recent_cue_count + 1; ++id) schedule.add_cue({id, SourceTime(1ms * id)});
  release_bundle(1s);
  EXPECT_FALSE(schedule.find_receipt(1));
  EXPECT_EQ(schedule.find_receipt(2).value().timestamp, SourceTime(2ms));
  EXPECT_EQ(schedule.get_progress().forgotten_time, SourceTime(1ms));
}

TEST_F(CueScheduleTest, TimeOfDayIgnoresABacklogAndFollowsAStepOfTheTimeline) {
  add_frame(0ms, 1h);
  add_frame(40ms, 1h + 9s);
  add_frame(1min, 1h + 10s);
  EXPECT_EQ(release_bundle(0ms).timeline->unix_offset, 1h);
  EXPECT_EQ(release_bundle(40ms).timeline->unix_offset, 1h);
  EXPECT_EQ(release_bundle(1min).timeline->unix_offset, 1h - 50s);
}

TEST_F(CueScheduleTest, EarliestTimeFollowsTheAudioOnlyWhileTheVideoPauses) {
  add_frame(40ms, 1h);
  input.sources.audio.last_timestamp = SourceTime(3s);
  EXPECT_EQ(find_earliest_cue_time(input), SourceTime(40ms + 1us));
  input.apply_record(GapRecord{Source::video, SourceTime(2s)});
  EXPECT_EQ(find_earliest_cue_time(input), SourceTime(2s));
}

}  // namespace
}  // namespace tracksplit

#include "bench/cue_checker.h"

#include <gmock/gmock.h>

namespace tracksplit::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CueCheckerTest : public testing::Test {
 protected:
  /// Has a frame every 40 ms, and one confirmed cue that belongs to the third.
  CueCheckerTest() {
    for (BundleIndex index = 0; index < 5; ++index)
      bundles.push_back({.index = index, .video = {{{.unit = {.timestamp = SourceTime(40ms * index)}}}}});
  }

  std::vector<Violation> check_bundles(size_t first_index = 0, const std::vector<LostRange>& losses = {}) {
    std::vector<Violation> violations;
    CueChecker checker([&](Violation kind, const std::string&) { violations.push_back(kind); });
    checker.record_confirmation(cue);
    for (const LostRange& range : losses) checker.record_loss(range);
    const size_t viewer_index = checker.add_viewer();
    for (size_t index = first_index; index < bundles.size(); ++index)
      checker.record_bundle(viewer_index, bundles[index]);
    checker.check_completeness();
    return violations;
  }

  const Cue cue{7, SourceTime(41ms), CueKind::json, "{}"};
  std::vector<Bundle> bundles;
};

TEST_F(CueCheckerTest, AcceptsACueOnlyWithItsFrame) {
  for (size_t index = 1; index <= 3; ++index) {
    bundles[index].cues = {cue};
    EXPECT_EQ(check_bundles(), std::vector(index == 2 ? 0 : 1, Violation::mistimed_cue)) << index;
    bundles[index].cues.clear();
  }
}

TEST_F(CueCheckerTest, ReportsARepeatedCue) {
  bundles[2].cues = {cue, cue};
  EXPECT_THAT(check_bundles(), ElementsAre(Violation::duplicate_cue));
}

TEST_F(CueCheckerTest, ReportsAMissingOrChangedCueUnlessItsUnitsAreLost) {
  EXPECT_THAT(check_bundles(), ElementsAre(Violation::missing_cue));
  EXPECT_THAT(check_bundles(0, {{Source::video, SourceTime(120ms), SourceTime(160ms)}}),
              ElementsAre(Violation::missing_cue));
  EXPECT_THAT(check_bundles(0, {{Source::video, SourceTime(1us), SourceTime(80ms)}}), IsEmpty());
  bundles[2].cues = {{cue.id, cue.timestamp, cue.kind, "other"}};
  EXPECT_THAT(check_bundles(), ElementsAre(Violation::missing_cue));
}

TEST_F(CueCheckerTest, LateViewerNeedsTheCurrentCue) {
  EXPECT_THAT(check_bundles(3), ElementsAre(Violation::missing_cue));
  bundles[3].timeline = TimelineState{{cue}};
  EXPECT_THAT(check_bundles(3), IsEmpty());
}

}  // namespace
}  // namespace tracksplit::bench

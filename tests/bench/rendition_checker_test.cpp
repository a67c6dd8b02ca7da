#include "bench/rendition_checker.h"

#include "adapters/stage/synthetic_renditions.h"
#include "bench/verified_run.h"

namespace tracksplit::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

/// The source has a keyframe every 60 frames, and the lowest rendition every 15.
class RenditionCheckerTest : public testing::Test {
 protected:
  RenditionCheckerTest() {
    SyntheticRenditionEncoder encoder;
    uint64_t state = 0;
    for (Bundle& bundle : bundles) {
      for (auto& [unit, epochs, reason] : bundle.video.frames) {
        const bool is_keyframe = unit.has_flag(unit_flags::keyframe);
        state = advance_decoder_state(
            state, is_keyframe,
            compute_checksum(run.channel.make_unit(Source::video, unit.sequence).payload));
        Bytes payload = encoder.encode_frame(
            unit, derive_result_key(run.channel.get_track_key(Stage::video, 0), epochs[0], state),
            is_keyframe);
        std::copy_n(unit.payload.data(), unit.payload.size(), payload.get_writable_data());
        set_payload(unit, std::move(payload));
      }
    }
  }

  void deliver_bundles(BundleIndex first, BundleIndex end, RenditionIndex rendition,
                       std::optional<RenditionIndex> announced_rendition = {}) {
    for (Bundle bundle : std::span(bundles).subspan(first, end - first)) {
      bundle.video = rendition == audio_only_rendition
                         ? BundleVideo{}
                         : split_renditions(bundle.video, split_synthetic_frame).at(rendition);
      checker.check_bundle(bundle, announced_rendition.value_or(rendition));
      stream.check_bundle(bundle);
    }
  }

  ViolationCounts get_violations() const { return count_violations(measurements.violations); }

  VerifiedRun run{"[work.video]\nlower_renditions = true"};
  Measurements& measurements = run.recorder.measurements;
  std::vector<Bundle> bundles = run.make_bundles();
  StreamChecker stream{"viewer", measurements.violations};
  RenditionChecker checker{run.channel, 0, "viewer", stream, measurements};
};

TEST_F(RenditionCheckerTest, PassesChangesAndSkipsAtKeyframes) {
  deliver_bundles(0, 15, best_rendition);
  deliver_bundles(15, 20, 2);
  checker.handle_skip({20, 30});
  deliver_bundles(30, 40, 2);
  deliver_bundles(40, 60, audio_only_rendition);
  deliver_bundles(60, 70, 1);
  EXPECT_THAT(get_violations(), IsEmpty());
  EXPECT_THAT(measurements.adaptation.bundle_counts, ElementsAre(15, 10, 15, 20));
  EXPECT_EQ(measurements.adaptation.change_count, 3);
  EXPECT_EQ(measurements.adaptation.skipped_bundle_count, 10);
}

TEST_F(RenditionCheckerTest, ReportsAChangeOrASkipWithoutAKeyframe) {
  deliver_bundles(0, 15, 2);
  deliver_bundles(15, 20, 1);
  checker.handle_skip({20, 30});
  deliver_bundles(30, 40, 1);
  EXPECT_THAT(get_violations(), ElementsAre(Pair("undecodable_frame", 2)));
}

TEST_F(RenditionCheckerTest, ReportsAnUnannouncedChange) {
  deliver_bundles(0, 15, 1);
  deliver_bundles(15, 16, 2, 1);
  EXPECT_THAT(get_violations(), ElementsAre(Pair("undecodable_frame", 1)));
}

TEST_F(RenditionCheckerTest, ReportsAnUnannouncedSkip) {
  deliver_bundles(0, 10, 2);
  deliver_bundles(15, 20, 2);
  EXPECT_THAT(get_violations(), ElementsAre(Pair("missing_unit", 1)));
}

}  // namespace
}  // namespace tracksplit::bench

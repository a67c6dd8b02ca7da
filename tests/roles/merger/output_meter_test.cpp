#include "roles/merger/output_meter.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

constexpr Duration frame_interval = 100ms;

class OutputMeterTest : public testing::Test {
 protected:
  /// Logs one unit of each of `sources`, and commits their bundle after `delay`.
  void output_bundle(Duration delay, const std::vector<Source>& sources = {Source::video, Source::audio}) {
    const SourceTime timestamp(to_integer(++index_) * frame_interval);
    now_ += frame_interval;
    VideoRelease release{.is_private = is_private_, .timestamp = timestamp};
    for (const Source source : sources) {
      const Unit unit{
          .source = source, .timestamp = timestamp, .payload = Bytes::copy_from(std::string(1000, 'x'))};
      meter_.observe_unit(unit, now_);
      if (source == Source::video) release.video.frames.push_back({unit});
    }
    meter_.observe_frame(release);
    meter_.observe_release(index_, timestamp);
    meter_.observe_commit(index_ - 1, now_);
    meter_.observe_commit(index_, now_ + delay);
  }

  OutputActivity output_for(Duration duration, const std::vector<Source>& sources) {
    for (const Instant end = now_ + duration; now_ < end;) output_bundle(20ms, sources);
    return meter_.measure_activity(now_ + 20ms);
  }

  ChannelRequest request_{.rates = {.video = {frame_interval}, .audio = {frame_interval}}};
  OutputHistograms histograms_;
  OutputMeter meter_{request_, histograms_};
  LogIndex index_{};
  Instant now_;
  bool is_private_ = false;
};

TEST_F(OutputMeterTest, MeasuresDelayAndGapsAtTheCommit) {
  for (const Duration delay : {20ms, 20ms, 80ms}) output_bundle(delay);
  EXPECT_EQ(meter_.measure_activity(now_ + 1s).delay, 40ms);
  EXPECT_EQ(meter_.measure_activity(now_ + 1s).output_age, 920ms);
  EXPECT_NEAR(histograms_.added_delay.collect_metric().histogram.sample_sum, 0.06, 1e-9);
  EXPECT_NEAR(histograms_.gap.collect_metric().histogram.sample_sum, 0.26, 1e-9);
}

TEST_F(OutputMeterTest, MeasuresBitRatesAndMissingSources) {
  EXPECT_EQ(output_for(3s, {Source::video, Source::audio}).picture_fault, PictureFault::none);
  const OutputActivity without_video = output_for(3s, {Source::audio});
  EXPECT_EQ(without_video.kbps, (PerSource<uint32_t>{0, 80}));
  EXPECT_EQ(without_video.picture_fault, PictureFault::missing);
  EXPECT_FALSE(without_video.is_audio_missing);
  is_private_ = true;
  const OutputActivity without_audio = output_for(3s, {Source::video});
  EXPECT_EQ(without_audio.picture_fault, PictureFault::withheld);
  EXPECT_TRUE(without_audio.is_audio_missing);
}

}  // namespace
}  // namespace tracksplit

#include "client/loss_filter.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

OutputUnit make_unit(Duration time) { return {.unit = {.timestamp = SourceTime(time)}}; }
LostRange make_range(Source source, Duration first, Duration end) {
  return {source, SourceTime(first), SourceTime(end)};
}

TEST(LossFilter, OmitsWhatEachTrackHasReceived) {
  const UnitsLost loss{{make_range(Source::video, 0s, 5s), make_range(Source::audio, 0s, 5s)}};
  const TrackTimestamps received{SourceTime(6s), SourceTime(6s), SourceTime(3s)};
  EXPECT_THAT(LossFilter().add_bundle({}, loss, received).ranges,
              ElementsAre(make_range(Source::audio, 3s + 1us, 5s)));
  EXPECT_EQ(LossFilter().add_bundle({}, loss, {}).ranges, loss.ranges);
}

TEST(LossFilter, ReportsReceivedAudioOnlyOnceTheOutputTurnsOutToHaveCaptions) {
  LossFilter filter;
  filter.add_bundle({.audio = {.packets = {make_unit(1s)}}}, {}, {});
  const TrackTimestamps received{.packet = SourceTime(6s)};
  EXPECT_THAT(filter.add_bundle({}, {{make_range(Source::audio, 0s, 2s)}}, received).ranges, IsEmpty());
  const Bundle captioned{.audio = {.captions = {make_unit(2s)}}};
  EXPECT_THAT(filter.add_bundle(captioned, {}, received).ranges,
              ElementsAre(make_range(Source::audio, 1s, 2s)));
  EXPECT_THAT(filter.add_bundle(captioned, {}, received).ranges, IsEmpty());
}

TEST(LossFilter, ReportsEachLossBeforeTheFirstCaption) {
  LossFilter filter;
  filter.add_bundle({.audio = {.packets = {make_unit(1s)}}}, {}, {});
  const TrackTimestamps received{.packet = SourceTime(6s)};
  filter.add_bundle({}, {{make_range(Source::audio, 0s, 2s)}}, received);
  filter.add_bundle({}, {{make_range(Source::audio, 3s, 4s)}}, received);
  EXPECT_THAT(filter.add_bundle({.audio = {.captions = {make_unit(4s)}}}, {}, received).ranges,
              ElementsAre(make_range(Source::audio, 1s, 2s), make_range(Source::audio, 3s, 4s)));
}

TEST(LossFilter, ReportsARepeatedAudioRangeOnce) {
  LossFilter filter;
  const UnitsLost loss{{make_range(Source::audio, 3s, 4s)}};
  const TrackTimestamps received{.packet = SourceTime(3s - 1us), .caption = SourceTime(1s)};
  EXPECT_EQ(filter.add_bundle({}, loss, received).ranges, loss.ranges);
  EXPECT_THAT(filter.add_bundle({}, loss, received).ranges, IsEmpty());
}

}  // namespace
}  // namespace tracksplit

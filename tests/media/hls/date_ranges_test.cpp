#include "media/hls/date_ranges.h"

#include <gmock/gmock.h>

#include "media/hls/playlist.h"
#include "media/hls/test_bundles.h"
#include "media/scte35/splice_samples.h"

namespace tracksplit {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::Not;

constexpr Duration unix_offset = 1'800'000'000s;

class CuePackagingTest : public testing::Test {
 protected:
  void add_cue(size_t index, CueKind kind, std::string data) {
    bundles[index].cues.push_back(
        {index, bundles[index].video.frames[0].unit.timestamp, kind, std::move(data)});
  }

  /// Starts as an edge does: with the timeline before its first bundle.
  std::vector<NamedRendition> package_video(BundleIndex first_index) const {
    std::vector<NamedRendition> renditions;
    renditions.push_back(
        {NamedRendition::Kind::video, "video", "", {make_video_packager(load_cmaf_muxer()), first_index}});
    TimelineState timeline{.unix_offset = unix_offset};
    for (Bundle bundle : bundles) {
      if (bundle.index == first_index) bundle.timeline = timeline;
      for (const Cue& cue : bundle.cues) timeline.add_cue(cue);
      renditions[0].rendition.add_bundle(bundle);
    }
    renditions[0].rendition.finish();
    return renditions;
  }

  static std::string join_parts(const Rendition::Segment& segment) {
    std::string file;
    for (const Rendition::Part& part : segment.parts) file += part.content.data.as_text();
    return file;
  }

  ClipDirectory directory;
  std::vector<Bundle> bundles = generate_bundles(directory, 30, "-g 60");
};

TEST_F(CuePackagingTest, CueIsInItsPartAndRepeatedInEachLaterSegmentAtEveryEdge) {
  add_cue(30, CueKind::json, R"({"title":"a\n#b"})");
  const std::vector<NamedRendition> early = package_video(0);
  const std::vector<NamedRendition> late = package_video(300);
  const std::deque<Rendition::Segment>& segments = early[0].rendition.get_segments();
  // Version 1, a timescale of 1,000,000, the media time 11 s, no duration, and the id.
  EXPECT_THAT(
      join_parts(segments.front()),
      HasSubstr(
          "emsg\1\0\0\0\0\x0f\x42\x40\0\0\0\0\0\xa7\xd8\xc0\xff\xff\xff\xff\0\0\0\x1e"
          "https://aomedia.org/emsg/ID3\0\0ID3\4\0\0\0\0\0\x2cTXXX\0\0\0\x22\0\0\3tracksplit.json\0{"s));
  std::string file(segments.front().parts[0].content.header.as_text());
  for (const Rendition::Segment& segment : segments) file += join_parts(segment);
  directory.write_file("video.mp4", file);
  EXPECT_THAT(directory.run_ffmpeg("-i video.mp4 -fps_mode passthrough -progress - -f null -"),
              HasSubstr("frame=900"));

  for (const Rendition::Segment& segment : late[0].rendition.get_segments()) {
    EXPECT_THAT(join_parts(segment), HasSubstr("tracksplit.json.current\0{"s));
    EXPECT_EQ(join_parts(segment), join_parts(segments.at(segment.number - segments.front().number)));
  }
  const std::string range =
      R"(#EXT-X-DATERANGE:ID="cue-000000000000001e-1800000001",START-DATE="2027-01-15T08:00:01.000Z",)"
      R"(CLASS="tracksplit.cue",X-CUE-ID="000000000000001e",X-AT-US="1000000",X-KIND="json",)"
      "X-DATA=\"%7B%22title%22%3A%22a%5Cn%23b%22%7D\"\n";
  EXPECT_EQ(write_cue_ranges(segments.front()), range);
  EXPECT_EQ(write_date_ranges(late), range);
  EXPECT_THAT(write_media_playlist(late[0], late),
              HasSubstr("#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:25.999Z\n"));
}

TEST_F(CuePackagingTest, BreakHasOneIdForItsStartAndItsEnd) {
  add_cue(30, CueKind::scte35, splice_samples::encode_insert(true, 0));
  add_cue(840, CueKind::scte35, splice_samples::encode_insert(false, 0));
  const std::vector<NamedRendition> renditions = package_video(300);
  const std::string start =
      R"(ID="splice-000000000000001e-1800000001",START-DATE="2027-01-15T08:00:01.000Z",)";
  EXPECT_THAT(write_date_ranges(renditions), HasSubstr(start + "PLANNED-DURATION=30.000,SCTE35-OUT=0xFC30"));
  EXPECT_THAT(write_date_ranges(renditions), HasSubstr(start + "DURATION=27.000,SCTE35-IN=0xFC30"));
  for (const Rendition::Segment& segment : renditions[0].rendition.get_segments())
    EXPECT_THAT(join_parts(segment), Not(HasSubstr("aomedia")));
}

}  // namespace
}  // namespace tracksplit

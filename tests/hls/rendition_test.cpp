#include <gmock/gmock.h>

#include <regex>

#include "hls/playlist.h"
#include "hls/test_bundles.h"

namespace tracksplit {
namespace {

using Kind = NamedRendition::Kind;
using testing::HasSubstr;

class RenditionTest : public testing::Test {
 protected:
  struct DecodedFrame {
    Duration time;
    std::string checksum;
  };

  NamedRendition package_bundles(Kind kind, BundleIndex first_index = 0) const {
    auto packager = kind == Kind::video   ? make_video_packager(load_cmaf_muxer())
                    : kind == Kind::audio ? make_audio_packager(load_cmaf_muxer())
                                          : make_caption_packager();
    NamedRendition named{kind, "track", "", {std::move(packager), first_index}};
    for (const Bundle& bundle : bundles) named.rendition.add_bundle(bundle);
    named.rendition.finish();
    return named;
  }

  static std::string join_parts(const Rendition& rendition) {
    std::string file(rendition.get_segments().at(0).parts[0].content.header.as_text());
    for (const Rendition::Segment& segment : rendition.get_segments()) {
      for (const Rendition::Part& part : segment.parts) file += part.content.data.as_text();
    }
    return file;
  }

  /// Fails the test on any decoding error.
  std::vector<DecodedFrame> decode_track(Kind kind) const {
    directory.write_file("track.mp4", join_parts(package_bundles(kind).rendition));
    const std::string text = directory.run_ffmpeg(
        "-copyts -i track.mp4 -fps_mode passthrough -enc_time_base 1/1000000 -f framecrc -");
    std::vector<DecodedFrame> frames;
    const std::regex line(R"(\n0, +-?\d+, +(\d+),.*(0x\w+))");
    for (std::sregex_iterator match(text.begin(), text.end(), line); match != std::sregex_iterator();
         ++match) {
      frames.push_back({Duration(std::stoll((*match)[1])) - to_media_time({}), (*match)[2]});
    }
    return frames;
  }

  void withhold_video(size_t first_index, size_t end_index) {
    for (size_t index = first_index; index < end_index; ++index) {
      Unit& frame = bundles[index].video.frames[0].unit;
      frame.flags = unit_flags::fallback | unit_flags::withheld;
      frame.payload = {};
    }
  }
  void add_caption(size_t index, Duration time, std::string_view text) {
    bundles[index].audio.captions.push_back(
        {.unit = {.timestamp = SourceTime(time), .payload = Bytes::copy_from(text)}});
  }

  ClipDirectory directory;
  std::vector<Bundle> bundles;
};

TEST_F(RenditionTest, SegmentsDoNotDependOnWhereAnEdgeStarted) {
  for (const int keyframe_interval : {30, 60, 250}) {
    bundles = generate_bundles(directory, 34, "-bf 2 -g " + std::to_string(keyframe_interval));
    withhold_video(450, 510);
    for (size_t index = 600; index < 640; ++index) bundles[index].video.frames.clear();
    for (size_t index = 200; index < 420; ++index) bundles[index].audio.packets.clear();
    for (size_t index = 20; index < bundles.size(); index += 100) add_caption(index, index * 33ms, "text");

    for (const Kind kind : {Kind::video, Kind::audio, Kind::captions}) {
      const NamedRendition expected = package_bundles(kind);
      for (BundleIndex first_index = 64; first_index <= 640; first_index += 64) {
        const NamedRendition later = package_bundles(kind, first_index);
        ASSERT_GE(later.rendition.get_segments().size(), 3);
        for (const Rendition::Segment& segment : later.rendition.get_segments()) {
          const Rendition::Segment& expected_segment = expected.rendition.get_segments().at(segment.number);
          ASSERT_EQ(segment.header_id, expected_segment.header_id);
          ASSERT_TRUE(std::ranges::equal(segment.parts, expected_segment.parts,
                                         [](const auto& left, const auto& right) {
                                           return left.id == right.id &&
                                                  left.content.data == right.content.data;
                                         }))
              << keyframe_interval << " " << first_index << " " << segment.number;
        }
      }
    }
  }
}

TEST_F(RenditionTest, FramesKeepTheirPresentationTimesWithBFrames) {
  bundles = generate_bundles(directory, 5, "-bf 3 -g 60");
  const std::vector<DecodedFrame> frames = decode_track(Kind::video);
  ASSERT_EQ(frames.size(), 150);
  for (size_t index = 0; index < frames.size(); ++index) {
    EXPECT_NEAR(frames[index].time.count(), index * 1e6 / 30, 20);
  }
  const NamedRendition video = package_bundles(Kind::video);
  for (const Rendition::Segment& segment : video.rendition.get_segments()) {
    for (const Rendition::Part& part : segment.parts) {
      EXPECT_LE(part.span.end - part.span.start, Rendition::part_target_duration);
    }
  }
}

TEST_F(RenditionTest, FallbackSpanDecodesFromItsHiddenPrefix) {
  const std::vector<Bundle> raw = bundles = generate_bundles(directory, 4, "-bf 0 -g 60 -profile:v baseline");
  const std::vector<DecodedFrame> raw_frames = decode_track(Kind::video);
  bundles = generate_bundles(directory, 4, "-bf 0 -g 60 -vf hflip");
  for (size_t index = 20; index < 60; ++index) {
    bundles[index].video = raw[index].video;
    bundles[index].video.frames[0].unit.flags |= unit_flags::fallback;
  }
  std::vector<OutputUnit>& first_fallback = bundles[20].video.frames;
  for (size_t index = 0; index < 20; ++index) {
    first_fallback.insert(first_fallback.end() - 1, raw[index].video.frames[0])->unit.flags |=
        unit_flags::decode_only;
  }

  const std::vector<DecodedFrame> frames = decode_track(Kind::video);
  ASSERT_EQ(frames.size(), 140);
  EXPECT_TRUE(std::ranges::is_sorted(frames, {}, &DecodedFrame::time));
  EXPECT_LT(frames[40].time - frames[20].time, 2ms);
  for (size_t index = 20; index < 60; ++index) {
    EXPECT_EQ(frames[index + 20].checksum, raw_frames[index].checksum);
    EXPECT_EQ(frames[index + 20].time, raw_frames[index].time);
  }
  EXPECT_THAT(write_media_playlist(package_bundles(Kind::video), {}, ""),
              HasSubstr(R"(ID="track-14",CLASS="tracksplit.fallback",START-DATE="1970-01-01T00:00:10.466Z",)"
                        R"(DURATION=0.233,X-CONTENT="unprocessed")"));
}

TEST_F(RenditionTest, WithheldVideoBecomesAConstantPicture) {
  bundles = generate_bundles(directory, 4, "-bf 0 -g 60");
  withhold_video(20, 60);
  const std::vector<DecodedFrame> frames = decode_track(Kind::video);
  ASSERT_EQ(frames.size(), 120);
  for (size_t index = 0; index < frames.size(); ++index) {
    EXPECT_EQ(frames[index].checksum == frames[20].checksum, index >= 20 && index < 60) << index;
  }
  EXPECT_THAT(write_media_playlist(package_bundles(Kind::video), {}, ""),
              HasSubstr(R"(X-CONTENT="withheld")"));
}

TEST_F(RenditionTest, MissingAudioBecomesSilence) {
  bundles = generate_bundles(directory, 6, "-bf 0 -g 60");
  for (size_t index = 28; index < 148; ++index) bundles[index].audio.packets.clear();
  EXPECT_NEAR(decode_track(Kind::audio).size(), 6 * 44'100 / 1024.0, 3);
  for (Bundle& bundle : bundles) bundle.audio.packets.clear();
  EXPECT_NEAR(decode_track(Kind::audio).size(), 6 * 48'000 / 1024.0, 1);
}

TEST_F(RenditionTest, CaptionsStayTextAndEndOnSchedule) {
  bundles = generate_bundles(directory, 6, "-bf 0 -g 60");
  add_caption(3, 100ms, "<b>a --> b\n\nc &");
  add_caption(4, 150ms, "next");
  const std::string cues = join_parts(package_bundles(Kind::captions).rendition);
  EXPECT_THAT(cues, testing::StartsWith("00:00:10.100 --> 00:00:10.150\n&lt;b&gt;a --&gt; b  c &amp;\n\n"
                                        "00:00:10.150 --> 00:00:10.233\nnext\n\n00:00:10.233 --> "));
  EXPECT_THAT(cues, testing::EndsWith(" --> 00:00:13.150\nnext\n\n"));
}

}  // namespace
}  // namespace tracksplit

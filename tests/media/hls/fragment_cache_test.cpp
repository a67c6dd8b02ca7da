#include "roles/edge/fragment_cache.h"

#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>

#include "base/net/frame_splitter.h"
#include "known_issues/expected_failure.h"
#include "media/hls/test_bundles.h"
#include "protocol/client/browser_messages.h"

namespace tracksplit {
namespace {

constexpr size_t picture_size = size_t{160} * 90;

/// What a player would append, as one MP4 file for each header.
struct Tracks {
  void handle_message(const TrackHeader& header) {
    (header.source == Source::video ? video : audio).emplace_back(header.header.as_text());
    headers[header.source].push_back(header);
  }
  void handle_message(const VideoFiller& filler) {
    ++filler_count;
    add_video(filler.fragment);
  }
  void handle_message(const Bundle& bundle) {
    for (const OutputUnit& frame : bundle.video.frames) add_video(frame.unit.payload);
    for (const OutputUnit& packet : bundle.audio.packets) {
      if (!packet.unit.payload.empty()) audio.at(audio.size() - 1) += packet.unit.payload.as_text();
    }
    bundles.push_back(bundle);
  }
  void add_video(const Bytes& fragment) {
    if (fragment.empty()) return;
    if (!video.empty()) video.back() += fragment.as_text();
    const int64_t start = boost::endian::load_big_s64(fragment.data() + fragment.as_text().find("tfdt") + 8);
    longest_hole = std::max(longest_hole, std::abs(start - video_end.value_or(start)));
    video_end = start + boost::endian::load_big_u32(fragment.data() + fragment.as_text().find("trun") + 16);
  }

  std::vector<std::string> video;
  std::vector<std::string> audio;
  PerSource<std::vector<TrackHeader>> headers;
  std::vector<Bundle> bundles;
  size_t filler_count = 0;
  /// In ticks of 90 kHz.
  std::optional<int64_t> video_end;
  int64_t longest_hole = 0;
};

class FragmentCacheTest : public testing::Test {
 protected:
  /// Returns what an edge whose cache starts at `first_index` sends from `cursor` on.
  Tracks read_edge(BundleIndex first_index = 0, BundleIndex cursor = 0) const {
    BundleCache cache(first_index, 1, MediaFormat::h264_aac);
    for (BundleIndex index = first_index; index < bundles.size(); ++index) {
      cache.add_video({.index = index, .body = {encode_to_bytes(bundles[index].video)}}, {}, {});
      cache.add_audio({.index = index, .body = {encode_to_bytes(bundles[index].audio)}});
    }
    AnnouncedFormat format;
    const SharedFramesPointer frames = FragmentCache(cache, MediaFormat::h264_aac, best_rendition)
                                           .collect_frames(0, {cursor, bundles.size()}, format);
    ByteQueue queue;
    for (const Bytes& slice : frames->slices) queue.append(slice);
    Tracks tracks;
    for (Bytes input = queue.take_all(); !input.empty();) {
      const uint8_t short_size = input.data()[1];
      input.remove_prefix(short_size == 127 ? 10 : short_size == 126 ? 4 : 2);
      FrameSplitter splitter;
      splitter.add_input(input);
      const Frame frame = splitter.take_frame(max_frame_body_size).value();
      input.remove_prefix(frame_header_size + frame.body.size());
      dispatch_frame<TrackHeader, VideoFiller, Bundle>(
          frame, [&](const auto& message) { tracks.handle_message(message); });
    }
    return tracks;
  }

  std::string decode_file(const std::string& content, const std::string& arguments) const {
    directory.write_file("track", content);
    return directory.run_ffmpeg("-i track " + arguments + " -");
  }
  std::string decode_pictures(const std::string& content) const {
    return decode_file(content, "-fps_mode passthrough -enc_time_base 1/90000 -pix_fmt gray -f rawvideo");
  }
  std::string join_source(Source source) const {
    std::string content;
    for (const Bundle& bundle : bundles) {
      for (const OutputUnit& output : source == Source::video ? bundle.video.frames : bundle.audio.packets)
        content += output.unit.payload.as_text();
    }
    return content;
  }

  ClipDirectory directory;
  std::vector<Bundle> bundles = generate_bundles(directory, 2, "-bf 0 -g 30");
};

TEST_F(FragmentCacheTest, FragmentsDecodeToThePicturesAndSamplesOfTheSource) {
  bundles = generate_bundles(directory, 2, "-bf 2 -g 30");
  const Tracks tracks = read_edge();
  ASSERT_EQ(tracks.video.size(), 2);
  ASSERT_EQ(tracks.audio.size(), 1);
  const std::string pictures = decode_pictures(tracks.video[0]) + decode_pictures(tracks.video[1]);
  EXPECT_EQ(pictures.size(), 60 * picture_size);
  EXPECT_TRUE(pictures == decode_pictures(join_source(Source::video)));
  EXPECT_TRUE(decode_file(tracks.audio[0], "-f s16le") ==
              decode_file(join_source(Source::audio), "-f s16le"));
  const TrackHeader& header = tracks.headers.audio[0];
  EXPECT_EQ(header.sample_rate, 44'100);
  EXPECT_EQ(decode_file(std::string(header.header.as_text()).append(header.silence.as_text()), "-f s16le"),
            std::string(2048, '\0'));
  EXPECT_EQ(tracks.filler_count, 0);
}

TEST_F(FragmentCacheTest, BundlesAreTheSameWhereverTheCacheStarts) {
  for (size_t index = 20; index < 25; ++index) bundles[index].video = {};
  for (size_t index = 40; index < 45; ++index) bundles[index].audio = {};
  for (BundleIndex cursor = 0; cursor < bundles.size(); ++cursor)
    EXPECT_TRUE(read_edge(cursor, cursor).bundles == read_edge(0, cursor).bundles) << cursor;
}

TEST_F(FragmentCacheTest, PausesOfTheVideoRepeatThePictureAndLeaveNoHole) {
  // Only the audio continues, and then nothing does.
  for (size_t index = 10; index < 30; ++index) bundles[index].video = {};
  bundles.erase(bundles.begin() + 20, bundles.begin() + 30);
  const Tracks tracks = read_edge();
  EXPECT_LE(tracks.longest_hole, 1);
  EXPECT_GE(tracks.filler_count, 6);
  const std::string pictures = decode_pictures(tracks.video.at(0));
  ASSERT_EQ(pictures.size(), (10 + tracks.filler_count) * picture_size);
  EXPECT_TRUE(pictures.ends_with(pictures.substr(9 * picture_size, picture_size)));
}

TEST_F(FragmentCacheTest, AbsentAndWithheldVideoIsBlack) {
  for (size_t index = 0; index < 28; ++index) bundles[index].video = {};
  for (size_t index = 28; index < 30; ++index)
    bundles[index].video.frames[0].unit.flags |= unit_flags::withheld;
  const Tracks tracks = read_edge();
  EXPECT_LE(tracks.longest_hole, 1);
  ASSERT_EQ(tracks.video.size(), tracks.filler_count + 3);
  for (const size_t index : {size_t{0}, tracks.filler_count, tracks.filler_count + 1})
    EXPECT_TRUE(decode_pictures(tracks.video[index]) == std::string(4 * picture_size, '\0')) << index;
  EXPECT_EQ(decode_pictures(tracks.video.back()).size(), 30 * picture_size);
}

class StillPictureTest : public FragmentCacheTest {
 protected:
  /// Stops the video after `frame_count` frames, and holds that picture in the bundle at held_index.
  void stop_video(size_t frame_count) {
    BundleVideo picture;
    for (const Bundle& bundle : std::span(bundles).first(frame_count))
      picture.frames.emplace_back(bundle.video.frames.at(0)).unit.flags |= unit_flags::decode_only;
    for (Bundle& bundle : std::span(bundles).subspan(frame_count)) bundle.video = {};
    last_picture = decode_pictures(join_source(Source::video)).substr((frame_count - 1) * picture_size);
    bundles.at(held_index).video = picture;
  }

  void expect_last_picture(const Tracks& tracks) const {
    EXPECT_LE(tracks.longest_hole, 1);
    ASSERT_FALSE(tracks.video.empty());
    const std::string pictures = decode_pictures(tracks.video.back());
    EXPECT_GT(pictures.size(), picture_size);
    EXPECT_TRUE(pictures.starts_with(last_picture) && pictures.ends_with(last_picture));
  }

  static constexpr BundleIndex join_index = 20;
  static constexpr BundleIndex held_index = 30;
  std::string last_picture;
};

TEST_F(StillPictureTest, LateViewerGetsAHeldKeyframe) {
  stop_video(1);
  for (const BundleIndex first_index : {BundleIndex{0}, join_index}) {
    SCOPED_TRACE(first_index);
    expect_last_picture(read_edge(first_index, join_index));
  }
}

TEST_F(StillPictureTest, ViewerThatJoinsAfterAHeldKeyframeGetsItWithinASecond) {
  stop_video(1);
  std::swap(bundles.at(held_index).video, bundles.at(5).video);
  expect_last_picture(read_edge(2, join_index));
}

TEST_F(StillPictureTest, LateViewerGetsAHeldGroupOfPictures) {
  stop_video(5);
  const Tracks tracks = read_edge(0, join_index);
  ASSERT_GT(tracks.filler_count, 0);
  EXPECT_KNOWN_ISSUE(tracks.video.empty()) << "the viewer gets no keyframe";
  EXPECT_TRUE(decode_pictures(tracks.video.back()).ends_with(last_picture));
}

TEST_F(FragmentCacheTest, NewFormatsGetNewHeaders) {
  bundles.resize(31);
  Unit& frame = bundles[30].video.frames[0].unit;
  frame.payload = directory.generate_units("-f lavfi -i testsrc2=s=64x48 -c:v libx264 -t 1")[0].payload;
  bundles[30].audio.packets.back().unit.payload =
      directory.generate_units("-f lavfi -i sine=r=48000 -c:a aac -t 1")[0].payload;
  const Tracks tracks = read_edge();
  EXPECT_EQ(decode_pictures(tracks.video.at(1)).size(), 64 * 48);
  EXPECT_EQ(tracks.headers.audio.at(1).sample_rate, 48'000);
  EXPECT_EQ(decode_file(tracks.audio.at(1), "-f s16le").size(), 2048);
}

TEST_F(FragmentCacheTest, MalformedUnitsBecomeEmptyAndTheStreamContinues) {
  Bundle& first = bundles[0];
  first.audio.captions = {{.unit = {.payload = Bytes::copy_from("text")}}, first.audio.packets.at(0)};
  first.audio.captions[1].unit.flags |= unit_flags::untranslated;
  first.video.frames[0].unit.payload = first.audio.packets[0].unit.payload = Bytes::copy_from("not media");
  const Tracks tracks = read_edge();
  const Bundle& result = tracks.bundles.at(0);
  EXPECT_TRUE(result.video.frames[0].unit.payload.empty());
  EXPECT_TRUE(result.audio.packets[0].unit.payload.empty());
  EXPECT_EQ(result.audio.captions[0].unit.payload.as_text(), "text");
  EXPECT_TRUE(result.audio.captions[1].unit.payload.empty());
  EXPECT_EQ(decode_pictures(tracks.video.back()).size(), 30 * picture_size);
}

}  // namespace
}  // namespace tracksplit

#include <gmock/gmock.h>

#include <random>
#include <regex>
#include <set>

#include "known_issues/expected_failure.h"
#include "media/hls/playlist.h"
#include "media/hls/test_bundles.h"

namespace tracksplit {
namespace {

using Kind = NamedRendition::Kind;
using testing::HasSubstr;

Bundle make_bundle(BundleIndex index, Duration time, Duration duration, bool is_keyframe) {
  const Unit frame{.flags = is_keyframe ? unit_flags::keyframe : uint8_t{0},
                   .timestamp = SourceTime(time),
                   .duration_us = static_cast<uint32_t>(duration.count())};
  return {.index = index, .video = {.frames = {{.unit = frame}}}};
}

void expect_valid_timeline(const Rendition& rendition) {
  uint64_t expected_number = rendition.get_segments().at(0).number;
  Duration expected_start = rendition.get_segments()[0].parts[0].span.start;
  for (const Rendition::Segment& segment : rendition.get_segments()) {
    ASSERT_EQ(segment.number, expected_number++);
    ASSERT_LE(round<std::chrono::seconds>(segment.get_duration()), Rendition::target_duration);
    for (const Rendition::Part& part : segment.parts) {
      ASSERT_EQ(part.span.start, std::exchange(expected_start, part.span.end));
      ASSERT_GT(part.span.end, part.span.start);
      ASSERT_LE(part.span.end - part.span.start, Rendition::part_target_duration);
    }
  }
  ASSERT_EQ(rendition.get_next_part_id(), expected_start.count());
}

/// `later` has started at a later bundle.
void expect_same_segments(const NamedRendition& later, const NamedRendition& expected) {
  const std::deque<Rendition::Segment>& expected_segments = expected.rendition.get_segments();
  ASSERT_GE(later.rendition.get_segments().size(), 2);
  for (const Rendition::Segment& segment : later.rendition.get_segments()) {
    const Rendition::Segment& expected_segment =
        expected_segments.at(segment.number - expected_segments.front().number);
    ASSERT_EQ(segment.header_id, expected_segment.header_id);
    ASSERT_TRUE(std::ranges::equal(segment.parts, expected_segment.parts,
                                   [](const auto& left, const auto& right) {
                                     return left.id == right.id && left.content.data == right.content.data;
                                   }))
        << "number=" << segment.number;
  }
}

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

  std::string write_playlist(Kind kind) const {
    std::vector<NamedRendition> renditions;
    return write_media_playlist(renditions.emplace_back(package_bundles(kind)), renditions);
  }

  static std::string join_parts(const Rendition& rendition, size_t first_segment_index = 0) {
    const std::deque<Rendition::Segment>& segments = rendition.get_segments();
    std::string file(segments.at(first_segment_index).parts[0].content.header.as_text());
    for (size_t index = first_segment_index; index < segments.size(); ++index) {
      for (const Rendition::Part& part : segments[index].parts) file += part.content.data.as_text();
    }
    return file;
  }

  std::vector<DecodedFrame> decode_track(Kind kind) const {
    return decode_file(join_parts(package_bundles(kind).rendition));
  }

  /// Fails the test on any decoding error.
  std::vector<DecodedFrame> decode_file(const std::string& file) const {
    directory.write_file("track.mp4", file);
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

  /// Each frame's timestamp equals the duration of the samples before it.
  void expect_continuous_audio(int sample_rate, Duration duration) const {
    const std::vector<DecodedFrame> frames = decode_track(Kind::audio);
    const double frame_duration_us = 1024e6 / sample_rate;
    for (size_t index = 0; index < frames.size(); ++index) {
      ASSERT_NEAR((frames[index].time - frames[0].time).count(), index * frame_duration_us, 50) << index;
    }
    EXPECT_LT(abs(frames.at(0).time), 100ms);
    EXPECT_LT(abs(frames.back().time - duration), 120ms);
  }

  void withhold_video(size_t first_index, size_t end_index) {
    for (size_t index = first_index; index < end_index; ++index) {
      Unit& frame = bundles[index].video.frames[0].unit;
      frame.flags = unit_flags::fallback | unit_flags::withheld;
      frame.payload = {};
    }
  }
  void insert_gap(size_t first_index, Duration duration) {
    for (Bundle& bundle : std::span(bundles).subspan(first_index)) {
      for (auto* units : {&bundle.video.frames, &bundle.audio.packets, &bundle.audio.captions}) {
        for (OutputUnit& output : *units) output.unit.timestamp += duration;
      }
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
    bundles = generate_bundles(directory, 30, "-bf 2 -g " + std::to_string(keyframe_interval));
    withhold_video(450, 510);
    for (size_t index = 600; index < 640; ++index) bundles[index].video.frames.clear();
    for (size_t index = 200; index < 420; ++index) bundles[index].audio.packets.clear();
    for (size_t index = 20; index < bundles.size(); index += 100) add_caption(index, index * 33ms, "text");
    insert_gap(170, 45ms);
    insert_gap(290, 560ms);
    insert_gap(560, 5s);

    for (const Kind kind : {Kind::video, Kind::audio, Kind::captions}) {
      const NamedRendition expected = package_bundles(kind);
      for (BundleIndex first_index = 1; first_index <= 600; first_index += 55) {
        SCOPED_TRACE(testing::Message() << keyframe_interval << " " << first_index);
        ASSERT_NO_FATAL_FAILURE(expect_same_segments(package_bundles(kind, first_index), expected));
      }
    }
  }
}

TEST_F(RenditionTest, DurationsFollowTheSpecificationAtEveryFrameRate) {
  for (const double frame_rate : {15.0, 20.0, 23.976, 24.0, 25.0, 29.97, 30.0, 50.0, 59.94, 60.0, 120.0}) {
    SCOPED_TRACE(frame_rate);
    const size_t keyframe_interval = std::lround(2 * frame_rate);
    Rendition rendition(make_caption_packager(), 0);
    for (size_t index = 0; index < 15 * keyframe_interval; ++index) {
      // RTMP rounds timestamps to milliseconds.
      rendition.add_bundle(make_bundle(index, std::lround(index * 1000 / frame_rate) * 1ms,
                                       Duration(1s) / std::lround(frame_rate),
                                       index % keyframe_interval == 0));
    }
    expect_valid_timeline(rendition);
    for (const Rendition::Segment& segment : rendition.get_segments()) {
      const double start_s = (segment.parts[0].span.start - to_media_time({})) / 1.0s;
      EXPECT_NEAR(std::remainder(start_s, keyframe_interval / frame_rate), 0, 0.002) << "not at a keyframe";
      for (const Rendition::Part& part : std::span(segment.parts).first(segment.parts.size() - 1)) {
        EXPECT_GE(part.span.end - part.span.start, 0.85 * Rendition::part_target_duration);
      }
    }
  }
}

TEST_F(RenditionTest, NoInputExceedsTheTargetDurations) {
  std::mt19937 random(1);
  Rendition rendition(make_caption_packager(), 0);
  Duration time{};
  for (BundleIndex index = 0; index < 20'000; ++index) {
    const Duration max_step = random() % 2000 == 0 ? 200s : random() % 100 == 0 ? 6s : 120ms;
    time += 1us + Duration(random()) % max_step;
    if (rendition.add_bundle(make_bundle(index, time, Duration(random()) % 300ms, random() % 30 == 0))) {
      ASSERT_NO_FATAL_FAILURE(expect_valid_timeline(rendition)) << index;
    }
  }
}

TEST_F(RenditionTest, TimelineThatHardlyAdvancesIsRefused) {
  for (BundleIndex index = 0; index < 3000; ++index)
    bundles.push_back(make_bundle(index, index * 1us, 1us, true));
  EXPECT_THAT([&] { package_bundles(Kind::captions); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("max_segment_bundle_count")));
}

TEST_F(RenditionTest, ShortOutageLeavesNoHoleInTheVideo) {
  bundles = generate_bundles(directory, 4, "-bf 0 -g 60");
  for (size_t index = 46; index < 60; ++index) bundles[index].video.frames.clear();
  insert_gap(84, 400ms);
  const std::vector<DecodedFrame> frames = decode_track(Kind::video);
  ASSERT_EQ(frames.size(), 106);
  EXPECT_EQ(frames[46].time, 2s);
  // The columns are the stream, the decode time, and the presentation time, in 90 kHz.
  const std::string packets = directory.run_ffmpeg("-copyts -i track.mp4 -c copy -f framecrc -");
  EXPECT_THAT(packets, testing::ContainsRegex("\n0, +1024500, +1080000,"));
}

TEST_F(RenditionTest, LastPictureStaysInAPauseAndNoFrameIsLost) {
  for (const char* arguments :
       {"-bf 0", "-profile:v baseline -slices 3", "-bf 0 -s 160x96 -flags +ildct", "-bf 0 -intra-refresh 1",
        "-bf 3 -b_strategy 0", "-bf 3 -b_strategy 0 -x264-params open-gop=1"}) {
    SCOPED_TRACE(arguments);
    bundles = generate_bundles(directory, 4, std::string("-g 60 ") + arguments);
    const std::vector<DecodedFrame> expected_frames = decode_track(Kind::video);
    insert_gap(25, 700ms);
    insert_gap(77, 3s);
    expect_continuous_audio(44'100, 7700ms);
    const std::vector<DecodedFrame> frames = decode_track(Kind::video);
    size_t source_index = 0;
    for (size_t index = 1; index < frames.size(); ++index) {
      ASSERT_LE(frames[index].time - frames[index - 1].time, 800ms);
      if (SourceTime(frames[index].time + 1ms) > bundles.at(source_index + 1).video.frames[0].unit.timestamp)
        ++source_index;
      ASSERT_EQ(frames[index].checksum, expected_frames[source_index].checksum) << frames[index].time.count();
    }
    EXPECT_EQ(source_index, 119);
  }
}

TEST_F(RenditionTest, PictureThatThePackagerRepeatsIsMarked) {
  bundles = generate_bundles(directory, 4, "-bf 0 -g 60");
  EXPECT_THAT(write_playlist(Kind::video), testing::Not(testing::HasSubstr("repeated")));
  for (Bundle& bundle : std::span(bundles).subspan(30, 30)) bundle.video.frames.clear();
  EXPECT_THAT(write_playlist(Kind::video), testing::HasSubstr("X-CONTENT=\"repeated\""));
}

TEST_F(RenditionTest, PauseAmongBFramesLeavesTheOtherFramesIntact) {
  const std::vector<Bundle> original = bundles = generate_bundles(directory, 2, "-bf 3 -b_strategy 0 -g 60");
  const std::vector<DecodedFrame> expected_frames = decode_track(Kind::video);
  for (const size_t index : {26, 27, 28}) {
    bundles = original;
    const SourceTime pause_time = bundles[index].video.frames[0].unit.timestamp;
    for (Bundle& bundle : bundles) {
      Unit& frame = bundle.video.frames[0].unit;
      if (frame.timestamp + Duration(frame.presentation_offset_us) >= pause_time)
        frame.presentation_offset_us += 2s / 1us;
      if (frame.timestamp >= pause_time) frame.presentation_offset_us -= 2s / 1us;
    }
    insert_gap(index, 2s);
    std::set<std::string> checksums;
    for (const DecodedFrame& frame : decode_track(Kind::video)) checksums.insert(frame.checksum);
    // Frame 25 is in unit 27, so with this pause it arrives 2 s after its presentation time.
    if (index == 27) checksums.insert(expected_frames[25].checksum);
    for (const DecodedFrame& frame : expected_frames) EXPECT_EQ(checksums.erase(frame.checksum), 1) << index;
    EXPECT_THAT(checksums, testing::IsEmpty());
  }
}

TEST_F(RenditionTest, ViewerCanStartAtAStillPicture) {
  for (const size_t last_index : {60, 76}) {
    bundles = generate_bundles(directory, 17, "-bf 3 -b_strategy 0 -g 60");
    const std::string expected_checksum = decode_track(Kind::video)[last_index].checksum;
    for (Bundle& bundle : std::span(bundles).subspan(last_index + 1)) bundle.video.frames.clear();
    const NamedRendition named = package_bundles(Kind::video, 60);
    ASSERT_GE(named.rendition.get_segments().size(), 4);
    const std::vector<DecodedFrame> frames = decode_file(join_parts(named.rendition));
    ASSERT_GT(frames.back().time - frames.front().time, 5s);
    for (size_t index = 1; index < frames.size(); ++index) {
      const Duration duration = frames[index].time - frames[index - 1].time;
      const bool is_hidden = duration < 50us;
      const bool is_dropped_by_chromium = index >= 2 && frames[index - 1].time - frames[index - 2].time < 1ms;
      EXPECT_FALSE(is_dropped_by_chromium && duration > 2ms) << index;
      EXPECT_TRUE(is_hidden || frames[index - 1].checksum == expected_checksum) << index;
    }
  }
}

TEST_F(RenditionTest, NoFrameAfterATimestampJumpIsSkippedAndAllEdgesAgree) {
  constexpr size_t jump_index = 300;
  bundles = generate_bundles(directory, 22, "-bf 0 -g 60");
  insert_gap(jump_index, 60 * 24h);
  EXPECT_EQ(decode_track(Kind::video).size(), bundles.size() - jump_index);
  const std::vector<DecodedFrame> packets = decode_track(Kind::audio);
  EXPECT_LT(abs(packets.back().time - packets.front().time - 12s), 120ms);
  for (const Kind kind : {Kind::video, Kind::audio, Kind::captions}) {
    const NamedRendition expected = package_bundles(kind);
    expect_valid_timeline(expected.rendition);
    for (const BundleIndex first_index : {60, 240, 299, 300})
      expect_same_segments(package_bundles(kind, first_index), expected);
  }
}

TEST_F(RenditionTest, GapsAreFilledOnlyAsFastAsRealTimePasses) {
  for (const bool is_real_time : {true, false}) {
    Rendition rendition(make_caption_packager(), 0);
    for (BundleIndex index = 0; index < 100; ++index) {
      if (is_real_time) rendition.extend_gap_budget(8s);
      rendition.add_bundle(make_bundle(index, index * 8s, 33ms, true));
    }
    EXPECT_EQ(rendition.get_segments().size() > Rendition::listed_segment_count, is_real_time);
  }
}

TEST_F(RenditionTest, AudioStaysInSyncOrIsMarkedAtEverySampleRate) {
  for (const int sample_rate : {8000, 11'025, 16'000, 22'050}) {
    const std::vector<Unit> packets = directory.generate_units(
        "-f lavfi -i 'aevalsrc=sin(6000*t)*gte(t\\,2):s=" + std::to_string(sample_rate) + "' -c:a aac -t 3");
    // As in Chromium: the first timestamp, plus the samples before the tone.
    const auto measure_tone_time = [&](const std::string& file_name) {
      const std::string samples = directory.run_ffmpeg("-i " + file_name + " -f s8 -");
      const auto tone =
          std::ranges::find_if(samples, [](char sample) { return static_cast<int8_t>(sample) > 64; });
      return Duration(1s) * (tone - samples.begin()) / sample_rate;
    };
    const Duration tone_time = measure_tone_time("clip.ts");
    for (const auto& [start_time, pause] :
         {std::pair(0ms, 0ms), {25ms, 0ms}, {50ms, 0ms}, {85ms, 0ms}, {85ms, 310ms}}) {
      SCOPED_TRACE(testing::Message() << sample_rate << " " << start_time.count() << " " << pause.count());
      bundles.clear();
      for (Unit packet : packets) {
        const Duration time = packet.timestamp - packets[0].timestamp;
        packet.timestamp = SourceTime(start_time + time + (time > 1s ? pause : 0ms));
        bundles.push_back({.index = bundles.size(), .audio = {.packets = {{.unit = packet}}}});
      }
      const Duration first_time = decode_track(Kind::audio).at(0).time;
      const Duration skew = first_time + measure_tone_time("track.mp4") - (start_time + pause + tone_time);
      const bool is_marked = write_playlist(Kind::audio).find(R"(X-CONTENT="shifted")") != std::string::npos;
      EXPECT_TRUE(abs(skew) <= 24ms || is_marked) << skew.count();
      EXPECT_FALSE(is_marked && (pause == 0ms || sample_rate > 16'000));
    }
  }
}

TEST_F(RenditionTest, AudioOfALowSampleRateIsInSyncAfterAPause) {
  constexpr Duration packet_duration = 128ms;
  const std::vector<Unit> packets = directory.generate_units("-f lavfi -i sine=r=8000 -c:a aac -t 2");
  ASSERT_GT(packets.size(), 12);
  Duration skew{};
  for (const Duration pause : {280ms, 320ms, 360ms}) {
    bundles.clear();
    for (Unit packet : packets) {
      packet.timestamp =
          SourceTime(std::ssize(bundles) * packet_duration + (bundles.size() < 8 ? 0ms : pause));
      bundles.push_back({.index = bundles.size(), .audio = {.packets = {{.unit = packet}}}});
    }
    const std::vector<DecodedFrame> frames = decode_track(Kind::audio);
    ASSERT_GE(frames.size(), packets.size());
    // As in Chromium: the first timestamp, plus the samples before the last packet.
    const SourceTime play_time(frames.front().time + (std::ssize(frames) - 1) * packet_duration);
    skew = std::max(skew, abs(play_time - bundles.back().audio.packets[0].unit.timestamp));
  }
  EXPECT_KNOWN_ISSUE(skew > 24ms && skew < packet_duration) << "skew_ms=" << skew / 1ms;
  EXPECT_LE(skew, 24ms);
}

TEST_F(RenditionTest, DecoderOutputsNoDecodeOnlyFrame) {
  constexpr size_t reference_count = 10;
  bundles = generate_bundles(directory, 1, "-bf 0 -g 60");
  ASSERT_EQ(decode_track(Kind::video).size(), bundles.size());
  std::vector<OutputUnit>& takeover = bundles[reference_count].video.frames;
  for (size_t index = 0; index < reference_count; ++index)
    takeover.insert(takeover.end() - 1, bundles[index].video.frames[0])->unit.flags |=
        unit_flags::decode_only;
  const size_t picture_count = decode_track(Kind::video).size();
  EXPECT_KNOWN_ISSUE(picture_count == bundles.size() + reference_count)
      << "the decode-only frames are pictures of the track";
  EXPECT_EQ(picture_count, bundles.size());
}

TEST_F(RenditionTest, RepeatedPictureIsMarked) {
  bundles = generate_bundles(directory, 1, "-bf 0");
  bundles[29].video.frames[0].unit.flags |= unit_flags::repeated;
  EXPECT_THAT(write_playlist(Kind::video),
              HasSubstr(R"(CLASS="tracksplit.sync",START-DATE="1970-01-01T00:00:10.800Z",DURATION=0.200,)"
                        R"(X-CONTENT="repeated")"));
}

TEST_F(RenditionTest, FramesKeepTheirPresentationTimesWithBFrames) {
  bundles = generate_bundles(directory, 5, "-bf 3 -g 60");
  const std::vector<DecodedFrame> frames = decode_track(Kind::video);
  ASSERT_EQ(frames.size(), 150);
  for (size_t index = 0; index < frames.size(); ++index) {
    EXPECT_NEAR(frames[index].time.count(), index * 1e6 / 30, 20);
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
  EXPECT_LT(frames[39].time - frames[20].time, 1400us);
  // Chromium would drop a closer frame, and show a hidden one instead.
  EXPECT_THAT(frames[40].time - frames[39].time, testing::AllOf(testing::Gt(1ms), testing::Lt(1300us)));
  for (size_t index = 20; index < 60; ++index) {
    EXPECT_EQ(frames[index + 20].checksum, raw_frames[index].checksum);
    EXPECT_EQ(frames[index + 20].time, raw_frames[index].time);
  }
  EXPECT_THAT(
      write_playlist(Kind::video),
      HasSubstr(R"(ID="track-10533333",CLASS="tracksplit.fallback",START-DATE="1970-01-01T00:00:10.533Z",)"
                R"(DURATION=0.267,X-CONTENT="unprocessed")"));
}

TEST_F(RenditionTest, PresentationTimesIncreaseWhereRawVideoEndsAmongBFrames) {
  const std::vector<Bundle> raw = generate_bundles(directory, 2, "-bf 3 -b_strategy 0 -g 60");
  for (const size_t end_index : {26, 27, 28, 29}) {
    bundles = generate_bundles(directory, 2, "-bf 0 -g " + std::to_string(end_index));
    std::copy_n(raw.begin(), end_index, bundles.begin());
    const std::vector<DecodedFrame> frames = decode_track(Kind::video);
    ASSERT_EQ(frames.size(), 60);
    for (size_t index = 1; index < frames.size(); ++index)
      ASSERT_GT(frames[index].time, frames[index - 1].time) << end_index << " " << index;
    EXPECT_NEAR(frames.back().time.count(), 59 * 1e6 / 30, 20) << end_index;
    // Withheld frames keep their offsets, but their black substitutes have none.
    withhold_video(0, end_index);
    EXPECT_NEAR(decode_track(Kind::video).at(end_index).time.count(), end_index * 1e6 / 30, 10) << end_index;
  }
}

TEST_F(RenditionTest, WithheldVideoBecomesAConstantPicture) {
  bundles = generate_bundles(directory, 4, "-bf 0 -g 60");
  withhold_video(20, 60);
  const std::vector<DecodedFrame> frames = decode_track(Kind::video);
  ASSERT_EQ(frames.size(), 120);
  for (size_t index = 0; index < frames.size(); ++index) {
    EXPECT_EQ(frames[index].checksum == frames[20].checksum, index >= 20 && index < 60) << index;
  }
  EXPECT_THAT(write_playlist(Kind::video), HasSubstr(R"(X-CONTENT="withheld")"));
}

TEST_F(RenditionTest, AllPlaylistsHaveTheSameDateRanges) {
  bundles = generate_bundles(directory, 4, "-bf 0 -g 60");
  withhold_video(20, 60);
  bundles[90].audio.packets.at(0).unit.flags |= unit_flags::fallback;
  std::vector<NamedRendition> renditions;
  for (const auto& [kind, name] :
       {std::pair{Kind::video, "video"}, {Kind::audio, "audio-es"}, {Kind::captions, "captions"}})
    renditions.emplace_back(package_bundles(kind)).name = name;
  std::set<std::string> range_lists;
  for (const NamedRendition& named : renditions) {
    std::istringstream playlist(write_media_playlist(named, renditions));
    std::string ranges;
    for (std::string line; std::getline(playlist, line);)
      ranges += line.starts_with("#EXT-X-DATERANGE") ? line : "";
    range_lists.insert(ranges);
  }
  EXPECT_THAT(range_lists,
              testing::ElementsAre(testing::AllOf(HasSubstr(R"("withheld",X-RENDITION="video")"),
                                                  HasSubstr(R"("unprocessed",X-RENDITION="audio-es")"))));
}

TEST_F(RenditionTest, BlackFramesBeforeLateVideoHaveItsSize) {
  for (const size_t late_frame_count : {3, 90}) {
    bundles = generate_bundles(directory, 4, "-bf 0 -g 3");
    for (size_t index = 0; index < late_frame_count; ++index) bundles[index].video.frames.clear();
    directory.write_file("late.mp4", join_parts(package_bundles(Kind::video).rendition));
    // ffmpeg scales all pictures to the size of the first.
    EXPECT_EQ(directory.run_ffmpeg("-i late.mp4 -frames 1 -f rawvideo -"),
              std::string(size_t{160} * 90, 16) + std::string(size_t{160} * 45, '\x80'));
    EXPECT_GT(decode_track(Kind::video).size(), 120 - late_frame_count);
  }
}

TEST_F(RenditionTest, BlackFramesHaveTheSizeOfTheLastPictureOnEveryEdge) {
  bundles = generate_bundles(directory, 24, "-bf 0 -g 60 -s 90x160");
  withhold_video(50, 420);
  const NamedRendition expected = package_bundles(Kind::video);
  directory.write_file("black.mp4", join_parts(expected.rendition));
  // The columns are the stream, three times, and the size of the picture.
  const std::string frames =
      directory.run_ffmpeg("-i black.mp4 -fps_mode passthrough -autoscale 0 -f framecrc -");
  const std::regex portrait_frame(R"(\n0,( +\d+,){3} +21600,)");
  EXPECT_EQ(std::distance(std::sregex_iterator(frames.begin(), frames.end(), portrait_frame), {}),
            bundles.size());
  // This edge has seen no picture before the black frames.
  expect_same_segments(package_bundles(Kind::video, 60), expected);
}

TEST_F(RenditionTest, RotationStartsASegmentWithItsOwnHeaderOnEveryEdge) {
  const std::vector<Bundle> landscape = generate_bundles(directory, 24, "-bf 0 -g 60");
  const std::vector<Bundle> portrait = generate_bundles(directory, 16, "-bf 0 -g 60 -s 90x160");
  for (size_t rotation_index = 245; rotation_index < 320; rotation_index += 9) {
    SCOPED_TRACE(rotation_index);
    bundles = landscape;
    for (size_t index = rotation_index; index < bundles.size(); ++index) {
      const Unit& source = portrait[index - rotation_index].video.frames[0].unit;
      Unit& frame = bundles[index].video.frames[0].unit;
      std::tie(frame.flags, frame.payload) = std::tie(source.flags, source.payload);
    }
    const Duration rotation_time = get_media_span(bundles[rotation_index])->start;
    const NamedRendition expected = package_bundles(Kind::video);
    expect_valid_timeline(expected.rendition);
    for (const Rendition::Segment& segment : expected.rendition.get_segments()) {
      const bool is_portrait = segment.parts.back().span.end > rotation_time + 1ms;
      EXPECT_EQ(segment.parts[0].content.picture_size.format(), is_portrait ? "90x160" : "160x90");
    }
    for (BundleIndex first_index = 100; first_index < 400; first_index += 23)
      expect_same_segments(package_bundles(Kind::video, first_index), expected);
  }
}

TEST_F(RenditionTest, BandwidthOfASilentAndStillStartCoversTheLaterShow) {
  bundles = generate_bundles(directory, 3, "-bf 0 -g 60 -vf scale=320:180,drawbox=c=gray:t=fill");
  for (Bundle& bundle : bundles) bundle.audio.packets.clear();
  std::vector<NamedRendition> renditions;
  for (const Kind kind : {Kind::video, Kind::audio, Kind::video}) renditions.push_back(package_bundles(kind));
  const std::string playlist = write_multivariant_playlist("1/", "en", renditions);
  // With stereo audio at 128 kbit/s: 0.1 bit per pixel for the best video, and 140 kbit/s for the lowest.
  EXPECT_THAT(playlist, testing::ContainsRegex(":BANDWIDTH=360...,.*:BANDWIDTH=321600,"));
}

TEST_F(RenditionTest, MissingAudioBecomesSilence) {
  bundles = generate_bundles(directory, 6, "-bf 0 -g 60");
  for (const size_t index : {5, 11, 12, 16}) bundles[index].audio.packets.clear();
  for (size_t index = 28; index < 148; ++index) bundles[index].audio.packets.clear();
  insert_gap(20, 100ms);
  expect_continuous_audio(44'100, 6100ms);
  for (Bundle& bundle : bundles) bundle.audio.packets.clear();
  expect_continuous_audio(48'000, 6100ms);
}

TEST_F(RenditionTest, SilenceBeforeLateAudioHasItsFormat) {
  bundles = generate_bundles(directory, 4, "-bf 0 -g 60");
  for (size_t index = 0; index < 20; ++index) bundles[index].audio.packets.clear();
  const NamedRendition named = package_bundles(Kind::audio);
  for (const Rendition::Segment& segment : named.rendition.get_segments())
    EXPECT_EQ(segment.header_id, named.rendition.get_segments().back().header_id);
  expect_continuous_audio(44'100, 4s);
}

TEST_F(RenditionTest, AudioClockDriftDoesNotAccumulate) {
  const std::vector<Bundle> original = generate_bundles(directory, 6, "-bf 0 -g 60");
  for (const double speed : {0.95, 1.05}) {
    bundles = original;
    for (Bundle& bundle : bundles) {
      for (auto* units : {&bundle.video.frames, &bundle.audio.packets}) {
        for (OutputUnit& output : *units) {
          output.unit.timestamp =
              SourceTime(round<Duration>(output.unit.timestamp.time_since_epoch() * speed));
        }
      }
    }
    expect_continuous_audio(44'100, round<Duration>(6s * speed));
  }
}

TEST_F(RenditionTest, LateCaptionsOfOnePartShareACue) {
  bundles = generate_bundles(directory, 8, "-bf 0 -g 60");
  add_caption(97, 1000ms, "first");
  add_caption(97, 2000ms, "second");
  add_caption(99, 2500ms, "second, completed");
  add_caption(130, 3000ms, "third");
  const std::string cues = join_parts(package_bundles(Kind::captions).rendition);
  EXPECT_THAT(cues, testing::ContainsRegex("^[-0-9:.> ]+\nfirst\nsecond, completed\n\n"));
  EXPECT_THAT(cues, testing::ContainsRegex("[0-9]\nthird\n\n$"));
}

TEST_F(RenditionTest, BlankCaptionEndsTheCue) {
  bundles = generate_bundles(directory, 4, "-bf 0 -g 60");
  add_caption(3, 100ms, "29 dollars");
  add_caption(12, 400ms, " ");
  EXPECT_THAT(join_parts(package_bundles(Kind::captions).rendition),
              testing::EndsWith(" --> 00:00:10.400\n29 dollars\n\n"));
}

TEST_F(RenditionTest, CaptionFallbackIsMarked) {
  bundles = generate_bundles(directory, 1, "-bf 0");
  add_caption(10, 333ms, "");
  bundles[10].audio.captions[0].unit.flags = unit_flags::fallback;
  EXPECT_THAT(write_playlist(Kind::captions),
              HasSubstr(R"(CLASS="tracksplit.fallback",START-DATE="1970-01-01T00:00:10.266Z")"));
}

TEST_F(RenditionTest, CaptionsStayTextAndEndOnSchedule) {
  bundles = generate_bundles(directory, 6, "-bf 0 -g 60");
  add_caption(3, 100ms, "<b>a --> b\n\nc &");
  add_caption(4, 150ms, "next");
  const std::string cues = join_parts(package_bundles(Kind::captions).rendition);
  EXPECT_THAT(cues, testing::StartsWith("00:00:10.100 --> 00:00:10.150\n&lt;b&gt;a --&gt; b  c &amp;\n\n"
                                        "00:00:10.150 --> 00:00:10.266\nnext\n\n00:00:10.266 --> "));
  EXPECT_THAT(cues, testing::EndsWith(" --> 00:00:13.150\nnext\n\n"));
}

}  // namespace
}  // namespace tracksplit

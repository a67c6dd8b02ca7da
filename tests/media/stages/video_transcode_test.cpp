#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>

#include "media/h264/renditions.h"
#include "media/stages/clip.h"
#include "media/stages/picture.h"

namespace tracksplit {
namespace {

constexpr int width = 320;
constexpr int height = 180;
constexpr size_t keyframe_interval = 20;

int get_luma(const std::string& picture, int x, int y) {
  return static_cast<uint8_t>(picture.at(y * width + x));
}

/// Each picture is flat, and its luma encodes its index.
std::vector<Unit> generate_counting_clip(const ClipDirectory& clips, const std::string& encoder_arguments) {
  return clips.generate_units(
      fmt::format("-f lavfi -i 'color=s={}x{}:r=30000/1001,geq=lum=30+3*N:cb=128:cr=128' -frames:v 60 -c:v "
                  "libx264 -qp 10 -g {} "
                  "-sc_threshold 0 -b_strategy 0 {}",
                  width, height, keyframe_interval, encoder_arguments));
}

int get_picture_index(const std::string& picture) {
  return static_cast<int>(std::lround((get_luma(picture, width / 2, height / 2) - 30) / 3.0));
}

class PictureOrder : public testing::TestWithParam<std::string> {};

TEST_P(PictureOrder, EachResultShowsThePictureOfItsTimestampAcrossAFailover) {
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_counting_clip(clips, GetParam());
  const OfferLease offer = make_stage_offer("face_blur", Source::video);
  std::vector<Unit> output = process_units(offer, input);
  constexpr size_t failover_position = 27;
  process_units(offer, input, {keyframe_interval, failover_position, input.size()}, output);

  const std::vector<std::string> pictures = clips.decode_video(output, width, height);
  ASSERT_EQ(pictures.size(), 60);
  for (size_t index = 0; index < pictures.size(); ++index) {
    EXPECT_EQ(get_picture_index(pictures[index]), index);
    EXPECT_EQ(output[index].has_flag(unit_flags::keyframe),
              index % keyframe_interval == 0 || index == failover_position)
        << index;
  }
  // Without B-frames and with parameter sets at each keyframe, any run from a keyframe decodes by itself.
  const auto first = output.begin() + failover_position;
  EXPECT_EQ(get_picture_index(clips.decode_video({first, first + 2}, width, height).at(1)),
            failover_position + 1);
}

INSTANTIATE_TEST_SUITE_P(Sources, PictureOrder,
                         testing::Values("-bf 0 -pix_fmt yuv420p", "-bf 3 -pix_fmt yuv420p",
                                         "-bf 2 -pix_fmt yuv422p10le", "-bf 2 -flags +ildct"));

/// The parameter is the number of consecutive B-frames.
class EncoderReconnect : public testing::TestWithParam<size_t> {};

TEST_P(EncoderReconnect, EachSessionShowsOnlyItsOwnPictures) {
  const ClipDirectory clips;
  const std::vector<Unit> clip = generate_counting_clip(clips, fmt::format("-bf {}", GetParam()));
  // The first session ends with a P-frame, without the B-frames that are presented before it.
  const size_t cut_position = GetParam() + 3;
  std::vector<Unit> input(clip.begin(), clip.begin() + cut_position);
  // A merger continues the timeline 100 ms after its end.
  const Duration offset =
      input.back().timestamp + input.back().get_duration() + 100ms - clip[keyframe_interval].timestamp;
  for (Unit unit : std::span(clip).subspan(keyframe_interval, keyframe_interval)) {
    unit.timestamp += offset;
    input.push_back(std::move(unit));
  }

  const auto pictures =
      clips.decode_video(process_units(make_stage_offer("face_blur", Source::video), input), width, height);
  ASSERT_EQ(pictures.size(), input.size());
  for (size_t index = 0; index < cut_position - 1; ++index)
    EXPECT_EQ(get_picture_index(pictures[index]), index);
  // The previous picture is the nearest one, and the only one within max_skew.
  EXPECT_EQ(get_picture_index(pictures[cut_position - 1]), cut_position - 2);
  for (size_t index = 0; index < keyframe_interval; ++index)
    EXPECT_EQ(get_picture_index(pictures[cut_position + index]), keyframe_interval + index);
}

TEST_P(EncoderReconnect, EveryCutShowsOwnPicturesOrMarkedRepetitions) {
  const ClipDirectory clips;
  const std::vector<Unit> clip = generate_counting_clip(clips, fmt::format("-bf {}", GetParam()));
  // The first group of pictures is sent once for each cut, with later timestamps each time.
  std::vector<Unit> input;
  std::vector<int> expected_indexes;
  for (size_t frame_count = 1; frame_count < keyframe_interval; ++frame_count) {
    const Duration offset = input.empty() ? 0us : input.back().timestamp + 133ms - clip[0].timestamp;
    for (size_t index = 0; index < frame_count; ++index) {
      input.emplace_back(clip[index]).timestamp += offset;
      expected_indexes.push_back(static_cast<int>(index));
    }
  }

  const std::vector<Unit> output = process_units(make_stage_offer("face_blur", Source::video), input);
  const auto pictures = clips.decode_video(output, width, height);
  ASSERT_EQ(pictures.size(), input.size());
  for (size_t index = 1; index < pictures.size(); ++index) {
    const bool is_repeated = output[index].has_flag(unit_flags::repeated);
    EXPECT_EQ(get_picture_index(pictures[index]),
              is_repeated ? get_picture_index(pictures[index - 1]) : expected_indexes[index])
        << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Sources, EncoderReconnect, testing::Values(2, 7));

TEST(VideoTranscode, AnswersWithoutLookAheadWhenTheSourceHasNoBFrames) {
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_counting_clip(clips, "-bf 0");
  StageHarness harness(STAGE_PROGRAM_DIRECTORY, make_stage_offer("face_blur", Source::video));
  for (size_t position = 0; position < 3; ++position) {
    harness.stage->submit(Position{position}, input[position]);
    EXPECT_TRUE(harness.wait_for_results(position + 1));
  }
}

TEST(VideoTranscode, RepeatsAPictureForADamagedFrame) {
  const ClipDirectory clips;
  std::vector<Unit> input = generate_counting_clip(clips, "-bf 0");
  input[5].payload = Bytes::copy_from(std::string_view("not video"));
  input[6].payload = {};
  const std::vector<Unit> output = process_units(make_stage_offer("face_blur", Source::video), input);
  const auto pictures = clips.decode_video(output, width, height);
  ASSERT_EQ(pictures.size(), input.size());
  EXPECT_EQ(get_picture_index(pictures[5]), 4);
  EXPECT_EQ(get_picture_index(pictures[6]), 4);
  for (size_t index = 0; index < output.size(); ++index)
    EXPECT_EQ(output[index].has_flag(unit_flags::repeated), index == 5 || index == 6) << index;
  EXPECT_EQ(get_picture_index(pictures[keyframe_interval + 5]), keyframe_interval + 5);
}

TEST(VideoTranscode, InsertsKeyframesInALongGroupOfPictures) {
  const ClipDirectory clips;
  const std::vector<Unit> input =
      clips.generate_units("-f lavfi -i color=s=64x64:r=10:d=5 -c:v libx264 -g 250");
  const std::vector<Unit> output = process_units(make_stage_offer("face_blur", Source::video), input);
  for (size_t index = 0; index < output.size(); ++index) {
    EXPECT_EQ(output[index].has_flag(unit_flags::keyframe), index % 21 == 0) << index;
  }
}

std::vector<Unit> transcode_units(const std::vector<Unit>& input) {
  return process_units(make_stage_offer("face_blur", Source::video), input);
}

std::vector<FfmpegPointer<AVFrame>> decode_frames(const std::vector<Unit>& results) {
  std::vector<FfmpegPointer<AVFrame>> frames;
  FfmpegPointer<AVCodecContext> decoder;
  for (const Unit& unit : results) {
    if (unit.has_flag(unit_flags::keyframe)) decoder = open_decoder("h264");
    decode_packet(*decoder, unit.payload, 0,
                  [&](FfmpegPointer<AVFrame> frame) { frames.push_back(std::move(frame)); });
  }
  return frames;
}

void append_units(std::vector<Unit>& units, std::vector<Unit> part) {
  const Duration offset =
      units.empty() ? 0us : units.back().timestamp + units.back().get_duration() - part[0].timestamp;
  for (Unit& unit : part) {
    unit.timestamp += offset;
    units.push_back(std::move(unit));
  }
}

TEST(VideoTranscode, FollowsEveryChangeOfThePictureDescription) {
  struct Part {
    std::string arguments;
    cv::Size size{64, 48};
    cv::Size sample_shape{1, 1};
    AVColorSpace matrix = AVCOL_SPC_UNSPECIFIED;
    AVColorTransferCharacteristic transfer = AVCOL_TRC_UNSPECIFIED;
    bool is_full_range = false;
  };
  const std::vector<Part> parts{
      {},
      {.arguments = "-vf setsar=4/3", .sample_shape = {4, 3}},
      {.arguments = "-colorspace bt709 -vf setparams=color_trc=bt709",
       .matrix = AVCOL_SPC_BT709,
       .transfer = AVCOL_TRC_BT709},
      {.arguments = "-pix_fmt yuv420p10le -colorspace bt2020nc -vf setparams=color_trc=arib-std-b67",
       .matrix = AVCOL_SPC_BT2020_NCL,
       .transfer = AVCOL_TRC_ARIB_STD_B67},
      {.arguments = "-pix_fmt yuvj420p -colorspace bt470bg",
       .matrix = AVCOL_SPC_BT470BG,
       .is_full_range = true},
      {.arguments = "-vf scale=out_range=pc -pix_fmt yuv422p10le -color_range pc", .is_full_range = true},
      {.arguments = "-vf scale=321:181,setsar=1 -pix_fmt yuv444p", .size = {320, 180}},
      {.arguments = "-vf scale=1:1,setsar=1 -pix_fmt yuv444p", .size = {2, 2}},
      {.arguments = "-vf scale=2000:2,setsar=1", .size = {2000, 2}},
      {.arguments = "-vf scale=360:640,setsar=1 -r 60", .size = {360, 640}},
      {.arguments = "-c:v libx264rgb", .matrix = AVCOL_SPC_BT709}};
  constexpr size_t part_frame_count = 5;
  const ClipDirectory clips;
  std::vector<Unit> input;
  for (const Part& part : parts) {
    append_units(input, clips.generate_units(
                            fmt::format("-f lavfi -i color=white:s=64x48 -frames:v {} -c:v libx264 {}",
                                        part_frame_count, part.arguments)));
  }
  const auto frames = decode_frames(transcode_units(input));
  ASSERT_EQ(frames.size(), parts.size() * part_frame_count);
  for (size_t index = 0; index < frames.size(); ++index) {
    const Part& part = parts[index / part_frame_count];
    SCOPED_TRACE(part.arguments);
    const PictureDescription actual = describe_picture(*frames[index]);
    EXPECT_EQ(actual.size, part.size);
    EXPECT_EQ(actual.sample_shape, part.sample_shape);
    EXPECT_EQ(actual.matrix, part.matrix);
    EXPECT_EQ(actual.transfer, part.transfer);
    EXPECT_EQ(actual.range == AVCOL_RANGE_JPEG, part.is_full_range);
    EXPECT_NEAR(frames[index]->data[0][0], part.is_full_range ? 255 : 235, 3);
  }
}

TEST(VideoTranscode, KeepsTheBitrateLimitWhenTheFrameRateRises) {
  const ClipDirectory clips;
  const auto generate_noise = [&](int frame_rate, int duration_s) {
    return clips.generate_units(fmt::format(
        "-f lavfi -i color=gray:s=128x96:r={}:d={},noise=alls=60:allf=t -c:v libx264 -preset ultrafast",
        frame_rate, duration_s));
  };
  std::vector<Unit> input = generate_noise(10, 1);
  append_units(input, generate_noise(60, 3));
  const std::vector<Unit> output =
      process_units(make_stage_offer("face_blur", Source::video, {{"max_kbps", 200}}), input);
  size_t bit_count = 0;
  for (const Unit& unit : std::span(output).subspan(10)) bit_count += 8 * unit.payload.size();
  // Three seconds, and the encoder's buffer of one.
  EXPECT_LE(bit_count, 4 * 200'000);
}

TEST(VideoTranscode, TurnsPicturesAsAPlayerDisplaysThem) {
  const ClipDirectory clips;
  for (const char* orientation :
       {"rotate=90", "rotate=180", "rotate=-90", "flip=horizontal", "rotate=90:flip=vertical"}) {
    const std::vector<Unit> input = clips.generate_units(
        fmt::format("-f lavfi -i color=s=64x32,geq=lum=30+2*X+2*Y:cb=128:cr=128 -frames:v 8 -c:v libx264 "
                    "-bsf:v h264_metadata=display_orientation=insert:{}",
                    orientation));
    const std::string expected = clips.convert_video(input, "-frames:v 1 -c:v pgm -f image2pipe");
    const std::string actual = clips.convert_video(transcode_units(input), "-c:v pgm -f image2pipe");
    ASSERT_EQ(actual.size(), input.size() * expected.size()) << orientation;
    for (size_t index = 0; index < actual.size(); ++index) {
      ASSERT_NEAR(static_cast<uint8_t>(actual[index]),
                  static_cast<uint8_t>(expected[index % expected.size()]), 12)
          << orientation;
    }
    EXPECT_LT(static_cast<uint8_t>(actual.back()), 200)
        << "the brightest corner has not moved: " << orientation;
  }
}

TEST(VideoTranscode, DeinterlacesMotionAndKeepsStillDetail) {
  const ClipDirectory clips;
  // Vertical bars move on the left. On the right, one row in the second field is white.
  const std::vector<Unit> input = clips.generate_units(
      fmt::format("-f lavfi -i "
                  "\"color=s={}x{}:r=50:d=0.6,geq=lum='if(lt(X,200),128+60*sin((X+N*10)/"
                  "10),40+180*eq(Y,91))':cb=128:cr=128,"
                  "tinterlace=interleave_top\" -c:v libx264 -qp 10 -flags +ildct+ilme -top 1",
                  width, height));
  const auto pictures = clips.decode_video(transcode_units(input), width, height);
  ASSERT_EQ(pictures.size(), 15);
  for (size_t index = 0; index < pictures.size(); ++index) {
    for (int x = 0; x < 190; ++x) {
      for (const int y : {90, 91})
        ASSERT_NEAR(get_luma(pictures[index], x, y), 128 + 60 * std::sin(x / 10.0 + 2.0 * index), 12)
            << index;
    }
    EXPECT_GT(get_luma(pictures[index], 260, 91), 180) << index;
  }
}

TEST(VideoTranscode, ShedFramesRepeatThePictureInEveryRendition) {
  const ClipDirectory clips;
  std::vector<Unit> input = clips.generate_units(
      "-f lavfi -i color=s=960x540:r=30:d=2,geq=lum=20+3*N:cb=128:cr=128 -c:v libx264 -bf 0 -g 25");
  // No machine starts the stage within this latency, or keeps up with a frame every 100 us.
  for (size_t index = 0; index < input.size(); ++index)
    input[index].timestamp =
        SourceTime(static_cast<int>(index) * 100us + static_cast<int>(index / 20) * 500ms);
  OfferLease offer = make_stage_offer("face_blur", Source::video);
  offer.track.stage.max_latency = 1ms;
  const std::vector<Unit> output = process_units(offer, input);
  EXPECT_GT(
      std::ranges::count_if(output, [](const Unit& unit) { return unit.has_flag(unit_flags::repeated); }),
      20);
  for (size_t rendition = 0; rendition < 3; ++rendition) {
    std::vector<Unit> frames;
    frames.reserve(output.size());
    for (const Unit& unit : output) frames.push_back(h264::split_frame(unit).at(rendition));
    const std::string lumas = clips.convert_video(
        frames, "-vf setpts=N/TB,scale=2:2,format=yuv420p,extractplanes=y -fps_mode passthrough -f rawvideo");
    ASSERT_EQ(lumas.size(), 4 * output.size());
    for (size_t index = 0, shown_index = 0; index < output.size(); ++index) {
      if (!output[index].has_flag(unit_flags::repeated)) shown_index = index;
      EXPECT_NEAR(static_cast<uint8_t>(lumas[4 * index]), 20 + 3 * shown_index, 2)
          << rendition << ' ' << index;
    }
  }
}

TEST(VideoTranscode, CarriesEachClosedCaptionOnceInPresentationOrder) {
  const ClipDirectory clips;
  std::vector<Unit> input = generate_counting_clip(clips, "-bf 3");
  const SourceTime start_time = input[0].timestamp;
  for (Unit& unit : input) {
    const auto index = std::lround(
        1.0 * (unit.timestamp + Duration(unit.presentation_offset_us) - start_time) / unit.get_duration());
    using namespace std::string_literals;
    const std::string message =
        "\0\0\1\6\4\x0e\xb5\0\x31GA94\3\xc1\xff\xfc\x41"s + static_cast<char>(' ' + index) + "\xff\x80";
    constexpr size_t delimiter_size = 6;
    unit.payload = Bytes::copy_from(std::string(unit.payload.as_text()).insert(delimiter_size, message));
  }
  // This unit repeats the last picture.
  append_units(input, {Unit{.duration_us = input[0].duration_us}});
  const auto frames = decode_frames(transcode_units(input));
  ASSERT_EQ(frames.size(), 61);
  for (size_t index = 0; index < 60; ++index)
    EXPECT_THAT(get_side_data(*frames[index], AV_FRAME_DATA_A53_CC),
                testing::ElementsAre(0xfc, 0x41, ' ' + index));
  EXPECT_TRUE(get_side_data(*frames[60], AV_FRAME_DATA_A53_CC).empty());
}

TEST(VideoTranscode, StartsAtARecoveryPointAndShowsNoIncompletePicture) {
  const ClipDirectory clips;
  for (const auto& [arguments, max_recovery_frame_count] :
       {std::pair{"-bf 3 -x264-params open-gop=1", 3U}, std::pair{"-bf 0 -intra-refresh 1", 20U}}) {
    SCOPED_TRACE(arguments);
    const std::vector<Unit> clip = generate_counting_clip(clips, arguments);
    const auto start = std::find_if(clip.begin() + 1, clip.end(),
                                    [](const Unit& unit) { return unit.has_flag(unit_flags::keyframe); });
    const auto pictures = clips.decode_video(transcode_units({start, clip.end()}), width, height);
    ASSERT_EQ(pictures.size(), clip.end() - start);
    ASSERT_GE(pictures.size(), 2 * keyframe_interval);
    for (size_t index = 0; index < pictures.size(); ++index) {
      if (index < max_recovery_frame_count && pictures[index] == std::string(width * height, 16)) continue;
      EXPECT_EQ(get_picture_index(pictures[index]), start - clip.begin() + index);
    }
  }
}

TEST(VideoTranscode, AnswersEveryUnitDuringAPauseAmongBFrames) {
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_counting_clip(clips, "-bf 3");
  // The decode order is 0 4 2 1 3 8 6 5 7, so at the second pause the picture of unit 5 has not been sent.
  constexpr size_t incomplete_position = 5;
  StageHarness harness(STAGE_PROGRAM_DIRECTORY, make_stage_offer("face_blur", Source::video));
  std::vector<Unit> output = input;
  for (size_t position = 0; position < input.size(); ++position) {
    harness.stage->submit(Position{position}, input[position]);
    if (position == 4 || position == incomplete_position || position + 1 == input.size()) {
      ASSERT_TRUE(harness.wait_for_results(position + 1));
    }
  }
  for (const StageResult& result : harness.results)
    output[to_integer(result.position)].payload = result.payload;
  const auto pictures = clips.decode_video(output, width, height);
  for (size_t index = 0; index < input.size(); ++index)
    EXPECT_EQ(get_picture_index(pictures.at(index)), index == incomplete_position ? index - 1 : index);
}

}  // namespace
}  // namespace tracksplit

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>

#include "media_stage/clip.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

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

/// Draws a face on the left and a chequered pattern on the right.
std::string draw_portrait() {
  struct Ellipse {
    double x, y, radius_x, radius_y;
    int luma;
  };
  const std::vector<Ellipse> shapes{{90, 85, 46, 60, 50},   {90, 92, 40, 52, 190}, {73, 70, 11, 2.5, 70},
                                    {107, 70, 11, 2.5, 70}, {73, 80, 10, 6, 60},   {107, 80, 10, 6, 60},
                                    {90, 92, 4, 12, 215},   {90, 105, 8, 3, 120},  {90, 120, 16, 4, 80}};
  std::string picture(width * height, '\0');
  for (int y = 0; y < height; ++y) {
    for (int x = 0; x < width; ++x) {
      int luma = x < 240 ? 120 : (x / 8 + y / 8) % 2 * 160 + 40;
      for (const Ellipse& shape : shapes) {
        if (std::hypot((x - shape.x) / shape.radius_x, (y - shape.y) / shape.radius_y) <= 1)
          luma = shape.luma;
      }
      picture[y * width + x] = static_cast<char>(luma);
    }
  }
  return picture;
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
                                         "-bf 2 -pix_fmt yuv422p10le"));

TEST(FaceBlur, AnswersWithoutLookAheadWhenTheSourceHasNoBFrames) {
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_counting_clip(clips, "-bf 0");
  StageHarness harness(STAGE_PROGRAM_DIRECTORY, make_stage_offer("face_blur", Source::video));
  for (size_t position = 0; position < 3; ++position) {
    harness.stage->submit(position, input[position]);
    EXPECT_TRUE(harness.wait_for_results(position + 1));
  }
}

TEST(FaceBlur, RepeatsAPictureForADamagedFrame) {
  const ClipDirectory clips;
  std::vector<Unit> input = generate_counting_clip(clips, "-bf 0");
  input[5].payload = Bytes::copy_from(std::string_view("not video"));
  const auto pictures =
      clips.decode_video(process_units(make_stage_offer("face_blur", Source::video), input), width, height);
  ASSERT_EQ(pictures.size(), input.size());
  EXPECT_NEAR(get_picture_index(pictures[5]), 5, 1);
  EXPECT_EQ(get_picture_index(pictures[keyframe_interval + 5]), keyframe_interval + 5);
}

TEST(FaceBlur, BlursAFaceFromTheFrameOfItsCutAndNothingElse) {
  const ClipDirectory clips;
  const std::string portrait = draw_portrait();
  std::string frames(width * height, '\x20');
  for (int index = 0; index < 30; ++index) frames += portrait;
  clips.write_file("frames.gray", frames);
  const std::vector<Unit> input = clips.generate_units(fmt::format(
      "-f rawvideo -pix_fmt gray -s {}x{} -r 30 -i frames.gray -c:v libx264 -pix_fmt yuv420p -crf 15", width,
      height));
  const auto get_eye_contrast = [](const std::string& picture) {
    return get_luma(picture, 73, 94) - get_luma(picture, 73, 80);
  };
  ASSERT_GT(get_eye_contrast(clips.decode_video(input, width, height).at(1)), 100);
  const auto pictures =
      clips.decode_video(process_units(make_stage_offer("face_blur", Source::video), input), width, height);
  ASSERT_EQ(pictures.size(), 31);
  for (size_t index = 1; index < pictures.size(); ++index) {
    EXPECT_LT(std::abs(get_eye_contrast(pictures[index])), 25) << index;
    EXPECT_GT(std::abs(get_luma(pictures[index], 284, 84) - get_luma(pictures[index], 292, 84)), 100)
        << index;
  }
}

TEST(FaceBlur, DrawsTheOverlays) {
  const ClipDirectory clips;
  clips.run_ffmpeg("-f lavfi -i 'color=white@0.5:s=41x21,format=rgba' -frames:v 1 logo.png");
  const OfferLease offer = make_stage_offer(
      "face_blur", Source::video, {{"overlay_text", "LIVE"}, {"overlay_image", clips.get_path("logo.png")}});
  const std::string picture =
      clips.decode_video(process_units(offer, generate_counting_clip(clips, "")), width, height).at(20);
  EXPECT_NEAR(get_luma(picture, width / 2, height / 2), 90, 3);
  EXPECT_NEAR(get_luma(picture, width - 25, 15), (90 + 235) / 2.0, 6);
  const std::string_view text_row = std::string_view(picture).substr((height - 12) * width, 40);
  const auto [darkest, brightest] =
      std::ranges::minmax(text_row, {}, [](char luma) { return static_cast<uint8_t>(luma); });
  EXPECT_LT(static_cast<uint8_t>(darkest), 40);
  EXPECT_GT(static_cast<uint8_t>(brightest), 130);
}

TEST(FaceBlur, FailsInsteadOfPassingPicturesOn) {
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_counting_clip(clips, "");
  const auto get_reason = [&](const nlohmann::json& parameters) {
    return get_failure_reason(make_stage_offer("face_blur", Source::video, parameters), input);
  };
  EXPECT_THAT(get_reason({{"cascade_file", "/absent"}}), HasSubstr("cascade_file=/absent"));
  EXPECT_THAT(get_reason({{"overlay_image", "/absent"}}), HasSubstr("overlay_image=/absent"));
  EXPECT_THAT(get_reason({{"overlay_image", clips.get_path("clip.ts")}}), HasSubstr("not a readable PNG"));
  EXPECT_THAT(get_reason({{"overlay_text", "año"}}), HasSubstr("printable ASCII"));
  EXPECT_THAT(get_failure_reason(make_stage_offer("face_blur", Source::video), std::vector<Unit>(30)),
              HasSubstr("no picture was decoded"));
}

}  // namespace
}  // namespace tracksplit

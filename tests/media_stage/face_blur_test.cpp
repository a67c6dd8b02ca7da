#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <opencv2/imgproc.hpp>
#include <opencv2/objdetect.hpp>

#include "media_stage/clip.h"
#include "media_stage/lbp_cascade.h"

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

/// Returns the portrait with a band over its mouth and one eye, in which the detector finds no face.
std::string draw_covered_portrait() {
  std::string picture = draw_portrait();
  for (int y = 0; y < height; ++y) {
    for (int x = 85; x < 150; ++x) picture[y * width + x] = 120;
  }
  return picture;
}

std::vector<Unit> encode_pictures(const ClipDirectory& clips, const std::vector<std::string>& pictures) {
  clips.write_file("frames.gray", fmt::format("{}", fmt::join(pictures, "")));
  return clips.generate_units(
      fmt::format("-f rawvideo -pix_fmt gray -s {}x{} -r 30 -i frames.gray -c:v libx264 -pix_fmt yuv420p "
                  "-crf 15 -sc_threshold 0",
                  width, height));
}

int get_eye_contrast(const std::string& picture) {
  return std::abs(get_luma(picture, 73, 94) - get_luma(picture, 73, 80));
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

INSTANTIATE_TEST_SUITE_P(Sources, EncoderReconnect, testing::Values(2, 7));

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

TEST(FaceBlur, BlursAFaceFromItsFirstFrameAndNothingElse) {
  const ClipDirectory clips;
  // The second case, for OpenCV's own evaluator, relies on the detection of a cut.
  const std::pair<std::string, nlohmann::json> cases[] = {
      {draw_covered_portrait(), nlohmann::json::object()},
      {std::string(width * height, '\x20'),
       {{"detection_interval_ms", 90},
        {"cascade_file", "/usr/share/opencv4/haarcascades/haarcascade_frontalface_alt2.xml"}}}};
  for (const auto& [first_picture, parameters] : cases) {
    std::vector<std::string> source(31, draw_portrait());
    source[0] = first_picture;
    const std::vector<Unit> input = encode_pictures(clips, source);
    ASSERT_GT(get_eye_contrast(clips.decode_video(input, width, height).at(1)), 100);
    const auto pictures = clips.decode_video(
        process_units(make_stage_offer("face_blur", Source::video, parameters), input), width, height);
    ASSERT_EQ(pictures.size(), source.size());
    for (size_t index = 1; index < pictures.size(); ++index) {
      EXPECT_LT(get_eye_contrast(pictures[index]), 25) << index;
      EXPECT_GT(std::abs(get_luma(pictures[index], 284, 84) - get_luma(pictures[index], 292, 84)), 100)
          << index;
    }
  }
}

TEST(FaceBlur, KeepsAnUndetectedFaceBlurredAcrossAFailover) {
  const ClipDirectory clips;
  constexpr size_t failover_position = 12;
  std::vector<std::string> source(10, draw_portrait());
  source.resize(40, draw_covered_portrait());
  const std::vector<Unit> input = encode_pictures(clips, source);
  std::vector<Unit> output = input;
  process_units(make_stage_offer("face_blur", Source::video), input, {0, failover_position, input.size()},
                output);
  const auto pictures = clips.decode_video({output.begin() + failover_position, output.end()}, width, height);
  for (size_t index = 0; index < 15; ++index) EXPECT_LT(get_eye_contrast(pictures.at(index)), 25) << index;
  // The last detection has expired, which shows that the covered face is not detected.
  EXPECT_GT(get_eye_contrast(pictures.back()), 100);
}

TEST(FaceBlur, InsertsKeyframesInALongGroupOfPictures) {
  const ClipDirectory clips;
  const std::vector<Unit> input =
      clips.generate_units("-f lavfi -i color=s=64x64:r=10:d=5 -c:v libx264 -g 250");
  const std::vector<Unit> output = process_units(make_stage_offer("face_blur", Source::video), input);
  for (size_t index = 0; index < output.size(); ++index) {
    EXPECT_EQ(output[index].has_flag(unit_flags::keyframe), index % 21 == 0) << index;
  }
}

#ifdef __x86_64__
TEST(LbpCascade, AcceptsEveryWindowThatOpenCvAcceptsAndFewOthers) {
  // As in the stage. ThreadSanitizer cannot see the synchronization of OpenCV's thread pool.
  cv::setNumThreads(0);
  if (!cv::checkHardwareSupport(CV_CPU_AVX2)) GTEST_SKIP() << "the CPU lacks AVX2";
  std::string pixels = draw_portrait();
  const cv::Mat portrait = cv::Mat(height, width, CV_8UC1, pixels.data())({30, 20, 120, 130});
  cv::RNG random(1);
  size_t expected_count = 0;
  size_t actual_count = 0;
  for (const std::string name : {"frontalface", "profileface"}) {
    const std::string path = "/usr/share/opencv4/lbpcascades/lbpcascade_" + name + ".xml";
    cv::CascadeClassifier reference(path);
    LbpCascade cascade = LbpCascade::load(path).value();
    for (int index = 0; index < 100; ++index) {
      // Tiles put faces at the edges, and random sizes cover every remainder of the lane count.
      cv::Mat image;
      cv::resize(cv::repeat(portrait, random.uniform(1, 4), random.uniform(1, 6)), image,
                 {random.uniform(1, 300), random.uniform(1, 200)});
      cv::Mat noise(image.size(), CV_8UC1);
      random.fill(noise, cv::RNG::UNIFORM, 0, 30);
      image += noise;
      std::vector<cv::Rect> expected;
      reference.detectMultiScale(image, expected, 1.2, 0);
      std::vector<cv::Rect> actual = cascade.find_windows(image, 1.2);
      for (cv::Rect& window : actual) window &= cv::Rect({}, image.size());
      for (const cv::Rect& window : expected) ASSERT_THAT(actual, testing::Contains(window)) << name << index;
      expected_count += expected.size();
      actual_count += actual.size();
    }
  }
  EXPECT_GT(expected_count, 200);
  // OpenCV skips the window after each one that the first stage rejects.
  EXPECT_LT(actual_count, expected_count * 3 / 2);
}
#endif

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

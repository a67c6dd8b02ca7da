#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <opencv2/imgproc.hpp>

#include "media/h264/renditions.h"
#include "media/stages/clip.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

/// From Debian's forensics-samples-files: a screen recording with a small backlit webcam picture, and a dog.
constexpr const char* webcam_clip = "/usr/share/forensics-samples/original-files/movie2/movie-hello.mp4";
constexpr const char* dog_clip = "/usr/share/forensics-samples/original-files/movie1/VID_20191220_170832.mp4";
constexpr const char* city_photograph = "/usr/share/forensics-samples/original-files/pic1/IMG_1054.JPG";
/// The part of the recording with the head, twice the size of the face.
constexpr const char* head_crop = "crop=120:120:172:112";

/// The head over the footage of the dog. `position` has the overlay filter's options.
std::vector<Unit> generate_scene(const ClipDirectory& clips, cv::Size size, int face_size, int frame_count,
                                 const std::string& position) {
  return clips.generate_units(fmt::format(
      "-r 30 -i {} -r 30 -i {} -an -filter_complex "
      "\"[0:v]scale={}:{},setsar=1[scene];[1:v]{},scale={}:-1[head];[scene][head]overlay={}\" "
      "-frames:v {} -c:v libx264 -preset ultrafast -crf 18",
      dog_clip, webcam_clip, size.width, size.height, head_crop, 2 * face_size, position, frame_count));
}

std::vector<cv::Mat> decode_images(const ClipDirectory& clips, const std::vector<Unit>& units,
                                   cv::Size size) {
  std::vector<cv::Mat> images;
  for (std::string& picture : clips.decode_video(units, size.width, size.height))
    images.push_back(cv::Mat(size, CV_8UC1, picture.data()).clone());
  return images;
}

cv::Rect get_feature_box(cv::Point center, int face_size, cv::Size picture_size) {
  const cv::Point radius(face_size * 2 / 5, face_size * 2 / 5);
  return cv::Rect(center - radius, center + radius) & cv::Rect({}, picture_size);
}

/// Returns the share of the facial features in `source` that `result` retains.
double measure_retained_detail(const cv::Mat& source, const cv::Mat& result, cv::Point center,
                               int face_size) {
  const auto extract_detail = [&](const cv::Mat& image) {
    cv::Mat detail;
    cv::resize(image(get_feature_box(center, face_size, image.size())), detail, {20, 20}, 0, 0,
               cv::INTER_AREA);
    cv::Mat edges;
    cv::Laplacian(detail, edges, CV_32F);
    return edges;
  };
  const cv::Mat source_detail = extract_detail(source);
  return extract_detail(result).dot(source_detail) / source_detail.dot(source_detail);
}

class FaceBlur : public testing::Test {
 protected:
  // ThreadSanitizer cannot see the synchronization of OpenCV's thread pool.
  FaceBlur() { cv::setNumThreads(0); }

  const ClipDirectory clips;
};

/// The picture's width and height, and the face's size.
class BacklitFace : public FaceBlur, public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(BacklitFace, IsBlurredFromItsFirstFrameAndLittleElseIs) {
  const auto [width, height, face_size] = GetParam();
  const cv::Size size(width, height);
  const cv::Point center(std::max(width / 6, face_size / 2), height / 2);
  const cv::Rect head(center.x - face_size, center.y - face_size, 2 * face_size, 2 * face_size);
  // The face appears between two periodic scans.
  constexpr int first_index = 4;
  const std::vector<Unit> input = generate_scene(
      clips, size, face_size, 10, fmt::format("{}:{}:enable='gte(n,{})'", head.x, head.y, first_index));
  const auto sources = decode_images(clips, input, size);
  const auto results =
      decode_images(clips, process_units(make_stage_offer("face_blur", Source::video), input), size);
  ASSERT_EQ(results.size(), 10);
  for (size_t index = first_index; index < results.size(); ++index) {
    EXPECT_LT(measure_retained_detail(sources[index], results[index], center, face_size), 0.25) << index;
    cv::Mat difference;
    cv::absdiff(sources[index], results[index], difference);
    difference(head & cv::Rect({}, size)) = 0;
    EXPECT_LT(cv::countNonZero(difference > 12), size.area() / 50) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, BacklitFace,
                         testing::Values(std::tuple{1920, 1080, 48}, std::tuple{1080, 1920, 48},
                                         std::tuple{1280, 720, 160}, std::tuple{720, 1280, 600}));

TEST_F(FaceBlur, BlursEveryFaceOfACrowdFromTimestampZero) {
  const cv::Size size(480, 320);
  constexpr int face_size = 48;
  constexpr int spacing = 80;
  std::vector<Unit> input = clips.generate_units(
      fmt::format("-i {} -an -vf {},scale={}:-1,crop={}:ow,loop=-1:1,tile=6x4,setpts=N/30/TB -r "
                  "30 -frames:v 4 -c:v libx264 -crf 18",
                  webcam_clip, head_crop, 2 * face_size, spacing));
  const Duration start_time = input.at(0).timestamp.time_since_epoch();
  for (Unit& unit : input) unit.timestamp -= start_time;
  const auto sources = decode_images(clips, input, size);
  const auto results =
      decode_images(clips, process_units(make_stage_offer("face_blur", Source::video), input), size);
  for (size_t index = 0; index < 4; ++index) {
    for (int y = spacing / 2; y < size.height; y += spacing) {
      for (int x = spacing / 2; x < size.width; x += spacing)
        EXPECT_LT(measure_retained_detail(sources.at(index), results.at(index), {x, y}, face_size), 0.25)
            << index;
    }
  }
}

TEST_F(FaceBlur, KeepsALostFaceBlurredAcrossAFailover) {
  const cv::Size size(320, 180);
  constexpr size_t failover_position = 12;
  // From frame 9 on, a grid takes the head's place.
  const std::vector<Unit> input = generate_scene(
      clips, size, 48, 36, "0:40:enable='lt(n,9)',drawgrid=w=12:h=12:t=4:c=white:enable='gte(n,9)'");
  std::vector<Unit> output = input;
  process_units(make_stage_offer("face_blur", Source::video), input, {0, failover_position, input.size()},
                output);
  const auto sources = decode_images(clips, input, size);
  const auto results = decode_images(clips, {output.begin() + failover_position, output.end()}, size);
  for (size_t index = 0; index < 14; ++index)
    EXPECT_LT(measure_retained_detail(sources.at(failover_position + index), results.at(index), {48, 88}, 48),
              0.25)
        << index;
  // The hold time has expired, which shows that the grid is not taken for a face.
  EXPECT_GT(measure_retained_detail(sources.back(), results.back(), {48, 88}, 48), 0.75);
}

TEST_F(FaceBlur, DetectorHoldsALostFaceForItsWholeTimeAcrossAFailover) {
  // The face is last visible in frame 11, which the history does not sample. Frame 28 is 567 ms later.
  const std::vector<Unit> input = generate_scene(
      clips, {320, 180}, 48, 40, "0:40:enable='lt(n,12)',drawgrid=w=12:h=12:t=4:c=white:enable='gte(n,12)'");
  OfferLease offer = make_stage_offer("detect_faces", Source::video);
  offer.track.lane = Lane{};
  for (const size_t failover_position : {14, 28}) {
    std::vector<Unit> annotations = input;
    process_units(offer, input, {0, failover_position, input.size()}, annotations);
    for (size_t index = failover_position; index <= 28; ++index)
      EXPECT_THAT(std::string(annotations[index].payload.as_text()), HasSubstr("ellipse_angle")) << index;
    EXPECT_EQ(annotations.back().payload.as_text(), R"({"regions":[]})");
  }
}

TEST_F(FaceBlur, ConcealsThePicturesWhoseHistoryWasLostWithTheQuorum) {
  const std::vector<Unit> input = generate_scene(clips, {320, 180}, 48, 30, "0:40");
  for (const std::string kind : {"face_blur", "detect_faces"}) {
    OfferLease offer = make_stage_offer(kind, Source::video);
    if (kind == "detect_faces") offer.track.lane = Lane{};
    offer.may_lack_history = true;
    for (const size_t reference_count : {0, 10, 23}) {
      std::vector<Unit> results = input;
      process_units(offer, input, {0, reference_count, input.size()}, results);
      for (size_t index = reference_count; index < input.size(); ++index) {
        EXPECT_EQ(results[index].has_flag(unit_flags::repeated),
                  input[index].timestamp - input[0].timestamp < 600ms)
            << kind << ' ' << reference_count << ' ' << index;
      }
    }
  }
}

TEST_F(FaceBlur, RunsAsAnAnalyserInLanes) {
  const cv::Size size(320, 180);
  const std::vector<Unit> input = generate_scene(clips, size, 48, 6, "0:40");
  const auto annotations =
      analyse_units(STAGE_PROGRAM_DIRECTORY, make_stage_offer("detect_faces", Source::video), 2, input);
  const auto sources = decode_images(clips, input, size);
  const auto results = decode_images(clips, render_units(input, annotations), size);
  for (size_t index = 0; index < input.size(); ++index)
    EXPECT_LT(measure_retained_detail(sources.at(index), results.at(index), {48, 88}, 48), 0.25) << index;
  EXPECT_GT(measure_retained_detail(sources.back(), results.back(), {200, 88}, 48), 0.5);
}

/// Pixels per frame. A negative speed enters at the right.
class EnteringFace : public FaceBlur, public testing::WithParamInterface<int> {};

TEST_P(EnteringFace, IsCoveredFromItsFirstFrame) {
  const cv::Size size(640, 360);
  constexpr int face_size = 100;
  const int speed = GetParam();
  const int start_x = speed > 0 ? -2 * face_size : size.width;
  const int frame_count = 2 * face_size / std::abs(speed) + 6;
  const std::vector<Unit> input = generate_scene(
      clips, size, face_size, frame_count, fmt::format("x='{}+{}*(round(30*t)-2)':y=80", start_x, speed));
  const auto sources = decode_images(clips, input, size);
  const auto results =
      decode_images(clips, process_units(make_stage_offer("face_blur", Source::video), input), size);
  int checked_count = 0;
  for (int index = 0; index < frame_count; ++index) {
    const cv::Point center(start_x + speed * (index - 2) + face_size, 80 + face_size);
    if (get_feature_box(center, face_size, size).width < 8) continue;
    EXPECT_LT(measure_retained_detail(sources.at(index), results.at(index), center, face_size), 0.25)
        << index;
    ++checked_count;
  }
  EXPECT_GT(checked_count, 7);
}

INSTANTIATE_TEST_SUITE_P(Speeds, EnteringFace, testing::Values(5, 8, 24, -8));

TEST_F(FaceBlur, DoesNotCoverWhatAPanReveals) {
  const cv::Size size(640, 360);
  const std::vector<Unit> input = clips.generate_units(
      fmt::format("-i {} -vf scale=1100:-2,loop=-1:1,setpts=N/30/TB,crop=640:360:n*4:100,format=yuv420p -r "
                  "30 -frames:v 45 "
                  "-c:v libx264 -preset ultrafast -crf 18",
                  city_photograph));
  const auto sources = decode_images(clips, input, size);
  const auto results = decode_images(
      clips, process_units(make_stage_offer("face_blur", Source::video, {{"max_kbps", 20'000}}), input),
      size);
  for (size_t index = 0; index < input.size(); ++index) {
    cv::Mat difference;
    cv::absdiff(sources.at(index), results.at(index), difference);
    EXPECT_LT(cv::countNonZero(difference > 12), size.area() / 50) << index;
  }
}

TEST_F(FaceBlur, ShowsOnlyTheFacesThatTheBlurParameterExempts) {
  const cv::Size size(320, 96);
  const std::vector<Unit> input = clips.generate_units(
      fmt::format("-i {} -an -vf {},scale=96:-1,loop=-1:1,tile=2x1:padding=128,setpts=N/30/TB -r 30 "
                  "-frames:v 3 -c:v libx264 "
                  "-crf 18",
                  webcam_clip, head_crop));
  const auto annotations =
      analyse_units(STAGE_PROGRAM_DIRECTORY, make_stage_offer("detect_faces", Source::video), 1, input);
  const cv::Mat source = decode_images(clips, input, size).back();
  // The second region overlaps the right face, but does not contain its center.
  const std::tuple<nlohmann::json, bool, bool> cases[] = {
      {"all", false, false},
      {"off", true, true},
      {R"({"except": {"x": 0.5, "y": 0, "width": 0.5, "height": 1}})"_json, false, true},
      {R"({"except": {"x": 0, "y": 0, "width": 0.8, "height": 1}})"_json, true, false}};
  for (const auto& [blur, shows_left, shows_right] : cases) {
    const nlohmann::json parameters{{"blur", blur}, {"max_kbps", 2000}};
    for (const auto& units : {process_units(make_stage_offer("face_blur", Source::video, parameters), input),
                              render_units(input, annotations, parameters)}) {
      const cv::Mat result = decode_images(clips, units, size).back();
      EXPECT_NEAR(measure_retained_detail(source, result, {48, 48}, 48), shows_left ? 1 : 0, 0.25) << blur;
      EXPECT_NEAR(measure_retained_detail(source, result, {272, 48}, 48), shows_right ? 1 : 0, 0.25) << blur;
    }
  }
}

TEST_F(FaceBlur, ShowsASlateWhileItHasNoPictureThatItMayShow) {
  const cv::Size size(320, 180);
  OfferLease offer = make_stage_offer("face_blur", Source::video);
  offer.may_lack_history = true;
  const cv::Mat_<uint8_t> image =
      decode_images(clips, process_units(offer, generate_scene(clips, size, 48, 2, "0:40")), size).back();
  EXPECT_NEAR(cv::norm(image.colRange(0, 140) - image(0, 0), cv::NORM_INF), 0, 2);
  EXPECT_GT(image(0, 0), 30);
  EXPECT_GT(image(90, 166), 110);
}

class Overlay : public FaceBlur {
 protected:
  static constexpr int background_luma = 90;

  cv::Mat draw_overlay(const nlohmann::json& parameters) const {
    return decode_images(clips,
                         process_units(make_stage_offer("face_blur", Source::video, parameters), input),
                         {1280, 720})
        .at(0);
  }

  /// Returns the white pixels of `text`, cropped.
  cv::Mat draw_glyphs(const std::string& text) const {
    const cv::Mat glyphs = draw_overlay({{"overlay_text", text}}) > 150;
    return glyphs(cv::boundingRect(glyphs));
  }

  const std::vector<Unit> input = clips.generate_units(
      fmt::format("-f lavfi -i color=s=1280x720,lutyuv=y={} -frames:v 3 -c:v libx264", background_luma));
};

TEST_F(Overlay, BlendsAnImageAndWrapsLongText) {
  clips.run_ffmpeg("-f lavfi -i 'color=white@0.5:s=41x21,format=rgba' -frames:v 1 logo.png");
  const cv::Mat_<uint8_t> image =
      draw_overlay({{"overlay_text", std::string(100, 'W')}, {"overlay_image", clips.get_path("logo.png")}});
  EXPECT_NEAR(image(360, 640), background_luma, 3);
  EXPECT_NEAR(image(46, 1224), (background_luma + 235) / 2.0, 6);
  const cv::Rect box = cv::boundingRect(image < 40);
  EXPECT_LT(box.br().x, 1250);
  EXPECT_GT(box.height, 100);
}

TEST_F(Overlay, DrawsAnUploadedImageWithoutBlur) {
  for (const char* codec : {"png", "mjpeg"}) {
    const std::string file = clips.run_ffmpeg(fmt::format(
        "-f lavfi -i color=lime:s=41x21,format=rgb24 -frames:v 1 -c:v {} -f image2pipe -", codec));
    const cv::Mat_<uint8_t> image =
        draw_overlay({{"blur", "off"}, {"overlay_image", "data:image/x;base64," + absl::Base64Escape(file)}});
    // Green in BT.709. In the matrix of JPEG it would be 145.
    EXPECT_NEAR(image(46, 1224), 173, 4) << codec;
  }
}

TEST_F(Overlay, SendsTheTextsOfTheLanguagesInTheKeyframesOfEveryRendition) {
  const std::vector<Unit> clip = clips.generate_units("-f lavfi -i color=s=960x540:r=10:d=1 -c:v libx264");
  const nlohmann::json parameters{{"blur", "off"}, {"overlay_texts", {{"es", "¡Hoy!"}}}};
  size_t message_count = 0;
  for (const Unit& unit : process_units(make_stage_offer("face_blur", Source::video, parameters), clip)) {
    for (const Unit& rendition : h264::split_frame(unit)) {
      const bool has_message =
          rendition.payload.as_text().find("tracksplit.texts{\"es\":\"¡Hoy!\"}\n") != std::string_view::npos;
      EXPECT_EQ(has_message, rendition.has_flag(unit_flags::keyframe));
      message_count += has_message ? 1 : 0;
    }
  }
  EXPECT_EQ(message_count, 4);
}

TEST_F(Overlay, RendersAnyScriptAsPlainText) {
  EXPECT_GT(draw_glyphs("39,99 €").cols, draw_glyphs("39,99").cols + 15);
  EXPECT_GT(draw_glyphs("<b>a</b>").cols, 100);
  // The Japanese numeral one is a horizontal stroke, unlike the box that stands for a missing glyph.
  const cv::Mat stroke = draw_glyphs("一");
  EXPECT_GT(stroke.cols, 6 * stroke.rows);
  // Arabic letters join, and the tall first one is on the right.
  const cv::Mat word = draw_glyphs("لسس");
  cv::Mat labels;
  EXPECT_EQ(cv::connectedComponents(word, labels), 2);
  EXPECT_GT(cv::boundingRect(word.row(1)).x, word.cols * 3 / 4);
}

TEST_F(FaceBlur, FailsInsteadOfPassingPicturesOn) {
  const auto get_reason = [&](const nlohmann::json& parameters) {
    return get_failure_reason(make_stage_offer("face_blur", Source::video, parameters),
                              std::vector<Unit>(30));
  };
  EXPECT_THAT(get_reason({{"preset", "quick"}}), HasSubstr("is not one of ultrafast"));
  EXPECT_THAT(get_reason({{"overlay_image", "/absent"}}), HasSubstr("overlay_image=/absent"));
  EXPECT_THAT(get_reason({{"overlay_image", dog_clip}}), HasSubstr("not a readable PNG"));
  EXPECT_THAT(get_reason({{"overlay_image", "data:image/png;base64,?"}}),
              HasSubstr("not a data URL in Base64"));
  EXPECT_THAT(get_reason({{"overlay_image", "data:image/png;base64,AAAA"}}), HasSubstr("not a readable PNG"));
  EXPECT_THAT(get_reason({{"overlay_texts", {{"es", 1}}}}), HasSubstr("a string for each language"));
  EXPECT_THAT(get_reason({{"overlay_texts", {{"es", std::string(1024, 'a')}}}}),
              HasSubstr("up to 1024 bytes"));
  for (const char* blur : {R"("none")", "false", "{}", R"({"except": [0, 0, 1, 1]})",
                           R"({"except": {"x": 0, "y": 0, "width": 640, "height": 1}})"})
    EXPECT_THAT(get_reason({{"blur", nlohmann::json::parse(blur)}}), HasSubstr("is not \\\"all")) << blur;
  EXPECT_THAT(get_reason({{"overlay_text", std::string(201, 'a')}}), HasSubstr("character_count=201"));
  EXPECT_THAT(get_reason({{"overlay_text", "\U00050000"}}), HasSubstr("no installed font"));
  EXPECT_THAT(get_reason(nlohmann::json::object()), HasSubstr("no picture was decoded"));
}

}  // namespace
}  // namespace tracksplit

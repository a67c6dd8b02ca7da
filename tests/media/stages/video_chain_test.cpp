#include <fmt/format.h>
#include <gmock/gmock.h>

#include "adapters/stage/stage_check.h"
#include "media/stages/annotation.h"
#include "media/stages/red_square.h"

namespace tracksplit {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using enum SquareState;

Bytes make_payload(std::string_view text) { return Bytes::copy_from(text); }

std::vector<size_t> list_repeated_positions(const std::vector<Unit>& units) {
  std::vector<size_t> positions;
  for (size_t position = 0; position < units.size(); ++position) {
    if (units[position].has_flag(unit_flags::repeated)) positions.push_back(position);
  }
  return positions;
}

class VideoChain : public testing::Test {
 protected:
  VideoChain() { install_example_model(clips); }

  std::vector<Unit> generate_scene(int frame_count, const std::string& arguments = "") const {
    return clips.generate_units(fmt::format(
        "-f lavfi -i \"{}\" -frames:v {} -c:v libx264 -crf 12 -g 9 -bf 2 -b_strategy 0 -sc_threshold 0 {}",
        format_square_graph(source_size, 30), frame_count, arguments));
  }

  std::vector<Unit> find_red(const std::vector<Unit>& input, int max_pixel_count = 0) const {
    const nlohmann::json parameters{{"max_pixel_count", max_pixel_count}, {"model", {{"cpu_ms", 0}}}};
    return analyse_units(clips.get_path(""), make_stage_offer("find_red", Source::video, parameters), 3,
                         input);
  }

  /// Returns the offer for a model that runs the Python `statement` for each picture.
  OfferLease install_model(const std::string& statement) const {
    clips.write_file("tracksplit-stage-model", R"(#!/usr/bin/env -S tracksplit-analyser python3
import json, os, sys
sys.stdin.buffer.readline()
for index, line in enumerate(sys.stdin.buffer):
    picture = json.loads(line)
    pixels = sys.stdin.buffer.read(3 * picture["width"] * picture["height"])
    answer = json.dumps(picture | {"regions": [], "last_pixel": list(pixels[-3:])}).encode() + b"\n"
    )" + statement);
    std::filesystem::permissions(clips.get_path("tracksplit-stage-model"), std::filesystem::perms::owner_all);
    OfferLease offer = make_stage_offer("model", Source::video);
    offer.track.lane = Lane{};
    return offer;
  }

  const ClipDirectory clips;
  const cv::Size source_size{163, 91};
  const cv::Size output_size{162, 90};
};

TEST_F(VideoChain, BlursEachPictureByItsOwnRegions) {
  const std::vector<Unit> input = generate_scene(20);
  std::vector<Unit> annotations = find_red(input);
  EXPECT_THAT(find_square_states(clips, render_units(input, annotations), output_size), Each(blurred));

  // The check fails for the regions of the next picture.
  std::ranges::rotate(annotations, annotations.begin() + 1);
  EXPECT_THAT(find_square_states(clips, render_units(input, annotations), output_size), Each(visible));
}

TEST_F(VideoChain, MapsTheRegionsOfRotatedAndReducedPictures) {
  for (const int angle : {90, 180, 270}) {
    const std::vector<Unit> input =
        generate_scene(6, fmt::format("-bsf:v h264_metadata=display_orientation=insert:rotate={}", angle));
    const cv::Size size = angle == 180 ? output_size : cv::Size(output_size.height, output_size.width);
    EXPECT_THAT(find_square_states(clips, render_units(input, find_red(input, 6000)), size), Each(blurred))
        << angle;
  }
}

TEST_F(VideoChain, WithholdsPicturesWithMissingOrMalformedAnalysis) {
  const std::vector<Unit> input = generate_scene(6);
  std::vector<Unit> annotations = find_red(input);
  annotations[0] = annotations[2] = {.flags = unit_flags::repeated};
  annotations[3].payload = make_payload("{}");
  annotations[5].payload = {};
  const std::vector<Unit> output = render_units(input, annotations);
  EXPECT_THAT(list_repeated_positions(output), ElementsAre(0, 2, 3));
  EXPECT_THAT(find_square_states(clips, output, output_size),
              ElementsAre(absent, blurred, blurred, blurred, blurred, visible));
}

TEST_F(VideoChain, NeverAppliesRegionsToARepeatedPicture) {
  std::vector<Unit> input = generate_scene(3, "-bf 0");
  const std::vector<Unit> annotations = find_red(input);
  input[2].payload = make_payload("damaged");
  EXPECT_THAT(list_repeated_positions(find_red(input)), ElementsAre(2));
  EXPECT_THAT(find_square_states(clips, render_units(input, annotations), output_size), Each(blurred));
}

TEST_F(VideoChain, AMalformedAnswerIsMissingAnalysisAndPrintingIsHarmless) {
  const OfferLease offer =
      install_model(R"(print("log", flush=True); os.write(3, [answer, b"\n", b"{}\n", answer][index]))");
  EXPECT_THAT(list_repeated_positions(analyse_units(clips.get_path(""), offer, 1, generate_scene(4))),
              ElementsAre(1, 2));
}

TEST_F(VideoChain, AModelGetsRgbAndTheAnnotationOfItsInput) {
  std::vector<Unit> input = clips.generate_units(
      "-f lavfi -i color=0xC86432:s=70x50,format=rgb24 -vf scale=out_color_matrix=bt709,format=yuv420p "
      "-colorspace bt709 -frames:v 30 -c:v libx264 -bf 0");
  input[1].flags |= unit_flags::fallback;
  OfferLease offer = install_model("os.write(3, answer)");
  offer.track.analyser = 1;
  StageHarness harness(clips.get_path(""), offer);
  harness.stage->submit_annotated(Position{}, input[0], make_payload(R"({"regions":[],"label":"cat"})"));
  harness.stage->submit_annotated(Position{1}, input[1], {});
  ASSERT_TRUE(harness.wait_for_results(2));
  const auto annotation = parse_annotation(harness.results[0].payload.as_text());
  EXPECT_EQ(annotation.at("input").at("label"), "cat");
  EXPECT_THAT(annotation.at("last_pixel").get<std::vector<double>>(),
              testing::Pointwise(testing::DoubleNear(3), {200.0, 100.0, 50.0}));
  EXPECT_EQ(harness.results[1].flags, unit_flags::repeated);
}

TEST_F(VideoChain, AModelThatExitsOrAnswersTwiceFailsItsLease) {
  const std::vector<Unit> input = generate_scene(3, "-bf 0");
  EXPECT_THAT(get_failure_reason(install_model("sys.exit(1)"), input, clips.get_path("")),
              HasSubstr("the model has exited"));
  EXPECT_THAT(get_failure_reason(install_model("os.write(3, 2 * answer)"), input, clips.get_path("")),
              HasSubstr("instead of expected_timestamp_us"));
}

TEST_F(VideoChain, AStageAtTheWrongPositionOfAChainFails) {
  const std::vector<Unit> input = generate_scene(3, "-bf 0");
  EXPECT_THAT(get_failure_reason(make_stage_offer("detect_faces", Source::video), input),
              HasSubstr("must be the input"));
  OfferLease offer = make_stage_offer("face_blur", Source::video);
  offer.track.analyser = 1;
  EXPECT_THAT(get_failure_reason(offer, input), HasSubstr("reads no annotations"));
  offer.track.lane = Lane{};
  EXPECT_THAT(get_failure_reason(offer, input), HasSubstr("returns no annotations"));
}

TEST_F(VideoChain, RendererWithoutAnAnalyserDrawsOnlyItsOverlay) {
  const std::vector<Unit> input =
      clips.generate_units("-f lavfi -i color=gray:s=320x180:d=0.2 -c:v libx264 -bf 0");
  const std::vector<Unit> output =
      process_units(make_stage_offer("render", Source::video, {{"overlay_text", "29,99 €"}}), input);
  for (const Unit& unit : output) EXPECT_FALSE(unit.has_flag(unit_flags::repeated));
  const std::string expected = clips.decode_video(input, 320, 180).back();
  const std::string actual = clips.decode_video(output, 320, 180).back();
  EXPECT_EQ(actual.substr(0, 320), expected.substr(0, 320));
  EXPECT_NE(actual, expected);
}

TEST(StagePositionTest, StartCheckRefusesABundledStageAtTheWrongPosition) {
  const auto get_error = [](const std::string& kind, const StagePosition& position) -> std::string {
    try {
      check_stage_position("name", {.kind = kind}, position);
      return "";
    } catch (const std::invalid_argument& error) {
      return error.what();
    }
  };
  EXPECT_THAT(get_error("detect_faces", {}), HasSubstr("must be the input"));
  EXPECT_THAT(get_error("face_blur", {.has_input = true}), HasSubstr("reads no annotations"));
  EXPECT_THAT(get_error("render", {.is_analyser = true}), HasSubstr("returns no annotations"));
  EXPECT_THAT(get_error("render", {.source = Source::audio}), HasSubstr(R"(needs source = "video")"));
  EXPECT_THAT(get_error("denoise", {}), HasSubstr(R"(needs source = "audio")"));
  EXPECT_EQ(get_error("render", {}), "");
  EXPECT_EQ(get_error("render", {.has_input = true}), "");
  EXPECT_EQ(get_error("detect_faces", {.has_input = true, .is_analyser = true}), "");
  EXPECT_EQ(get_error("captions", {.source = Source::audio, .has_input = true}), "");
  EXPECT_EQ(get_error("custom", {.is_analyser = true}), "");
}

TEST(Annotation, RejectsWhatCouldBeMistakenForNoRegions) {
  for (const char* text : {" ", "null", "[]", R"({"region":[]})", R"({"regions":null})", R"({"regions":{}})",
                           R"({"regions":[[0,0,1,1]]})", R"({"regions":[{"x":0,"y":0,"width":1}]})",
                           R"({"regions":[{"x":120,"y":40,"width":64,"height":64}]})",
                           R"({"regions":[{"x":0,"y":0,"width":-1,"height":1}]})",
                           R"({"regions":[{"x":NaN,"y":0,"width":1,"height":1}]})"}) {
    EXPECT_TRUE(parse_annotation(text).is_null()) << text;
  }
  EXPECT_TRUE(parse_annotation(R"({"regions":[]})" + std::string(max_annotation_size, ' ')).is_null());
}

}  // namespace
}  // namespace tracksplit

// tracksplit-analyser COMMAND...: serves a lane by passing its pictures, as RGB, to a model program.

#include <fmt/format.h>

#include "media/stages/analyser_stage.h"
#include "media/stages/annotation.h"
#include "media/stages/model_process.h"
#include "media/stages/picture.h"

namespace tracksplit {
namespace {

constexpr size_t rgb_pixel_size = 3;

class ModelStage final : public AnalyserStage {
 public:
  ModelStage(StageStart& start, ResultWriter write_result, ModelProcess& model)
      : AnalyserStage(start, std::move(write_result)), model_(model) {
    model_.write_line({{"version", ModelProcess::protocol_version},
                       {"parameters", start.parameters.take_object("model", nlohmann::json::object())}});
  }

 private:
  std::optional<std::string> analyse_picture(const AVFrame& picture, SourceTime timestamp,
                                             nlohmann::json input_annotation) override {
    const int64_t timestamp_us = timestamp.time_since_epoch().count();
    model_.write_line({{"timestamp_us", timestamp_us},
                       {"width", picture.width},
                       {"height", picture.height},
                       {"input", std::move(input_annotation)}});
    write_pixels(picture);

    std::string answer = model_.read_line();
    nlohmann::json annotation = parse_annotation(answer);
    if (annotation.is_null()) return std::nullopt;
    // After one surplus line, every picture would get the regions of an earlier one.
    if (annotation["timestamp_us"] != timestamp_us) {
      throw std::runtime_error(
          fmt::format("the model answered timestamp_us={} instead of expected_timestamp_us={}",
                      annotation["timestamp_us"].dump(), timestamp_us));
    }
    return answer;
  }

  void write_pixels(const AVFrame& picture) {
    if (const PictureDescription description = describe_picture(picture); description != description_) {
      description_ = description;
      create_scaler();
    }
    const int row_size = static_cast<int>(rgb_pixel_size * picture.width);
    const size_t size = rgb_pixel_size * description_.size.area();
    pixels_.resize(size + AV_INPUT_BUFFER_PADDING_SIZE);
    const std::array<uint8_t*, 4> planes{pixels_.data()};
    const std::array<int, 4> row_sizes{row_size};
    check_ffmpeg_call(sws_scale(scaler_.get(), picture.data, picture.linesize, 0, picture.height,
                                planes.data(), row_sizes.data()),
                      "convert a picture to RGB");
    model_.write_bytes(std::span(pixels_).first(size));
  }

  void create_scaler() {
    const auto [width, height] = description_.size;
    // Without SWS_ACCURATE_RND, the last pixels of an unpadded row may be left unwritten.
    scaler_.reset(sws_getContext(width, height, AV_PIX_FMT_YUV420P, width, height, AV_PIX_FMT_RGB24,
                                 SWS_POINT | SWS_ACCURATE_RND, nullptr, nullptr, nullptr));
    if (scaler_ == nullptr)
      throw std::runtime_error(fmt::format("cannot convert picture_size={}x{}", width, height));
    constexpr int unity_gain = 1 << 16;
    const int* const matrix = description_.get_matrix_coefficients();
    sws_setColorspaceDetails(scaler_.get(), matrix, description_.range == AVCOL_RANGE_JPEG ? 1 : 0, matrix, 1,
                             0, unity_gain, unity_gain);
  }

  ModelProcess& model_;
  /// Of the pictures that `scaler_` converts.
  PictureDescription description_;
  FfmpegPointer<SwsContext> scaler_;
  std::vector<uint8_t> pixels_;
};

}  // namespace
}  // namespace tracksplit

int main(int argument_count, char** arguments) {
  using namespace tracksplit;
  if (argument_count < 2 || arguments[1][0] == '-') {
    fputs(
        "Usage: tracksplit-analyser COMMAND [ARGUMENT...]\nRuns a model as a video stage; see "
        "docs/integrating/custom-stages.md.\n",
        stderr);
    return EXIT_FAILURE;
  }
  ModelProcess model(&arguments[1]);
  return run_stage_program(Source::video, [&](StageStart& start, ResultWriter write_result) {
    return std::make_unique<ModelStage>(start, std::move(write_result), model);
  });
}

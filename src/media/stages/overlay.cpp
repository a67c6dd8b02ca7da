#include "media/stages/overlay.h"

#include <fmt/format.h>

#include "media/stages/overlay_image.h"
#include "media/stages/text_image.h"

namespace tracksplit {
namespace {

/// The font size and the margins are the picture's shorter side divided by this.
constexpr int lines_per_picture = 20;
constexpr int min_font_size = 8;
constexpr int alpha_plane_index = 3;

/// Returns the displayed width of a sample whose height is 1. The limits bound the size of an overlay.
double get_sample_width(const PictureDescription& description) {
  return description.sample_shape.empty() ? 1 : std::clamp(description.sample_shape.aspectRatio(), 0.25, 4.0);
}

/// JPEG has another matrix than most video, and the scaler converts that only from RGB.
FfmpegPointer<AVFrame> convert_to_rgb(const AVFrame& source) {
  auto image = allocate_picture(AV_PIX_FMT_BGRA, source.width, source.height);
  const FfmpegPointer<SwsContext> scaler(
      sws_getContext(source.width, source.height, static_cast<AVPixelFormat>(source.format), source.width,
                     source.height, AV_PIX_FMT_BGRA, SWS_BILINEAR, nullptr, nullptr, nullptr));
  if (scaler == nullptr)
    throw std::runtime_error(fmt::format("cannot convert pixel_format={}", source.format));
  check_ffmpeg_call(
      sws_scale(scaler.get(), source.data, source.linesize, 0, source.height, image->data, image->linesize),
      "convert an overlay to RGB");
  return image;
}

/// Returns the BGRA `source`, which has square pixels, as YUVA420P in the terms of `target`.
FfmpegPointer<AVFrame> convert_image(const AVFrame& source, const PictureDescription& target) {
  const int width = std::max(cvRound(source.width / get_sample_width(target)), 1);
  auto image = allocate_picture(AV_PIX_FMT_YUVA420P, width, source.height);
  const FfmpegPointer<SwsContext> scaler(
      sws_getContext(source.width, source.height, static_cast<AVPixelFormat>(source.format), width,
                     source.height, AV_PIX_FMT_YUVA420P, SWS_BILINEAR, nullptr, nullptr, nullptr));
  if (scaler == nullptr)
    throw std::runtime_error(fmt::format("cannot convert pixel_format={}", source.format));
  const int* const matrix = target.get_matrix_coefficients();
  constexpr int unity_gain = 1 << 16;
  sws_setColorspaceDetails(scaler.get(), matrix, 1, matrix, target.range == AVCOL_RANGE_JPEG ? 1 : 0, 0,
                           unity_gain, unity_gain);
  check_ffmpeg_call(
      sws_scale(scaler.get(), source.data, source.linesize, 0, source.height, image->data, image->linesize),
      "convert an overlay");
  return image;
}

/// Draws the part of the YUVA420P `image` that lies within `picture`.
void blend_image(const AVFrame& image, cv::Point origin, AVFrame& picture) {
  const cv::Mat alpha = get_plane(image, alpha_plane_index);
  const cv::Point chroma_origin(std::max(origin.x, 0) / 2, std::max(origin.y, 0) / 2);
  for (int index = 0; index < color_plane_count; ++index) {
    const int divisor = index == 0 ? 1 : 2;
    const cv::Mat source = get_plane(image, index);
    cv::Mat plane = get_plane(picture, index);
    const cv::Rect area = cv::Rect(chroma_origin * (2 / divisor), source.size()) & cv::Rect({}, plane.size());
    for (int row = 0; row < area.height; ++row) {
      for (int column = 0; column < area.width; ++column) {
        const int opacity = alpha.at<uint8_t>(row * divisor, column * divisor);
        auto& sample = plane.at<uint8_t>(area.y + row, area.x + column);
        sample = static_cast<uint8_t>((source.at<uint8_t>(row, column) * opacity + sample * (255 - opacity)) /
                                      255);
      }
    }
  }
}

std::shared_ptr<const AVFrame> load_rgb_image(const std::string& source) {
  return source.empty() ? nullptr : convert_to_rgb(*load_overlay_image(source));
}

}  // namespace

Overlay::Overlay(StageParameters& parameters) {
  const std::string text = parameters.take_text("overlay_text", "");
  if (!text.empty()) check_text("overlay_text", text);
  contents_.push_back({.text = text, .image = load_rgb_image(parameters.take_text("overlay_image", ""))});
  add_history(parameters.take_array("overlay_history"));
}

void Overlay::add_history(const nlohmann::json& history) {
  for (auto item = history.rbegin(); item != history.rend(); ++item) {
    if (!item->is_object() || !item->value("until_us", nlohmann::json()).is_number_integer())
      throw std::invalid_argument("overlay_history: each entry must have the integer until_us");
    StageParameters entry(*item);
    Content content = contents_.front();
    content.end_time = SourceTime(Duration(item->at("until_us").get<int64_t>()));
    content.text = entry.take_text("overlay_text", content.text);
    if (!content.text.empty()) check_text("overlay_history", content.text);
    try {
      if (item->contains("overlay_image"))
        content.image = load_rgb_image(entry.take_text("overlay_image", ""));
    } catch (const std::exception&) {
      // The file of a replaced image may have been deleted, which must not fail a later lease.
      content.image = nullptr;
    }
    contents_.insert(contents_.begin(), std::move(content));
  }
}

void Overlay::draw_overlay(AVFrame& picture, SourceTime timestamp) {
  const Content& content =
      *std::find_if(contents_.begin(), std::prev(contents_.end()),
                    [&](const Content& candidate) { return timestamp < candidate.end_time; });
  if (describe_picture(picture) != description_ || &content != drawn_content_) {
    description_ = describe_picture(picture);
    drawn_content_ = &content;
    create_layers(content);
  }
  for (const Layer& layer : layers_) blend_image(*layer.image, layer.origin, picture);
}

void Overlay::create_layers(const Content& content) {
  layers_.clear();
  const cv::Size size = description_.size;
  const int margin = std::max(std::min(size.width, size.height) / lines_per_picture, min_font_size);
  if (!content.text.empty()) {
    const cv::Mat text = render_text(content.text, margin,
                                     cvRound((size.width - 2 * margin) * get_sample_width(description_)));
    const auto frame = allocate_picture(AV_PIX_FMT_BGRA, text.cols, text.rows);
    text.copyTo(cv::Mat(text.size(), text.type(), frame->data[0], frame->linesize[0]));
    layers_.push_back(
        {.image = convert_image(*frame, description_), .origin = {margin, size.height - margin - text.rows}});
  }
  if (content.image != nullptr) {
    auto image = convert_image(*content.image, description_);
    const cv::Point origin(size.width - margin - image->width, margin);
    layers_.push_back({.image = std::move(image), .origin = origin});
  }
}

}  // namespace tracksplit

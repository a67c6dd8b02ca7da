#include "media_stage/overlay.h"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <opencv2/imgproc.hpp>

namespace tracksplit {
namespace {

constexpr size_t max_text_size = 200;
constexpr size_t max_image_file_size = 16 * 1024 * 1024;
/// The text height and the margins are the picture's height divided by this.
constexpr int lines_per_picture = 24;
constexpr int alpha_plane_index = 3;
constexpr std::array<uint8_t, color_plane_count> black{16, 128, 128};
constexpr uint8_t white_luma = 235;

FfmpegPointer<AVFrame> load_png(const std::string& path) {
  std::error_code error;
  const size_t size = std::filesystem::file_size(path, error);
  if (error)
    throw std::invalid_argument(fmt::format("cannot read overlay_image={}: {}", path, error.message()));
  if (size > max_image_file_size) {
    throw std::invalid_argument(fmt::format("overlay_image={} exceeds {} bytes", path, max_image_file_size));
  }
  std::ifstream file(path, std::ios::binary);
  const std::vector<uint8_t> content(std::istreambuf_iterator<char>(file), {});
  FfmpegPointer<AVFrame> image;
  decode_packet(*open_decoder("png"), content, 0,
                [&](FfmpegPointer<AVFrame> frame) { image = convert_picture(*frame, AV_PIX_FMT_YUVA420P); });
  if (image == nullptr)
    throw std::invalid_argument(fmt::format("overlay_image={} is not a readable PNG file", path));
  return image;
}

}  // namespace

Overlay::Overlay(StageParameters& parameters) : text_(parameters.take_text("overlay_text", "")) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (text_.size() > max_text_size || !std::ranges::all_of(text_, is_printable)) {
    throw std::invalid_argument(fmt::format(
        "overlay_text is not up to {} printable ASCII characters; use overlay_image for other text",
        max_text_size));
  }
  const std::string image_path = parameters.take_text("overlay_image", "");
  if (!image_path.empty()) image_ = load_png(image_path);
}

void Overlay::draw_overlay(AVFrame& picture) const {
  // Even, so that it is a whole number of chroma samples.
  const int margin = std::max(picture.height / lines_per_picture / 2, 2) * 2;
  if (!text_.empty()) draw_text(picture, margin);
  if (image_ != nullptr) draw_image(picture, margin);
}

void Overlay::draw_text(AVFrame& picture, int margin) const {
  constexpr int font = cv::FONT_HERSHEY_SIMPLEX;
  const int thickness = std::max(margin / 12, 1);
  const double scale = cv::getFontScaleFromHeight(font, margin, thickness);
  const cv::Size size = cv::getTextSize(text_, font, scale, thickness, nullptr);
  const cv::Point origin(margin * 3 / 2, picture.height - margin * 3 / 2);
  const cv::Point box_start(margin, origin.y - size.height - margin / 3);
  const cv::Point box_end(origin.x + size.width + margin / 2, picture.height - margin);
  for (int index = 0; index < color_plane_count; ++index) {
    const int divisor = index == 0 ? 1 : 2;
    cv::rectangle(get_plane(picture, index), box_start / divisor, box_end / divisor, black[index],
                  cv::FILLED);
  }
  cv::putText(get_plane(picture, 0), text_, origin, font, scale, white_luma, thickness, cv::LINE_AA);
}

void Overlay::draw_image(AVFrame& picture, int margin) const {
  const cv::Mat alpha = get_plane(*image_, alpha_plane_index);
  const int left = std::max(picture.width - margin - image_->width, 0);
  for (int index = 0; index < color_plane_count; ++index) {
    const int divisor = index == 0 ? 1 : 2;
    const cv::Mat source = get_plane(*image_, index);
    cv::Mat plane = get_plane(picture, index);
    const cv::Rect area =
        cv::Rect(cv::Point(left / divisor, margin / divisor), source.size()) & cv::Rect({}, plane.size());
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

}  // namespace tracksplit

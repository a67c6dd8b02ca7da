#include "media/stages/overlay_image.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

namespace tracksplit {
namespace {

constexpr size_t max_file_size = 16 * 1024 * 1024;
/// A small file can describe a large image, which would be blended into every picture.
constexpr int64_t max_pixel_count = 3840 * 2160;

std::string read_image_file(const std::string& path) {
  std::error_code error;
  const size_t size = std::filesystem::file_size(path, error);
  if (error)
    throw std::invalid_argument(fmt::format("cannot read overlay_image={}: {}", path, error.message()));
  if (size > max_file_size)
    throw std::invalid_argument(fmt::format("overlay_image={} exceeds {} bytes", path, max_file_size));
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string decode_data_url(const std::string& url) {
  constexpr std::string_view separator = ";base64,";
  const size_t index = url.find(separator);
  std::string content;
  if (index == std::string::npos || !absl::Base64Unescape(url.substr(index + separator.size()), &content))
    throw std::invalid_argument(
        "overlay_image is not a data URL in Base64, such as data:image/png;base64,...");
  return content;
}

}  // namespace

FfmpegPointer<AVFrame> load_overlay_image(const std::string& source) {
  const bool is_data_url = source.starts_with("data:");
  const std::string content = is_data_url ? decode_data_url(source) : read_image_file(source);
  const FfmpegPointer<AVCodecContext> decoder =
      open_decoder(content.starts_with("\xff\xd8") ? "mjpeg" : "png");
  decoder->max_pixels = max_pixel_count;
  FfmpegPointer<AVFrame> image;
  decode_packet(*decoder, {reinterpret_cast<const uint8_t*>(content.data()), content.size()}, 0,
                [&](FfmpegPointer<AVFrame> frame) { image = std::move(frame); });
  if (image != nullptr) return image;
  throw std::invalid_argument(
      fmt::format("overlay_image={} is not a readable PNG or JPEG image of up to {} pixels",
                  is_data_url ? "data:..." : source, max_pixel_count));
}

}  // namespace tracksplit

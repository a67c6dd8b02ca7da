#include "media/stages/annotation.h"

#include <fmt/format.h>

#include <utility>

#include "base/core/unit.h"

namespace tracksplit {
namespace {

/// A region may extend beyond the picture, but a larger value is in pixels by mistake.
constexpr double max_fraction = 4;
constexpr double max_angle = 360;

float get_number(const nlohmann::json& region, const char* key, double min_value, double max_value) {
  const double value = region.at(key);
  if (value < min_value || value > max_value)
    throw std::invalid_argument(
        fmt::format("{}={} is not within {} to {}", key, value, min_value, max_value));
  return static_cast<float>(value);
}

}  // namespace

cv::Rect2f Region::get_pixel_box(cv::Size2f picture_size) const {
  return {box.x * picture_size.width, box.y * picture_size.height, box.width * picture_size.width,
          box.height * picture_size.height};
}

nlohmann::json format_region(const cv::RotatedRect& ellipse, cv::Size2f picture_size) {
  return {{"x", (ellipse.center.x - ellipse.size.width / 2) / picture_size.width},
          {"y", (ellipse.center.y - ellipse.size.height / 2) / picture_size.height},
          {"width", ellipse.size.width / picture_size.width},
          {"height", ellipse.size.height / picture_size.height},
          {"ellipse_angle", std::remainder(ellipse.angle, max_angle)}};
}

nlohmann::json parse_annotation(std::string_view text) {
  try {
    if (text.size() > max_annotation_size) {
      throw std::invalid_argument(
          fmt::format("annotation_size={} exceeds max_annotation_size={}", text.size(), max_annotation_size));
    }
    auto annotation = nlohmann::json::parse(text.empty() ? R"({"regions":[]})" : text);
    get_regions(annotation);
    return annotation;
  } catch (const std::exception& error) {
    static bool is_reported = false;
    if (!std::exchange(is_reported, true))
      fmt::print(stderr, "a malformed annotation counts as missing analysis: {:?}\n",
                 std::string_view(error.what()));
    return nullptr;
  }
}

std::vector<Region> get_regions(const nlohmann::json& annotation) {
  const nlohmann::json& items = annotation.at("regions");
  if (!items.is_array()) throw std::invalid_argument("regions is not an array");
  std::vector<Region> regions;
  for (const nlohmann::json& item : items) {
    Region& region = regions.emplace_back();
    region.box = {get_number(item, "x", -max_fraction, max_fraction),
                  get_number(item, "y", -max_fraction, max_fraction),
                  get_number(item, "width", 0, max_fraction), get_number(item, "height", 0, max_fraction)};
    if (item.contains("ellipse_angle"))
      region.ellipse_angle = get_number(item, "ellipse_angle", -max_angle, max_angle);
  }
  return regions;
}

}  // namespace tracksplit

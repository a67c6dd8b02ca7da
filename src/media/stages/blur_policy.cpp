#include "media/stages/blur_policy.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {
namespace {

std::optional<cv::Rect2d> parse_host_region(const nlohmann::json& value) {
  if (value.size() != 1 || !value.contains("except") || value["except"].size() != 4) return std::nullopt;
  const nlohmann::json& region = value["except"];
  const auto is_fraction = [&](const char* key) {
    return region.contains(key) && region[key].is_number() && region[key] >= 0 && region[key] <= 1;
  };
  if (!std::ranges::all_of(std::array{"x", "y", "width", "height"}, is_fraction)) return std::nullopt;
  return cv::Rect2d(region["x"], region["y"], region["width"], region["height"]);
}

}  // namespace

BlurPolicy::BlurPolicy(StageParameters& parameters) {
  const nlohmann::json value = parameters.take_value("blur", "all");
  is_off_ = value == "off";
  host_region_ = parse_host_region(value);
  if (is_off_ || host_region_ || value == "all") return;
  throw std::invalid_argument(fmt::format(
      R"(parameter blur={} is not "all", "off", or {{"except":{{"x":X,"y":Y,"width":W,"height":H}}}} )"
      "with fractions of the picture from 0 to 1",
      value.dump()));
}

bool BlurPolicy::should_blur(cv::Point2f center, cv::Size picture_size) const {
  // A face at the border may have its center outside the picture.
  const cv::Point2d position(std::clamp(center.x, 0.0F, picture_size.width - 1.0F) / picture_size.width,
                             std::clamp(center.y, 0.0F, picture_size.height - 1.0F) / picture_size.height);
  return !is_off_ && !(host_region_ && host_region_->contains(position));
}

}  // namespace tracksplit

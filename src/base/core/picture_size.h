#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tracksplit {

struct PictureSize {
  uint16_t width = 0;
  uint16_t height = 0;

  int64_t get_pixel_count() const { return int64_t{width} * height; }
  /// Such as "1280x720".
  std::string format() const;
  bool operator==(const PictureSize&) const = default;
};

/// For a request that declares none.
inline constexpr PictureSize default_picture_size{.width = 1280, .height = 720};

/// If `pipeline` is "NAME@WIDTHxHEIGHT", shortens it to "NAME" and returns the size. A malformed size stays
/// part of the name, which then matches no pipeline.
std::optional<PictureSize> take_picture_size_suffix(std::string& pipeline);

}  // namespace tracksplit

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

/// The content of ChannelRequest::pipeline: `NAME`, optionally followed by `@WIDTHxHEIGHT`.
struct PipelineSelector {
  /// Empty selects the default pipeline.
  std::string name;
  /// The largest picture of the channel, for which admission reserves capacity.
  std::optional<PictureSize> picture_size;

  /// A malformed size stays part of `name`, which no pipeline can then have.
  static PipelineSelector parse(std::string_view text);
  std::string format() const;
};

}  // namespace tracksplit

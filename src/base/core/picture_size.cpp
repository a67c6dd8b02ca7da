#include "base/core/picture_size.h"

#include <charconv>

namespace tracksplit {
namespace {

/// Returns zero unless all of `text` is a number of 16 bits.
uint16_t parse_dimension(std::string_view text) {
  uint16_t value = 0;
  const char* const end = text.data() + text.size();
  return std::from_chars(text.data(), end, value).ptr == end ? value : 0;
}

}  // namespace

std::string PictureSize::format() const { return std::to_string(width) + 'x' + std::to_string(height); }

std::optional<PictureSize> take_picture_size_suffix(std::string& pipeline) {
  const std::string_view text = pipeline;
  const size_t at_index = text.find('@');
  const size_t x_index = text.find('x', at_index);
  if (x_index == std::string_view::npos) return std::nullopt;
  const PictureSize size{.width = parse_dimension(text.substr(at_index + 1, x_index - at_index - 1)),
                         .height = parse_dimension(text.substr(x_index + 1))};
  if (size.get_pixel_count() == 0) return std::nullopt;
  pipeline.resize(at_index);
  return size;
}

}  // namespace tracksplit

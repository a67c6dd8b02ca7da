#include "media/h264/nal_units.h"

#include <algorithm>

namespace tracksplit::h264 {

std::vector<std::span<const uint8_t>> split_annex_b(std::span<const uint8_t> input) {
  constexpr std::string_view start_code = long_start_code.substr(1);
  const std::string_view text(reinterpret_cast<const char*>(input.data()), input.size());
  std::vector<std::span<const uint8_t>> nal_units;
  for (size_t code_index = text.find(start_code); code_index != std::string_view::npos;) {
    const size_t start = code_index + start_code.size();
    code_index = text.find(start_code, start);
    size_t end = std::min(code_index, text.size());
    while (end > start && input[end - 1] == 0) --end;
    if (end > start) nal_units.push_back(input.subspan(start, end - start));
  }
  return nal_units;
}

}  // namespace tracksplit::h264

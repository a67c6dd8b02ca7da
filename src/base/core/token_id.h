#pragma once

#include <string_view>

namespace tracksplit {

/// A token's id is this many hexadecimal digits of its SHA-256.
inline constexpr size_t token_id_size = 32;

constexpr bool is_token_id(std::string_view text) {
  return text.size() == token_id_size && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace tracksplit

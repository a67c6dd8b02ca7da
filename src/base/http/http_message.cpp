#include "base/http/http_message.h"

#include <fmt/format.h>
#include <strings.h>

#include <charconv>

namespace tracksplit {
namespace {

/// A malformed escape stays as it is.
std::string decode_url_component(std::string_view text) {
  if (text.find('%') == std::string_view::npos) return std::string(text);
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    uint8_t byte = text[index];
    if (byte == '%' && index + 2 < text.size()) {
      uint8_t decoded = 0;
      const char* digits = text.data() + index + 1;
      if (std::from_chars(digits, digits + 2, decoded, 16).ptr == digits + 2) {
        byte = decoded;
        index += 2;
      }
    }
    result += static_cast<char>(byte);
  }
  return result;
}

/// Removes and returns the text before the first `separator`, which it removes too.
std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return left.size() == right.size() && strncasecmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace

std::string_view HttpRequest::get_header(std::string_view name) const {
  for (std::string_view lines = header_lines; !lines.empty();) {
    std::string_view value = take_field(lines, '\n');
    const std::string_view line_name = take_field(value, ':');
    if (equals_ignoring_case(line_name, name)) return value;
  }
  return {};
}

std::string_view HttpRequest::get_bearer_token() const {
  std::string_view value = get_header("authorization");
  return equals_ignoring_case(take_field(value, ' '), "bearer") ? value : "";
}

void HttpRequest::set_target(std::string_view target) {
  for (std::string_view segments = take_field(target, '?'); !segments.empty();) {
    const std::string_view segment = take_field(segments, '/');
    if (!segment.empty()) path.push_back(decode_url_component(segment));
  }
  while (!target.empty()) {
    std::string_view value = take_field(target, '&');
    std::string name = decode_url_component(take_field(value, '='));
    query[std::move(name)] = decode_url_component(value);
  }
}

std::optional<uint64_t> parse_number(std::string_view text) {
  uint64_t value = 0;
  const auto result = std::from_chars(text.begin(), text.end(), value);
  return result.ec == std::errc() && result.ptr == text.end() ? std::optional(value) : std::nullopt;
}

std::string encode_url_component(std::string_view text) {
  std::string result;
  for (const unsigned char character : text) {
    const bool is_unreserved =
        std::isalnum(character) != 0 || std::string_view("-._~").find(character) != std::string_view::npos;
    result += is_unreserved ? std::string(1, character) : fmt::format("%{:02X}", character);
  }
  return result;
}

}  // namespace tracksplit

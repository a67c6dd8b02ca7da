#include "media/gateway/cue_point.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "media/gateway/amf.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr int max_depth = 8;
/// Bounds the work. AMF0 needs up to nine bytes for a digit of JSON.
constexpr size_t max_message_size = 8 * max_cue_size;
/// Beyond it, a double does not hold every integer.
constexpr double max_exact_integer = 0x1p53;

json convert_number(uint64_t bits) {
  const auto number = std::bit_cast<double>(bits);
  return std::abs(number) <= max_exact_integer && number == std::trunc(number)
             ? json(static_cast<int64_t>(number))
             : json(number);
}

json read_value(BigEndianReader& reader, int depth) {
  using amf::Marker;
  if (depth > max_depth) throw MediaError(fmt::format("onCuePoint is nested deeper than {}", max_depth));
  const auto marker = static_cast<Marker>(reader.read_integer(1));
  json value = marker == Marker::strict_array ? json::array() : json::object();
  switch (marker) {
    case Marker::number:
      return convert_number(reader.read_integer(sizeof(double)));
    case Marker::boolean:
      return reader.read_integer(1) != 0;
    case Marker::string:
      return as_text(reader.read_bytes(reader.read_integer(2)));
    case Marker::null:
    case Marker::undefined:
      return nullptr;
    case Marker::strict_array:
      for (uint64_t count = reader.read_integer(4); count != 0; --count)
        value.push_back(read_value(reader, depth + 1));
      return value;
    case Marker::ecma_array:
      reader.read_bytes(4);  // A count that only repeats what the end marker says.
      [[fallthrough]];
    case Marker::object:
      for (std::string name; !(name = as_text(reader.read_bytes(reader.read_integer(2)))).empty();)
        value[name] = read_value(reader, depth + 1);
      amf::read_marker(reader, Marker::object_end);
      return value;
    default:
      throw MediaError(fmt::format("onCuePoint has unsupported AMF0 type {}", static_cast<int>(marker)));
  }
}

bool skip_string(ByteSpan& body, std::string_view text) {
  const std::string encoded = amf::encode_string(text);
  if (!as_text(body).starts_with(encoded)) return false;
  body = body.subspan(encoded.size());
  return true;
}

}  // namespace

std::optional<std::string> parse_cue_point(ByteSpan body) {
  skip_string(body, "@setDataFrame");
  if (!skip_string(body, "onCuePoint")) return std::nullopt;
  if (body.size() > max_message_size) throw MediaError(fmt::format("onCuePoint has {} bytes", body.size()));
  BigEndianReader reader(body, "onCuePoint");
  json value = read_value(reader, 0);
  if (!value.is_object()) value = json{{"value", std::move(value)}};
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace tracksplit

#pragma once

// The part of AMF0 that an RTMP server needs to accept a publisher.

#include <bit>
#include <initializer_list>

#include "media/gateway/big_endian.h"

namespace tracksplit::amf {

enum class Marker : uint8_t {
  number = 0,
  boolean = 1,
  string = 2,
  object = 3,
  null = 5,
  undefined = 6,
  ecma_array = 8,
  object_end = 9,
  strict_array = 10,
};

inline std::string encode_marker(Marker marker) { return {static_cast<char>(marker)}; }
inline std::string encode_null() { return encode_marker(Marker::null); }

inline std::string encode_number(double value) {
  std::string output = encode_marker(Marker::number);
  append_big_endian(output, std::bit_cast<uint64_t>(value), sizeof value);
  return output;
}

/// A string without its marker. Longer text than the format allows is truncated.
inline std::string encode_key(std::string_view text) {
  text = text.substr(0, UINT16_MAX);
  std::string output;
  append_big_endian(output, text.size(), 2);
  return output.append(text);
}

inline std::string encode_string(std::string_view text) {
  return encode_marker(Marker::string) + encode_key(text);
}

/// The values are already encoded.
inline std::string encode_object(std::initializer_list<std::pair<std::string_view, std::string>> properties) {
  std::string output = encode_marker(Marker::object);
  for (const auto& [key, value] : properties) output += encode_key(key) + value;
  return output + encode_key("") + encode_marker(Marker::object_end);
}

inline void read_marker(BigEndianReader& reader, Marker expected) {
  const uint64_t marker = reader.read_integer(1);
  if (static_cast<Marker>(marker) != expected) {
    throw MediaError(
        fmt::format("RTMP command has AMF0 type {}, expected {}", marker, static_cast<int>(expected)));
  }
}

inline double read_number(BigEndianReader& reader) {
  read_marker(reader, Marker::number);
  return std::bit_cast<double>(reader.read_integer(sizeof(double)));
}

inline std::string_view read_string(BigEndianReader& reader) {
  read_marker(reader, Marker::string);
  return as_text(reader.read_bytes(reader.read_integer(2)));
}

/// Reads any value. Returns its string property `key` if it is an object that has one, or an empty string.
inline std::string_view read_property(BigEndianReader& reader, std::string_view key, int depth = 0) {
  constexpr int max_depth = 8;
  const auto marker = static_cast<Marker>(reader.read_integer(1));
  if (depth > max_depth) throw MediaError(fmt::format("RTMP command is nested deeper than {}", max_depth));
  switch (marker) {
    case Marker::number:
    case Marker::boolean:
    case Marker::string:
      reader.read_bytes(marker == Marker::string ? reader.read_integer(2) : marker == Marker::number ? 8 : 1);
      return "";
    case Marker::null:
    case Marker::undefined:
      return "";
    case Marker::strict_array:
      for (uint64_t count = reader.read_integer(4); count != 0; --count)
        read_property(reader, key, depth + 1);
      return "";
    case Marker::ecma_array:
      reader.read_bytes(4);  // A count that only repeats what the end marker says.
      break;
    case Marker::object:
      break;
    default:
      throw MediaError(fmt::format("RTMP command has unsupported AMF0 type {}", static_cast<int>(marker)));
  }
  std::string_view value;
  for (std::string_view name; !(name = as_text(reader.read_bytes(reader.read_integer(2)))).empty();) {
    if (name == key) {
      value = read_string(reader);
    } else {
      read_property(reader, key, depth + 1);
    }
  }
  read_marker(reader, Marker::object_end);
  return value;
}

}  // namespace tracksplit::amf

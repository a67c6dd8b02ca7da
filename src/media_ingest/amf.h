#pragma once

// The part of AMF0 that an RTMP server needs to accept a publisher.

#include <bit>
#include <initializer_list>

#include "media_ingest/big_endian.h"

namespace tracksplit::amf {

enum class Marker : uint8_t { number = 0, string = 2, object = 3, null = 5, object_end = 9 };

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

}  // namespace tracksplit::amf

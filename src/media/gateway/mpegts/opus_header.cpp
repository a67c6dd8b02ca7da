#include "media/gateway/mpegts/opus_header.h"

#include "media/gateway/big_endian.h"

namespace tracksplit {
namespace {

using namespace std::string_view_literals;

constexpr uint8_t stereo_code = 2;
/// In a channel_config_code: each channel has a stream of its own.
constexpr uint8_t uncoupled_bit = 0x80;

struct Layout {
  size_t coupled_stream_count = 0;
  /// For each output channel, the index of its decoded channel.
  std::string_view mapping;
};

/// By channel_config_code. The first is dual mono.
constexpr Layout layouts[] = {{1, "\0\1"sv},
                              {0, "\0"sv},
                              {1, "\0\1"sv},
                              {1, "\0\2\1"sv},
                              {2, "\0\1\2\3"sv},
                              {2, "\0\4\1\2\3"sv},
                              {2, "\0\4\1\2\3\5"sv},
                              {3, "\0\4\1\2\3\5\6"sv},
                              {3, "\0\6\1\2\3\4\5\7"sv}};

uint8_t find_channel_config_code(ByteSpan descriptors) {
  constexpr uint8_t extension_tag = 0x7f;
  constexpr uint8_t opus_extension_tag = 0x80;
  for (BigEndianReader reader(descriptors, "descriptor"); !reader.empty();) {
    const uint8_t tag = reader.read_integer(1);
    const ByteSpan body = reader.read_bytes(reader.read_integer(1));
    if (tag == extension_tag && body.size() >= 2 && body[0] == opus_extension_tag) return body[1];
  }
  return stereo_code;
}

}  // namespace

Bytes build_opus_header(ByteSpan descriptors) {
  const uint8_t code = find_channel_config_code(descriptors);
  const size_t index = code % uncoupled_bit;
  if (index >= std::size(layouts) || code == uncoupled_bit + 1) {
    throw MediaError(
        fmt::format("unsupported Opus layout with channel_config_code={:#04x}: expected mapping family 0 or "
                    "1 with up to 8 channels",
                    code));
  }
  Layout layout = layouts[index];
  const size_t channel_count = layout.mapping.size();
  if (code >= uncoupled_bit) layout = {0, "\0\1\2\3\4\5\6\7"sv.substr(0, channel_count)};
  std::string header = "OpusHead\1";
  append_big_endian(header, channel_count, 1);
  append_big_endian(header, 0, 8);  // No pre-skip, original sample rate or gain.
  append_big_endian(header, 1, 1);  // The mapping family.
  append_big_endian(header, channel_count - layout.coupled_stream_count, 1);
  append_big_endian(header, layout.coupled_stream_count, 1);
  return Bytes::copy_from(header.append(layout.mapping));
}

}  // namespace tracksplit

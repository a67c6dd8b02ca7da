#pragma once

// Hand-built RTMP input, shared by the unit tests and the fuzzer's seeds.

#include "media/gateway/amf.h"
#include "media/gateway/rtmp_chunks.h"

namespace tracksplit::rtmp_samples {

using namespace std::string_literals;

inline const std::string handshake = "\3" + std::string(2 * 1536, 'h');
/// Baseline profile, 16x16.
inline const std::string sequence_parameter_set = "\x67\x42\xc0\x0a\xda\x79"s;
inline const std::string video_configuration =
    "\x17\0\0\0\0\1\x42\xc0\x0a\xff\xe1\0\6"s + sequence_parameter_set + "\1\0\2\x68P"s;
/// AAC-LC, 44.1 kHz, stereo.
inline const std::string audio_configuration = "\xaf\0\x12\x10"s;

inline std::string encode_message(RtmpMessageType type, uint32_t timestamp_ms, std::string body) {
  std::string output;
  write_rtmp_message(output, {type, 1, timestamp_ms, std::move(body)});
  return output;
}

inline std::string encode_command(std::string_view name, const std::string& arguments = "") {
  return encode_message(RtmpMessageType::amf0_command, 0,
                        amf::encode_string(name) + amf::encode_number(1) + amf::encode_null() + arguments);
}

/// Everything between the handshake and the first frame.
inline std::string encode_preamble() {
  return encode_command("connect") + encode_command("createStream") +
         encode_command("publish", amf::encode_string("news")) +
         encode_message(RtmpMessageType::video, 0, video_configuration) +
         encode_message(RtmpMessageType::audio, 0, audio_configuration);
}

/// An FLV video tag with one IDR slice of `size` bytes.
inline std::string encode_keyframe_tag(size_t size, int32_t composition_offset_ms = 0) {
  std::string tag = "\x17\1";
  append_big_endian(tag, composition_offset_ms, 3);
  append_big_endian(tag, size, 4);
  return tag + std::string(size, '\x65');
}

}  // namespace tracksplit::rtmp_samples

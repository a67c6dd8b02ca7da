// The first byte selects how much of a valid session precedes the input, and the size of each read.

#include "media/gateway/rtmp_samples.h"
#include "media/gateway/rtmp_session.h"
#include "media/gateway/stream_name.h"
#include "media_checks.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tracksplit;
  using namespace tracksplit::rtmp_samples;
  if (size == 0) return 0;
  static const std::array<std::string, 4> prefixes{
      "", handshake, handshake + encode_preamble(),
      handshake + encode_preamble() +
          encode_message(RtmpMessageType::video, 0xfffff0, encode_keyframe_tag(3))};
  const size_t read_size = data[0] / prefixes.size() + 1;

  CheckedUnitBuilder builder;
  RtmpSession session({.on_publish = [](std::string_view name) { parse_stream_name(name); },
                       .on_frame = builder.get_frame_handler(),
                       .on_end = [] {}});
  try {
    session.add_input(as_bytes(prefixes[data[0] % prefixes.size()]));
    for (size_t offset = 1; offset < size; offset += read_size) {
      session.add_input({data + offset, std::min(read_size, size - offset)});
    }
  } catch (const MediaError& error) {
    session.refuse_stream(error.what());
  }
  return 0;
}

// The input becomes packets with a valid sync byte and table checksum, which mutation would rarely find.
// Each is a PID selector, the last header byte, a payload size and the payload.

#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include "media/gateway/big_endian.h"
#include "media/gateway/mpegts/transport_stream_parser.h"
#include "media_checks.h"

namespace tracksplit {
namespace {

using namespace std::string_view_literals;

constexpr uint8_t last_table_pid = 1;

void feed_packet(TransportStreamParser& parser, uint8_t pid, uint8_t flags, bool is_start, ByteSpan payload) {
  std::array<uint8_t, TS_SIZE> packet{0x47, static_cast<uint8_t>(is_start ? 0x40 : 0), pid, flags};
  std::ranges::copy(payload, packet.begin() + TS_HEADER_SIZE);
  uint8_t* section = packet.data() + TS_HEADER_SIZE + 1;
  const size_t section_size = PSI_HEADER_SIZE + psi_get_length(section);
  if (pid <= last_table_pid && section_size >= PSI_HEADER_SIZE + PSI_CRC_SIZE &&
      section_size < TS_SIZE - TS_HEADER_SIZE) {
    psi_set_crc(section);
  }
  parser.add_input(packet);
}

void parse_input(ByteSpan input) {
  CheckedUnitBuilder builder;
  TransportStreamParser parser(builder.get_frame_handler());
  // The program map on PID 1 lists H.264 on PID 2 and AAC on PID 3.
  feed_packet(parser, 0, 0x10, true, as_bytes("\0\0\xb0\x0d\0\1\xc1\0\0\0\1\xe0\1"sv));
  feed_packet(parser, 1, 0x10, true,
              as_bytes("\0\2\xb0\x17\0\1\xc1\0\0\xe0\2\xf0\0\x1b\xe0\2\xf0\0\x0f\xe0\3\xf0\0"sv));
  for (BigEndianReader reader(input, "input"); !reader.empty();) {
    const uint8_t selector = reader.read_integer(1);
    const uint8_t flags = reader.read_integer(1);
    const ByteSpan payload = reader.read_bytes(reader.read_integer(1) % (TS_SIZE - TS_HEADER_SIZE + 1));
    feed_packet(parser, selector & 3, flags, (selector & 4) != 0, payload);
  }
  parser.finish_stream();
}

}  // namespace
}  // namespace tracksplit

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    tracksplit::parse_input({data, size});
  } catch (const tracksplit::MediaError&) {
    return 0;
  }
  return 0;
}

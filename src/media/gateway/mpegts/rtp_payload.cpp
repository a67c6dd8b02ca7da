#include "media/gateway/mpegts/rtp_payload.h"

#include <bitstream/ietf/rtp.h>
#include <bitstream/mpeg/ts.h>

#include "media/gateway/big_endian.h"

namespace tracksplit {
namespace {

constexpr size_t word_size = 4;
/// RFC 5761, section 4.
constexpr uint8_t first_rtcp_type = 192;
constexpr uint8_t last_rtcp_type = 223;

/// Skips a word whose last two bytes count the further words, and those.
void skip_counted_words(BigEndianReader& reader) {
  reader.read_bytes(word_size * (reader.read_integer(word_size) & UINT16_MAX));
}

}  // namespace

// The version bits of an RTP header differ from those of the sync byte.
std::optional<std::string> extract_rtp_payloads(ByteSpan input) {
  std::string payloads;
  try {
    for (BigEndianReader reader(input, "RTP packet"); !reader.empty();) {
      const ByteSpan rest = reader.get_remaining_bytes();
      if (rest.size() < word_size || !rtp_check_hdr(rest.data())) return std::nullopt;
      if (rest[1] >= first_rtcp_type && rest[1] <= last_rtcp_type) {
        skip_counted_words(reader);
        continue;
      }
      reader.read_bytes(RTP_HEADER_SIZE + word_size * rtp_get_cc(rest.data()));
      if (rtp_check_extension(rest.data())) skip_counted_words(reader);
      while (!reader.empty() && ts_validate(reader.get_remaining_bytes().data()))
        payloads += as_text(reader.read_bytes(TS_SIZE));
    }
  } catch (const TruncationError&) {
    return std::nullopt;
  }
  return payloads;
}

}  // namespace tracksplit

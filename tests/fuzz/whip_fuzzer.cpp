// The first byte selects a parser. The media receiver takes a series of packets, each after three bytes: its
// size, the milliseconds since the previous one, and flags from which most get a valid header.

#include "media/whip/media_receiver.h"
#include "media/whip/samples.h"
#include "media/whip/stun.h"
#include "media_checks.h"

namespace tracksplit::whip {
namespace {

void check_offer(const std::string& text) {
  const Offer offer = parse_offer(text);
  const LocalTransport local{{"user", "password"}, "sha-256 00", {"192.0.2.1"}, 1};
  TRACKSPLIT_CHECK(parse_ice_fragment(format_ice_fragment(offer, local)) == local.ice);
  TRACKSPLIT_CHECK(parse_ice_fragment(format_answer(offer, local, 1)) == local.ice);
}

void check_binding_request(ByteSpan attributes) {
  std::string message;
  append_big_endian(message, 0x00010000 | attributes.size(), 4);
  append_big_endian(message, 0x2112a442, 4);
  message.append(12, 't').append(as_text(attributes));
  parse_binding_request(attributes);
  if (const auto request = parse_binding_request(as_bytes(message)))
    TRACKSPLIT_CHECK(!request->is_signed_with("password"));
}

/// `previous` holds the last header.
std::string add_header(uint8_t flags, ByteSpan payload, RtpPacket& previous) {
  constexpr uint8_t payload_types[] = {samples::video_type, samples::audio_type,
                                       samples::retransmission_type};
  constexpr std::string_view parameter_sets("\x78\0\6\x67\x42\xc0\x0a\xda\x79\0\2\x68P", 13);
  const size_t type_index = flags & 3;
  if (type_index == std::size(payload_types)) return std::string(as_text(payload));
  previous = {.has_marker = (flags & 4) != 0,
              .payload_type = payload_types[type_index],
              .sequence = static_cast<uint16_t>(previous.sequence + ((flags & 8) != 0 ? flags : 1)),
              .timestamp = previous.timestamp + ((flags & 16) != 0 ? 1U << payload.size() % 32 : 0),
              .ssrc = payload_types[type_index],
              .transport_sequence = previous.sequence * flags,
              .payload = Bytes::copy_from(flags >= 224 ? as_bytes(parameter_sets) : payload)};
  return samples::encode_rtp_packet(previous);
}

void check_packets(Codec video_codec, ByteSpan input) {
  constexpr size_t max_rtcp_size = 1200;
  static Offer offer = parse_offer(samples::format_offer());
  offer.tracks[1].codec = video_codec;
  CheckedUnitBuilder builder;
  MediaReceiver receiver(offer,
                         {.on_frame = builder.get_frame_handler(),
                          .send_rtcp =
                              [](const std::string& packet) {
                                TRACKSPLIT_CHECK(packet.size() <= max_rtcp_size && packet.size() % 4 == 0);
                              },
                          .on_video_loss = [] {}});
  Instant now;
  RtpPacket previous;
  for (BigEndianReader reader(input, "input"); reader.get_remaining_bytes().size() >= 3;) {
    const size_t size = reader.read_integer(1);
    now += std::chrono::milliseconds(reader.read_integer(1));
    const uint8_t flags = reader.read_integer(1);
    const ByteSpan payload = reader.read_bytes(std::min(size, reader.get_remaining_bytes().size()));
    // An exact copy lets the sanitizer see a read beyond the packet.
    receiver.add_packet(Bytes::copy_from(add_header(flags, payload, previous)), now);
    receiver.handle_tick(now);
  }
  receiver.flush(now);
}

}  // namespace
}  // namespace tracksplit::whip

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tracksplit;
  using namespace tracksplit::whip;
  if (size < 2) return 0;
  const ByteSpan input(data + 1, size - 1);
  try {
    if (data[0] < 16) {
      // The input goes into a valid offer.
      std::string offer = samples::format_offer();
      check_offer(offer.insert(offer.size() * input[0] / UINT8_MAX, as_text(input.subspan(1))));
    } else if (data[0] < 32) {
      check_offer(std::string(as_text(input)));
    } else if (data[0] < 48) {
      check_binding_request(input);
    } else {
      check_packets(data[0] % 2 == 0 ? Codec::h264 : Codec::vp8, input);
    }
  } catch (const MediaError&) {
    return 0;
  }
  return 0;
}

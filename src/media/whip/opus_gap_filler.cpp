#include "media/whip/opus_gap_filler.h"

#include <array>

namespace tracksplit::whip {
namespace {

constexpr Duration max_packet_duration = 120ms;
constexpr Duration rounding_tolerance = 1ms;

/// Reads the table of contents (RFC 6716, section 3.1). Returns zero if it is incomplete.
Duration get_packet_duration(ByteSpan packet) {
  if (packet.empty()) return 0us;
  constexpr std::array<Duration, 4> silk_durations{10ms, 20ms, 40ms, 60ms};
  const int configuration = packet[0] >> 3;
  const Duration frame_duration = configuration < 12   ? silk_durations[configuration % 4]
                                  : configuration < 16 ? silk_durations[configuration % 2]
                                                       : 2500us * (1 << configuration % 4);
  const int count_code = packet[0] & 3;
  if (count_code == 3) return packet.size() < 2 ? 0us : frame_duration * (packet[1] & 0x3f);
  return frame_duration * (count_code == 0 ? 1 : 2);
}

/// Fullband CELT frames whose silence flag is set: 20 ms and 10 ms.
constexpr std::array<uint8_t, 3> silent_packets[] = {{0xf8, 0xff, 0xfe}, {0xf0, 0xff, 0xfe}};

}  // namespace

void OpusGapFiller::add_packet(Bytes payload, Duration time) {
  const Duration duration = get_packet_duration(payload);
  if (duration == 0us || duration > max_packet_duration) return;
  if (end_time_ && time - *end_time_ <= max_filled_gap) {
    for (const ByteSpan silence : silent_packets) {
      const Duration silence_duration = get_packet_duration(silence);
      while (time - *end_time_ >= silence_duration - rounding_tolerance)
        emit_packet(Bytes::copy_from(silence), *end_time_, silence_duration);
    }
  }
  emit_packet(std::move(payload), time, duration);
}

void OpusGapFiller::emit_packet(Bytes payload, Duration time, Duration duration) {
  end_time_ = time + duration;
  on_frame_(
      {.source = Source::audio, .codec = Codec::opus, .decode_time = time, .payload = std::move(payload)});
}

}  // namespace tracksplit::whip

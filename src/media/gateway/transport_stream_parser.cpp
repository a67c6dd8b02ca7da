#include "media/gateway/transport_stream_parser.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include <map>

#include "media/aac/adts.h"
#include "media/gateway/big_endian.h"
#include "media/gateway/opus_header.h"
#include "media/h264/nal_units.h"

namespace tracksplit {
namespace {

constexpr int timestamp_bit_count = 33;
using Ticks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;
/// biTStream's validators may read a length field's worth beyond a damaged section.
constexpr size_t section_buffer_size = 2 * (PSI_PRIVATE_MAX_SIZE + PSI_HEADER_SIZE) + 64;

/// A video PES packet of unspecified length is complete once this much audio has followed its stuffing,
/// or three times as much if it has none.
constexpr Duration video_packet_timeout = 100ms;

struct StreamKind {
  Source source;
  /// Empty if it is unsupported.
  std::optional<Codec> codec;
};

std::optional<StreamKind> identify_stream(uint8_t stream_type, ByteSpan descriptors) {
  constexpr uint8_t registration_tag = 5;
  constexpr StreamKind ac3{Source::audio, Codec::ac3};
  constexpr StreamKind dts{Source::audio, Codec::dts};
  static const std::map<uint8_t, StreamKind> by_type{{0x01, {Source::video, Codec::mpeg2_video}},
                                                     {0x02, {Source::video, Codec::mpeg2_video}},
                                                     {0x10, {Source::video, Codec::mpeg4_video}},
                                                     {0x1b, {Source::video, Codec::h264}},
                                                     {0x24, {Source::video, Codec::hevc}},
                                                     {0x33, {Source::video, std::nullopt}},
                                                     {0x03, {Source::audio, Codec::mpeg_audio}},
                                                     {0x04, {Source::audio, Codec::mpeg_audio}},
                                                     {0x0f, {Source::audio, Codec::aac}},
                                                     {0x11, {Source::audio, Codec::aac_latm}},
                                                     {0x81, ac3},
                                                     {0x82, dts},
                                                     {0x87, ac3}};
  // Private streams name their codec in a registration descriptor, or have one of DVB's descriptors.
  static const std::map<std::string_view, StreamKind> by_registration{
      {"AV01", {Source::video, std::nullopt}},
      {"Opus", {Source::audio, Codec::opus}},
      {"AC-3", ac3},
      {"EAC3", ac3},
      {"BSSD", {Source::audio, Codec::smpte_302m}}};
  static const std::map<uint8_t, StreamKind> by_tag{{0x6a, ac3}, {0x7a, ac3}, {0x7b, dts}};
  if (by_type.contains(stream_type)) return by_type.at(stream_type);
  for (BigEndianReader reader(descriptors, "descriptor"); !reader.empty();) {
    const uint8_t tag = reader.read_integer(1);
    const std::string_view identifier = as_text(reader.read_bytes(reader.read_integer(1))).substr(0, 4);
    if (by_tag.contains(tag)) return by_tag.at(tag);
    if (tag == registration_tag && by_registration.contains(identifier))
      return by_registration.at(identifier);
  }
  return std::nullopt;
}

/// Multiplexers stuff the adaptation field of the last packet of a PES packet.
bool has_stuffing(const uint8_t* header) {
  constexpr size_t flags_and_clock_reference_size = 7;
  if (!ts_has_adaptation(header)) return false;
  const size_t size = ts_get_adaptation(header);
  if (size == 0 || header[TS_HEADER_SIZE + 1] == 0) return true;
  return size > (tsaf_has_pcr(header) ? flags_and_clock_reference_size : 1);
}

}  // namespace

void TransportStreamParser::add_input(ByteSpan input) {
  if (!partial_packet_.empty()) input = as_bytes(partial_packet_.append(as_text(input)));
  for (; input.size() >= TS_SIZE; input = input.subspan(TS_SIZE)) parse_packet(input.first(TS_SIZE));
  partial_packet_ = std::string(as_text(input));
}

void TransportStreamParser::finish_stream() {
  if (streams_.video.is_last_packet_padded) parse_pes_packet(Source::video);
}

void TransportStreamParser::handle_tick() {
  // One picture in 184 fills its last packet.
  if (++ticks_since_video_ == (streams_.video.is_last_packet_padded ? 2 : 10))
    parse_pes_packet(Source::video);
}

void TransportStreamParser::parse_packet(ByteSpan packet) {
  const uint8_t* header = packet.data();
  if (!ts_validate(header)) {
    throw MediaError(
        fmt::format("not an MPEG transport stream: sync byte {:#04x}, expected 0x47", header[0]));
  }
  const size_t header_size = TS_HEADER_SIZE + (ts_has_adaptation(header) ? 1 + ts_get_adaptation(header) : 0);
  if (ts_get_transporterror(header) || !ts_has_payload(header) || header_size >= TS_SIZE) return;
  const ByteSpan payload = packet.subspan(header_size);
  const uint16_t pid = ts_get_pid(header);

  for (const Source source : all_sources) {
    if (pid == streams_[source].pid) return assemble_pes_packet(source, packet, payload);
  }
  Table& table = pid == PAT_PID ? program_association_ : program_map_;
  if (pid != table.pid || !assemble_section(table, ts_get_unitstart(header), payload)) return;
  std::vector<uint8_t> section = std::exchange(table.section, {});
  section.resize(section_buffer_size);
  if (!psi_validate(section.data()) || !psi_get_current(section.data())) return;
  pid == PAT_PID ? parse_program_association(section.data()) : parse_program_map(section.data());
}

bool TransportStreamParser::assemble_section(Table& table, bool is_start, ByteSpan payload) {
  if (is_start) {
    table.section.clear();
    const size_t pointer_size = 1 + payload[0];
    payload = payload.subspan(std::min(pointer_size, payload.size()));
  } else if (table.section.empty()) {
    return false;
  }
  table.section.insert(table.section.end(), payload.begin(), payload.end());
  return table.section.size() >= PSI_HEADER_SIZE &&
         table.section.size() - PSI_HEADER_SIZE >= psi_get_length(table.section.data());
}

void TransportStreamParser::parse_program_association(uint8_t* section) {
  if (!pat_validate(section) || !psi_check_crc(section)) return;
  for (int index = 0; index <= UINT8_MAX; ++index) {
    const uint8_t* program = pat_get_program(section, index);
    if (program == nullptr) return;
    // Program 0 is the network information table.
    if (patn_get_program(program) == 0) continue;
    program_map_.pid = patn_get_pid(program);
    return;
  }
}

void TransportStreamParser::parse_program_map(uint8_t* section) {
  if (!pmt_validate(section)) return;
  PerSource<ElementaryStream> selected;
  std::optional<uint8_t> unsupported_video_type;
  for (int index = 0; index <= UINT8_MAX; ++index) {
    const uint8_t* stream = pmt_get_es(section, index);
    if (stream == nullptr) break;
    const uint8_t type = pmtn_get_streamtype(stream);
    const ByteSpan descriptors(stream + PMT_ES_SIZE, pmtn_get_desclength(stream));
    const auto kind = identify_stream(type, descriptors);
    if (!kind || selected[kind->source].pid) continue;
    if (kind->codec) {
      selected[kind->source] = {.pid = pmtn_get_pid(stream), .codec = *kind->codec};
      if (kind->codec == Codec::opus) selected.audio.configuration = build_opus_header(descriptors);
    } else {
      unsupported_video_type = type;
    }
  }
  if (!selected.video.pid && unsupported_video_type) {
    throw MediaError(fmt::format("unsupported video codec with stream type {:#04x}: expected H.264 or HEVC",
                                 *unsupported_video_type));
  }
  for (const Source source : all_sources) {
    if (streams_[source].pid == selected[source].pid && streams_[source].codec == selected[source].codec &&
        streams_[source].configuration == selected[source].configuration)
      continue;
    discard_damaged_data(source);
    streams_[source] = selected[source];
  }
}

void TransportStreamParser::assemble_pes_packet(Source source, ByteSpan packet, ByteSpan payload) {
  ElementaryStream& stream = streams_[source];
  const uint8_t* header = packet.data();
  if (source == Source::video) {
    video_silence_.reset();
    ticks_since_video_ = 0;
  }
  const uint8_t counter = ts_get_cc(header);
  const auto last_counter = std::exchange(stream.continuity_counter, counter);
  const bool is_counter_reset =
      ts_has_adaptation(header) && ts_get_adaptation(header) != 0 && tsaf_has_discontinuity(header);
  // A repeated counter may be a duplicate packet or 15 lost ones; treating it as a loss is safe for both.
  if (last_counter && !is_counter_reset && ts_check_discontinuity(counter, *last_counter)) {
    has_packet_loss_ = true;
    discard_damaged_data(source);
  }
  if (ts_get_unitstart(header)) {
    parse_pes_packet(source);
  } else if (stream.pes_packet.empty()) {
    return;
  }
  std::vector<uint8_t>& pes = stream.pes_packet;
  pes.insert(pes.end(), payload.begin(), payload.end());
  stream.is_last_packet_padded = has_stuffing(header);
  if (pes.size() > max_payload_size) {
    throw MediaError(fmt::format("PES packet exceeds {} bytes", max_payload_size));
  }
  // A length of zero, usual for video, leaves the packet open until the next one starts.
  if (pes.size() < PES_HEADER_SIZE || pes_get_length(pes.data()) == 0) return;
  const size_t size = PES_HEADER_SIZE + pes_get_length(pes.data());
  if (pes.size() < size) return;
  pes.resize(size);
  parse_pes_packet(source);
}

void TransportStreamParser::discard_damaged_data(Source source) {
  streams_[source].pes_packet.clear();
  if (source == Source::video) {
    has_lost_video_ = true;
  } else {
    partial_audio_frame_.clear();
    is_audio_aligned_ = false;
  }
}

void TransportStreamParser::parse_pes_packet(Source source) {
  const std::vector<uint8_t> packet = std::exchange(streams_[source].pes_packet, {});
  if (packet.empty()) return;
  const uint8_t* header = packet.data();
  if (packet.size() < PES_HEADER_SIZE_NOPTS || !pes_validate(header) || !pes_validate_header(header)) {
    return discard_damaged_data(source);
  }
  const size_t header_size = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(header);
  const bool has_pts = pes_has_pts(header) && header_size >= PES_HEADER_SIZE_PTS;
  const bool has_dts = pes_has_dts(header) && header_size >= PES_HEADER_SIZE_PTSDTS;
  if (header_size > packet.size() || (source == Source::video && !has_pts))
    return discard_damaged_data(source);
  const ByteSpan payload = ByteSpan(packet).subspan(header_size);
  if (!has_pts) return emit_audio_frames(payload, std::nullopt);

  const uint64_t pts = pes_get_pts(header);
  const uint64_t dts = has_dts ? pes_get_dts(header) : pts;
  const Ticks decode_ticks(timestamps_.unwrap(dts));
  const auto decode_time = floor<Duration>(decode_ticks);
  if (source == Source::audio) {
    // The last frame before a pause must not wait for the next one.
    const Duration step = decode_time - std::exchange(last_audio_time_, decode_time);
    // The first step began before the last byte of video, and a jump of the clock proves nothing.
    video_silence_ =
        video_silence_ ? *video_silence_ + std::clamp(step, Duration{}, video_packet_timeout) : 0us;
    if (video_silence_ >= video_packet_timeout * (streams_.video.is_last_packet_padded ? 1 : 3))
      parse_pes_packet(Source::video);
    return emit_audio_frames(payload, decode_time);
  }

  const Codec codec = streams_.video.codec;
  // The decoders of the older codecs find their own starting point.
  std::optional<MediaFrame> frame =
      codec == Codec::h264 || codec == Codec::hevc
          ? access_units_.build_frame(codec, h264::split_annex_b(payload))
          : MediaFrame{.codec = codec, .is_recovery_point = true, .payload = Bytes::copy_from(payload)};
  if (!frame) return;
  frame->follows_loss |= std::exchange(has_lost_video_, false);
  frame->decode_time = decode_time;
  const Ticks offset(TimestampUnwrapper::extend_sign(pts - dts, timestamp_bit_count));
  frame->composition_offset = floor<Duration>(decode_ticks + offset) - decode_time;
  on_frame_(std::move(*frame));
}

// `time` belongs to the first frame that starts in `payload`.
void TransportStreamParser::emit_audio_frames(ByteSpan payload, std::optional<Duration> time) {
  if (streams_.audio.codec != Codec::aac) {
    // The converter finds the frames of other codecs.
    next_audio_time_ = time.value_or(next_audio_time_);
    return on_frame_({.source = Source::audio,
                      .codec = streams_.audio.codec,
                      .decode_time = next_audio_time_,
                      .payload = Bytes::copy_from(payload),
                      .configuration = streams_.audio.configuration});
  }
  if (!is_audio_aligned_ && (!time || !starts_with_adts_sync_word(payload))) return;
  is_audio_aligned_ = true;
  bool is_continued_frame = !partial_audio_frame_.empty();
  ByteSpan input = as_bytes(partial_audio_frame_.append(as_text(payload)));
  while (true) {
    if (time && !std::exchange(is_continued_frame, false))
      next_audio_time_ = *std::exchange(time, std::nullopt);
    const std::optional<AdtsHeader> header = parse_adts_header(input);
    if (!header && input.size() >= AdtsHeader::min_size) return discard_damaged_data(Source::audio);
    if (!header || header->frame_size > input.size()) break;
    on_frame_({.source = Source::audio,
               .codec = Codec::aac,
               .decode_time = next_audio_time_,
               .payload = Bytes::copy_from(input.first(header->frame_size))});
    next_audio_time_ += header->format.get_duration(1);
    input = input.subspan(header->frame_size);
  }
  partial_audio_frame_ = std::string(as_text(input));
}

}  // namespace tracksplit

#include "media_ingest/transport_stream_parser.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include <map>

#include "media_ingest/aac_checks.h"
#include "media_ingest/big_endian.h"

namespace tracksplit {
namespace {

constexpr int timestamp_bit_count = 33;
using Ticks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;
/// biTStream's validators may read a length field's worth beyond a damaged section.
constexpr size_t section_buffer_size = 2 * (PSI_PRIVATE_MAX_SIZE + PSI_HEADER_SIZE) + 64;

struct Codec {
  Source source;
  const char* name;
};

std::optional<Codec> identify_codec(uint8_t stream_type, std::string_view descriptors) {
  static const std::map<uint8_t, Codec> codecs{
      {0x01, {Source::video, "MPEG-1 video"}},  {0x02, {Source::video, "MPEG-2 video"}},
      {0x10, {Source::video, "MPEG-4 Part 2"}}, {0x1b, {Source::video, "H.264"}},
      {0x24, {Source::video, "HEVC"}},          {0x33, {Source::video, "VVC"}},
      {0x03, {Source::audio, "MP2 or MP3"}},    {0x04, {Source::audio, "MP2 or MP3"}},
      {0x0f, {Source::audio, "AAC"}},           {0x11, {Source::audio, "AAC in LATM"}},
      {0x81, {Source::audio, "AC-3"}},          {0x87, {Source::audio, "E-AC-3"}}};
  // Private streams name their codec in a registration descriptor.
  static const std::map<std::string_view, Codec> registered_codecs{{"AV01", {Source::video, "AV1"}},
                                                                   {"Opus", {Source::audio, "Opus"}},
                                                                   {"AC-3", {Source::audio, "AC-3"}},
                                                                   {"EAC3", {Source::audio, "E-AC-3"}},
                                                                   {"BSSD", {Source::audio, "SMPTE 302M"}}};
  if (const auto found = codecs.find(stream_type); found != codecs.end()) return found->second;
  for (const auto& [identifier, codec] : registered_codecs) {
    if (descriptors.find(identifier) != std::string_view::npos) return codec;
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

void TransportStreamParser::feed(ByteSpan input) {
  if (!partial_packet_.empty()) input = as_bytes(partial_packet_.append(as_text(input)));
  for (; input.size() >= TS_SIZE; input = input.subspan(TS_SIZE)) parse_packet(input.first(TS_SIZE));
  partial_packet_ = std::string(as_text(input));
}

void TransportStreamParser::finish() {
  if (streams_.video.is_last_packet_padded) parse_pes_packet(Source::video);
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
  PerSource<std::optional<uint16_t>> pids;
  PerSource<std::string> unsupported_codecs;
  for (int index = 0; index <= UINT8_MAX; ++index) {
    const uint8_t* stream = pmt_get_es(section, index);
    if (stream == nullptr) break;
    const uint8_t type = pmtn_get_streamtype(stream);
    const auto codec = identify_codec(type, as_text({stream + PMT_ES_SIZE, pmtn_get_desclength(stream)}));
    if (!codec || pids[codec->source]) continue;
    if (type == PMT_STREAMTYPE_VIDEO_AVC || type == PMT_STREAMTYPE_AUDIO_ADTS) {
      pids[codec->source] = pmtn_get_pid(stream);
    } else {
      unsupported_codecs[codec->source] = fmt::format("{} (stream type {:#04x})", codec->name, type);
    }
  }
  for (const Source source : all_sources) {
    if (!pids[source] && !unsupported_codecs[source].empty()) {
      const bool is_video = source == Source::video;
      throw MediaError(fmt::format("unsupported {} codec {}: expected {}", is_video ? "video" : "audio",
                                   unsupported_codecs[source], is_video ? "H.264" : "AAC-LC in ADTS"));
    }
    if (streams_[source].pid == pids[source]) continue;
    discard_damaged_data(source);
    streams_[source] = {.pid = pids[source]};
  }
}

void TransportStreamParser::assemble_pes_packet(Source source, ByteSpan packet, ByteSpan payload) {
  ElementaryStream& stream = streams_[source];
  const uint8_t* header = packet.data();
  const uint8_t counter = ts_get_cc(header);
  const auto last_counter = std::exchange(stream.continuity_counter, counter);
  const bool is_counter_reset =
      ts_has_adaptation(header) && ts_get_adaptation(header) != 0 && tsaf_has_discontinuity(header);
  // A repeated counter may be a duplicate packet or 15 lost ones; treating it as a loss is safe for both.
  if (last_counter && !is_counter_reset && ts_check_discontinuity(counter, *last_counter)) {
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
    is_awaiting_keyframe_ = true;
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
  if (source == Source::audio) return emit_audio_frames(payload, decode_time);

  std::optional<MediaFrame> frame = access_units_.build_frame(split_annex_b(payload));
  if (!frame || (is_awaiting_keyframe_ && !frame->is_keyframe)) return;
  is_awaiting_keyframe_ = false;
  frame->decode_time = decode_time;
  const Ticks offset(TimestampUnwrapper::extend_sign(pts - dts, timestamp_bit_count));
  frame->composition_offset = floor<Duration>(decode_ticks + offset) - decode_time;
  on_frame_(std::move(*frame));
}

// `time` belongs to the first frame that starts in `payload`.
void TransportStreamParser::emit_audio_frames(ByteSpan payload, std::optional<Duration> time) {
  if (!is_audio_aligned_ && (!time || !starts_with_adts_sync_word(payload))) return;
  is_audio_aligned_ = true;
  bool is_continued_frame = !partial_audio_frame_.empty();
  ByteSpan input = as_bytes(partial_audio_frame_.append(as_text(payload)));
  while (true) {
    if (time && !std::exchange(is_continued_frame, false))
      next_audio_time_ = *std::exchange(time, std::nullopt);
    if (input.size() >= 2 && !starts_with_adts_sync_word(input)) return discard_damaged_data(Source::audio);
    const std::optional<AdtsHeader> header = parse_supported_adts_header(input);
    if (!header || header->frame_size > input.size()) break;
    on_frame_({.source = Source::audio,
               .is_keyframe = true,
               .decode_time = next_audio_time_,
               .payload = Bytes::copy_from(input.first(header->frame_size))});
    next_audio_time_ += header->format.get_duration(1);
    input = input.subspan(header->frame_size);
  }
  partial_audio_frame_ = std::string(as_text(input));
}

}  // namespace tracksplit

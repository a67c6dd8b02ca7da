#include "media/gateway/transport_stream_parser.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include <map>
#include <numeric>

#include "media/aac/adts.h"
#include "media/gateway/big_endian.h"
#include "media/gateway/opus_header.h"
#include "media/h264/nal_units.h"

namespace tracksplit {
namespace {

constexpr int timestamp_bit_count = 33;
constexpr uint16_t service_description_pid = 0x11;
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

/// Multiplexers stuff the adaptation field of the last packet of a PES packet. Follows table 2-6 of ISO/IEC
/// 13818-1; `packet` has a payload.
bool has_stuffing(ByteSpan packet) {
  if (!ts_has_adaptation(packet.data())) return false;
  const ByteSpan field = packet.subspan(TS_HEADER_SIZE + 1, ts_get_adaptation(packet.data()));
  if (field.empty() || field[0] == 0) return true;
  const auto has_flag = [&](uint8_t flag) { return (field[0] & flag) != 0; };
  // The flags, two clock references and the splice countdown; then private data and the extension.
  size_t used_size = 1 + (has_flag(0x10) ? 6 : 0) + (has_flag(0x08) ? 6 : 0) + (has_flag(0x04) ? 1 : 0);
  for (const uint8_t flag : {0x02, 0x01}) {
    if (has_flag(flag) && used_size < field.size()) used_size += 1 + field[used_size];
  }
  return field.size() > used_size;
}

bool has_discontinuity_indicator(const uint8_t* header) {
  return ts_has_adaptation(header) && ts_get_adaptation(header) != 0 && tsaf_has_discontinuity(header);
}

}  // namespace

TransportStreamParser::TransportStreamParser(MediaFrameHandler on_frame)
    : on_frame_(std::move(on_frame)),
      splitter_({.on_packet = [this](ByteSpan packet) { parse_packet(packet); },
                 .on_sync_loss = [this] { handle_sync_loss(); }}) {}

void TransportStreamParser::add_input(ByteSpan input) {
  ++inputs_since_video_;
  // GStreamer sends its first tables in datagrams of their own.
  if (streams_.video.continuity.counter) datagram_size_ = std::gcd(datagram_size_, input.size());
  splitter_.add_input(input);
}

void TransportStreamParser::finish_stream() {
  if (streams_.video.has_end_stuffing()) parse_pes_packet(Source::video);
}

void TransportStreamParser::handle_tick() {
  ++ticks_since_video_;
  // One picture in 184 fills its last packet.
  if (streams_.video.has_end_stuffing() ? ticks_since_video_ >= 2
                                        : ticks_since_video_ >= 10 && is_sender_drained())
    close_video_packet();
}

// A multiplexer that sends only full datagrams keeps the end of each picture until the next one.
bool TransportStreamParser::is_sender_drained() const {
  if (inputs_since_video_ != 0) return true;
  return ((datagram_size_ != 0 && datagram_size_ <= TS_SIZE) || is_from_ffmpeg_) && !has_truncated_video_ &&
         !splitter_.has_partial_packet();
}

void TransportStreamParser::close_video_packet() {
  if (streams_.video.pes_packet.empty()) return;
  parse_pes_packet(Source::video);
  is_video_closed_early_ = true;
}

bool TransportStreamParser::Continuity::is_duplicate(uint8_t new_counter, ByteSpan new_payload) const {
  return counter == new_counter && payload == as_text(new_payload);
}

void TransportStreamParser::handle_sync_loss() {
  has_packet_loss_ = true;
  for (const Source source : all_sources) {
    if (streams_[source].has_end_stuffing()) parse_pes_packet(source);
    discard_damaged_data(source);
  }
}

void TransportStreamParser::parse_packet(ByteSpan packet) {
  const uint8_t* header = packet.data();
  const size_t header_size = TS_HEADER_SIZE + (ts_has_adaptation(header) ? 1 + ts_get_adaptation(header) : 0);
  if (ts_get_transporterror(header)) return;
  const uint16_t pid = ts_get_pid(header);
  const Source source = pid == streams_.video.pid ? Source::video : Source::audio;
  const bool is_media = pid == streams_[source].pid;
  Table& table = pid == PAT_PID ? program_association_ : program_map_;
  is_from_ffmpeg_ |=
      pid == service_description_pid && as_text(packet).find("FFmpeg") != std::string_view::npos;
  if (!is_media && pid != table.pid) return;

  Continuity& continuity = is_media ? streams_[source].continuity : table.continuity;
  const ByteSpan payload =
      packet.subspan(ts_has_payload(header) ? std::min<size_t>(header_size, TS_SIZE) : TS_SIZE);
  const uint8_t counter = ts_get_cc(header);
  if (continuity.is_duplicate(counter, payload)) return;
  if (has_discontinuity_indicator(header)) continuity.counter.reset();
  if (payload.empty()) return;
  const bool has_jumped = continuity.counter && ts_check_discontinuity(counter, *continuity.counter);
  continuity.counter = counter;
  continuity.payload = as_text(payload);

  if (is_media) {
    if (has_jumped) handle_counter_jump(source, ts_get_unitstart(header));
    return assemble_pes_packet(source, packet, payload);
  }
  if (!assemble_section(table, ts_get_unitstart(header), payload)) return;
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

void TransportStreamParser::handle_counter_jump(Source source, bool is_start) {
  ElementaryStream& stream = streams_[source];
  if (stream.has_end_stuffing()) parse_pes_packet(source);
  // The counters restart where two streams were joined.
  stream.has_counter_jump = is_start && stream.pes_packet.empty() && !stream.has_counter_jump;
  has_packet_loss_ |= !stream.has_counter_jump;
  discard_damaged_data(source);
}

void TransportStreamParser::assemble_pes_packet(Source source, ByteSpan packet, ByteSpan payload) {
  ElementaryStream& stream = streams_[source];
  const uint8_t* header = packet.data();
  const bool is_continuation = !ts_get_unitstart(header);
  if (source == Source::video) {
    video_silence_.reset();
    ticks_since_video_ = inputs_since_video_ = 0;
    if (std::exchange(is_video_closed_early_, false) && is_continuation)
      has_lost_video_ = has_packet_loss_ = has_truncated_video_ = true;
  }
  stream.has_inner_stuffing |= is_continuation && stream.is_last_packet_padded;
  stream.is_last_packet_padded = has_stuffing(packet);
  if (ts_get_unitstart(header)) {
    parse_pes_packet(source);
  } else if (stream.pes_packet.empty()) {
    return;
  }
  std::vector<uint8_t>& pes = stream.pes_packet;
  pes.insert(pes.end(), payload.begin(), payload.end());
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
  streams_[source].is_last_packet_padded = false;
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
  const bool follows_counter_jump = streams_[source].has_counter_jump;
  const Duration step = record_decode_time(source, decode_time);
  if (source == Source::audio) {
    // The last frame before a pause must not wait for the next one.
    // The first step began before the last byte of video, and a jump of the clock proves nothing.
    video_silence_ =
        video_silence_ ? *video_silence_ + std::clamp(step, Duration{}, video_packet_timeout) : 0us;
    if (video_silence_ >= video_packet_timeout * (streams_.video.has_end_stuffing() ? 1 : 3))
      close_video_packet();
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
  has_packet_loss_ |= follows_counter_jump && !frame->is_recovery_point;
  frame->decode_time = decode_time;
  const Ticks offset(TimestampUnwrapper::extend_sign(pts - dts, timestamp_bit_count));
  frame->composition_offset = floor<Duration>(decode_ticks + offset) - decode_time;
  on_frame_(std::move(*frame));
}

Duration TransportStreamParser::record_decode_time(Source source, Duration time) {
  ElementaryStream& stream = streams_[source];
  const Duration step = time - std::exchange(stream.last_time, time);
  // Whole PES packets that were lost leave a gap in the timestamps.
  if (std::exchange(stream.has_counter_jump, false) && step > stream.last_step * 3 / 2)
    has_packet_loss_ = true;
  stream.last_step = step;
  return step;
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

#include "media/gateway/mpegts/transport_stream_parser.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/ts.h>

#include <numeric>

#include "media/gateway/mpegts/rtp_payload.h"

namespace tracksplit {
namespace {

constexpr uint16_t service_description_pid = 0x11;

/// An open picture is complete once this much audio has followed its probable end, or else three times as
/// much.
constexpr Duration open_picture_timeout = 100ms;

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

TransportStreamParser::TransportStreamParser(MediaFrameHandler on_frame, EncoderCueHandler on_cue)
    : on_frame_(std::move(on_frame)),
      splitter_({.on_packet = [this](ByteSpan packet) { parse_packet(packet); },
                 .on_sync_loss = [this] { handle_sync_loss(); }}),
      programs_([this](std::string_view section) { cues_.add_splice_section(section); }),
      cues_(timestamps_, std::move(on_cue)) {}

void TransportStreamParser::add_input(ByteSpan input) {
  const std::optional<std::string> payloads = is_rtp_ != false ? extract_rtp_payloads(input) : std::nullopt;
  is_rtp_ = is_rtp_.value_or(payloads.has_value());
  if (payloads) input = as_bytes(*payloads);
  if (input.empty()) return;
  ++inputs_since_video_;
  // GStreamer sends its first tables in datagrams of their own.
  if (streams_.video.continuity.counter) datagram_size_ = std::gcd(datagram_size_, input.size());
  splitter_.add_input(input);
}

void TransportStreamParser::finish_stream() {
  if (video_ && streams_.video.is_packet_complete()) video_->emit_open_picture();
}

void TransportStreamParser::handle_tick() {
  ++ticks_since_video_;
  if (!video_) return;
  // One picture in 184 fills its last packet, which then has no stuffing.
  const bool is_drained =
      !has_truncated_video_ && (streams_.video.is_packet_complete() || is_sender_drained());
  if (is_picture_complete() ? ticks_since_video_ >= 2
                            : ticks_since_video_ >= 10 && (inputs_since_video_ != 0 || is_drained))
    video_->emit_open_picture();
}

bool TransportStreamParser::is_picture_complete() const {
  return streams_.video.is_packet_complete() && video_->is_aligned();
}

// A multiplexer that sends only full datagrams keeps the end of each picture until the next one.
bool TransportStreamParser::is_sender_drained() const {
  return ((datagram_size_ != 0 && datagram_size_ <= TS_SIZE) || is_from_ffmpeg_) &&
         !splitter_.has_partial_packet();
}

void TransportStreamParser::handle_sync_loss() {
  has_packet_loss_ = true;
  for (const Source source : all_sources) discard_damaged_data(source);
}

void TransportStreamParser::parse_packet(ByteSpan packet) {
  const uint8_t* header = packet.data();
  if (ts_get_transporterror(header)) return;
  const uint16_t pid = ts_get_pid(header);
  is_from_ffmpeg_ |=
      pid == service_description_pid && as_text(packet).find("FFmpeg") != std::string_view::npos;
  const auto is_stream_pid = [&](Source source) {
    return streams_[source].description && streams_[source].description->pid == pid;
  };
  const Source source = is_stream_pid(Source::video) ? Source::video : Source::audio;
  const bool is_media = is_stream_pid(source);
  const bool is_id3 = !is_media && pid == programs_.get_id3_pid();
  if (!is_media && !is_id3 && !programs_.is_table_pid(pid)) return;
  if (ts_get_scrambling(header) != 0) {
    // In a stream that has been clear, the next packet reports this one as lost.
    if (!is_media || streams_[source].continuity.counter) return;
    throw MediaError(fmt::format("the stream with pid={:#x} is scrambled: send it unscrambled", pid));
  }

  Continuity& continuity = is_media ? streams_[source].continuity : table_continuities_[pid];
  const size_t header_size = TS_HEADER_SIZE + (ts_has_adaptation(header) ? 1 + ts_get_adaptation(header) : 0);
  const ByteSpan payload =
      packet.subspan(ts_has_payload(header) ? std::min<size_t>(header_size, TS_SIZE) : TS_SIZE);
  const uint8_t counter = ts_get_cc(header);
  // Section 2.4.3.3 of ISO/IEC 13818-1 allows a packet to be sent twice.
  if (continuity.counter == counter && continuity.payload == as_text(payload)) return;
  if (has_discontinuity_indicator(header)) continuity.counter.reset();
  if (payload.empty()) return;
  const bool has_jumped = continuity.counter && ts_check_discontinuity(counter, *continuity.counter);
  continuity.counter = counter;
  continuity.payload = as_text(payload);

  if (is_id3) {
    if (has_jumped) cues_.discard_id3_packet();
    return cues_.add_id3_payload(ts_get_unitstart(header), payload);
  }
  if (!is_media) {
    programs_.add_payload(pid, ts_get_unitstart(header), payload);
    return update_streams();
  }
  if (has_jumped) handle_counter_jump(source, ts_get_unitstart(header));
  parse_media_payload(source, packet, payload);
}

void TransportStreamParser::update_streams() {
  for (const Source source : all_sources) {
    const std::optional<StreamDescription>& description = programs_.get_streams()[source];
    if (streams_[source].description == description) continue;
    discard_damaged_data(source);
    streams_[source] = {.description = description};
    if (source == Source::audio) {
      audio_.reset();
      if (description) audio_.emplace(description->codec, description->configuration, on_frame_);
    } else {
      video_.reset();
      if (description)
        video_.emplace(description->codec, [this](MediaFrame frame) { emit_video_frame(std::move(frame)); });
    }
  }
}

void TransportStreamParser::handle_counter_jump(Source source, bool is_start) {
  ElementaryStream& stream = streams_[source];
  // The counters restart where two streams were joined.
  stream.has_counter_jump = is_start && (stream.is_packet_complete() || stream.state == PesState::absent) &&
                            !stream.has_counter_jump;
  has_packet_loss_ |= !stream.has_counter_jump;
  discard_damaged_data(source);
}

void TransportStreamParser::discard_damaged_data(Source source) {
  ElementaryStream& stream = streams_[source];
  if (source == Source::video && video_) {
    if (is_picture_complete()) video_->emit_open_picture();
    video_->discard_data();
  } else if (source == Source::audio && audio_) {
    if (stream.state == PesState::payload && stream.is_packet_complete()) audio_->end_packet();
    audio_->discard_data();
  }
  stream.state = PesState::absent;
  stream.is_last_packet_padded = false;
}

void TransportStreamParser::parse_media_payload(Source source, ByteSpan packet, ByteSpan payload) {
  ElementaryStream& stream = streams_[source];
  if (source == Source::video) {
    video_silence_.reset();
    ticks_since_video_ = inputs_since_video_ = 0;
  }
  if (ts_get_unitstart(packet.data())) {
    if (source == Source::audio && stream.state == PesState::payload) audio_->end_packet();
    stream.state = PesState::header;
    stream.header.clear();
    stream.payload_size = 0;
  } else {
    stream.has_inner_stuffing |= stream.is_last_packet_padded;
  }
  stream.is_last_packet_padded = has_stuffing(packet);
  if (stream.state == PesState::header) payload = parse_pes_header(source, payload);
  if (stream.state != PesState::payload) return;

  // A length of zero, usual for video, leaves the packet open until the next one starts.
  payload =
      payload.first(std::min(payload.size(), stream.declared_size.value_or(SIZE_MAX) - stream.payload_size));
  stream.payload_size += payload.size();
  if (source == Source::audio && stream.payload_size > max_payload_size)
    throw MediaError(fmt::format("PES packet exceeds {} bytes", max_payload_size));
  source == Source::video ? video_->add_payload(payload) : audio_->add_payload(payload);
  if (stream.payload_size == stream.declared_size) {
    stream.state = PesState::complete;
    source == Source::video ? video_->end_packet() : audio_->end_packet();
  }
  if (source == Source::video && video_->take_truncation()) has_packet_loss_ = has_truncated_video_ = true;
}

ByteSpan TransportStreamParser::parse_pes_header(Source source, ByteSpan payload) {
  ElementaryStream& stream = streams_[source];
  const uint8_t* header = as_bytes(stream.header += as_text(payload)).data();
  if (stream.header.size() < PES_HEADER_SIZE_NOPTS) return {};
  if (pes_validate(header) && pes_get_streamid(header) == PES_STREAM_ID_PADDING) {
    stream.state = PesState::complete;
    return {};
  }
  const size_t header_size = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(header);
  const size_t packet_size = PES_HEADER_SIZE + pes_get_length(header);
  if (!pes_validate(header) || !pes_validate_header(header) ||
      (pes_get_length(header) != 0 && packet_size < header_size)) {
    discard_damaged_data(source);
    return {};
  }
  if (stream.header.size() < header_size) return {};
  stream.state = PesState::payload;
  stream.declared_size =
      pes_get_length(header) != 0 ? std::optional(packet_size - header_size) : std::nullopt;

  std::optional<PesTimes> times;
  if (pes_has_pts(header) && header_size >= PES_HEADER_SIZE_PTS) {
    const uint64_t pts = pes_get_pts(header);
    const uint64_t dts =
        pes_has_dts(header) && header_size >= PES_HEADER_SIZE_PTSDTS ? pes_get_dts(header) : pts;
    const TransportTicks decode_ticks(timestamps_.unwrap(dts));
    const TransportTicks offset(TimestampUnwrapper::extend_sign(pts - dts, timestamp_bit_count));
    const auto decode_time = floor<Duration>(decode_ticks);
    times = {decode_time, floor<Duration>(decode_ticks + offset) - decode_time};
    record_decode_time(source, decode_time);
  }
  source == Source::video ? video_->start_packet(times) : audio_->start_packet(times);
  return payload.last(stream.header.size() - header_size);
}

void TransportStreamParser::record_decode_time(Source source, Duration time) {
  ElementaryStream& stream = streams_[source];
  const Duration step = time - std::exchange(stream.last_time, time);
  const Duration previous_step = std::exchange(stream.last_step, step);
  if (std::exchange(stream.has_counter_jump, false)) {
    // Whole PES packets that were lost leave a gap in the timestamps.
    has_packet_loss_ |= step > previous_step * 3 / 2;
    is_picture_after_counter_jump_ |= source == Source::video;
  }
  if (source == Source::video || !video_ || video_->has_shared_packet()) return;
  // The last frame before a pause must not wait for the next one.
  // The first step began before the last byte of video, and a jump of the clock proves nothing.
  video_silence_ =
      video_silence_ ? *video_silence_ + std::clamp(step, Duration{}, open_picture_timeout) : 0us;
  if (video_silence_ >= open_picture_timeout * (is_picture_complete() ? 1 : 3)) video_->emit_open_picture();
}

void TransportStreamParser::emit_video_frame(MediaFrame frame) {
  has_packet_loss_ |= std::exchange(is_picture_after_counter_jump_, false) && !frame.is_recovery_point;
  on_frame_(std::move(frame));
}

}  // namespace tracksplit

#include "media/gateway/flv_parser.h"

#include "media/aac/adts.h"
#include "media/h264/nal_units.h"

namespace tracksplit {
namespace {

constexpr uint8_t sorenson_codec_id = 2;
constexpr uint8_t h264_codec_id = 7;
/// In no specification, but many encoders use it.
constexpr uint8_t hevc_codec_id = 12;
/// Enhanced RTMP: a FourCC follows instead of a codec id.
constexpr uint8_t extended_video_header_bit = 0x80;
constexpr uint8_t extended_audio_codec_id = 9;
constexpr uint8_t command_frame_type = 5;
constexpr uint8_t sequence_header_packet_type = 0;
constexpr uint8_t media_packet_type = 1;
constexpr uint8_t media_without_offset_packet_type = 3;
constexpr uint8_t modifier_packet_type = 7;
constexpr PerSource<uint8_t> multitrack_packet_types{.video = 6, .audio = 5};
enum class TrackLayout : uint8_t { one_track, many_tracks, many_codecs };

Codec find_codec(std::string_view fourcc, Source source) {
  static const PerSource<std::map<std::string_view, Codec>> codecs{
      .video = {{"avc1", Codec::h264}, {"hvc1", Codec::hevc}, {"av01", Codec::av1}, {"vp09", Codec::vp9}},
      .audio = {{"mp4a", Codec::aac},
                {".mp3", Codec::mpeg_audio},
                {"ac-3", Codec::ac3},
                {"ec-3", Codec::ac3},
                {"Opus", Codec::opus},
                {"fLaC", Codec::flac}}};
  if (const auto found = codecs[source].find(fourcc); found != codecs[source].end()) return found->second;
  throw MediaError(
      fmt::format("unsupported codec with FourCC {:?}: expected {}", fourcc,
                  source == Source::video ? "H.264, HEVC, AV1 or VP9" : "AAC, MP3, AC-3, Opus or FLAC"));
}

struct EnhancedPacket {
  Codec codec = Codec::h264;
  uint8_t type = 0;
  ByteSpan data;
};

/// Returns the configuration or the media of track 0, if the Enhanced RTMP tag with `header` has that.
std::optional<EnhancedPacket> read_enhanced_packet(uint8_t header, BigEndianReader& reader, Source source) {
  while ((header & 0xf) == modifier_packet_type) {
    const size_t size = reader.read_integer(1);
    reader.read_bytes((size == UINT8_MAX ? reader.read_integer(2) : size) + 1);
    header = reader.read_integer(1);
  }
  const bool is_multitrack = (header & 0xf) == multitrack_packet_types[source];
  if (is_multitrack) header = reader.read_integer(1);
  const auto layout = is_multitrack ? static_cast<TrackLayout>(header >> 4) : TrackLayout::one_track;
  const uint8_t type = header & 0xf;
  if (type > (source == Source::video ? media_without_offset_packet_type : media_packet_type))
    return std::nullopt;
  for (std::string_view fourcc; !reader.empty();) {
    if (fourcc.empty() || layout == TrackLayout::many_codecs) fourcc = as_text(reader.read_bytes(4));
    const bool is_first_track = !is_multitrack || reader.read_integer(1) == 0;
    const ByteSpan data = reader.read_bytes(
        layout == TrackLayout::one_track ? reader.get_remaining_bytes().size() : reader.read_integer(3));
    if (is_first_track) return EnhancedPacket{find_codec(fourcc, source), type, data};
  }
  return std::nullopt;
}

/// For the codecs whose keyframes need no configuration.
MediaFrame make_self_describing_frame(Codec codec, uint8_t header, ByteSpan data) {
  return {.codec = codec, .is_recovery_point = (header >> 4 & 7) == 1, .payload = Bytes::copy_from(data)};
}

/// Returns a frame with the codec and the sample format that the first byte of an audio tag declares.
MediaFrame parse_audio_header(uint8_t header) {
  // With the sample rate, if the codec id implies one.
  static const std::map<uint8_t, std::pair<Codec, int>> codecs{
      {0, {Codec::pcm_s16, 0}},    {1, {Codec::adpcm, 0}},          {2, {Codec::mpeg_audio, 0}},
      {3, {Codec::pcm_s16, 0}},    {4, {Codec::nellymoser, 16000}}, {5, {Codec::nellymoser, 8000}},
      {6, {Codec::nellymoser, 0}}, {7, {Codec::pcm_alaw, 8000}},    {8, {Codec::pcm_mulaw, 8000}},
      {10, {Codec::aac, 0}},       {11, {Codec::speex, 16000}},     {14, {Codec::mpeg_audio, 8000}}};
  const auto found = codecs.find(header >> 4);
  if (found == codecs.end()) throw MediaError(fmt::format("unsupported FLV audio codec id {}", header >> 4));
  const auto [codec, sample_rate] = found->second;
  const bool has_16_bits = (header & 2) != 0;
  return {.source = Source::audio,
          .codec = codec == Codec::pcm_s16 && !has_16_bits ? Codec::pcm_u8 : codec,
          .sample_rate = sample_rate != 0 ? sample_rate : 44100 >> (3 - (header >> 2 & 3)),
          .channel_count = (header & 1) + 1};
}

/// Some encoders put one length before several NAL units with start codes, which no NAL unit can contain.
void read_nal_unit(BigEndianReader& reader, size_t length_size, std::vector<ByteSpan>& nal_units) {
  const ByteSpan data = reader.read_bytes(reader.read_integer(length_size));
  size_t size = std::min(as_text(data).find(h264::long_start_code.substr(1)), data.size());
  while (size != 0 && data[size - 1] == 0) --size;
  if (size != 0) nal_units.push_back(data.first(size));
  std::ranges::copy(h264::split_annex_b(data.subspan(size)), std::back_inserter(nal_units));
}

struct NalPacket {
  std::vector<ByteSpan> nal_units;
  /// Bytes that form no complete NAL unit follow them.
  bool has_remainder = false;
};

NalPacket split_nal_packet(ByteSpan data, size_t length_size) {
  NalPacket packet;
  try {
    for (BigEndianReader reader(data, "NAL unit"); !reader.empty();)
      read_nal_unit(reader, length_size, packet.nal_units);
  } catch (const TruncationError&) {
    // Some encoders send Annex B without any length.
    if (as_text(data).starts_with(h264::long_start_code)) return {h264::split_annex_b(data)};
    packet.has_remainder = true;
  }
  return packet;
}

}  // namespace

std::optional<MediaFrame> FlvParser::parse_video_tag(ByteSpan body) {
  try {
    std::optional<MediaFrame> frame = read_video_tag(body);
    if (frame) frame->follows_loss |= std::exchange(has_lost_video_, false);
    return frame;
  } catch (const TruncationError&) {
    // The truncated tag may have held no picture. If it held an H.264 reference frame, the next frame number
    // shows that.
    has_truncation_ = true;
    return std::nullopt;
  }
}

std::optional<MediaFrame> FlvParser::parse_audio_tag(ByteSpan body) {
  try {
    return read_audio_tag(body);
  } catch (const TruncationError&) {
    has_truncation_ = true;
    return std::nullopt;
  }
}

std::optional<MediaFrame> FlvParser::read_video_tag(ByteSpan body) {
  if (body.empty()) return std::nullopt;
  BigEndianReader reader(body, "FLV video tag");
  const uint8_t header = reader.read_integer(1);
  if ((header >> 4 & 7) == command_frame_type) return std::nullopt;
  if ((header & extended_video_header_bit) != 0) {
    const std::optional<EnhancedPacket> packet = read_enhanced_packet(header, reader, Source::video);
    if (!packet) return std::nullopt;
    if (packet->codec == Codec::h264 || packet->codec == Codec::hevc) {
      BigEndianReader packet_reader(packet->data, "FLV video tag");
      return parse_nal_packet(packet->codec, packet->type, packet->type == media_packet_type, packet_reader);
    }
    if (packet->type != media_packet_type && packet->type != media_without_offset_packet_type)
      return std::nullopt;
    return make_self_describing_frame(packet->codec, header, packet->data);
  }
  const uint8_t codec_id = header & 0xf;
  if (codec_id == sorenson_codec_id)
    return make_self_describing_frame(Codec::sorenson_h263, header, reader.get_remaining_bytes());
  if (codec_id != h264_codec_id && codec_id != hevc_codec_id) {
    throw MediaError(fmt::format("unsupported FLV video codec id {}: expected H.264 or HEVC", codec_id));
  }
  const uint8_t packet_type = reader.read_integer(1);
  return parse_nal_packet(codec_id == h264_codec_id ? Codec::h264 : Codec::hevc, packet_type, true, reader);
}

std::optional<MediaFrame> FlvParser::parse_nal_packet(Codec codec, uint8_t packet_type,
                                                      bool has_composition_offset, BigEndianReader& reader) {
  const std::chrono::milliseconds composition_offset(
      has_composition_offset ? TimestampUnwrapper::extend_sign(reader.read_integer(3), 24) : 0);
  NalPacket packet;
  if (packet_type == sequence_header_packet_type && !reader.empty()) {
    packet.nal_units = codec == Codec::h264 ? parse_h264_configuration(reader.get_remaining_bytes())
                                            : parse_hevc_configuration(reader.get_remaining_bytes());
  } else if (packet_type == media_packet_type || packet_type == media_without_offset_packet_type) {
    packet = split_nal_packet(reader.get_remaining_bytes(), nal_length_size_);
  }
  std::optional<MediaFrame> frame = access_units_.build_frame(codec, packet.nal_units);
  if (packet.has_remainder && !frame) has_lost_video_ = has_truncation_ = true;
  if (frame) frame->composition_offset = composition_offset;
  return frame;
}

std::vector<ByteSpan> FlvParser::parse_h264_configuration(ByteSpan record) {
  BigEndianReader reader(record, "AVCDecoderConfigurationRecord");
  reader.read_bytes(4);  // Version, profile, compatibility and level.
  nal_length_size_ = (reader.read_integer(1) & 3) + 1;
  std::vector<ByteSpan> parameter_sets;
  // The sequence parameter sets, then the picture parameter sets.
  for (const uint8_t count_mask : {0x1f, 0xff}) {
    for (size_t count = reader.read_integer(1) & count_mask; count != 0; --count)
      read_nal_unit(reader, 2, parameter_sets);
  }
  return parameter_sets;
}

std::vector<ByteSpan> FlvParser::parse_hevc_configuration(ByteSpan record) {
  BigEndianReader reader(record, "HEVCDecoderConfigurationRecord");
  reader.read_bytes(21);  // The version, and copies of fields of the parameter sets.
  nal_length_size_ = (reader.read_integer(1) & 3) + 1;
  std::vector<ByteSpan> parameter_sets;
  for (size_t array_count = reader.read_integer(1); array_count != 0; --array_count) {
    reader.read_bytes(1);  // The type of the array's NAL units.
    for (size_t count = reader.read_integer(2); count != 0; --count) read_nal_unit(reader, 2, parameter_sets);
  }
  return parameter_sets;
}

std::optional<MediaFrame> FlvParser::read_audio_tag(ByteSpan body) {
  if (body.size() < 2) return std::nullopt;
  BigEndianReader reader(body, "FLV audio tag");
  const uint8_t header = reader.read_integer(1);
  if (header >> 4 == extended_audio_codec_id) {
    const std::optional<EnhancedPacket> packet = read_enhanced_packet(header, reader, Source::audio);
    if (!packet) return std::nullopt;
    return parse_audio_packet({.source = Source::audio, .codec = packet->codec}, packet->type, packet->data);
  }
  const MediaFrame frame = parse_audio_header(header);
  const uint8_t packet_type = frame.codec == Codec::aac ? reader.read_integer(1) : media_packet_type;
  return parse_audio_packet(frame, packet_type, reader.get_remaining_bytes());
}

std::optional<MediaFrame> FlvParser::parse_audio_packet(MediaFrame frame, uint8_t packet_type,
                                                        ByteSpan data) {
  if (data.empty()) return std::nullopt;
  Bytes& configuration = audio_configurations_[frame.codec];
  if (packet_type == sequence_header_packet_type) {
    configuration = Bytes::copy_from(data);
    return std::nullopt;
  }
  // Some encoders leave the ADTS headers in place.
  const std::optional<AdtsHeader> header = parse_adts_header(data);
  const bool is_adts = frame.codec == Codec::aac && header && header->frame_size == data.size();
  if (frame.codec == Codec::aac && !is_adts) {
    if (configuration.empty()) return std::nullopt;
    const std::optional<AacFormat> format = parse_low_complexity_config(configuration);
    if (format && AdtsHeader::min_size + data.size() <= AdtsHeader::max_frame_size) {
      frame.payload = build_adts_frame(*format, data);
      return frame;
    }
  }
  if (!is_adts) frame.configuration = configuration;
  frame.payload = Bytes::copy_from(data);
  return frame;
}

}  // namespace tracksplit

#include "media_ingest/flv_parser.h"

#include <map>

#include "media_ingest/big_endian.h"

namespace tracksplit {
namespace {

constexpr uint8_t h264_codec_id = 7;
constexpr uint8_t aac_codec_id = 10;
/// Enhanced RTMP: a FourCC follows instead of a codec id.
constexpr uint8_t extended_video_header_bit = 0x80;
constexpr uint8_t extended_audio_codec_id = 9;
constexpr uint8_t command_frame_type = 5;
constexpr uint8_t sequence_header_packet_type = 0;
constexpr uint8_t media_packet_type = 1;

std::string describe_codec_id(Source source, uint8_t id) {
  static const PerSource<std::map<uint8_t, const char*>> names{.video = {{2, "Sorenson H.263"},
                                                                         {3, "Screen Video"},
                                                                         {4, "VP6"},
                                                                         {5, "VP6"},
                                                                         {6, "Screen Video 2"},
                                                                         {9, "MPEG-4 Part 2"},
                                                                         {12, "HEVC"}},
                                                               .audio = {{0, "PCM"},
                                                                         {1, "ADPCM"},
                                                                         {2, "MP3"},
                                                                         {3, "PCM"},
                                                                         {4, "Nellymoser"},
                                                                         {5, "Nellymoser"},
                                                                         {6, "Nellymoser"},
                                                                         {7, "G.711 A-law"},
                                                                         {8, "G.711 mu-law"},
                                                                         {11, "Speex"},
                                                                         {14, "MP3"}}};
  const auto found = names[source].find(id);
  return fmt::format("{} (FLV codec id {})", found == names[source].end() ? "unknown" : found->second, id);
}

std::string describe_fourcc(BigEndianReader& reader) {
  static const std::map<std::string_view, const char*> names{{"hvc1", "HEVC"}, {"av01", "AV1"},
                                                             {"vp09", "VP9"},  {"Opus", "Opus"},
                                                             {"fLaC", "FLAC"}, {"ac-3", "AC-3"}};
  const std::string_view fourcc = as_text(reader.read_bytes(4));
  const auto found = names.find(fourcc);
  return fmt::format("{} (FourCC {:?})", found == names.end() ? "in Enhanced RTMP" : found->second, fourcc);
}

}  // namespace

std::optional<MediaFrame> FlvParser::parse_video_tag(ByteSpan body) {
  if (body.empty()) return std::nullopt;
  BigEndianReader reader(body, "FLV video tag");
  const uint8_t header = reader.read_integer(1);
  const bool is_extended = (header & extended_video_header_bit) != 0;
  if (is_extended || (header & 0xf) != h264_codec_id) {
    throw MediaError(
        fmt::format("unsupported video codec {}: expected H.264",
                    is_extended ? describe_fourcc(reader) : describe_codec_id(Source::video, header & 0xf)));
  }
  if (header >> 4 == command_frame_type) return std::nullopt;
  const uint8_t packet_type = reader.read_integer(1);
  const std::chrono::milliseconds composition_offset(
      TimestampUnwrapper::extend_sign(reader.read_integer(3), 24));
  if (packet_type == sequence_header_packet_type && !reader.empty()) {
    parse_decoder_configuration(reader.get_rest());
  }
  if (packet_type != media_packet_type) return std::nullopt;

  std::vector<ByteSpan> nal_units;
  while (!reader.empty()) {
    const ByteSpan nal_unit = reader.read_bytes(reader.read_integer(nal_length_size_));
    if (!nal_unit.empty()) nal_units.push_back(nal_unit);
  }
  std::optional<MediaFrame> frame = access_units_.build_frame(nal_units);
  if (frame) frame->composition_offset = composition_offset;
  return frame;
}

void FlvParser::parse_decoder_configuration(ByteSpan record) {
  BigEndianReader reader(record, "AVCDecoderConfigurationRecord");
  reader.read_bytes(4);  // Version, profile, compatibility and level.
  nal_length_size_ = (reader.read_integer(1) & 3) + 1;
  std::vector<ByteSpan> parameter_sets;
  // The sequence parameter sets, then the picture parameter sets.
  for (const uint8_t count_mask : {0x1f, 0xff}) {
    for (size_t count = reader.read_integer(1) & count_mask; count != 0; --count) {
      parameter_sets.push_back(reader.read_bytes(reader.read_integer(2)));
    }
  }
  access_units_.build_frame(parameter_sets);
}

std::optional<MediaFrame> FlvParser::parse_audio_tag(ByteSpan body) {
  if (body.empty()) return std::nullopt;
  BigEndianReader reader(body, "FLV audio tag");
  const uint8_t codec_id = reader.read_integer(1) >> 4;
  if (codec_id != aac_codec_id) {
    throw MediaError(fmt::format("unsupported audio codec {}: expected AAC-LC",
                                 codec_id == extended_audio_codec_id
                                     ? describe_fourcc(reader)
                                     : describe_codec_id(Source::audio, codec_id)));
  }
  const uint8_t packet_type = reader.read_integer(1);
  if (reader.empty()) return std::nullopt;
  if (packet_type == sequence_header_packet_type) {
    audio_format_ = parse_audio_specific_config(reader.get_rest());
    return std::nullopt;
  }
  if (!audio_format_) throw MediaError("received an AAC frame before its AudioSpecificConfig");
  if (const size_t size = AdtsHeader::min_size + reader.get_rest().size();
      size > AdtsHeader::max_frame_size) {
    throw MediaError(fmt::format("AAC frame of {} bytes exceeds {}", size, AdtsHeader::max_frame_size));
  }
  return MediaFrame{.source = Source::audio,
                    .is_keyframe = true,
                    .payload = build_adts_frame(*audio_format_, reader.get_rest())};
}

}  // namespace tracksplit

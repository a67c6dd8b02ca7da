#include "media/cmaf/frame_fragments.h"

#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>

#include "media/h264/nal_units.h"

namespace tracksplit {
namespace {

using Word = boost::endian::big_uint32_t;
using BoxType = std::array<char, 4>;

/// The boxes before the data of a fragment with one sample (ISO/IEC 14496-12, section 8.8). They are written
/// here because this is on the path of live writes, for which libavformat is too slow
/// (journal/browser-delivery.md).
struct FragmentHead {
  Word moof_size = 104;
  BoxType moof{'m', 'o', 'o', 'f'};
  Word mfhd_size = 16;
  BoxType mfhd{'m', 'f', 'h', 'd'};
  Word mfhd_flags = 0;
  Word sequence_number;
  Word traf_size = 80;
  BoxType traf{'t', 'r', 'a', 'f'};
  Word tfhd_size = 16;
  BoxType tfhd{'t', 'f', 'h', 'd'};
  Word tfhd_flags = 0x02'0000;  ///< default-base-is-moof.
  Word track_id = 1;
  Word tfdt_size = 20;
  BoxType tfdt{'t', 'f', 'd', 't'};
  Word tfdt_flags = 0x0100'0000;  ///< Version 1.
  boost::endian::big_uint64_t decode_time;
  Word trun_size = 36;
  BoxType trun{'t', 'r', 'u', 'n'};
  Word trun_flags = 0xf01;  ///< The five fields after sample_count are present.
  Word sample_count = 1;
  Word data_offset = 112;
  Word sample_duration;
  Word sample_size;
  Word sample_flags;
  Word composition_offset;
  Word mdat_size;
  BoxType mdat{'m', 'd', 'a', 't'};
};
static_assert(sizeof(FragmentHead) == 112);

constexpr uint32_t sync_sample_flags = 0x0200'0000;
constexpr uint32_t dependent_sample_flags = 0x0101'0000;

/// The caller fills in the last `data_size` bytes.
Bytes allocate_fragment(const MediaSample& sample, int timescale, uint32_t data_size) {
  const auto convert_time = [timescale](Duration time) {
    return static_cast<uint64_t>((__int128{time.count()} * timescale + 500'000) / 1'000'000);
  };
  const uint64_t decode_time = convert_time(sample.decode_time);
  const uint64_t presentation_time = convert_time(std::max(sample.presentation_time, sample.decode_time));
  const FragmentHead head{.sequence_number = static_cast<uint32_t>(sample.decode_time / 1ms % INT32_MAX + 1),
                          .decode_time = decode_time,
                          .sample_duration = static_cast<uint32_t>(convert_time(sample.duration)),
                          .sample_size = data_size,
                          .sample_flags = sample.is_keyframe ? sync_sample_flags : dependent_sample_flags,
                          .composition_offset = static_cast<uint32_t>(presentation_time - decode_time),
                          .mdat_size = 8 + data_size};
  Bytes fragment = Bytes::allocate(sizeof head + data_size);
  std::memcpy(fragment.get_writable_data(), &head, sizeof head);
  return fragment;
}

Bytes write_audio_fragment(const AacFormat& format, std::span<const uint8_t> frame, Duration time) {
  if (frame.empty() || time < 0us) return {};
  Bytes fragment =
      allocate_fragment({frame, time, time, format.get_duration(1)}, format.get_sample_rate(), frame.size());
  std::memcpy(fragment.get_writable_data() + sizeof(FragmentHead), frame.data(), frame.size());
  return fragment;
}

}  // namespace

Bytes write_video_fragment(const MediaSample& sample) {
  const std::vector<std::span<const uint8_t>> nal_units = h264::split_annex_b(sample.data);
  if (nal_units.empty() || sample.decode_time < 0us) return {};
  size_t data_size = 0;
  for (const auto& nal_unit : nal_units) data_size += sizeof(Word) + nal_unit.size();
  Bytes fragment = allocate_fragment(sample, video_timescale, data_size);
  uint8_t* output = fragment.get_writable_data() + sizeof(FragmentHead);
  for (const auto& nal_unit : nal_units) {
    boost::endian::store_big_u32(output, nal_unit.size());
    output = std::copy_n(nal_unit.data(), nal_unit.size(), output + sizeof(Word));
  }
  return fragment;
}

Bytes get_sample_data(const Bytes& fragment) {
  return fragment.slice(sizeof(FragmentHead),
                        fragment.size() - std::min(sizeof(FragmentHead), fragment.size()));
}

std::optional<TrackHeader> make_video_header(std::span<const uint8_t> keyframe) {
  const CmafMuxer& muxer = load_cmaf_muxer();
  try {
    const Bytes header = Bytes::copy_from(muxer.write_header({.configuration = keyframe}));
    return TrackHeader{.source = Source::video, .codec = get_video_codec_name(header), .header = header};
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

std::optional<TrackHeader> make_audio_header(const AacFormat& format) {
  const CmafMuxer& muxer = load_cmaf_muxer();
  const std::array configuration = encode_audio_configuration(format);
  const TrackFormat track{configuration, format.get_sample_rate(), format.get_channel_count()};
  try {
    return TrackHeader{.source = Source::audio,
                       .codec = get_audio_codec_name(format),
                       .header = Bytes::copy_from(muxer.write_header(track)),
                       .silence = write_audio_fragment(format, get_silent_frame(format), 0us),
                       .sample_rate = static_cast<uint32_t>(track.sample_rate)};
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

const TrackHeader& get_black_video_header() {
  static const TrackHeader header = make_video_header(get_black_frame(0)).value();
  return header;
}

std::optional<TrackHeader> convert_to_fragments(BundleVideo& video) {
  if (video.frames.empty()) return std::nullopt;
  const Unit& first = video.frames.front().unit;
  const Unit& last = video.frames.back().unit;
  const bool is_withheld = last.has_flag(unit_flags::withheld);
  std::optional<TrackHeader> header;
  if (is_withheld) {
    header = get_black_video_header();
  } else if (first.has_flag(unit_flags::keyframe)) {
    header = make_video_header(first.payload);
  }
  const Duration start = to_media_time(last.timestamp);
  const MediaSpan decode_span{start - reorder_delay, start - reorder_delay + last.get_duration()};
  const Duration first_shown_time = video.frames.size() > 1 ? start : Duration::min();
  int64_t later_frame_count = std::ssize(video.frames);
  for (OutputUnit& frame : video.frames) {
    MediaSample sample = make_video_sample(frame.unit, --later_frame_count, decode_span, first_shown_time);
    if (is_withheld && later_frame_count == 0)
      sample = {get_black_frame(last.sequence), sample.decode_time, start, sample.duration};
    frame.unit.payload = write_video_fragment(sample);
  }
  return header;
}

std::optional<AacFormat> convert_to_fragments(BundleAudio& audio) {
  // One header precedes a bundle, so the packets before a change of format are dropped.
  std::optional<AacFormat> format;
  for (auto packet = audio.packets.rbegin(); packet != audio.packets.rend(); ++packet) {
    const Bytes frame = std::exchange(packet->unit.payload, {});
    const std::optional<AdtsHeader> header = parse_adts_header(frame);
    if (!header || frame.size() <= header->header_size || format.value_or(header->format) != header->format)
      continue;
    format = header->format;
    packet->unit.payload = write_audio_fragment(*format, std::span(frame).subspan(header->header_size),
                                                to_media_time(packet->unit.timestamp));
  }
  for (OutputUnit& caption : audio.captions) {
    if (!has_caption_text(caption.unit)) caption.unit.payload = {};
  }
  return format;
}

}  // namespace tracksplit

#include <fmt/format.h>

#include "aac/adts.h"
#include "hls/packager.h"

namespace tracksplit {
namespace {

/// AAC-LC frames without spectral data, valid at any sample rate.
constexpr uint8_t mono_silence[] = {0x00, 0xc8, 0x00, 0x80, 0x23, 0x80};
constexpr uint8_t stereo_silence[] = {0x21, 0x00, 0x49, 0x90, 0x02, 0x19, 0x00, 0x23, 0x80};

class AudioPackager final : public Packager {
 public:
  explicit AudioPackager(const CmafMuxer& muxer) : muxer_(muxer) {}

  PackagedPart package_part(const PartInput& input) override {
    PackagedPart part;
    std::vector<MediaSample> samples;
    // A segment has one format. Packets of another become silence until the next segment.
    if (input.starts_segment)
      format_ = input.span.start - last_packet_time_ < max_memory ? last_format_ : AacFormat{};
    for (const Bundle& bundle : input.bundles) {
      for (const OutputUnit& packet : bundle.audio.packets) {
        const Bytes& payload = packet.unit.payload;
        const std::optional<AdtsHeader> header = parse_adts_header(payload);
        if (!header || payload.size() <= header->header_size) continue;
        last_format_ = header->format;
        last_packet_time_ = to_media_time(packet.unit.timestamp);
        if (input.starts_segment && samples.empty()) format_ = header->format;
        if (header->format != format_) continue;
        part.flags |= packet.unit.flags;
        samples.push_back({std::span(payload).subspan(header->header_size), last_packet_time_,
                           last_packet_time_, format_.get_duration(1)});
      }
    }
    if (samples.empty()) samples = make_silence(input.span);

    const std::array configuration{
        static_cast<uint8_t>(format_.object_type << 3 | format_.sample_rate_index >> 1),
        static_cast<uint8_t>(format_.sample_rate_index << 7 | format_.channel_configuration << 3)};
    const TrackFormat format{configuration, format_.get_sample_rate(), format_.get_channel_count()};
    if (input.starts_segment) {
      part.header = Bytes::copy_from(muxer_.write_header(format));
      part.codec = fmt::format("mp4a.40.{}", format_.object_type);
    }
    if (!samples.empty())
      part.data = Bytes::copy_from(muxer_.write_fragment(format, samples, input.get_sequence_number()));
    return part;
  }

 private:
  /// The frames lie on a grid from time zero, so that consecutive parts join exactly.
  std::vector<MediaSample> make_silence(MediaSpan span) const {
    if (format_.channel_configuration != 1 && format_.channel_configuration != 2) return {};
    const auto data =
        format_.channel_configuration == 1 ? std::span<const uint8_t>(mono_silence) : stereo_silence;
    const Duration duration = format_.get_duration(1);
    // A jump of the timeline inside the part is left as a gap.
    span.end = std::min(span.end, span.start + max_unit_duration);
    std::vector<MediaSample> samples;
    for (Duration time = (span.start + duration - 1us) / duration * duration; time < span.end;
         time += duration) {
      samples.push_back({data, time, time, duration});
    }
    return samples;
  }

  const CmafMuxer& muxer_;
  AacFormat format_;
  AacFormat last_format_;
  Duration last_packet_time_{};
};

}  // namespace

std::unique_ptr<Packager> make_audio_packager(const CmafMuxer& muxer) {
  return std::make_unique<AudioPackager>(muxer);
}

}  // namespace tracksplit

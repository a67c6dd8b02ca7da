#include <fmt/format.h>

#include "hls/packager.h"

namespace tracksplit {
namespace {

constexpr int64_t samples_per_frame = 1024;
constexpr std::array sample_rates{96'000, 88'200, 64'000, 48'000, 44'100, 32'000, 24'000,
                                  22'050, 16'000, 12'000, 11'025, 8'000,  7'350};
/// AAC-LC frames without spectral data, valid at any sample rate.
constexpr uint8_t mono_silence[] = {0x00, 0xc8, 0x00, 0x80, 0x23, 0x80};
constexpr uint8_t stereo_silence[] = {0x21, 0x00, 0x49, 0x90, 0x02, 0x19, 0x00, 0x23, 0x80};

/// The default is AAC-LC, 48 kHz, stereo.
struct AacFormat {
  uint8_t object_type = 2;
  uint8_t rate_index = 3;
  uint8_t channel_configuration = 2;

  bool operator==(const AacFormat&) const = default;
};

struct AdtsFrame {
  AacFormat format;
  std::span<const uint8_t> data;
};

std::optional<AdtsFrame> parse_adts_frame(std::span<const uint8_t> bytes) {
  if (bytes.size() < 7 || bytes[0] != 0xff || (bytes[1] & 0xf6) != 0xf0) return std::nullopt;
  const size_t header_size = (bytes[1] & 1) != 0 ? 7 : 9;
  const AacFormat format{.object_type = static_cast<uint8_t>((bytes[2] >> 6) + 1),
                         .rate_index = static_cast<uint8_t>(bytes[2] >> 2 & 15),
                         .channel_configuration = static_cast<uint8_t>((bytes[2] & 1) << 2 | bytes[3] >> 6)};
  if (bytes.size() <= header_size || format.rate_index >= sample_rates.size()) return std::nullopt;
  return AdtsFrame{format, bytes.subspan(header_size)};
}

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
        const std::optional<AdtsFrame> frame = parse_adts_frame(packet.unit.payload);
        if (!frame) continue;
        last_format_ = frame->format;
        last_packet_time_ = to_media_time(packet.unit.timestamp);
        if (input.starts_segment && samples.empty()) format_ = frame->format;
        if (frame->format != format_) continue;
        part.flags |= packet.unit.flags;
        samples.push_back({frame->data, last_packet_time_, last_packet_time_, get_frame_duration()});
      }
    }
    if (samples.empty()) samples = make_silence(input.span);

    const std::array configuration{
        static_cast<uint8_t>(format_.object_type << 3 | format_.rate_index >> 1),
        static_cast<uint8_t>(format_.rate_index << 7 | format_.channel_configuration << 3)};
    const TrackFormat format{configuration, sample_rates[format_.rate_index], format_.channel_configuration};
    if (input.starts_segment) {
      part.header = Bytes::copy_from(muxer_.write_header(format));
      part.codec = fmt::format("mp4a.40.{}", format_.object_type);
    }
    if (!samples.empty())
      part.data = Bytes::copy_from(muxer_.write_fragment(format, samples, input.get_sequence_number()));
    return part;
  }

 private:
  Duration get_frame_duration() const {
    return Duration(1s) * samples_per_frame / sample_rates[format_.rate_index];
  }

  /// The frames lie on a grid from time zero, so that consecutive parts join exactly.
  std::vector<MediaSample> make_silence(MediaSpan span) const {
    if (format_.channel_configuration != 1 && format_.channel_configuration != 2) return {};
    const auto data =
        format_.channel_configuration == 1 ? std::span<const uint8_t>(mono_silence) : stereo_silence;
    const Duration duration = get_frame_duration();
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

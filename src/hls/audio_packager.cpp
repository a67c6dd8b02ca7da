#include <fmt/format.h>

#include <algorithm>

#include "aac/adts.h"
#include "hls/packager.h"

namespace tracksplit {
namespace {

/// AAC-LC frames without spectral data, valid at any sample rate.
constexpr uint8_t mono_silence[] = {0x00, 0xc8, 0x00, 0x80, 0x23, 0x80};
constexpr uint8_t stereo_silence[] = {0x21, 0x00, 0x49, 0x90, 0x02, 0x19, 0x00, 0x23, 0x80};
/// Bounds the skew that the grid adds at sample rates below 32 kHz, whose frames are long.
constexpr Duration max_grid_shift = 20ms;
/// A later bundle may bring packets that start this long before the end of a part.
constexpr Duration max_packet_lead = max_skew + max_grid_shift;
/// A packet's slot depends on earlier packets only within such a period, which bounds the packager's memory.
constexpr Duration hysteresis_period = 2s;

/// Chromium plays audio by its sample count, so every missing or surplus sample would shift it against the
/// video for good. The track therefore has exactly one frame in each slot of a grid from time zero: a packet
/// takes the nearest slot, and silence takes the others.
class AudioPackager final : public Packager {
 public:
  explicit AudioPackager(const CmafMuxer& muxer) : muxer_(muxer) {}

  PackagedPart package_part(const PartInput& input) override {
    PackagedPart part;
    if (input.starts_segment) format_ = select_format(input);
    samples_.clear();
    next_slot_ = format_.get_frame_count(input.span.start - max_packet_lead);
    if (last_packet_ && last_packet_->format == format_)
      next_slot_ = std::max(next_slot_, last_packet_->slot + 1);
    for (const Bundle& bundle : input.bundles) {
      for (const OutputUnit& packet : bundle.audio.packets) {
        part.flags |= packet.unit.flags;
        add_packet(packet.unit, input.span.end);
      }
    }
    add_silence(format_.get_frame_count(input.span.end - max_packet_lead));

    const std::array configuration{
        static_cast<uint8_t>(format_.object_type << 3 | format_.sample_rate_index >> 1),
        static_cast<uint8_t>(format_.sample_rate_index << 7 | format_.channel_configuration << 3)};
    const TrackFormat format{configuration, format_.get_sample_rate(), format_.get_channel_count()};
    if (input.starts_segment) {
      part.header = Bytes::copy_from(muxer_.write_header(format));
      part.codec = fmt::format("mp4a.40.{}", format_.object_type);
    }
    if (!samples_.empty()) {
      part.data = Bytes::copy_from(muxer_.write_fragment(format, samples_, input.get_sequence_number()));
    }
    return part;
  }

 private:
  struct Packet {
    AacFormat format;
    Duration time;
    int64_t slot = 0;
  };

  /// A segment has one format. Packets of another become silence until the next segment.
  AacFormat select_format(const PartInput& input) const {
    for (const Bundle& bundle : input.bundles) {
      for (const OutputUnit& packet : bundle.audio.packets) {
        if (const auto header = parse_adts_header(packet.unit.payload)) return header->format;
      }
    }
    return last_packet_ && input.span.start - last_packet_->time < max_memory ? last_packet_->format
                                                                              : AacFormat{};
  }

  int64_t select_slot(const AacFormat& format, Duration time) const {
    const Duration frame_duration = format.get_duration(1);
    // Timestamps that jitter around the middle of two slots must not drop every other packet.
    if (last_packet_ && last_packet_->format == format &&
        last_packet_->time / hysteresis_period == time / hysteresis_period &&
        abs(time - format.get_duration(last_packet_->slot + 1)) < frame_duration * 3 / 4) {
      return last_packet_->slot + 1;
    }
    return format.get_frame_count(time + frame_duration / 2);
  }

  void add_packet(const Unit& unit, Duration part_end) {
    const std::optional<AdtsHeader> header = parse_adts_header(unit.payload);
    const Duration time = to_media_time(unit.timestamp);
    if (!header || unit.payload.size() <= header->header_size || time > part_end + max_packet_lead) return;
    const int64_t slot = select_slot(header->format, time);
    last_packet_ = {header->format, time, slot};
    if (header->format != format_ || slot < next_slot_) return;
    add_silence(slot);
    add_sample(std::span(unit.payload).subspan(header->header_size),
               std::clamp(format_.get_duration(slot), time - max_grid_shift, time + max_grid_shift));
    next_slot_ = slot + 1;
  }

  void add_silence(int64_t end_slot) {
    if (format_.channel_configuration != 1 && format_.channel_configuration != 2) return;
    const auto data =
        format_.channel_configuration == 1 ? std::span<const uint8_t>(mono_silence) : stereo_silence;
    for (; next_slot_ < end_slot; ++next_slot_) add_sample(data, format_.get_duration(next_slot_));
  }

  void add_sample(std::span<const uint8_t> data, Duration time) {
    samples_.push_back({data, time, time, format_.get_duration(1)});
  }

  const CmafMuxer& muxer_;
  AacFormat format_;
  std::optional<Packet> last_packet_;
  /// These two belong to the current part.
  std::vector<MediaSample> samples_;
  int64_t next_slot_ = 0;
};

}  // namespace

std::unique_ptr<Packager> make_audio_packager(const CmafMuxer& muxer) {
  return std::make_unique<AudioPackager>(muxer);
}

}  // namespace tracksplit

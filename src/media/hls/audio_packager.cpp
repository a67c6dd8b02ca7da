#include <algorithm>

#include "media/cmaf/samples.h"
#include "media/hls/packager.h"

namespace tracksplit {
namespace {

/// A packet moves by at most 3/4 of a grid step, so this keeps it well within max_skew.
constexpr Duration max_grid_step = 47ms;
static_assert(max_grid_step * 3 / 4 < max_skew);
/// A later bundle may bring packets that start this long before the end of a part.
constexpr Duration max_packet_lead = max_skew + 20ms;
/// A packet's position depends on earlier packets only within such a period, which bounds the packager's
/// memory.
constexpr Duration hysteresis_period = 2s;
/// The first segment is about this long, so the wait for a first packet hardly delays the first playlist.
constexpr Duration max_preview_duration = 2s;

/// The positions that frames of one format can take, in steps from time zero. A step is one frame, or below
/// 22.05 kHz a half or a quarter of one.
class AudioGrid {
 public:
  explicit AudioGrid(AacFormat format = {}) : format_(format) {
    while (format_.get_duration(1) > max_grid_step * steps_per_frame_) steps_per_frame_ *= 2;
  }

  int64_t get_steps_per_frame() const { return steps_per_frame_; }
  Duration get_time(int64_t position) const { return format_.get_duration(position) / steps_per_frame_; }
  int64_t find_nearest_position(Duration time) const {
    return format_.get_frame_count((time + get_time(1) / 2) * steps_per_frame_);
  }

 private:
  AacFormat format_;
  int64_t steps_per_frame_ = 1;
};

/// Chromium plays audio by its sample count, so every missing or surplus sample would shift it against the
/// video for good. The track therefore has exactly one frame that starts in each slot, a frame's duration
/// counted from time zero: a packet takes the nearest grid position, and silence takes the other slots. Where
/// frames are longer than a grid step, a pause can change their position within the slot, and that part is
/// marked.
class AudioPackager final : public Packager {
 public:
  explicit AudioPackager(const CmafMuxer& muxer) : muxer_(muxer) {}

  std::unique_ptr<Packager> clone() const override { return std::make_unique<AudioPackager>(*this); }

  /// The silence before late audio has its format, because a change loses the rest of the segment.
  bool preview_bundle(const Bundle& bundle) override {
    const std::optional<MediaSpan> span = get_media_span(bundle);
    if (!span) return true;
    if (!preview_end_) preview_end_ = span->start + max_preview_duration;
    if (span->start >= preview_end_) return true;
    const std::optional<Packet> packet = find_first_packet({&bundle, 1});
    if (packet) initial_format_ = packet->format;
    return packet.has_value();
  }

  PackagedPart package_part(const PartInput& input) override {
    PackagedPart part;
    if (!first_time_)
      first_time_ = !input.bundles.empty() && input.bundles[0].index == 0 ? -max_memory : input.span.start;
    if (input.starts_segment) start_segment(input, part);
    samples_.clear();
    next_slot_ = format_.get_frame_count(input.span.start - max_packet_lead);
    if (last_packet_ && last_packet_->format == format_)
      next_slot_ = std::max(next_slot_, last_packet_->position / grid_.get_steps_per_frame() + 1);
    for (const Bundle& bundle : input.bundles) {
      for (const OutputUnit& packet : bundle.audio.packets) {
        part.flags |= packet.unit.flags;
        add_packet(packet.unit, input.span.end);
      }
    }
    add_silence(format_.get_frame_count(input.span.end - max_packet_lead));
    for (const MediaSample& sample : samples_) {
      const Duration expected_time =
          std::exchange(sample_end_, sample.decode_time + sample.duration).value_or(sample.decode_time);
      part.has_audio_shift |= abs(sample.decode_time - expected_time) > 1ms;
    }

    const std::array configuration = encode_audio_configuration(format_);
    const TrackFormat format{configuration, format_.get_sample_rate(), format_.get_channel_count()};
    if (input.starts_segment) {
      part.header = Bytes::copy_from(muxer_.write_header(format));
      part.codec = get_audio_codec_name(format_);
      part.channel_count = format.channel_count;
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
    int64_t position = 0;
  };

  /// A segment has one format. Packets of another become silence until the next segment.
  void start_segment(const PartInput& input, PackagedPart& part) {
    if (last_packet_ && input.span.start - last_packet_->time >= max_memory) last_packet_.reset();
    std::optional<Packet> packet = find_first_packet(input.bundles);
    const bool continues_audio = last_packet_ && (!packet || packet->format == last_packet_->format);
    if (continues_audio) packet = last_packet_;
    format_ = packet ? packet->format : input.span.start < preview_end_ ? initial_format_ : AacFormat{};
    grid_ = AudioGrid(format_);
    phase_ = packet ? packet->position % grid_.get_steps_per_frame() : 0;
    part.is_reproducible = !continues_audio || grid_.get_steps_per_frame() == 1 ||
                           packet->time - packet->time % hysteresis_period > *first_time_ + max_skew;
  }

  std::optional<Packet> find_first_packet(std::span<const Bundle> bundles) const {
    for (const Bundle& bundle : bundles) {
      for (const OutputUnit& packet : bundle.audio.packets) {
        if (const auto header = parse_adts_header(packet.unit.payload))
          return locate_packet(header->format, to_media_time(packet.unit.timestamp));
      }
    }
    return std::nullopt;
  }

  Packet locate_packet(const AacFormat& format, Duration time) const {
    const AudioGrid grid(format);
    // Timestamps that jitter around the middle of two positions must not drop every other packet.
    if (last_packet_ && last_packet_->format == format &&
        last_packet_->time / hysteresis_period == time / hysteresis_period) {
      const int64_t position = last_packet_->position + grid.get_steps_per_frame();
      if (abs(time - grid.get_time(position)) < grid.get_time(1) * 3 / 4) return {format, time, position};
    }
    return {format, time, grid.find_nearest_position(time)};
  }

  void add_packet(const Unit& unit, Duration part_end) {
    const std::optional<AdtsHeader> header = parse_adts_header(unit.payload);
    const Duration time = to_media_time(unit.timestamp);
    if (!header || unit.payload.size() <= header->header_size || time > part_end + max_packet_lead) return;
    last_packet_ = locate_packet(header->format, time);
    if (header->format != format_) return;
    const int64_t slot = last_packet_->position / grid_.get_steps_per_frame();
    add_silence(slot);
    phase_ = last_packet_->position % grid_.get_steps_per_frame();
    if (slot < next_slot_) return;
    next_slot_ = slot;
    add_sample(std::span(unit.payload).subspan(header->header_size));
  }

  void add_silence(int64_t end_slot) {
    const std::span<const uint8_t> data = get_silent_frame(format_);
    if (data.empty()) return;
    while (next_slot_ < end_slot) add_sample(data);
  }

  void add_sample(std::span<const uint8_t> data) {
    const Duration time = grid_.get_time(next_slot_++ * grid_.get_steps_per_frame() + phase_);
    samples_.push_back({data, time, time, format_.get_duration(1)});
  }

  const CmafMuxer& muxer_;
  std::optional<Duration> preview_end_;
  AacFormat initial_format_;
  AacFormat format_;
  AudioGrid grid_;
  /// The position of frames within their slots.
  int64_t phase_ = 0;
  std::optional<Packet> last_packet_;
  /// Packets before this time are unknown.
  std::optional<Duration> first_time_;
  std::optional<Duration> sample_end_;
  /// These two belong to the current part.
  std::vector<MediaSample> samples_;
  int64_t next_slot_ = 0;
};

}  // namespace

std::unique_ptr<Packager> make_audio_packager(const CmafMuxer& muxer) {
  return std::make_unique<AudioPackager>(muxer);
}

}  // namespace tracksplit

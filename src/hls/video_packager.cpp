#include <fmt/format.h>

#include "hls/packager.h"

namespace tracksplit {
namespace {

/// Two black IDR frames of 320x180, which alternate because consecutive ones must differ in idr_pic_id:
/// ffmpeg -f lavfi -i color=black:s=320x180:r=30 -frames 2 -g 1 -qp 40 -bsf filter_units=remove_types=6
/// x.h264
constexpr uint8_t even_black_frame[] = {
    0x00, 0x00, 0x00, 0x01, 0x67, 0x64, 0x10, 0x0d, 0xac, 0xb8, 0x28, 0x33, 0xf3, 0xe0, 0x22,
    0x00, 0x00, 0x03, 0x00, 0x02, 0x00, 0x00, 0x03, 0x00, 0x78, 0x08, 0x00, 0x00, 0x00, 0x01,
    0x68, 0xee, 0x03, 0x92, 0xc8, 0xb0, 0x00, 0x00, 0x01, 0x65, 0x88, 0x84, 0x3f, 0xf0, 0xf9,
    0xf8, 0x14, 0x0a, 0x48, 0xc0, 0x06, 0x00, 0x00, 0x03, 0x00, 0x00, 0x03, 0x00, 0xcd, 0x80,
    0x3f, 0x45, 0x2b, 0x5d, 0xfb, 0x00, 0x00, 0x03, 0x00, 0x00, 0x03, 0x00, 0x00, 0x08, 0xd9};
constexpr uint8_t odd_black_frame[] = {
    0x00, 0x00, 0x00, 0x01, 0x67, 0x64, 0x10, 0x0d, 0xac, 0xb8, 0x28, 0x33, 0xf3, 0xe0, 0x22, 0x00,
    0x00, 0x03, 0x00, 0x02, 0x00, 0x00, 0x03, 0x00, 0x78, 0x08, 0x00, 0x00, 0x00, 0x01, 0x68, 0xee,
    0x03, 0x92, 0xc8, 0xb0, 0x00, 0x00, 0x01, 0x65, 0x88, 0x82, 0x0f, 0xff, 0xf0, 0xf9, 0xf8, 0x14,
    0x0a, 0x48, 0xc0, 0x06, 0x00, 0x00, 0x03, 0x00, 0x00, 0x03, 0x00, 0xcd, 0x80, 0x3f, 0x45, 0x2b,
    0x5d, 0xfb, 0x00, 0x00, 0x03, 0x00, 0x00, 0x03, 0x00, 0x00, 0x08, 0xd8};

/// Decode times precede timestamps by this much, because a raw B-frame is presented before its timestamp.
constexpr Duration reorder_delay = 150ms;
/// Shorter outages hold the last picture, because a black frame also costs the frames up to the next
/// keyframe.
constexpr Duration min_black_outage = 500ms;
constexpr Duration max_bridged_outage = 2 * min_black_outage;
/// MP4 fragments cannot hide frames, so decode-only ones are played this much faster than real time.
constexpr int hidden_frame_speedup = 500;
/// At least one tick of the 90 kHz timescale.
constexpr Duration hidden_frame_duration = 12us;

std::string get_codec_name(const Bytes& header) {
  // The box type is followed by a version byte, the profile, its constraints and the level.
  const size_t offset = header.as_text().find("avcC");
  if (offset == std::string_view::npos || offset + 8 > header.size()) {
    throw std::runtime_error("the keyframe has no sequence parameter set");
  }
  const uint8_t* box = header.data() + offset;
  return fmt::format("avc3.{:02x}{:02x}{:02x}", box[5], box[6], box[7]);
}

class VideoPackager final : public Packager {
 public:
  explicit VideoPackager(const CmafMuxer& muxer) : muxer_(muxer) {}

  PackagedPart package_part(const PartInput& input) override {
    PackagedPart part;
    samples_.clear();
    const auto describe_start = [&] {
      part.is_reproducible = state_ != State::unknown;
      if (!input.starts_segment) return;
      part.header = Bytes::copy_from(muxer_.write_header({.configuration = keyframe_}));
      part.codec = get_codec_name(part.header);
    };
    if (input.bundles.empty()) {
      fill_gap(input.span);
      describe_start();
    }
    for (const Bundle& bundle : input.bundles) {
      add_bundle(bundle);
      if (!bundle.video.frames.empty()) part.flags |= bundle.video.frames.back().unit.flags;
      if (&bundle == &input.bundles.front()) describe_start();
    }
    part.is_independent = !samples_.empty() && samples_.front().is_keyframe;
    if (samples_.empty()) return part;
    part.data = Bytes::copy_from(
        muxer_.write_fragment({.configuration = even_black_frame}, samples_, input.get_sequence_number()));
    return part;
  }

 private:
  enum class State : uint8_t { unknown, decodable, awaiting_keyframe };

  void add_bundle(const Bundle& bundle) {
    const std::optional<MediaSpan> span = get_media_span(bundle);
    if (!span) return;
    const std::vector<OutputUnit>& frames = bundle.video.frames;
    if (bundle.index == 0) state_ = State::awaiting_keyframe;
    // Also if the gap got no black frame, because that depends on where parts began.
    detect_outage(span->start);
    if (!frames.empty() || !video_end_) video_end_ = span->end;
    if (!frames.empty() && frames.back().unit.has_flag(unit_flags::withheld)) {
      state_ = State::awaiting_keyframe;
    } else if (is_random_access_point(bundle)) {
      state_ = State::decodable;
      keyframe_ = frames.front().unit.payload;
      first_shown_time_ = frames.size() > 1 ? span->start : Duration::min();
    }
    state_ == State::awaiting_keyframe ? add_black_frame(bundle.index, *span) : add_frames(frames, *span);
  }

  void detect_outage(Duration time) {
    if (time - video_end_.value_or(time) >= min_black_outage) state_ = State::awaiting_keyframe;
  }

  void fill_gap(MediaSpan span) {
    detect_outage(span.end);
    if (state_ != State::awaiting_keyframe) return;
    const Duration middle = span.start + (span.end - span.start) / 2;
    add_black_frame(0, {span.start, middle});
    add_black_frame(1, {middle, span.end});
  }

  /// A frame after a short outage is decoded where the previous one ended. Otherwise a browser would find a
  /// hole in its buffer, and stall or skip the audio too.
  MediaSpan advance_decode_time(MediaSpan span) {
    const Duration previous_end = std::exchange(sample_end_, span.end).value_or(span.start);
    const bool is_bridged = span.start - previous_end <= max_bridged_outage;
    return {(is_bridged ? std::min(previous_end, span.start) : span.start) - reorder_delay,
            span.end - reorder_delay};
  }

  void add_black_frame(uint64_t index, MediaSpan span) {
    keyframe_ = Bytes::copy_from(even_black_frame);
    const MediaSpan decode_span = advance_decode_time(span);
    samples_.push_back({.data = index % 2 == 0 ? std::span<const uint8_t>(even_black_frame) : odd_black_frame,
                        .decode_time = decode_span.start,
                        .presentation_time = span.start,
                        .duration = decode_span.end - decode_span.start});
  }

  void add_frames(const std::vector<OutputUnit>& frames, MediaSpan span) {
    if (frames.empty()) return;
    const MediaSpan decode_span = advance_decode_time(span);
    int64_t later_frame_count = std::ssize(frames);
    for (const OutputUnit& frame : frames) {
      --later_frame_count;
      const Unit& unit = frame.unit;
      if (unit.payload.empty()) continue;
      Duration presentation_time = to_media_time(unit.timestamp) + Duration(unit.presentation_offset_us);
      if (presentation_time < first_shown_time_) {
        presentation_time =
            first_shown_time_ - (first_shown_time_ - presentation_time) / hidden_frame_speedup;
      }
      samples_.push_back(
          {.data = unit.payload,
           .decode_time = decode_span.start - later_frame_count * hidden_frame_duration,
           .presentation_time = presentation_time,
           .duration = later_frame_count == 0 ? decode_span.end - decode_span.start : hidden_frame_duration,
           .is_keyframe = unit.has_flag(unit_flags::keyframe)});
    }
  }

  const CmafMuxer& muxer_;
  State state_ = State::unknown;
  /// The source of the parameter sets.
  Bytes keyframe_ = Bytes::copy_from(even_black_frame);
  /// Of the last frame of the input, and of the last sample, which may be black.
  std::optional<Duration> video_end_;
  std::optional<Duration> sample_end_;
  /// The start of the current fallback span. Earlier frames have been shown already, in processed form.
  Duration first_shown_time_ = Duration::min();
  std::vector<MediaSample> samples_;
};

}  // namespace

std::unique_ptr<Packager> make_video_packager(const CmafMuxer& muxer) {
  return std::make_unique<VideoPackager>(muxer);
}

}  // namespace tracksplit

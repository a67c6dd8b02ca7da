#include <algorithm>

#include "base/core/held_picture.h"
#include "media/cmaf/event_message.h"
#include "media/cmaf/picture_history.h"
#include "media/cmaf/samples.h"
#include "media/hls/black_frame_source.h"
#include "media/hls/packager.h"

namespace tracksplit {
namespace {

/// A player's buffer covers a shorter pause between frames. In a longer one it needs samples to go on.
constexpr Duration min_filled_pause = 500ms;
constexpr Duration max_bridged_pause = 2 * min_filled_pause;
/// Until then, a new viewer can wait for the next keyframe.
constexpr Duration min_replayed_pause = 4s;
/// Bounds how long a frame's presentation time can affect later frames.
constexpr Duration max_presentation_lead = 1s;

// The first held picture comes within two intervals of the last frame.
static_assert(2 * held_picture_interval < max_picture_hold);

bool has_new_frame(const Bundle& bundle) {
  return !bundle.video.frames.empty() && !is_held_picture(bundle.video);
}

class VideoPackager final : public Packager {
 public:
  explicit VideoPackager(const CmafMuxer& muxer) : muxer_(muxer) {}

  std::unique_ptr<Packager> clone() const override { return std::make_unique<VideoPackager>(*this); }

  /// Players size their window or their transcode by the first picture, so the black frames before late video
  /// have its size.
  bool preview_bundle(const Bundle& bundle) override {
    const std::optional<MediaSpan> span = get_media_span(bundle);
    if (!span) return true;
    if (!preview_end_) preview_end_ = span->start + max_memory;
    if (span->start >= preview_end_) return true;
    if (!has_new_frame(bundle) || bundle.video.frames.back().unit.has_flag(unit_flags::withheld))
      return false;
    black_frames_.follow_keyframe(bundle.video.frames.front().unit.payload);
    return true;
  }

  PackagedPart package_part(const PartInput& input) override {
    PackagedPart part;
    samples_.clear();
    // Only a packager that has just started has many parts without a sample, and those are not listed.
    if (state_ == State::unknown) events_.clear();
    black_payloads_.clear();
    if (input.bundles.empty()) describe_start(input, part);
    for (const Bundle& bundle : input.bundles) {
      add_bundle(bundle);
      if (has_new_frame(bundle)) part.flags |= bundle.video.frames.back().unit.flags;
      if (&bundle == &input.bundles.front()) describe_start(input, part);
    }
    if (state_ == State::decodable && input.span.end - video_end_ >= min_filled_pause) {
      hold_picture(input);
      part.flags |= unit_flags::repeated;
    }
    if (state_ == State::awaiting_keyframe && input.bundles.empty()) {
      const Duration middle = input.span.start + (input.span.end - input.span.start) / 2;
      add_black_frame(0, {input.span.start, middle});
      add_black_frame(1, {middle, input.span.end});
    }
    is_sample_end_known_ =
        state_ != State::unknown || (!input.bundles.empty() && has_new_frame(input.bundles.back()) &&
                                     input.span.end - video_end_ < min_filled_pause);
    part.is_independent = !samples_.empty() && samples_.front().is_keyframe;
    add_events(input);
    if (samples_.empty()) return part;
    part.data = Bytes::copy_from(
        std::exchange(events_, "") +
        muxer_.write_fragment({.configuration = get_black_frame(0)}, samples_, input.get_sequence_number()));
    return part;
  }

 private:
  enum class State : uint8_t { unknown, decodable, awaiting_keyframe };

  void describe_start(const PartInput& input, PackagedPart& part) {
    part.is_reproducible = state_ != State::unknown && is_sample_end_known_ && black_frames_.is_size_known();
    if (!input.starts_segment) return;
    const Bytes keyframe = state_ == State::decodable ? keyframe_.payload : black_frames_.get_frame(0);
    part.header = Bytes::copy_from(muxer_.write_header({.configuration = keyframe}));
    part.codec = get_video_codec_name(part.header);
    if (const auto parameters = h264::parse_sequence_parameters(keyframe))
      part.picture_size = parameters->picture_size;
    part.frame_duration = keyframe_.get_duration();
  }

  void add_events(const PartInput& input) {
    for (const Cue& cue : input.timeline.current_cues)
      events_ += write_event_message(cue, CueOccurrence::repeated, input.span.start);
    for (const Bundle& bundle : input.bundles) {
      for (const Cue& cue : bundle.cues)
        events_ +=
            write_event_message(cue, CueOccurrence::first, get_media_span(bundle).value_or(input.span).start);
    }
  }

  void add_bundle(const Bundle& bundle) {
    const std::optional<MediaSpan> span = get_media_span(bundle);
    if (!span) return;
    const std::vector<OutputUnit>& frames = bundle.video.frames;
    if (is_held_picture(bundle.video)) return restore_picture(frames, span->start);
    if (bundle.index == 0) {
      state_ = State::awaiting_keyframe;
      is_sample_end_known_ = true;
      black_frames_.start_channel();
    }
    if (!frames.empty()) video_end_ = span->end;
    audio_only_duration_ = frames.empty() ? audio_only_duration_ + (span->end - span->start) : 0us;
    const bool is_withheld = !frames.empty() && frames.back().unit.has_flag(unit_flags::withheld);
    frames.empty() || is_withheld ? black_frames_.extend_pause(span->end - span->start)
                                  : black_frames_.end_pause();
    if (audio_only_duration_ > max_picture_hold || is_withheld) {
      state_ = State::awaiting_keyframe;
    } else if (is_random_access_point(bundle)) {
      state_ = State::decodable;
      keyframe_ = frames.front().unit;
      black_frames_.follow_keyframe(keyframe_.payload);
      first_shown_time_ = frames.size() > 1 ? span->start : Duration::min();
      previous_group_end_ = latest_presentation_time_;
    }
    for (const OutputUnit& frame : frames) {
      if (frame.unit.has_flag(unit_flags::withheld) ||
          Duration(frame.unit.presentation_offset_us) > max_presentation_lead)
        continue;
      latest_presentation_time_ =
          std::max(latest_presentation_time_, to_media_time(get_presentation_time(frame.unit)));
    }
    state_ == State::awaiting_keyframe ? add_black_frame(bundle.index, *span) : add_frames(frames, *span);
  }

  /// Brings this packager to the same state whether or not it has seen the original frames.
  void restore_picture(const std::vector<OutputUnit>& frames, Duration time) {
    if (std::exchange(state_, State::decodable) == State::unknown) sample_end_ = time;
    audio_only_duration_ = 0us;
    keyframe_ = frames.front().unit;
    black_frames_.follow_keyframe(keyframe_.payload);
    video_end_ = to_media_time(frames.back().unit.timestamp) + frames.back().unit.get_duration();
    history_ = {};
    for (const OutputUnit& frame : frames) {
      if (!frame.unit.payload.empty()) history_.add_frame(frame.unit);
    }
  }

  /// Continues the last picture to the end of the part.
  void hold_picture(const PartInput& input) {
    MediaSpan span{*sample_end_, input.span.end};
    const Duration pause = span.start - video_end_;
    // A lone keyframe is replayed at once, but not twice in a row, which would need another idr_pic_id.
    const bool is_replay_due = history_.get_frames().size() == 1 ? pause > 0us : pause >= min_replayed_pause;
    if (input.starts_segment && samples_.empty() && is_replay_due && history_.can_replay())
      span.start = replay_history(span.start);
    span.end = std::max(span.end, span.start + hidden_frame_duration);
    const Bytes& frame = history_.get_repeat_frame();
    if (frame.empty()) {
      state_ = State::awaiting_keyframe;
      return;
    }
    add_sample(frame, span).is_keyframe = false;
  }

  /// Lets a new viewer start at a still picture. Returns the end of the frames, a few milliseconds after
  /// `start`.
  Duration replay_history(Duration start) {
    const std::deque<Unit>& frames = history_.get_frames();
    Duration end = start;
    for (const Unit& frame : frames) {
      const Duration duration = &frame == &frames.back() ? replay_margin : hidden_frame_duration;
      MediaSample& sample = add_sample(frame.payload, {end, end + duration});
      end += duration;
      sample.is_keyframe = &frame == &frames.front();
      sample.presentation_time =
          start + hidden_frame_duration * std::ranges::count_if(frames, [&](const Unit& other) {
                    return get_presentation_time(other) < get_presentation_time(frame);
                  });
    }
    return end;
  }

  /// A frame after a short pause is decoded where the previous one ended. Otherwise a browser would find a
  /// hole in its buffer, and stall or skip the audio too.
  MediaSpan advance_decode_time(MediaSpan span) {
    const Duration previous_end = std::exchange(sample_end_, span.end).value_or(span.start);
    const bool is_bridged = span.start - previous_end <= max_bridged_pause;
    return {(is_bridged ? std::min(previous_end, span.start) : span.start) - reorder_delay,
            span.end - reorder_delay};
  }

  MediaSample& add_sample(std::span<const uint8_t> data, MediaSpan span) {
    const MediaSpan decode_span = advance_decode_time(span);
    return samples_.emplace_back(MediaSample{.data = data,
                                             .decode_time = decode_span.start,
                                             .presentation_time = span.start,
                                             .duration = decode_span.end - decode_span.start});
  }

  void add_black_frame(uint64_t index, MediaSpan span) {
    add_sample(black_payloads_.emplace_back(black_frames_.get_frame(index)), span);
  }

  void add_frames(const std::vector<OutputUnit>& frames, MediaSpan span) {
    if (frames.empty()) return;
    const MediaSpan decode_span = advance_decode_time(span);
    int64_t later_frame_count = std::ssize(frames);
    for (const OutputUnit& frame : frames) {
      --later_frame_count;
      const Unit& unit = frame.unit;
      if (unit.payload.empty()) continue;
      history_.add_frame(unit);
      MediaSample& sample =
          samples_.emplace_back(make_video_sample(unit, later_frame_count, decode_span, first_shown_time_));
      // Raw video can end between a P-frame and the B-frames that it precedes. A player that sees
      // presentation times repeat or go back uses the decode times from then on, and loses sync.
      if (sample.presentation_time < previous_group_end_ + hidden_frame_duration)
        sample.presentation_time = previous_group_end_ += hidden_frame_duration;
    }
  }

  const CmafMuxer& muxer_;
  State state_ = State::unknown;
  std::optional<Duration> preview_end_;
  BlackFrameSource black_frames_;
  /// The source of the parameter sets.
  Unit keyframe_;
  PictureHistory history_;
  /// Of the last frame of the input, and of the last sample, which may be black or repeated.
  Duration video_end_{};
  std::optional<Duration> sample_end_;
  /// At the end of the last part, `sample_end_` did not depend on bundles before the first.
  bool is_sample_end_known_ = false;
  /// Of the bundles since the last frame.
  Duration audio_only_duration_{};
  /// The latest presentation time of all frames, and of those before the last keyframe.
  Duration latest_presentation_time_ = Duration::min();
  Duration previous_group_end_ = Duration::min();
  /// The start of the current fallback span. Earlier frames have been shown already, in processed form.
  Duration first_shown_time_ = Duration::min();
  /// The emsg boxes for the next part with samples.
  std::string events_;
  std::vector<MediaSample> samples_;
  /// Owns the data of the black ones among them.
  std::vector<Bytes> black_payloads_;
};

}  // namespace

std::unique_ptr<Packager> make_video_packager(const CmafMuxer& muxer) {
  return std::make_unique<VideoPackager>(muxer);
}

}  // namespace tracksplit

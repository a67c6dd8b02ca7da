#pragma once

#include <deque>

#include "media/gateway/converter_messages.h"

namespace tracksplit {

struct VideoFormat {
  PictureSize picture_size;
  Duration frame_interval{};

  bool operator==(const VideoFormat&) const = default;
};

/// Decides which video frames pass unchanged and which a converter encodes again. The cluster needs H.264
/// within the reserved size and rate, in short closed groups of pictures, without pauses. Conversion can
/// start at any frame, by a replay of its group, and ends at the first keyframe after a group that did not
/// need it.
class VideoRouter {
 public:
  struct Handlers {
    MediaFrameHandler pass_frame;
    /// Returns false if there is no capacity.
    std::function<bool()> start_converter;
    /// A request with `is_last` releases the converter.
    std::function<void(ConversionRequest)> convert;
    /// The converter has answered nearly all requests.
    std::function<bool()> has_converter_caught_up;
  };

  explicit VideoRouter(Handlers handlers) : handlers_(std::move(handlers)) {}

  /// Throws MediaError for another codec than H.264 if no converter can start.
  void add_frame(MediaFrame frame);
  /// The stream has reached `time`. If video has paused, its last picture is repeated.
  void advance_time(Duration time);
  /// If the frames that have passed before the first limit exceed it, their group is emitted again,
  /// converted.
  void set_limit(const VideoFormat& limit);
  /// Starts to decode the current group, so that request_keyframe takes no time before that ends.
  void prepare_keyframe();
  /// The receiver has not got the earlier frames.
  void request_keyframe() { needs_keyframe_ = true; }
  /// Ends the conversion, if any. Video continues at the next recovery point.
  void reset_decoder();
  /// For codecs whose size only the converter knows.
  void set_picture_size(PictureSize size) {
    if (codec_ != Codec::h264) picture_size_ = size;
  }

  /// What the encoder sends, with the nearest usual frame rate. 720p at 30 frames/s until that is known.
  VideoFormat get_source_format() const;
  /// The limit, raised to the source's format where that exceeds it. Requires a limit.
  VideoFormat get_required_limit() const;
  /// What would explain it if no picture came out.
  const char* explain_missing_picture() const;

 private:
  enum class State : uint8_t {
    awaiting_recovery_point,
    passing,
    /// Frames pass while the converter decodes the group so far.
    warming_up,
    converting,
  };
  /// The source's frames since its last keyframe.
  struct Group {
    size_t frame_count = 0;
    size_t size = 0;
    /// The video has paused or gone back in time.
    bool is_irregular = false;
    /// The frames that have passed and that no converter has got.
    std::vector<MediaFrame> history;
  };

  void measure_frame(const MediaFrame& frame);
  void start_group();
  /// Moves to the state that `frame` needs.
  void choose_state(const MediaFrame& frame);
  bool start_converter(State state = State::warming_up);
  void send_request(ConversionRequest request);
  /// The source's timestamps have had a pause, or it has sent only one frame.
  bool is_sparse() const { return has_paused_ || decode_times_.size() == 1; }
  /// Waiting for a converter to decode the group so far would stall the audio too. A pause then stays a gap
  /// until it has caught up.
  bool is_replay_long() const;
  bool is_in_long_replay() const;
  bool is_too_large() const;
  bool is_too_fast() const;
  bool must_drop_frames() const;
  bool is_group_too_long() const;

  Handlers handlers_;
  State state_ = State::awaiting_recovery_point;
  Codec codec_ = Codec::h264;
  std::optional<VideoFormat> limit_;
  std::optional<PictureSize> picture_size_;
  /// Of the latest frames.
  std::deque<Duration> decode_times_;
  /// Since the frame rate has exceeded the limit.
  size_t fast_frame_count_ = 0;
  Group group_;
  /// The latest presentation time that has passed, and the latest up to which a picture was repeated.
  std::optional<Duration> passed_time_;
  std::optional<Duration> repeat_end_time_;
  /// By this time, late video has passed the repetitions.
  Duration catch_up_time_ = Duration::min();
  /// Of the latest converter.
  bool has_long_replay_ = false;
  bool needs_keyframe_ = false;
  /// Since a loss, until the next recovery point.
  bool lacks_references_ = false;
  bool has_paused_ = false;
  bool lacks_capacity_ = false;
};

}  // namespace tracksplit

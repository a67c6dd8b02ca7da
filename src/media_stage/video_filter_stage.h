#pragma once

#include <deque>
#include <future>
#include <optional>

#include "media_stage/h264_encoder.h"
#include "media_stage/stage_main.h"

namespace tracksplit {

/// Decodes, filters and encodes video. The result of a unit is the picture whose presentation time is the
/// unit's timestamp, so a source with B-frames makes it look ahead. The output has no B-frames, and has an
/// IDR frame with parameter sets at its start, at each source keyframe, and about every 2 s.
class VideoFilterStage : public MediaStage {
 public:
  void process(const Unit& unit) override;
  void finish() override;

 protected:
  VideoFilterStage(StageStart& start, ResultWriter write_result);

  /// Receives the YUV420P picture of each decode-only unit, before any call of filter_picture.
  virtual void observe_picture(const AVFrame& picture, SourceTime timestamp) = 0;
  /// Modifies a YUV420P picture in place. Timestamps increase.
  virtual void filter_picture(AVFrame& picture, SourceTime timestamp) = 0;

 private:
  struct PendingUnit {
    SourceTime timestamp;
    Duration duration{};
    bool is_keyframe = false;
  };

  /// Answers every pending unit, and prepares the decoder for a keyframe.
  void drain_decoder();
  void handle_decoded_picture(FfmpegPointer<AVFrame> picture);
  /// Writes `source`, filtered, as the result of the oldest pending unit.
  void write_picture(const AVFrame& source);
  void wait_for_encoder();

  const ResultWriter write_result_;
  const FfmpegPointer<AVCodecContext> decoder_;
  H264Encoder encoder_;
  std::deque<PendingUnit> pending_units_;
  /// Of the units since the decoder was last drained.
  SourceTime max_presentation_time_ = SourceTime::min();
  /// Repeated for a unit whose own picture is damaged or missing.
  FfmpegPointer<AVFrame> last_picture_;
  /// Empty until the first result.
  std::optional<SourceTime> last_keyframe_time_;
  /// One picture is encoded while the next is decoded and filtered.
  std::future<void> encoding_;
};

}  // namespace tracksplit

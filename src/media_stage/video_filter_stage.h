#pragma once

#include <deque>
#include <future>

#include "media_stage/ffmpeg.h"
#include "media_stage/stage_main.h"

namespace tracksplit {

/// Decodes, filters and encodes video. The result of a unit is the picture whose presentation time is the
/// unit's timestamp, so a source with B-frames makes it look ahead. The output has no B-frames, and has an
/// IDR frame with parameter sets at its start and at each source keyframe.
class VideoFilterStage : public MediaStage {
 public:
  void process(const Unit& unit) override;
  void finish() override;

 protected:
  VideoFilterStage(StageStart& start, ResultWriter write_result);

  /// Modifies a YUV420P picture in place. Timestamps increase.
  virtual void filter_picture(AVFrame& picture, SourceTime timestamp) = 0;

 private:
  struct PendingUnit {
    SourceTime timestamp;
    Duration duration{};
    bool is_keyframe = false;
  };

  void handle_decoded_picture(FfmpegPointer<AVFrame> picture);
  /// Writes `source`, filtered, as the result of the oldest pending unit.
  void write_picture(const AVFrame& source);
  void encode_picture(AVFrame& picture, const PendingUnit& unit);
  void wait_for_encoder();
  void open_h264_encoder(const AVFrame& source, AVColorRange color_range, Duration frame_duration);

  const ResultWriter write_result_;
  const std::string preset_;
  const int max_kbps_;
  const int encoder_thread_count_;
  const FfmpegPointer<AVCodecContext> decoder_;
  FfmpegPointer<AVCodecContext> encoder_;
  std::deque<PendingUnit> pending_units_;
  /// Repeated for a unit whose own picture is damaged or missing.
  FfmpegPointer<AVFrame> last_picture_;
  /// One picture is encoded while the next is decoded and filtered.
  std::future<void> encoding_;
};

}  // namespace tracksplit

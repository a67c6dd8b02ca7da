#pragma once

#include <future>
#include <optional>

#include "media/stages/frame_shedder.h"
#include "media/stages/h264_decoder.h"
#include "media/stages/picture_converter.h"
#include "media/stages/picture_history.h"
#include "media/stages/rendition_encoder.h"
#include "media/stages/stage_main.h"

namespace tracksplit {

/// Decodes, filters and encodes video. The result of a unit is the picture whose presentation time is the
/// unit's timestamp, so a source with B-frames makes it look ahead. The output has no B-frames, and has an
/// IDR frame with parameter sets at its start, at each source keyframe, and about every 2 s.
class VideoFilterStage : public MediaStage {
 public:
  void process_unit(const Unit& unit) override;
  Duration handle_empty_input() override;
  void handle_idle() override { answer_pending_units(); }
  void finish_stream() override;

 protected:
  /// The filter's state depends on the pictures of the last `history_duration`. A few of the decode-only
  /// pictures in that time are filtered before the first result, and then discarded.
  VideoFilterStage(StageStart& start, ResultWriter write_result, Duration history_duration);

  /// Modifies a YUV420P picture in place. Timestamps increase.
  virtual void filter_picture(AVFrame& picture, SourceTime timestamp) = 0;
  /// Called once for each live unit, before its picture is filtered. If it returns false, the unit shows the
  /// previous result, or a slate, and is marked as repeated.
  virtual bool accept_picture(const Presentation& /*presentation*/) { return true; }

 private:
  void answer_pending_units();
  void answer_ready_units();
  FfmpegPointer<AVFrame> render_picture(const Presentation& presentation, bool is_accepted);
  void write_picture(const Presentation& presentation);
  void wait_for_encoder();

  const ResultWriter write_result_;
  PictureHistory history_;
  FrameShedder shedder_;
  H264Decoder decoder_;
  PresentationQueue queue_;
  PictureConverter converter_;
  RenditionEncoder encoder_;
  FfmpegPointer<AVFrame> last_result_;
  /// Empty until the first result.
  std::optional<SourceTime> last_keyframe_time_;
  /// One picture is encoded while the next is decoded and filtered.
  std::future<void> encoding_;
};

}  // namespace tracksplit

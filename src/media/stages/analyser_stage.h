#pragma once

#include <deque>
#include <optional>

#include "media/stages/h264_decoder.h"
#include "media/stages/picture_converter.h"
#include "media/stages/picture_history.h"
#include "media/stages/stage_main.h"

namespace tracksplit {

/// One lane of an analyser. It decodes every unit, and answers each live unit with the annotation of the
/// picture that is presented at the unit's timestamp, in the orientation in which the renderer draws.
class AnalyserStage : public MediaStage {
 public:
  void add_annotation(std::string_view text) override { input_annotation_ = text; }
  void process_unit(const Unit& unit) override;
  void handle_idle() override { answer_pending_units(); }
  void finish_stream() override { answer_pending_units(); }

 protected:
  /// The analysis depends on the pictures of the last `history_duration`. A few of the decode-only pictures
  /// in that time are analysed before the first result, and their annotations discarded.
  AnalyserStage(StageStart& start, ResultWriter write_result, Duration history_duration = 0us);

  /// Returns the annotation of a YUV420P picture, or nothing if the analysis is missing. `input_annotation`
  /// is that of the input stage, and has no regions without one.
  virtual std::optional<std::string> analyse_picture(const AVFrame& picture, SourceTime timestamp,
                                                     nlohmann::json input_annotation) = 0;

 private:
  void answer_pending_units();
  void answer_ready_units();
  void answer_live_unit(const Presentation& presentation);

  const ResultWriter write_result_;
  const bool is_analyser_;
  PictureHistory history_;
  H264Decoder decoder_;
  PresentationQueue queue_;
  PictureConverter converter_;
  /// Of the next live unit.
  std::string input_annotation_;
  /// Of the live units in `queue_`.
  std::deque<std::string> pending_annotations_;
};

}  // namespace tracksplit

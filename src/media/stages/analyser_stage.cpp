#include "media/stages/analyser_stage.h"

#include "media/stages/annotation.h"

namespace tracksplit {

AnalyserStage::AnalyserStage(StageStart& start, ResultWriter write_result, Duration history_duration)
    : write_result_(std::move(write_result)),
      is_analyser_(start.is_analyser),
      history_(history_duration, start.may_lack_history),
      converter_(start.parameters.take_integer("max_pixel_count", 0, 0, std::numeric_limits<int>::max())) {}

void AnalyserStage::process_unit(const Unit& unit) {
  // This check is not in the constructor, because a processor checks the parameters without a lane.
  if (!is_analyser_) throw std::invalid_argument("an analyser must be the input of another video stage");
  // No picture is reordered across a keyframe.
  if (unit.has_flag(unit_flags::keyframe)) answer_pending_units();
  if (!unit.has_flag(unit_flags::decode_only)) pending_annotations_.push_back(input_annotation_);
  queue_.add_unit(unit, decoder_.decode_picture(unit));
  answer_ready_units();
}

void AnalyserStage::answer_pending_units() {
  queue_.expire_pending_units();
  answer_ready_units();
}

void AnalyserStage::answer_ready_units() {
  while (const auto presentation = queue_.take_presentation(decoder_.get_reorder_depth())) {
    if (presentation->unit.has_flag(unit_flags::decode_only)) {
      history_.add_picture(*presentation);
    } else {
      answer_live_unit(*presentation);
    }
  }
}

void AnalyserStage::answer_live_unit(const Presentation& presentation) {
  nlohmann::json input = parse_annotation(pending_annotations_.front());
  pending_annotations_.pop_front();
  if (history_.is_incomplete(presentation.unit.timestamp)) {
    history_.add_picture(presentation);
    return write_result_({}, unit_flags::repeated);
  }
  for (const PictureHistory::Sample& sample : history_.take_samples())
    analyse_picture(*converter_.convert_picture(*sample.picture), sample.timestamp, parse_annotation(""));
  std::optional<std::string> annotation;
  if (!presentation.is_repeated && !presentation.unit.has_flag(unit_flags::fallback) && !input.is_null()) {
    annotation = analyse_picture(*converter_.convert_picture(*presentation.picture),
                                 presentation.unit.timestamp, std::move(input));
  }
  if (!annotation) return write_result_({}, unit_flags::repeated);
  write_result_(Bytes::copy_from(std::string_view(*annotation)), 0);
}

}  // namespace tracksplit

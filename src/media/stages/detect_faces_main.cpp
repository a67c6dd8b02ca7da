// tracksplit-stage-detect_faces: the detector of face_blur as an analyser. It adds to its input's regions.

#include "media/stages/analyser_stage.h"
#include "media/stages/annotation.h"
#include "media/stages/face_tracker.h"

namespace tracksplit {
namespace {

class FaceDetectionStage final : public AnalyserStage {
 public:
  FaceDetectionStage(StageStart& start, ResultWriter write_result)
      : AnalyserStage(start, std::move(write_result), FaceTracker::hold_time), tracker_(start.parameters) {}

 private:
  std::optional<std::string> analyse_picture(const AVFrame& picture, SourceTime timestamp,
                                             nlohmann::json annotation) override {
    for (const cv::RotatedRect& ellipse : tracker_.locate_faces(picture, timestamp))
      annotation["regions"].push_back(format_region(ellipse, cv::Size(picture.width, picture.height)));
    std::string text = annotation.dump();
    if (text.size() > max_annotation_size) return std::nullopt;
    return text;
  }

  FaceTracker tracker_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::video, make_media_stage<FaceDetectionStage>);
}

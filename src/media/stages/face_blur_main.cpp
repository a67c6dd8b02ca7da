// tracksplit-stage-face_blur: blurs faces and draws an optional overlay.

#include "media/stages/blur.h"
#include "media/stages/face_tracker.h"
#include "media/stages/overlay.h"
#include "media/stages/video_filter_stage.h"

namespace tracksplit {
namespace {

class FaceBlurStage final : public VideoFilterStage {
 public:
  FaceBlurStage(StageStart& start, ResultWriter write_result)
      : VideoFilterStage(start, std::move(write_result), FaceTracker::hold_time),
        tracker_(start.parameters),
        overlay_(start.parameters) {}

 private:
  void filter_picture(AVFrame& picture, SourceTime timestamp) override {
    for (const cv::RotatedRect& region : tracker_.locate_faces(picture, timestamp))
      blur_ellipse(picture, region);
    overlay_.draw_overlay(picture);
  }

  FaceTracker tracker_;
  Overlay overlay_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::video, make_media_stage<FaceBlurStage>);
}

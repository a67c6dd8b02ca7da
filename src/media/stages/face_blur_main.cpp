// tracksplit-stage-face_blur: blurs faces and draws an optional overlay.

#include "media/stages/blur.h"
#include "media/stages/blur_policy.h"
#include "media/stages/face_tracker.h"
#include "media/stages/overlay.h"
#include "media/stages/video_filter_stage.h"

namespace tracksplit {
namespace {

class FaceBlurStage final : public VideoFilterStage {
 public:
  FaceBlurStage(StageStart& start, ResultWriter write_result, BlurPolicy policy)
      : VideoFilterStage(start, std::move(write_result), policy.is_off() ? 0us : FaceTracker::hold_time),
        policy_(policy),
        tracker_(start.parameters),
        overlay_(start.parameters) {}

 private:
  void filter_picture(AVFrame& picture, SourceTime timestamp) override {
    if (!policy_.is_off()) {
      for (const cv::RotatedRect& region : tracker_.locate_faces(picture, timestamp)) {
        if (policy_.should_blur(region.center, {picture.width, picture.height}))
          blur_ellipse(picture, region);
      }
    }
    overlay_.draw_overlay(picture, timestamp);
  }

  const BlurPolicy policy_;
  FaceTracker tracker_;
  Overlay overlay_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::video, [](StageStart& start, ResultWriter write_result) {
    return std::make_unique<FaceBlurStage>(start, std::move(write_result), BlurPolicy(start.parameters));
  });
}

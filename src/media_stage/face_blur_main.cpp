// tracksplit-stage-face_blur: blurs faces and draws an optional overlay.

#include "media_stage/face_blur.h"
#include "media_stage/overlay.h"
#include "media_stage/video_filter_stage.h"

namespace tracksplit {
namespace {

class FaceBlurStage final : public VideoFilterStage {
 public:
  FaceBlurStage(StageStart& start, ResultWriter write_result)
      : VideoFilterStage(start, std::move(write_result)),
        face_blur_(start.parameters),
        overlay_(start.parameters) {}

 private:
  void observe_picture(const AVFrame& picture, SourceTime timestamp) override {
    face_blur_.observe_picture(picture, timestamp);
  }

  void filter_picture(AVFrame& picture, SourceTime timestamp) override {
    face_blur_.blur_faces(picture, timestamp);
    overlay_.draw_overlay(picture);
  }

  FaceBlur face_blur_;
  Overlay overlay_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::video, make_media_stage<FaceBlurStage>);
}

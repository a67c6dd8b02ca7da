// tracksplit-stage-render: blurs the regions that an analyser has found, and draws an optional overlay.
// Without an analyser as its input, it only draws the overlay.

#include "media/stages/annotation.h"
#include "media/stages/blur.h"
#include "media/stages/blur_policy.h"
#include "media/stages/overlay.h"
#include "media/stages/video_filter_stage.h"

namespace tracksplit {
namespace {

class RenderStage final : public VideoFilterStage {
 public:
  RenderStage(StageStart& start, ResultWriter write_result)
      : VideoFilterStage(start, std::move(write_result), 0us),
        has_annotations_(start.has_annotations),
        policy_(start.parameters),
        overlay_(start.parameters) {
    // The node's cores are shared out by reservation.
    cv::setNumThreads(0);
  }

  void add_annotation(std::string_view text) override { pending_annotations_.emplace_back(text); }

 private:
  bool accept_picture(const Presentation& presentation) override {
    if (!has_annotations_) return true;
    const nlohmann::json annotation = parse_annotation(pending_annotations_.front());
    pending_annotations_.pop_front();
    // The regions are those of the unit's own picture, so they do not apply to a repeated one.
    if (annotation.is_null() || presentation.unit.has_flag(unit_flags::withheld) || presentation.is_repeated)
      return false;
    regions_ = get_regions(annotation);
    return true;
  }

  void filter_picture(AVFrame& picture, SourceTime timestamp) override {
    for (const Region& region : regions_) {
      const cv::Rect2f box = region.get_pixel_box(cv::Size(picture.width, picture.height));
      const cv::Point2f center = (box.tl() + box.br()) / 2;
      if (!policy_.should_blur(center, {picture.width, picture.height})) continue;
      if (region.ellipse_angle) {
        blur_ellipse(picture, {center, box.size(), *region.ellipse_angle});
      } else {
        blur_rectangle(picture, box);
      }
    }
    overlay_.draw_overlay(picture, timestamp);
  }

  const bool has_annotations_;
  const BlurPolicy policy_;
  Overlay overlay_;
  /// Of the unanswered live units.
  std::deque<std::string> pending_annotations_;
  /// Of the picture that was accepted last.
  std::vector<Region> regions_;
};

}  // namespace
}  // namespace tracksplit

int main() {
  using namespace tracksplit;
  return run_stage_program(Source::video, make_media_stage<RenderStage>);
}

#include "roles/coordinator/admission/video_cost.h"

#include "roles/coordinator/admission/lanes.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {
namespace {

double count_megapixels(PictureSize size) { return static_cast<double>(size.get_pixel_count()) / 1e6; }

}  // namespace

VideoCostModel get_cost_model(const PipelineStage& stage) {
  return {stage.name, stage.cpu_per_megapixel, stage.decode_cpu_per_megapixel,
          stage.max_megapixels_per_second, stage.thread_count};
}

StageConfig scale_to_picture(StageConfig stage, const VideoCostModel& model, const ChannelRequest& request,
                             PictureSize previous_size) {
  const PictureSize size = request.get_picture_size();
  const SourceRate& rate = request.rates.video;
  const double megapixels = count_megapixels(size);
  const double frame_rate = rate.is_present() ? 1.0s / rate.unit_interval : 0;
  require_condition(
      model.max_megapixels_per_second == 0 || megapixels * frame_rate <= model.max_megapixels_per_second,
      "picture_size={} at frame_rate={:.0f} is {:.0f} megapixels per second, above "
      "max_megapixels_per_second={} of stage \"{}\": lower the resolution or the frame rate",
      size.format(), frame_rate, megapixels * frame_rate, model.max_megapixels_per_second, model.name);
  const auto compute_increase = [&](Duration per_megapixel) {
    return duration_cast<Duration>(per_megapixel * megapixels) -
           duration_cast<Duration>(per_megapixel * count_megapixels(previous_size));
  };
  stage.cpu_per_unit += compute_increase(model.cpu_per_megapixel);
  stage.decode_cpu_per_unit += compute_increase(model.decode_cpu_per_megapixel);
  return stage;
}

uint8_t compute_min_lane_count(const StageConfig& stage, const VideoCostModel& model,
                               const SourceRate& rate) {
  // A new lane starts with a backlog from its program's start-up and its replay, and only its own threads
  // can reduce that. At this load, each second of backlog takes three seconds to clear.
  constexpr uint64_t max_microcores_per_thread = 750'000;
  const uint64_t max_cost = model.thread_count * max_microcores_per_thread;
  uint8_t count = stage.min_lane_count;
  while (max_cost != 0 && count <= max_lane_count && compute_cost_microcores(stage, rate, count) > max_cost)
    ++count;
  return count;
}

}  // namespace tracksplit

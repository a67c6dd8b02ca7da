#pragma once

// The processor time that a video stage needs for a picture size and a frame rate.

#include "roles/coordinator/pipelines/pipeline.h"

namespace tracksplit {

VideoCostModel get_cost_model(const PipelineStage& stage);

/// Returns `stage`, whose costs include pictures of `previous_size`, with its costs for the pictures of
/// `request`. Throws std::invalid_argument for video that it cannot process in real time.
StageConfig scale_to_picture(StageConfig stage, const VideoCostModel& model, const ChannelRequest& request,
                             PictureSize previous_size = {});

/// Returns the fewest lanes with which the analyser `stage` keeps up; above max_lane_count if none do.
uint8_t compute_min_lane_count(const StageConfig& stage, const VideoCostModel& model, const SourceRate& rate);

}  // namespace tracksplit

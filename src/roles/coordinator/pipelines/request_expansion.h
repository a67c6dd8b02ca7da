#pragma once

#include "roles/coordinator/pipelines/pipeline.h"

namespace tracksplit {

/// Throws std::invalid_argument.
void validate_channel_name(std::string_view name);
/// Throws std::invalid_argument if a rate, the playout delay or the picture size is out of range.
void validate_reservation(const ChannelRequest& request);

/// Builds the tracks and outputs of a channel from valid `pipelines`, with one lane for each analyser. Throws
/// std::invalid_argument that names the field of `request` that is invalid or exceeds its limit.
ChannelConfig expand_request(const ChannelRequest& request, const std::vector<PipelineConfig>& pipelines,
                             Duration retention);

/// Returns the lowest such limit among the stages of the request's pipeline; zero without one, or without
/// that pipeline.
uint32_t find_max_megapixels_per_second(const ChannelRequest& request,
                                        const std::vector<PipelineConfig>& pipelines);

}  // namespace tracksplit

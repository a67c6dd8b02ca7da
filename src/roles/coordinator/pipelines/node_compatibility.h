#pragma once

#include <map>

#include "protocol/stored/directory_entries.h"
#include "roles/coordinator/pipelines/pipeline.h"

namespace tracksplit {

/// The result of expand_request, with only those captions and waits for them that all `nodes` support.
ChannelConfig expand_request_for_nodes(const ChannelRequest& request, std::vector<PipelineConfig> pipelines,
                                       Duration retention, const std::map<NodeId, NodeEntry>& nodes);

}  // namespace tracksplit

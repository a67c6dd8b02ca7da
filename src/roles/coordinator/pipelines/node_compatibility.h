#pragma once

#include <map>

#include "protocol/stored/directory_entries.h"
#include "roles/coordinator/pipelines/pipeline.h"

namespace tracksplit {

/// True if `node` is an earlier merger than all of `nodes`, whose leaders may have logged records that it
/// cannot apply.
bool may_lack_log_support(const NodeEntry& node, const std::map<NodeId, NodeEntry>& nodes);

/// The result of expand_request, with only those captions and waits for them that all `nodes` support.
ChannelConfig expand_request_for_nodes(const ChannelRequest& request, std::vector<PipelineConfig> pipelines,
                                       Duration retention, const std::map<NodeId, NodeEntry>& nodes);

}  // namespace tracksplit

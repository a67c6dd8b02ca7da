#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/net/event_loop.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit::bench {

/// Returns the status of each node, in order, or null for one that does not answer. It blocks for up to 2 s.
std::vector<nlohmann::json> query_addresses(const EventLoopOptions& loop_options,
                                            const std::vector<std::string>& addresses,
                                            const StatusRequest& request = {});

}  // namespace tracksplit::bench

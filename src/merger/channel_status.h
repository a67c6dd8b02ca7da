#pragma once

#include <nlohmann/json_fwd.hpp>

#include "merger/hosted_channel.h"

namespace tracksplit {

/// Describes a channel for operators. `now` is the observed time.
nlohmann::json describe_channel(const HostedChannel& channel, const Directory& directory, Instant now);

/// How far the slowest track of a led channel is behind its source, in source time.
Duration compute_watermark_lag(const ChannelLeader& leader);

}  // namespace tracksplit

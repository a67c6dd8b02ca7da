#pragma once

#include <nlohmann/json_fwd.hpp>

#include "roles/merger/hosted_channel.h"

namespace tracksplit {

/// Describes a channel for operators. `now` is the observed time.
nlohmann::json describe_channel(const HostedChannel& channel, const Directory& directory, Instant now);

size_t count_fallback_tracks(const ChannelLeader& leader);

/// How far the slowest track of a led channel is behind its source, in source time.
Duration compute_watermark_lag(const ChannelLeader& leader);

}  // namespace tracksplit

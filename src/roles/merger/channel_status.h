#pragma once

#include <nlohmann/json_fwd.hpp>

#include "roles/merger/hosted_channel.h"

namespace tracksplit {

struct StatusDocument;

/// Describes a channel for operators.
nlohmann::json describe_channel(const HostedChannel& channel, const Directory& directory,
                                const Runtime& runtime);

/// Adds a counter for each hop, and the detail "late_frames" with the counts by hop and node.
void add_late_frames(StatusDocument& status, const LateFrameTotals& totals, const Directory& directory);

size_t count_fallback_tracks(const ChannelLeader& leader);

/// How far the slowest track of a led channel is behind its source, in source time.
Duration compute_watermark_lag(const ChannelLeader& leader);

}  // namespace tracksplit

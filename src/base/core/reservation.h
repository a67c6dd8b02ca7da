#pragma once

// A channel's reservation: its rates, its picture size and the costs that follow from them. It is the only
// part of a ChannelConfig that changes while the channel lives, and it only rises.

#include "base/core/channel_config.h"

namespace tracksplit {

/// Returns why no channel can have `rates`, or nothing if they are within the limits.
std::optional<std::string> describe_invalid_rates(const PerSource<SourceRate>& rates);

/// Returns `reserved` with the higher rates and the larger picture of the two. It gains no source.
ChannelRequest combine_reservations(ChannelRequest reserved, const ChannelRequest& request);

/// Raises the reservation of `config` to that of `other`, for the tracks that both have. References into
/// `config` stay valid.
void adopt_reservation(ChannelConfig& config, const ChannelConfig& other);

}  // namespace tracksplit

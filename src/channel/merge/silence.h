#pragma once

#include "base/core/channel_config.h"

namespace tracksplit {

/// Replaces the payload of an audio unit by one that has its sample rate and channels, and no content.
void replace_with_silence(Unit& packet, MediaFormat format);

}  // namespace tracksplit

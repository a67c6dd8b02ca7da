#pragma once

// The gateway accepts only AAC-LC in mono or stereo, with 1024 samples per frame. These functions throw
// MediaError for anything else.

#include "aac/adts.h"
#include "media_ingest/media_frame.h"

namespace tracksplit {

AacFormat parse_audio_specific_config(ByteSpan config);
/// Returns nothing if `input` is shorter than a header.
std::optional<AdtsHeader> parse_supported_adts_header(ByteSpan input);

}  // namespace tracksplit

#pragma once

// One fragment per unit, as docs/integrating/browser-protocol.md specifies. Each result depends on the
// arguments alone.

#include "media/cmaf/samples.h"
#include "protocol/client/browser_messages.h"

namespace tracksplit {

/// `sample` is H.264 in Annex B. The result is empty if it has no NAL unit or a negative decode time.
Bytes write_video_fragment(const MediaSample& sample);

/// Returns the data of a fragment's only sample.
Bytes get_sample_data(const Bytes& fragment);

/// These return nothing if the muxer refuses the format.
std::optional<TrackHeader> make_video_header(std::span<const uint8_t> keyframe);
std::optional<TrackHeader> make_audio_header(const AacFormat& format);
const TrackHeader& get_black_video_header();

/// Replaces each payload with its fragment. Returns the header if the frames start with a keyframe.
std::optional<TrackHeader> convert_to_fragments(BundleVideo& video);
/// Replaces each packet's payload with its fragment, and empties captions that are not text. Returns the
/// format of the fragments, if there are any.
std::optional<AacFormat> convert_to_fragments(BundleAudio& audio);

}  // namespace tracksplit

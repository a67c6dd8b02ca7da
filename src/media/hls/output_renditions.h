#pragma once

// Which renditions a channel's outputs become, for live streams and recordings alike.

#include "media/hls/playlist.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {

/// The best is first.
inline constexpr std::array<std::string_view, max_rendition_count> video_names{"video", "video-1", "video-2"};

/// Returns the captions that the output supplies, if any, and then its audio.
std::vector<NamedRendition> make_output_renditions(const FeedDescription& description, size_t output_index,
                                                   BundleIndex first_index);
/// Returns `bundle` with each of its video renditions, best first. The lowest is repeated up to `min_count`.
std::vector<Bundle> split_video(const Bundle& bundle, size_t min_count);

}  // namespace tracksplit

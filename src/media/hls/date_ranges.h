#pragma once

// The dates in a media playlist. Each function but the first returns whole EXT-X-DATERANGE lines.

#include "media/hls/rendition.h"

namespace tracksplit {

/// Returns the time of day of a media time in `segment`. Logs of formats 1 to 4 count media time from 1970.
std::string format_date(const Rendition::Segment& segment, Duration media_time);
/// Marks the degraded media in a `part` of `segment`.
std::string write_mark_ranges(const std::string& rendition_name, const Rendition::Segment& segment,
                              const Rendition::Part& part);
/// Lists the cues of `segment`.
std::string write_cue_ranges(const Rendition::Segment& segment);
/// Lists the earlier cues that are still current, for a playlist that starts with `segment`.
std::string write_current_cue_ranges(const Rendition::Segment& segment);

}  // namespace tracksplit

#pragma once

#include "base/core/cue.h"

namespace tracksplit {

enum class CueOccurrence : uint8_t {
  first,
  /// At the start of a later segment, for a viewer that starts there.
  repeated,
};

/// Returns an emsg box of version 1 with the cue as an ID3 tag (https://aomediacodec.github.io/id3-emsg). It
/// is empty for SCTE-35, and for the repetition of an encoder's own tag, which nothing would mark as such.
std::string write_event_message(const Cue& cue, CueOccurrence occurrence, Duration media_time);

}  // namespace tracksplit

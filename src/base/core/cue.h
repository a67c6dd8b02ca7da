#pragma once

// Timed metadata; see docs/integrating/timed-metadata.md.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace tracksplit {

enum class CueKind : uint8_t {
  /// A JSON object from the admin API or a publisher.
  json = 0,
  /// The argument of RTMP's onCuePoint, as a JSON object.
  cue_point = 1,
  /// A whole ID3v2 tag.
  id3 = 2,
  /// A splice_info_section.
  scte35 = 3,
};

inline constexpr size_t max_cue_size = 2048;
/// A channel's log recognizes the ids of this many cues that it has output.
inline constexpr size_t max_recent_cue_count = 256;
/// The limits on cues that are scheduled ahead of the input.
inline constexpr Duration max_cue_lead = 300s;
inline constexpr size_t max_scheduled_cue_count = 32;

/// It travels with the first bundle whose time is at least `timestamp`.
struct Cue {
  /// Identifies the cue within its broadcast.
  uint64_t id = 0;
  SourceTime timestamp;
  CueKind kind = CueKind::json;
  std::string data;

  bool operator==(const Cue&) const = default;
};

/// What a viewer that starts at some bundle needs to know of the earlier ones.
struct TimelineState {
  /// The latest cue of each kind, ordered by timestamp.
  std::vector<Cue> current_cues;
  /// Added to a timestamp, it gives the Unix time at which an ingest received that unit.
  std::optional<Duration> unix_offset;

  void add_cue(const Cue& cue) {
    if (const auto previous = std::ranges::find(current_cues, cue.kind, &Cue::kind);
        previous != current_cues.end()) {
      if (previous->timestamp > cue.timestamp) return;
      current_cues.erase(previous);
    }
    current_cues.insert(std::ranges::upper_bound(current_cues, cue.timestamp, {}, &Cue::timestamp), cue);
  }
  bool operator==(const TimelineState&) const = default;
};

}  // namespace tracksplit

#include "client/cue_ring.h"

namespace tracksplit {
namespace {

/// Exceeds the longest playout delay plus the time that a takeover replays.
constexpr Duration cue_retention = 45s;

}  // namespace

const Cue* CueRing::find_cue(uint64_t id) const {
  const auto found = std::ranges::find(cues_, id, &Cue::id);
  return found == cues_.end() ? nullptr : &*found;
}

bool CueRing::add_cue(const Cue& cue, std::optional<SourceTime> input_time) {
  if (find_cue(cue.id) != nullptr) return false;
  cues_.insert(std::ranges::upper_bound(cues_, cue.timestamp, {}, &Cue::timestamp), cue);
  const auto is_expired = [&](const Cue& other) { return other.timestamp + cue_retention < input_time; };
  for (auto oldest = cues_.begin(); oldest != cues_.end();) {
    const bool is_full = cues_.size() > max_recent_cue_count;
    if (!is_full && !is_expired(*oldest)) break;
    const bool is_superseded = std::any_of(oldest + 1, cues_.end(), [&](const Cue& later) {
      return later.kind == oldest->kind && (is_full || is_expired(later));
    });
    oldest = is_superseded ? cues_.erase(oldest) : oldest + 1;
  }
  return true;
}

}  // namespace tracksplit

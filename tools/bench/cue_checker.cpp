#include "bench/cue_checker.h"

namespace tracksplit::bench {
namespace {

std::string describe_cue(const Cue& cue) {
  return fmt::format("cue id={:x} timestamp_us={}", cue.id, cue.timestamp.time_since_epoch().count());
}

}  // namespace

size_t CueChecker::add_viewer() {
  viewers_.emplace_back();
  return viewers_.size() - 1;
}

void CueChecker::record_confirmation(const Cue& cue) {
  const Cue& first = confirmed_cues_.try_emplace(cue.id, cue).first->second;
  if (first != cue && !is_lost(first))
    report_(Violation::duplicate_cue, describe_cue(first) + " is confirmed again as " + describe_cue(cue));
}

void CueChecker::record_bundle(size_t viewer_index, const Bundle& bundle) {
  ViewerRecord& viewer = viewers_.at(viewer_index);
  const bool has_frame = !bundle.video.frames.empty();
  const std::vector<OutputUnit>& units = has_frame ? bundle.video.frames : bundle.audio.packets;
  if (bundle.timeline && !viewer.first_frame_time) viewer.start_state = *bundle.timeline;
  for (const Cue& cue : bundle.cues) {
    if (!viewer.first_frame_time) viewer.start_state.add_cue(cue);
    if (!viewer.cues.emplace(cue.id, cue).second)
      report_(Violation::duplicate_cue,
              fmt::format("viewer={} got {} twice", viewer_index, describe_cue(cue)));
    const bool is_early = !units.empty() && cue.timestamp > units.back().unit.timestamp;
    if (is_early || cue.timestamp <= viewer.last_frame_time) {
      report_(Violation::mistimed_cue,
              fmt::format("viewer={} got {} {} its frame, in bundle={}", viewer_index, describe_cue(cue),
                          is_early ? "before" : "after", bundle.index));
    }
  }
  if (!has_frame) return;
  viewer.last_frame_time = units.back().unit.timestamp;
  if (!viewer.first_frame_time) viewer.first_frame_time = viewer.last_frame_time;
}

bool CueChecker::is_lost(const Cue& cue) const {
  return std::ranges::any_of(losses_, [&](const LostRange& range) {
    return range.first_timestamp <= cue.timestamp + max_skew && cue.timestamp <= range.end_timestamp;
  });
}

size_t CueChecker::check_completeness() const {
  size_t compared_count = 0;
  for (size_t index = 0; index < viewers_.size(); ++index) {
    const ViewerRecord& viewer = viewers_[index];
    const Cue* unknown_current = nullptr;
    for (const auto& [id, cue] : confirmed_cues_) {
      if (cue.timestamp > viewer.last_frame_time || is_lost(cue)) continue;
      if (cue.timestamp <= viewer.first_frame_time) {
        const auto current = std::ranges::find(viewer.start_state.current_cues, cue.kind, &Cue::kind);
        if (current == viewer.start_state.current_cues.end() || current->timestamp < cue.timestamp)
          unknown_current = &cue;
        continue;
      }
      ++compared_count;
      const auto received = viewer.cues.find(id);
      if (received == viewer.cues.end() || received->second.data != cue.data ||
          received->second.kind != cue.kind) {
        report_(Violation::missing_cue, fmt::format("viewer={} lacks {}", index, describe_cue(cue)));
      } else if (received->second.timestamp != cue.timestamp) {
        report_(Violation::mistimed_cue, fmt::format("viewer={} got {} as {}", index, describe_cue(cue),
                                                     describe_cue(received->second)));
      }
    }
    if (unknown_current != nullptr) {
      report_(Violation::missing_cue, fmt::format("viewer={} has started without {}, or a later one", index,
                                                  describe_cue(*unknown_current)));
    }
  }
  return compared_count;
}

}  // namespace tracksplit::bench

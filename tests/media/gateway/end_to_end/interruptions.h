#pragma once

// A suspension or a takeover can start at any unit, also between a flash and its beep.

#include "media/gateway/clip/flash_and_beep.h"

namespace tracksplit {

/// A gap in the timestamps of an output.
struct Interruption {
  /// Of the last unit before it.
  PerSource<SourceTime> last_times;
  /// Of the first frame after it.
  SourceTime resume_time;
};

/// `units` are all that a viewer has received, except decode-only frames.
std::vector<Interruption> find_interruptions(const PerSource<std::vector<Unit>>& units);

/// Inserts a silent packet after each gap's last one, as HLS does. A decoder would otherwise add the overlap
/// of that packet to the first one after the gap.
std::vector<Unit> terminate_audio_runs(const std::vector<Unit>& packets);

/// Expects that HLS holds the last picture during each interruption, and marks those `frames` as decode-only.
void check_held_pictures(std::vector<Unit>& frames, const std::vector<Interruption>& interruptions);

/// Returns the start times of the events whose flash or beep an interruption may have removed.
std::vector<SourceTime> find_cut_events(const ClipAnalysis& analysis,
                                        const std::vector<Interruption>& interruptions);
void erase_events(ClipAnalysis& analysis, const std::vector<SourceTime>& event_times);

/// Moves each flash that directly follows withheld `frames` to the one of them that is nearest to its beep,
/// but by no more than a flash lasts.
void restore_withheld_flash_starts(ClipAnalysis& analysis, const std::vector<Unit>& frames);

}  // namespace tracksplit

#pragma once

#include <deque>

#include "protocol/peer/cue_messages.h"
#include "roles/merger/input_log.h"
#include "roles/merger/waiting_streams.h"

namespace tracksplit {

/// Logs each cue of a channel once, and answers for it after the commit.
class CueLogger {
 public:
  explicit CueLogger(const InputLog& log) : log_(log) {}

  void add_cue(InputCue message);
  /// Logs the cues that a takeover has cut from the log.
  void restore_cues(const std::vector<Cue>& cues);
  /// Only the current `route`, which may be null, gets its outcomes. Any other stream is opened again, and
  /// then repeats its cues.
  void send_committed(const InputRoute* route, LogIndex commit_index);

 private:
  /// Returns the outcome of a cue that is not to be logged.
  std::optional<InputCueOutcome> check_cue(const InputCue& message) const;

  const InputLog& log_;
  std::deque<std::pair<LogIndex, InputCueOutcome>> uncommitted_;
};

}  // namespace tracksplit

#pragma once

#include "adapters/directory/directory.h"
#include "roles/merger/log_replay.h"

namespace tracksplit {

/// Tells the coordinator where a replica's log ends once a later incarnation continues it. The directory
/// holds no timestamps, and misses a takeover while no coordinator is reachable.
class TimelineReporter {
 public:
  /// Reports at the next update, and until the directory has the result.
  void start_reporting() { next_report_time_ = Instant::min(); }
  /// `on_readable` runs when a disk read has finished.
  void update_report(const StoredLog& log, Directory& directory, Instant now,
                     const std::function<void()>& on_readable) {
    if (now >= next_report_time_) send_report(log, directory, now, on_readable);
  }

 private:
  void send_report(const StoredLog& log, Directory& directory, Instant now,
                   const std::function<void()>& on_readable);
  /// Returns false while it reads the disk.
  bool read_end(const StoredLog& log, const std::function<void()>& on_readable);

  Instant next_report_time_ = Instant::max();
  /// The last entry of the log that `replay_` reads, or that `end_` describes.
  EntryId last_entry_;
  std::unique_ptr<LogReplay> replay_;
  /// Empty if the log has no unit.
  std::optional<TimelineEnd> end_;
};

}  // namespace tracksplit

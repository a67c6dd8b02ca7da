#pragma once

#include "media/recording/archive_wait.h"
#include "media/recording/output_reader.h"
#include "media/recording/recording_packager.h"

namespace tracksplit {

/// Writes a broadcast to its store, from wherever the index ends.
class Recorder {
 public:
  Recorder(const ExportContext& context, RecordTask task) : context_(context), task_(std::move(task)) {}

  /// Returns when the recording is complete. Throws FencedError, or std::runtime_error, after which it may be
  /// called again.
  void run_attempt();

 private:
  /// Appends an entry with the lease's epoch, after which no earlier recorder can append.
  void claim_index();
  void start_entry();
  void append_entry();
  void record_broadcast();
  void read_outputs();
  bool should_await_archive(const ArchiveUnavailable& notice);
  /// Waits if no output has anything.
  void read_batch(std::deque<OutputReader>& readers, RecordingPackager& packager) const;
  /// Returns a position after `expired` that the log still has.
  ReadPosition find_retained_position(const ReadPosition& expired) const;
  void write_playlists() const;

  const ExportContext& context_;
  const RecordTask task_;
  std::optional<RecordingDirectory> directory_;
  uint64_t entry_count_ = 0;
  /// The next one to append.
  IndexEntry entry_;
  /// Of the consecutive attempts that the log has refused as expired.
  int expired_count_ = 0;
  ReadPosition expired_position_;
  ArchiveWait archive_wait_{task_.archive_timeout};
  /// Of the last archive whose absence was logged.
  std::optional<SourceTime> awaited_end_;
};

}  // namespace tracksplit

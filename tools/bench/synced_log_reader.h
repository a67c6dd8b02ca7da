#pragma once

#include <functional>
#include <map>

#include "adapters/storage/segment_scanner.h"
#include "faults/sync_record.h"
#include "protocol/stored/log_records.h"

namespace tracksplit::bench {

/// Short, because one large read would delay the commits that share the disk.
inline constexpr Duration sync_poll_interval = 5ms;

/// Reads exactly the ranges of one merger's log that its completed syncs cover.
class SyncedLogReader {
 public:
  using EntryHandler = std::function<void(ChannelId channel, LogIndex first_index,
                                          std::span<const LogEntry> entries, Instant sync_time)>;

  /// `log_directory` need not exist yet.
  SyncedLogReader(std::filesystem::path log_directory, EntryHandler on_entries)
      : directory_(std::move(log_directory)), on_entries_(std::move(on_entries)) {}

  /// Returns the number of syncs whose data was already deleted or overwritten.
  size_t read_syncs(std::span<const SyncRecord> syncs, storage::AlignedBuffer& buffer);

 private:
  /// Returns false if the data of `syncs` is gone.
  bool read_segment(storage::SegmentId segment, std::span<const SyncRecord> syncs,
                    storage::AlignedBuffer& buffer);
  /// Also opens the segments that the merger will write next, so that a wipe cannot take unread syncs away.
  void open_segments_from(storage::SegmentId first_segment);

  const std::filesystem::path directory_;
  const EntryHandler on_entries_;
  storage::SegmentId current_segment_;
  std::map<storage::SegmentId, storage::SegmentScanner> scanners_;
};

}  // namespace tracksplit::bench

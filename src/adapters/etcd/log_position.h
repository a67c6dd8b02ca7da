#pragma once

// Only for the etcd data of version 0.1.0, whose stored commit index can lack acknowledged writes. etcd has
// no interface for this. All later data is opaque; see EtcdMetadata::sync_commit_index.

#include <compare>
#include <cstdint>
#include <filesystem>

namespace tracksplit {

/// The term and index of the last entry of a Raft log, ordered as Raft compares logs in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

/// Reads the position of a stopped etcd member from its write-ahead log, up to the first torn or damaged
/// record. Returns the zero position if there is no log.
LogPosition read_log_position(const std::filesystem::path& data_directory);

/// Appends a record that sets the stored commit index of a stopped member to `commit_index`. Returns false
/// and changes nothing if there is no log, or if it is damaged before its end.
bool write_commit_index(const std::filesystem::path& data_directory, uint64_t commit_index);

}  // namespace tracksplit

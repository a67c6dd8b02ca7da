#include "adapters/storage/recovery.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <future>
#include <map>

#include "adapters/storage/segment_scanner.h"

namespace tracksplit::storage {
namespace {

/// Segments that are read and verified while an earlier one is applied.
constexpr size_t read_ahead_count = 3;

struct ScannedSegment {
  AlignedBuffer buffer;
  std::vector<RecordView> records;
  size_t damaged_range_count = 0;
};

ScannedSegment scan_segment(const std::filesystem::path& directory, SegmentId segment, AlignedBuffer buffer) {
  SegmentScanner scanner(directory, segment);
  auto records = scanner.read_next(max_segment_size, buffer);
  return {std::move(buffer), std::move(records), scanner.get_damaged_range_count()};
}

void erase_tail(const File& file, size_t offset) {
  try {
    file.erase_from(offset);
  } catch (const std::system_error&) {
    // A sparse file on a full disk cannot be overwritten.
    file.truncate(offset);
  }
}

/// Rebuilds the replicas from records in log order. Each replica follows its own chain of records, so damage
/// stops only the replicas that lost a record, each at its last record before the loss.
class LogReplayer {
 public:
  explicit LogReplayer(SegmentTable& segments) : segments_(segments) {}

  void apply_record(const RecordView& record) {
    const RecordHeader& header = record.header;
    const ChannelId channel = header.channel;
    if (header.kind == RecordKind::removal) {
      replicas_.erase(channel);
      return;
    }
    if (header.kind == RecordKind::rename) {
      auto renamed = replicas_.extract(channel);
      replicas_[ChannelId{to_integer(LogIndex{header.first_index})}] =
          renamed ? std::move(renamed.mapped()) : Replica{};
      return;
    }
    Replica& replica = replicas_[channel];
    const LogAddress first_address = make_address(segments_.get_segments().front().id.sequence, 0);
    const LogAddress expected_previous = replica.index ? replica.index->get_last_record() : first_address;
    if (header.previous > expected_previous) {
      replica.has_lost_record = true;
      return;
    }
    // The replica starts here, was reset, or continues from a reclaimed record. In the last case any earlier
    // records are those that a previous recovery discarded.
    if (header.previous < expected_previous) replica = {std::make_unique<ReplicaIndex>(segments_)};
    if (!replica.index) return;
    replica.has_lost_record = false;
    if (header.kind == RecordKind::descriptor) {
      apply_descriptor(replica, record);
    } else {
      apply_entries(replica, record);
    }
  }

  void finish(RecoveredLog& log) {
    for (auto& [channel, replica] : replicas_) {
      if (!replica.index || replica.index->get_descriptor_address() == 0) {
        spdlog::warn("log damage: the replica of channel_id={} is lost", to_integer(channel));
        log.lost_channels.push_back(channel);
        continue;
      }
      const LogIndex written_end_index = replica.index->get_end_index();
      replica.index->truncate_at_first_hole();
      log.stored_replicas.push_back(make_stored_replica(channel, replica));
      if (replica.has_lost_record || replica.index->get_end_index() != written_end_index) {
        spdlog::warn("log damage: the replica of channel_id={} falls back to last_index={}",
                     to_integer(channel), log.stored_replicas.back().last_index);
      }
      log.replicas.emplace(channel, std::move(replica.index));
    }
    std::ranges::sort(log.stored_replicas, {}, &StoredReplica::channel);
  }

 private:
  struct Replica {
    std::unique_ptr<ReplicaIndex> index;
    std::map<LogIndex, LogEntry> structural_entries;
    bool has_lost_record = false;
  };

  static void truncate_structural_entries(Replica& replica, LogIndex end_index) {
    auto& entries = replica.structural_entries;
    if (!entries.empty() && entries.rbegin()->first >= end_index) {
      entries.erase(entries.lower_bound(end_index), entries.end());
    }
  }

  static void apply_descriptor(Replica& replica, const RecordView& record) {
    replica.index->apply_descriptor(record.address, record.header,
                                    decode<ReplicaDescriptor>(Bytes::copy_from(record.body)));
    truncate_structural_entries(replica, replica.index->get_end_index());
    auto& entries = replica.structural_entries;
    // A later descriptor may move the base back into an extent that is still stored.
    entries.erase(entries.begin(), entries.lower_bound(replica.index->get_first_stored_index()));
  }

  static void apply_entries(Replica& replica, const RecordView& record) {
    LogIndex index = record.header.first_index;
    replica.index->apply_entries(record.address, record.header);
    if (record.header.kind == RecordKind::append) truncate_structural_entries(replica, index);
    // History may overwrite the uncommitted end of a fragment.
    auto& entries = replica.structural_entries;
    if (record.header.kind == RecordKind::relocation)
      entries.erase(entries.lower_bound(index), entries.lower_bound(index + record.header.entry_count));
    if (record.header.has_structural_entry == 0) return;
    for (const LogEntry& entry : decode_entries(Bytes::copy_from(record.body), record.header.entry_count)) {
      // The copy keeps the payloads of the record's other entries from staying in memory.
      if (entry.is_structural()) entries[index] = decode<LogEntry>(copy_encoding(entry));
      ++index;
    }
  }

  static Bytes copy_encoding(const LogEntry& entry) {
    return Bytes::copy_from(encode_to_bytes(entry).as_text());
  }

  static StoredReplica make_stored_replica(ChannelId channel, Replica& replica) {
    const ReplicaIndex& index = *replica.index;
    StoredReplica stored{.channel = channel,
                         .config = decode<ChannelConfig>(index.get_descriptor().config),
                         .state = index.get_descriptor().state,
                         .last_index = index.get_end_index() - 1};
    for (auto& [entry_index, entry] : replica.structural_entries) {
      if (stored.state.is_retained(entry_index) && entry_index <= stored.last_index) {
        stored.structural_entries.push_back({entry_index, std::move(entry)});
      }
    }
    return stored;
  }

  SegmentTable& segments_;
  absl::flat_hash_map<ChannelId, Replica> replicas_;
};

}  // namespace

RecoveredLog recover_log(const std::filesystem::path& directory, SegmentTable& segments) {
  const std::vector<SegmentId> files = list_segments(directory);
  RecoveredLog log;
  LogReplayer replayer(segments);

  std::deque<std::future<ScannedSegment>> scans;
  size_t started_count = 0;
  const auto start_next_scan = [&](AlignedBuffer buffer) {
    if (started_count == files.size()) return;
    scans.push_back(
        std::async(std::launch::async, scan_segment, directory, files[started_count++], std::move(buffer)));
  };
  for (size_t count = 0; count <= read_ahead_count; ++count) start_next_scan({});

  std::vector<size_t> end_offsets;
  for (const SegmentId segment : files) {
    ScannedSegment scanned = scans.front().get();
    scans.pop_front();
    log.damaged_range_count += scanned.damaged_range_count;
    if (scanned.damaged_range_count != 0) {
      spdlog::warn("segment {} has {} torn or corrupt ranges", format_segment_name(segment),
                   scanned.damaged_range_count);
    }
    if (scanned.records.empty()) {
      log.unused_segments.push_back(segment);
    } else {
      if (!segments.get_segments().empty() &&
          segments.get_segments().back().id.sequence == segment.sequence) {
        throw FormatError(fmt::format("{} mixes the files of two logs: segment sequence {} occurs twice",
                                      directory.string(), segment.sequence));
      }
      segments.add_segment(segment);
      end_offsets.push_back(
          align_to_block(get_offset(scanned.records.back().address) + scanned.records.back().get_size()));
      for (const RecordView& record : scanned.records) replayer.apply_record(record);
    }
    start_next_scan(std::move(scanned.buffer));
  }
  replayer.finish(log);

  const auto& used = segments.get_segments();
  for (size_t index = 0; index < used.size(); ++index) {
    const File file(directory / format_segment_name(used[index].id), O_WRONLY);
    // Each start opens a new segment, so restarts would use up the prepared ones unless the unused end of the
    // last one is released. On a full disk, however, another program may take that space for good.
    const bool is_last = index + 1 == used.size();
    if (log.unused_segments.empty() ||
        (is_last && std::filesystem::space(directory).available >= file.get_size())) {
      file.truncate(end_offsets[index]);
    } else if (is_last) {
      erase_tail(file, end_offsets[index]);
    }
    // The writer has at most two unsynced segments.
    if (index + 2 >= used.size()) file.sync_data();
  }
  return log;
}

}  // namespace tracksplit::storage

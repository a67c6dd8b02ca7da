#include "adapters/storage/write_ahead_log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/core/check.h"

namespace tracksplit {

using namespace storage;

namespace {

constexpr size_t min_segment_size = 4 * block_size;
constexpr Duration reclaim_interval = 100ms;
/// Bounds the time for which one relocation step occupies the event loop and delays other reads.
constexpr size_t max_relocation_step_size = size_t{1} << 20;

WriteAheadLogOptions prepare_directory(WriteAheadLogOptions options) {
  if (options.segment_size < min_segment_size || options.segment_size > max_segment_size ||
      options.segment_size % block_size != 0) {
    throw std::invalid_argument(fmt::format("segment_size={} is not a multiple of {} from {} to {}",
                                            options.segment_size, block_size, min_segment_size,
                                            max_segment_size));
  }
  std::filesystem::create_directories(options.directory);
  File(options.directory / "..", O_RDONLY | O_DIRECTORY).sync_all();
  return options;
}

SegmentId choose_first_new_segment(const SegmentTable& table) {
  const auto& segments = table.get_segments();
  // The salt does not come from Runtime::generate_random(), whose sequence a seed may repeat.
  return {.sequence = segments.empty() ? 1 : segments.back().id.sequence + 1, .salt = std::random_device()()};
}

std::vector<SegmentId> get_segment_ids(const SegmentTable& table) {
  std::vector<SegmentId> ids;
  for (const auto& segment : table.get_segments()) ids.push_back(segment.id);
  return ids;
}

}  // namespace

WriteAheadLog::WriteAheadLog(Runtime& runtime, WriteAheadLogOptions options)
    : runtime_(runtime),
      options_(prepare_directory(std::move(options))),
      recovered_(recover_log(options_.directory, segments_)),
      replicas_(std::move(recovered_.replicas)),
      first_new_segment_(choose_first_new_segment(segments_)),
      synced_ticket_(make_address(first_new_segment_.sequence, 0)),
      damaged_range_count_(recovered_.damaged_range_count),
      commit_timer_(runtime.create_timer([this] { writer_.request_commit(); })),
      reclaim_timer_(runtime, reclaim_interval,
                     [this] {
                       close_segment_if_due();
                       reclaim_segments();
                     }),
      pool_(options_, get_segment_ids(segments_), recovered_.unused_segments, first_new_segment_),
      writer_(options_, pool_, first_new_segment_, [this] { post_to_runtime([this] { handle_sync(); }); }) {
  for (const ChannelId channel : recovered_.lost_channels) write_removal(channel);
  for (const auto& [channel, replica] : replicas_)
    write_descriptor(channel, *replica, replica->get_descriptor());
  for (const StoredReplica& replica : recovered_.stored_replicas)
    policy_.add_retention(replica.config.retention);
  // The last recovered segment can be released only once another follows it.
  if (replicas_.empty() && !segments_.get_segments().empty()) write_empty_record();
  segments_.set_open_times(runtime_.now());
}

WriteAheadLog::~WriteAheadLog() = default;

WriteTicket WriteAheadLog::reset_replica(ChannelId channel, const ChannelConfig& config,
                                         const ReplicaState& state) {
  policy_.add_retention(config.retention);
  auto& replica = replicas_[channel] = std::make_unique<ReplicaIndex>(segments_);
  write_descriptor(channel, *replica, {state, Bytes::copy_from(encode_to_bytes(config).as_text())});
  return writer_.get_end_address();
}

WriteTicket WriteAheadLog::write_state(ChannelId channel, const ReplicaState& state) {
  ReplicaIndex& replica = get_replica(channel);
  TRACKSPLIT_CHECK(state.base.last_removed.index >= replica.get_base_index());
  const ReplicaState& old_state = replica.get_descriptor().state;
  if (state.term != old_state.term || state.voted_for != old_state.voted_for) writer_.expedite_commits();
  write_descriptor(channel, replica, {state, replica.get_descriptor().config});
  return writer_.get_end_address();
}

WriteTicket WriteAheadLog::append(ChannelId channel, LogIndex first_index, const EncodedEntries& entries) {
  write_entries(channel, RecordKind::append, first_index, entries);
  return writer_.get_end_address();
}

WriteTicket WriteAheadLog::write_history(ChannelId channel, LogIndex first_index,
                                         const EncodedEntries& entries, const ReplicaState& state) {
  ReplicaIndex& replica = get_replica(channel);
  TRACKSPLIT_CHECK(first_index + entries.count == replica.get_base_index() + 1);
  write_entries(channel, RecordKind::relocation, first_index, entries);
  write_descriptor(channel, replica, {state, replica.get_descriptor().config});
  return writer_.get_end_address();
}

WriteTicket WriteAheadLog::rewrite_entries(ChannelId channel, LogIndex first_index,
                                           const EncodedEntries& entries) {
  TRACKSPLIT_CHECK(first_index + entries.count <= get_replica(channel).get_end_index());
  write_entries(channel, RecordKind::relocation, first_index, entries);
  return writer_.get_end_address();
}

void WriteAheadLog::remove_replica(ChannelId channel) {
  damaged_ranges_.erase(channel);
  if (replicas_.erase(channel) != 0) write_removal(channel);
}

void WriteAheadLog::rename_replica(ChannelId channel, ChannelId new_id) {
  ReplicaIndex& replica = get_replica(channel);
  damaged_ranges_.erase(channel);
  replicas_.insert_or_assign(new_id, std::move(replicas_.extract(channel).mapped()));
  write_record({.channel = channel, .first_index = LogIndex{to_integer(new_id)}, .kind = RecordKind::rename},
               {});
  // Recovery checks the chain of records at this one, and needs a descriptor once earlier ones are reclaimed.
  write_descriptor(new_id, replica, replica.get_descriptor());
}

void WriteAheadLog::read(ChannelId channel, LogIndex first_index, size_t max_size, ReadPriority priority,
                         ReadHandler on_read) {
  std::vector<std::pair<SegmentId, Extent>> extents;
  bool is_synced = true;
  if (const auto found = replicas_.find(channel); found != replicas_.end()) {
    for (const Extent& extent : found->second->find_extents(first_index, max_size)) {
      // An extent is read from its last record, which must be on disk even if only earlier ones are needed.
      if (extent.last_record >= synced_ticket_) {
        if (!extents.empty()) break;
        is_synced = false;
      }
      extents.emplace_back(segments_.get_segment_id(extent.last_record), extent);
    }
  }
  auto task = [this, channel, priority, extents = std::move(extents),
               on_read = std::move(on_read)]() mutable {
    post_to_runtime([entries = read_extents(channel, extents, priority),
                     on_read = std::move(on_read)]() mutable { on_read(std::move(entries)); });
  };
  is_synced ? read_tasks_.post(std::move(task)) : post_read_task_after_sync(std::move(task));
}

void WriteAheadLog::read_history(ChannelId channel, LogIndex first_index, LogIndex last_index,
                                 size_t max_size, ReadHandler on_read) {
  std::vector<std::pair<SegmentId, Extent>> extents;
  for (const Extent& extent : get_replica(channel).find_last_extents(first_index, last_index, max_size)) {
    extents.emplace_back(segments_.get_segment_id(extent.last_record), extent);
    if (extent.last_record >= synced_ticket_) extents.clear();
  }
  history_tasks_.post(
      [this, channel, last_index, extents = std::move(extents), on_read = std::move(on_read)]() mutable {
        std::vector<LogEntry> entries = read_extents(channel, extents, ReadPriority::background);
        if (!entries.empty() && extents.front().second.first_index + entries.size() <= last_index)
          entries.clear();
        post_to_runtime([entries = std::move(entries), on_read = std::move(on_read)]() mutable {
          on_read(std::move(entries));
        });
      });
}

std::vector<LogRange> WriteAheadLog::take_damaged_ranges(ChannelId channel) {
  auto ranges = damaged_ranges_.extract(channel);
  return ranges ? std::move(ranges.mapped()) : std::vector<LogRange>();
}

void WriteAheadLog::record_damage(ChannelId channel, const Extent& extent) {
  ++damaged_range_count_;
  if (replicas_.contains(channel))
    damaged_ranges_[channel].push_back({extent.first_index, extent.get_end_index() - 1});
}

std::vector<LogEntry> WriteAheadLog::read_extents(ChannelId channel,
                                                  const std::vector<std::pair<SegmentId, Extent>>& extents,
                                                  ReadPriority priority) {
  std::vector<LogEntry> entries;
  for (const auto& [segment, extent] : extents) {
    auto extent_entries = extent_reader_.read_extent(segment, extent, priority);
    if (extent_entries.empty()) {
      post_to_runtime([this, channel, damaged = extent] { record_damage(channel, damaged); });
      break;
    }
    std::ranges::move(extent_entries, std::back_inserter(entries));
  }
  return entries;
}

bool WriteAheadLog::is_congested() const {
  return ReclamationPolicy::is_full(pool_.count_spare_segments()) ||
         writer_.get_unsynced_size() > options_.max_unsynced_size;
}

bool WriteAheadLog::has_reserve() const {
  return ReclamationPolicy::has_reserve(pool_.count_spare_segments()) &&
         writer_.get_unsynced_size() <= options_.max_unsynced_size;
}

DiskLoad WriteAheadLog::measure_load() {
  const Duration sync_delay = writer_.measure_sync_delay();
  // A slow disk loses its replicas, and then has no commits that could show its recovery. An empty record
  // provides a new measurement.
  if (sync_delay > reclaim_interval && writer_.get_unsynced_size() == 0 && !is_congested())
    write_empty_record();
  const int64_t spare_count = pool_.count_spare_segments();
  return {.sync_delay = sync_delay,
          .is_congested = is_congested(),
          .capacity = policy_.compute_capacity(spare_count),
          .lacks_bandwidth = lacks_bandwidth(),
          .max_size = policy_.compute_max_size(spare_count),
          .is_full = ReclamationPolicy::is_full(spare_count),
          .throughput = writer_.estimate_throughput()};
}

WriteAheadLogStatistics WriteAheadLog::get_statistics() const {
  return {.sync_count = writer_.get_sync_count(),
          .synced_size = writer_.get_synced_size(),
          .commit_time = writer_.get_commit_time(),
          .relocated_size = relocated_size_,
          .damaged_range_count = damaged_range_count_,
          .max_commit_time = writer_.get_max_commit_time(),
          .unsynced_size = writer_.get_unsynced_size(),
          .live_size = segments_.get_live_size(),
          .disk_size = pool_.get_file_count() * options_.segment_size};
}

ReplicaIndex& WriteAheadLog::get_replica(ChannelId channel) {
  const auto found = replicas_.find(channel);
  TRACKSPLIT_CHECK(found != replicas_.end());
  return *found->second;
}

LogAddress WriteAheadLog::write_record(const RecordHeader& header, std::span<const Bytes> body) {
  const LogAddress address = writer_.add_record(header, body);
  if (get_offset(address) == sizeof(BatchHeader)) {
    segments_.add_segment({get_sequence(address), first_new_segment_.salt}, runtime_.now());
    pool_.open_segment(get_sequence(address));
    has_entries_in_open_segment_ = false;
  }
  has_entries_in_open_segment_ |= header.entry_count != 0;
  if (!commit_timer_->is_running()) commit_timer_->start_at(runtime_.now());
  return address;
}

void WriteAheadLog::write_descriptor(ChannelId channel, ReplicaIndex& replica, ReplicaDescriptor descriptor) {
  const Bytes body = encode_to_bytes(descriptor);
  const RecordHeader header{.body_size = static_cast<uint32_t>(body.size()),
                            .channel = channel,
                            .previous = replica.get_last_record(),
                            .first_index = replica.get_end_index(),
                            .kind = RecordKind::descriptor};
  const LogAddress address = write_record(header, {&body, 1});
  replica.apply_descriptor(address, header, std::move(descriptor));
}

void WriteAheadLog::write_entries(ChannelId channel, RecordKind kind, LogIndex first_index,
                                  const EncodedEntries& entries) {
  ReplicaIndex& replica = get_replica(channel);
  TRACKSPLIT_CHECK(kind == RecordKind::relocation || first_index > replica.get_base_index());
  TRACKSPLIT_CHECK(first_index <= replica.get_end_index());
  const auto write_part = [&](const EncodedEntries& part) {
    const RecordHeader header{.body_size = static_cast<uint32_t>(part.bytes.size()),
                              .channel = channel,
                              .previous = replica.get_last_record(),
                              .first_index = first_index,
                              .entry_count = static_cast<uint16_t>(part.count),
                              .kind = kind,
                              .has_structural_entry = static_cast<uint8_t>(part.has_structural_entry)};
    replica.apply_entries(write_record(header, part.bytes.get_slices()), header);
    first_index += part.count;
  };
  // Small records keep the unused end of each segment short.
  const size_t max_body_size = std::min(max_extent_size, options_.segment_size / 4);
  if (entries.bytes.size() <= max_body_size) return write_part(entries);

  EntryEncoder encoder;
  for (const LogEntry& entry : decode_entries(entries)) {
    if (encoder.get_entry_count() != 0 && encoder.get_size() + get_encoded_size(entry) > max_body_size) {
      write_part(encoder.take_entries());
    }
    encoder.add_entry(entry);
  }
  write_part(encoder.take_entries());
}

void WriteAheadLog::write_removal(ChannelId channel) {
  write_record({.channel = channel, .kind = RecordKind::removal}, {});
}

void WriteAheadLog::post_read_task_after_sync(std::function<void()> task) {
  if (synced_ticket_ == writer_.get_end_address()) return read_tasks_.post(std::move(task));
  tasks_awaiting_sync_.emplace_back(writer_.get_end_address(), std::move(task));
}

void WriteAheadLog::post_to_runtime(std::function<void()> task) {
  runtime_.post(lifetime_.guard_callback(std::move(task)));
}

void WriteAheadLog::handle_sync() {
  const WriteTicket ticket = writer_.get_synced_address();
  if (std::exchange(synced_ticket_, ticket) == ticket) return;
  while (!tasks_awaiting_sync_.empty() && tasks_awaiting_sync_.front().first <= ticket) {
    read_tasks_.post(std::move(tasks_awaiting_sync_.front().second));
    tasks_awaiting_sync_.pop_front();
  }
  if (on_synced_) on_synced_();
}

void WriteAheadLog::reclaim_segments() {
  const auto& segments = segments_.get_segments();
  const size_t original_count = segments.size();
  while (segments.size() > 1 && segments.front().live_size == 0) segments_.remove_oldest_segment();
  if (segments.size() != original_count) {
    // The records that made these segments obsolete must be durable first, and earlier reads complete.
    post_read_task_after_sync([this, end_sequence = segments.front().id.sequence] {
      history_tasks_.post([this, end_sequence] { pool_.release_segments(end_sequence); });
    });
  }
  if (!is_relocating_ && writer_.get_unsynced_size() <= options_.max_unsynced_size / 4 &&
      policy_.should_relocate(runtime_.now(), pool_.count_spare_segments())) {
    start_relocation();
  }
}

void WriteAheadLog::close_segment_if_due() {
  if (!has_entries_in_open_segment_ && !pool_.has_stale_tail()) return;
  if (!policy_.should_close_segment(runtime_.now(), pool_.count_spare_segments())) return;
  post_read_task_after_sync(
      [this, end_address = writer_.get_end_address()] { pool_.erase_tail(end_address); });
  writer_.close_segment();
  write_empty_record();
}

void WriteAheadLog::start_relocation() {
  const SegmentId oldest = segments_.get_segments().front().id;
  std::vector<ExtentRead> reads;
  size_t step_size = 0;
  for (const auto& [channel, replica] : replicas_) {
    if (step_size >= max_relocation_step_size) break;
    if (get_sequence(replica->get_descriptor_address()) == oldest.sequence) {
      write_descriptor(channel, *replica, replica->get_descriptor());
    }
    for (const Extent& extent : replica->get_extents()) {
      if (get_sequence(extent.last_record) != oldest.sequence) continue;
      reads.push_back({channel, oldest, extent});
      step_size += extent.size;
      if (step_size >= max_relocation_step_size) break;
    }
  }
  is_relocating_ = true;
  post_read_task_after_sync([this, reads = std::move(reads)]() mutable {
    for (ExtentRead& read : reads)
      read.entries = extent_reader_.read_extent(read.segment, read.extent, ReadPriority::background);
    post_to_runtime([this, reads = std::move(reads)] { finish_relocation(reads); });
  });
}

void WriteAheadLog::finish_relocation(const std::vector<ExtentRead>& reads) {
  for (const ExtentRead& read : reads) {
    // The replica may have been truncated, reset or removed during the read.
    const auto found = replicas_.find(read.channel);
    if (found == replicas_.end()) continue;
    ReplicaIndex& replica = *found->second;
    const LogIndex first_index = std::max(read.extent.first_index, replica.get_expired_index() + 1);
    const auto current = replica.find_extents(first_index, 0);
    if (first_index >= read.extent.get_end_index() || current.empty() ||
        current.front().last_record != read.extent.last_record) {
      continue;
    }

    if (read.entries.empty()) {
      // Unreadable entries must not block reclamation. The replica fetches them from its peers.
      record_damage(read.channel, current.front());
    } else {
      write_entries(
          read.channel, RecordKind::relocation, first_index,
          encode_entries(std::span(read.entries)
                             .subspan(first_index - read.extent.first_index, current.front().entry_count)));
      relocated_size_ += read.extent.size;
    }
    replica.erase_extents(read.extent.first_index,
                          read.entries.empty() ? current.front().get_end_index() : first_index);
  }
  is_relocating_ = false;
  reclaim_segments();
}

}  // namespace tracksplit

#include "simulation/simulated_log_store.h"

#include "base/core/check.h"
#include "base/core/checksum.h"

namespace tracksplit {
namespace {

/// As in BatchWriter.
constexpr Duration bandwidth_shortage_duration = 1s;

/// Like decode_entries, but equal entries on different disks share one copy, and none keeps the network
/// buffer alive in which it has arrived.
std::vector<LogEntry> decode_shared_entries(const EncodedEntries& encoded) {
  constexpr size_t min_shared_size = 512;
  static std::vector<Bytes> recent_entries(16'384);
  std::vector<LogEntry> entries = decode_entries(encoded);
  if (encoded.bytes.size() < min_shared_size) return entries;
  for (LogEntry& entry : entries) {
    const Bytes bytes = encode_to_bytes(entry);
    Bytes& shared = recent_entries[compute_checksum(bytes) % recent_entries.size()];
    if (shared.as_text() != bytes.as_text()) shared = Bytes::copy_from(bytes.as_text());
    entry = decode<LogEntry>(shared);
  }
  return entries;
}

}  // namespace

uint64_t SimulatedDisk::get_used_size() const {
  uint64_t size = 0;
  for (const auto& [channel, replica] : replicas) size += replica.size;
  return size;
}

const LogEntry* SimulatedDisk::Replica::find_entry(LogIndex index) const {
  if (index >= get_first_index())
    return index <= get_last_entry().index ? &entries[index - get_first_index()] : nullptr;
  const auto found = fragment_entries.find(index);
  return found == fragment_entries.end() ? nullptr : &found->second;
}

void SimulatedDisk::Replica::set_state(const ReplicaState& new_state) {
  LogIndex index = get_first_index();
  state = new_state;
  for (; index < get_first_index() && !entries.empty(); entries.pop_front(), ++index)
    fragment_entries[index] = std::move(entries.front());
  while (index > get_first_index()) entries.push_front(std::move(fragment_entries.at(--index)));
  std::erase_if(fragment_entries, [&](const auto& item) {
    if (state.is_retained(item.first)) return item.first >= get_first_index();
    size -= get_encoded_size(item.second);
    return true;
  });
}

SimulatedLogStore::SimulatedLogStore(Runtime& runtime, SimulatedDisk& disk, DiskOptions options)
    : runtime_(runtime),
      disk_(disk),
      options_(options),
      random_(runtime.generate_random()),
      sync_timer_(runtime.create_timer([this] { advance_sync(); })),
      early_report_timer_(runtime.create_timer([this] { report_sync(last_ticket_); })),
      read_timer_(runtime.create_timer([this] { finish_read(); })) {}

void SimulatedLogStore::persist_random_prefix() {
  persist_writes(random_.draw_integer<size_t>(0, unsynced_writes_.size()));
  if (!unsynced_writes_.empty() && unsynced_writes_.front().kind == Write::Kind::append &&
      unsynced_writes_.front().entries.size() > 1) {
    std::vector<LogEntry>& entries = unsynced_writes_.front().entries;
    entries.resize(random_.draw_index(entries.size()));
    if (!entries.empty()) persist_writes(1);
  }
  unsynced_writes_.clear();
  syncing_count_ = 0;
}

std::vector<StoredReplica> SimulatedLogStore::take_stored_replicas() {
  std::vector<StoredReplica> result;
  for (const auto& [channel, replica] : disk_.replicas) {
    StoredReplica& stored = result.emplace_back(StoredReplica{.channel = channel,
                                                              .config = replica.config,
                                                              .state = replica.state,
                                                              .last_index = replica.get_first_index() - 1});
    for (const auto& [index, entry] : replica.fragment_entries) {
      if (entry.is_structural()) stored.structural_entries.push_back({index, entry});
    }
    for (const LogEntry& entry : replica.entries) {
      ++stored.last_index;
      if (entry.is_structural()) stored.structural_entries.push_back({stored.last_index, entry});
    }
  }
  return result;
}

WriteTicket SimulatedLogStore::reset_replica(ChannelId channel, const ChannelConfig& config,
                                             const ReplicaState& state) {
  return enqueue_write({.kind = Write::Kind::reset, .channel = channel, .config = config, .state = state});
}

WriteTicket SimulatedLogStore::write_state(ChannelId channel, const ReplicaState& state) {
  return enqueue_write({.kind = Write::Kind::state, .channel = channel, .state = state});
}

WriteTicket SimulatedLogStore::append(ChannelId channel, LogIndex first_index,
                                      const EncodedEntries& entries) {
  return enqueue_write(
      {.channel = channel, .first_index = first_index, .entries = decode_shared_entries(entries)});
}

WriteTicket SimulatedLogStore::write_history(ChannelId channel, LogIndex first_index,
                                             const EncodedEntries& entries, const ReplicaState& state) {
  return enqueue_write({.kind = Write::Kind::state,
                        .channel = channel,
                        .state = state,
                        .first_index = first_index,
                        .entries = decode_shared_entries(entries)});
}

WriteTicket SimulatedLogStore::rewrite_entries(ChannelId channel, LogIndex first_index,
                                               const EncodedEntries& entries) {
  return enqueue_write({.kind = Write::Kind::rewrite,
                        .channel = channel,
                        .first_index = first_index,
                        .entries = decode_shared_entries(entries)});
}

std::vector<LogRange> SimulatedLogStore::take_damaged_ranges(ChannelId channel) {
  auto ranges = damaged_ranges_.extract(channel);
  return ranges ? std::move(ranges.mapped()) : std::vector<LogRange>();
}

bool SimulatedLogStore::detect_damage(ChannelId channel, LogIndex index) {
  const auto is_rewriting = [&](const Write& write) {
    return write.kind == Write::Kind::rewrite && write.channel == channel && write.first_index <= index &&
           index < write.first_index + write.entries.size();
  };
  if (!disk_.replicas.at(channel).damaged_indexes.contains(index) ||
      std::ranges::any_of(unsynced_writes_, is_rewriting))
    return false;
  damaged_ranges_[channel].push_back({index, index});
  return true;
}

void SimulatedLogStore::remove_replica(ChannelId channel) {
  enqueue_write({.kind = Write::Kind::remove, .channel = channel});
}

void SimulatedLogStore::rename_replica(ChannelId channel, ChannelId new_id) {
  enqueue_write({.kind = Write::Kind::rename, .channel = channel, .new_id = new_id});
}

void SimulatedLogStore::read(ChannelId channel, LogIndex first_index, size_t max_size, ReadPriority,
                             ReadHandler on_read) {
  std::vector<LogEntry> entries;
  const auto found = disk_.replicas.find(channel);
  if (found != disk_.replicas.end() && first_index >= found->second.get_first_index()) {
    const SimulatedDisk::Replica& replica = found->second;
    LogIndex end_index = replica.get_first_index() + replica.entries.size();
    // Entries that an unsynced write discards are already gone for the caller.
    for (const Write& write : unsynced_writes_) {
      if (write.channel == channel && write.kind != Write::Kind::state && write.kind != Write::Kind::rewrite)
        end_index = std::min(end_index, write.first_index);
    }
    size_t size = 0;
    for (LogIndex index = first_index; index < end_index && (entries.empty() || size < max_size); ++index) {
      if (detect_damage(channel, index)) break;
      entries.push_back(replica.entries[index - replica.get_first_index()]);
      size += get_encoded_size(entries.back());
    }
  }
  enqueue_read(std::move(on_read), std::move(entries));
}

void SimulatedLogStore::read_history(ChannelId channel, LogIndex first_index, LogIndex last_index,
                                     size_t max_size, ReadHandler on_read) {
  const bool is_synced = std::ranges::none_of(unsynced_writes_, [&](const Write& write) {
    return write.channel == channel && !write.entries.empty() && write.first_index <= last_index;
  });
  std::vector<LogEntry> entries;
  size_t size = 0;
  for (LogIndex index = last_index; is_synced && index >= first_index && size <= max_size; --index) {
    const LogEntry* entry =
        disk_.replicas.contains(channel) ? disk_.replicas.at(channel).find_entry(index) : nullptr;
    if (entry == nullptr || detect_damage(channel, index)) break;
    size += get_encoded_size(entries.emplace_back(*entry));
  }
  std::ranges::reverse(entries);
  enqueue_read(std::move(on_read), std::move(entries));
}

void SimulatedLogStore::enqueue_read(ReadHandler on_read, std::vector<LogEntry> entries) {
  reads_.push_back({std::move(on_read), std::move(entries)});
  if (!read_timer_->is_running()) start_read();
}

void SimulatedLogStore::start_read() {
  read_timer_->start_at(runtime_.now() + add_transfer(Transfer::read, reads_.front().entries) +
                        random_.draw_duration(1us, options_.max_read_latency));
}

Duration SimulatedLogStore::add_transfer(Transfer kind, const std::vector<LogEntry>& entries) {
  if (options_.bytes_per_second == 0) return 0us;
  uint64_t size = 0;
  for (const LogEntry& entry : entries) size += get_encoded_size(entry);
  const Duration now = runtime_.now().time_since_epoch();
  return bandwidth_.add_transfer(to_integer(kind), now,
                                 compute_transfer_time(size, options_.bytes_per_second)) -
         now;
}

WriteTicket SimulatedLogStore::enqueue_write(Write write) {
  unsynced_writes_.push_back(std::move(write));
  // The sync starts after the other writes of this iteration.
  if (!sync_timer_->is_running()) sync_timer_->start_at(runtime_.now());
  if (options_.reports_sync_early) early_report_timer_->start_at(runtime_.now());
  return ++last_ticket_;
}

DiskLoad SimulatedLogStore::measure_load() {
  // An idle disk measures what a probe would.
  if (syncing_count_ == 0) last_sync_time_ = std::min(last_sync_time_, options_.max_sync_latency);
  const Duration latest_time =
      std::max(last_sync_time_, syncing_count_ == 0 ? 0us : runtime_.now() - sync_start_time_);
  return {.sync_delay = std::exchange(min_sync_time_, std::nullopt).value_or(latest_time),
          .is_congested = is_congested(),
          .capacity = options_.capacity / 8 * 7,
          .lacks_bandwidth = lacks_bandwidth(),
          .is_full = is_congested(),
          .throughput = bandwidth_estimator_.estimate_throughput(runtime_.now())};
}

void SimulatedLogStore::advance_sync() {
  if (syncing_count_ > 0) {
    last_sync_time_ = runtime_.now() - sync_start_time_;
    min_sync_time_ = std::min(min_sync_time_.value_or(last_sync_time_), last_sync_time_);
    if (bandwidth_detector_.add_commit(syncing_size_, planned_sync_time_) && syncing_size_ > 0)
      bandwidth_shortage_end_time_ = runtime_.now() + bandwidth_shortage_duration;
    if (syncing_size_ > 0) bandwidth_estimator_.add_commit(runtime_.now(), syncing_size_, planned_sync_time_);
  }
  sync_start_time_ = runtime_.now();
  persist_writes(syncing_count_);
  syncing_count_ = unsynced_writes_.size();
  if (syncing_count_ > 0) {
    Duration transfer_time{};
    syncing_size_ = 0;
    for (const Write& write : unsynced_writes_) {
      transfer_time = add_transfer(Transfer::write, write.entries);
      if (options_.bytes_per_second != 0) syncing_size_ += get_encoded_size(write.entries);
    }
    planned_sync_time_ =
        transfer_time + random_.draw_duration(options_.min_sync_latency, options_.max_sync_latency);
    sync_timer_->start_at(runtime_.now() + planned_sync_time_);
  }
  report_sync(last_ticket_ - syncing_count_);
}

void SimulatedLogStore::report_sync(WriteTicket ticket) {
  if (ticket <= synced_ticket_) return;
  synced_ticket_ = ticket;
  if (on_synced_) on_synced_();
}

void SimulatedLogStore::persist_writes(size_t count) {
  for (; count > 0; --count) {
    apply_write(unsynced_writes_.front());
    unsynced_writes_.pop_front();
  }
}

void SimulatedLogStore::apply_write(Write& write) {
  if (write.kind == Write::Kind::remove) {
    disk_.replicas.erase(write.channel);
    return;
  }
  if (write.kind == Write::Kind::rename) {
    disk_.replicas[write.new_id] = std::move(disk_.replicas.at(write.channel));
    disk_.replicas.erase(write.channel);
    return;
  }
  if (write.kind == Write::Kind::reset) {
    disk_.replicas[write.channel] = {.config = std::move(*write.config), .state = write.state};
    return;
  }
  TRACKSPLIT_CHECK(disk_.replicas.contains(write.channel));
  SimulatedDisk::Replica& replica = disk_.replicas.at(write.channel);
  const LogIndex first_index = replica.get_first_index();
  if (write.kind == Write::Kind::rewrite) {
    for (const LogEntry& entry : write.entries) {
      const LogEntry* original = replica.find_entry(write.first_index);
      TRACKSPLIT_CHECK(original != nullptr &&
                       encode_to_bytes(*original).as_text() == encode_to_bytes(entry).as_text());
      replica.damaged_indexes.erase(write.first_index++);
    }
    return;
  }
  if (write.kind == Write::Kind::state) {
    for (LogEntry& entry : write.entries) {
      if (replica.find_entry(write.first_index) == nullptr) replica.size += get_encoded_size(entry);
      replica.fragment_entries[write.first_index++] = std::move(entry);
    }
    replica.set_state(write.state);
    return;
  }
  TRACKSPLIT_CHECK(write.first_index >= first_index &&
                   write.first_index <= first_index + replica.entries.size());
  for (; replica.entries.size() > write.first_index - first_index; replica.entries.pop_back())
    replica.size -= get_encoded_size(replica.entries.back());
  for (LogEntry& entry : write.entries) {
    if (entry_observer_) entry_observer_(write.channel, first_index + replica.entries.size(), entry);
    replica.size += get_encoded_size(entry);
    replica.entries.push_back(std::move(entry));
  }
}

void SimulatedLogStore::finish_read() {
  PendingRead read = std::move(reads_.front());
  reads_.pop_front();
  if (!reads_.empty()) start_read();
  read.on_read(std::move(read.entries));
}

}  // namespace tracksplit

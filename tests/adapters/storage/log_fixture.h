#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "adapters/storage/write_ahead_log.h"
#include "app/launcher/temporary_directory.h"
#include "base/net/event_loop.h"

namespace tracksplit::storage {

inline constexpr ChannelId first_channel{1};
inline constexpr ChannelId second_channel{2};

/// Returns an entry whose content is a function of the arguments. Every seventh is structural.
inline LogEntry make_entry(uint32_t entry_id, size_t payload_size = 100) {
  std::string payload(payload_size, '\0');
  std::minstd_rand random(entry_id + 1);
  for (char& byte : payload) byte = static_cast<char>(random());
  if (entry_id % 7 == 0) return {Term{entry_id}, CheckpointRecord{.snapshot = Bytes::copy_from(payload)}};
  return {Term{entry_id},
          DecisionRecord{.position = Position{entry_id}, .payload = Bytes::copy_from(payload)}};
}

inline std::vector<LogEntry> make_entries(uint32_t first_id, size_t count, size_t payload_size = 100) {
  std::vector<LogEntry> entries;
  while (entries.size() < count) entries.push_back(make_entry(first_id + entries.size(), payload_size));
  return entries;
}

inline ChannelConfig make_config(const std::string& name) { return {.request = {.name = name}}; }

inline ReplicaState make_state(Term term, LogIndex base_index = {}) {
  return {.term = term,
          .voted_for = NodeId{to_integer(term) + 100},
          .base = {.last_removed = {term, base_index}}};
}

/// Compares values that have no equality operator.
template <class Value>
bool is_same_encoding(const Value& left, const Value& right) {
  return encode_to_bytes(left) == encode_to_bytes(right);
}

/// A log with small segments on a real event loop and a real directory.
class LogFixture : public testing::Test {
 protected:
  std::vector<StoredReplica> reopen_log() {
    log.reset();
    log = std::make_unique<WriteAheadLog>(loop, options);
    return log->take_stored_replicas();
  }

  void wait_until(const std::function<bool()>& condition) {
    const Instant deadline = loop.now() + 120s;
    // Latched, because a condition such as congestion may stop holding before the loop returns.
    bool has_held = false;
    const PeriodicTimer timer(loop, 200us, [&] {
      has_held = has_held || condition();
      if (has_held || loop.now() > deadline) loop.stop();
    });
    loop.run();
    if (!has_held) throw std::runtime_error("timeout in wait_until");
  }

  WriteTicket wait_for_sync(WriteTicket ticket) {
    wait_until([&] { return log->get_synced_ticket() >= ticket; });
    return ticket;
  }

  WriteTicket append_entries(ChannelId channel, LogIndex first_index, std::span<const LogEntry> entries) {
    return log->append(channel, first_index, encode_entries(entries));
  }

  std::vector<LogEntry> read_entries(ChannelId channel, LogIndex first_index, size_t max_size) {
    std::optional<std::vector<LogEntry>> result;
    log->read(channel, first_index, max_size, ReadPriority::urgent,
              [&](std::vector<LogEntry> entries) { result = std::move(entries); });
    wait_until([&] { return result.has_value(); });
    return *result;
  }

  std::vector<LogEntry> read_all_entries(ChannelId channel, LogIndex first_index) {
    std::vector<LogEntry> entries;
    while (true) {
      const auto part = read_entries(channel, first_index + entries.size(), 1 << 20);
      if (part.empty()) return entries;
      entries.insert(entries.end(), part.begin(), part.end());
    }
  }

  std::filesystem::path get_segment_path(SegmentId segment) const {
    return options.directory / format_segment_name(segment);
  }

  /// Inverts the byte at `address`. A ticket less one is the last byte of its write.
  void corrupt_byte(LogAddress address) const {
    for (const SegmentId segment : list_segments(options.directory)) {
      if (segment.sequence != get_sequence(address)) continue;
      std::fstream file(get_segment_path(segment), std::ios::in | std::ios::out | std::ios::binary);
      const int byte = file.seekg(get_offset(address)).get();
      file.seekp(get_offset(address)).put(static_cast<char>(~byte));
    }
  }

  TemporaryDirectory directory;
  EventLoop loop;
  WriteAheadLogOptions options{.directory = directory.get_path() / "log",
                               .segment_size = 64 << 10,
                               .min_commit_interval = 0us,
                               .small_commit_interval = 0us,
                               .min_free_size = 0};
  std::unique_ptr<WriteAheadLog> log;
};

}  // namespace tracksplit::storage

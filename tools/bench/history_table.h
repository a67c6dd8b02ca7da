#pragma once

// Checks that all viewers of an output see one history. Within a process they compare a digest of each
// bundle. Between processes they compare digests of whole blocks of bundles, which keeps a shard's record
// small.

#include <atomic>
#include <map>
#include <mutex>

#include "bench/channel_model.h"
#include "bench/violations.h"
#include "protocol/client/client_messages.h"

namespace tracksplit::bench {

struct HistoryKey {
  uint32_t channel_index = 0;
  uint32_t language_index = 0;
  ChannelId incarnation = ChannelId::none;

  auto operator<=>(const HistoryKey&) const = default;
};

/// The language index of the history of what all outputs of a channel have in common.
inline constexpr uint32_t all_languages = max_output_count;

struct HistorySummary {
  /// By block index; zero for a block that no viewer received in full.
  std::vector<uint16_t> block_digests;
  /// The index after the last bundle of the stream.
  std::optional<BundleIndex> end_index;

  /// Adds what only `other` knows. Returns false if the two contradict each other.
  bool merge(const HistorySummary& other);
};
using HistorySummaries = std::map<HistoryKey, HistorySummary>;

/// A HistorySummary in constant size. It can be compared only with a summary that has all of its blocks.
struct HistoryDigest {
  uint64_t block_mask = 0;
  uint16_t digest = 0;
  std::optional<BundleIndex> end_index;
};

/// Combines those blocks of `block_mask` that `summary` has.
HistoryDigest digest_summary(const HistorySummary& summary, uint64_t block_mask = UINT64_MAX);

/// The recent bundles of one history. Thread-safe.
class History {
 public:
  explicit History(size_t window_size) : slots_(window_size) {}

  /// Returns false if another viewer received a different bundle at `index`. Bundles that have left the
  /// window are compared by block only.
  bool record_bundle(BundleIndex index, uint32_t digest);
  /// Returns false if `summary` contradicts an earlier one.
  bool record_summary(const HistorySummary& summary);
  HistorySummary get_summary() const;

 private:
  /// The bundle's index plus one in the upper half, and its digest in the lower.
  std::vector<std::atomic<uint64_t>> slots_;
  mutable std::mutex mutex_;
  HistorySummary summary_;
};

/// All histories of a process. Thread-safe.
class HistoryTable {
 public:
  explicit HistoryTable(size_t window_size) : window_size_(window_size) {}

  History& get_history(const HistoryKey& key);
  /// Leaves out the histories of all_languages, which never span processes.
  HistorySummaries get_summaries() const;

 private:
  size_t window_size_;
  mutable std::mutex mutex_;
  std::map<HistoryKey, History> histories_;
};

/// Compares the bundles of one viewer with a History.
class HistoryChecker {
 public:
  HistoryChecker(HistoryTable& table, const HistoryKey& key, const ChannelModel& channel, std::string subject,
                 ViolationLog& violations);

  void check_bundle(const Bundle& bundle);
  /// The viewer's bundle was trimmed for it alone, so its block is not compared either.
  void skip_bundle() { block_digest_.reset(); }
  void check_end(BundleIndex end_index);

 private:
  History& history_;
  bool is_language_independent_;
  uint64_t block_size_;
  std::string subject_;
  ViolationLog& violations_;
  /// Empty until the viewer reaches the start of a block.
  std::optional<uint64_t> block_digest_;
};

}  // namespace tracksplit::bench

#include "bench/history_table.h"

#include "adapters/stage/synthetic_payload.h"
#include "bench/stream_checker.h"

namespace tracksplit::bench {
namespace {

/// A channel has at most one bundle per unit, and so no more blocks than this.
constexpr uint64_t max_block_count = 48;

uint64_t pack_epoch(Epoch epoch) { return uint64_t{to_integer(epoch.term)} << 32 | epoch.counter; }

/// The payload enters through its checksum, which StreamChecker verifies.
uint64_t digest_units(uint64_t digest, const std::vector<OutputUnit>& units) {
  for (const auto& [unit, epochs, fallback_reason] : units) {
    digest = combine_keys(digest, unit.sequence << 16 | unit.flags << 8 | to_integer(fallback_reason));
    digest = combine_keys(digest, unit.timestamp.time_since_epoch().count());
    digest = combine_keys(digest, uint64_t{unit.duration_us} << 32 | unit.checksum);
    for (const Epoch epoch : epochs) digest = combine_keys(digest, pack_epoch(epoch));
  }
  return combine_keys(digest, units.size());
}

uint64_t digest_bundle(const Bundle& bundle, bool is_language_independent) {
  uint64_t digest = digest_units(0, bundle.video.frames);
  if (!is_language_independent)
    return digest_units(digest_units(digest, bundle.audio.packets), bundle.audio.captions);
  for (const OutputUnit& packet : bundle.audio.packets) {
    digest = combine_keys(combine_keys(digest, packet.unit.sequence), pack_epoch(get_stage_epoch(packet, 0)));
  }
  return digest;
}

}  // namespace

bool HistorySummary::merge(const HistorySummary& other) {
  bool is_consistent = !end_index || !other.end_index || end_index == other.end_index;
  if (!end_index) end_index = other.end_index;
  block_digests.resize(std::max(block_digests.size(), other.block_digests.size()));
  for (size_t block = 0; block < other.block_digests.size(); ++block) {
    const uint16_t digest = other.block_digests[block];
    if (block_digests[block] == 0) block_digests[block] = digest;
    is_consistent = is_consistent && (digest == 0 || digest == block_digests[block]);
  }
  return is_consistent;
}

HistoryDigest digest_summary(const HistorySummary& summary, uint64_t block_mask) {
  HistoryDigest result{.end_index = summary.end_index};
  uint64_t digest = 0;
  for (size_t block = 0; block < std::min(summary.block_digests.size(), max_block_count); ++block) {
    const uint64_t bit = uint64_t{1} << block;
    if ((block_mask & bit) == 0 || summary.block_digests[block] == 0) continue;
    result.block_mask |= bit;
    digest = combine_keys(digest, summary.block_digests[block]);
  }
  result.digest = static_cast<uint16_t>(digest);
  return result;
}

bool History::record_bundle(BundleIndex index, uint32_t digest) {
  std::atomic<uint64_t>& slot = slots_[index % slots_.size()];
  const uint64_t desired = (index + 1) << 32 | digest;
  uint64_t stored = slot.load(std::memory_order_relaxed);
  while (stored >> 32 < desired >> 32) {
    if (slot.compare_exchange_weak(stored, desired, std::memory_order_relaxed)) return true;
  }
  return stored >> 32 > desired >> 32 || stored == desired;
}

bool History::record_summary(const HistorySummary& summary) {
  const std::lock_guard lock(mutex_);
  return summary_.merge(summary);
}

HistorySummary History::get_summary() const {
  const std::lock_guard lock(mutex_);
  return summary_;
}

History& HistoryTable::get_history(const HistoryKey& key) {
  const std::lock_guard lock(mutex_);
  return histories_.try_emplace(key, window_size_).first->second;
}

HistorySummaries HistoryTable::get_summaries() const {
  const std::lock_guard lock(mutex_);
  HistorySummaries summaries;
  for (const auto& [key, history] : histories_) {
    if (key.language_index != all_languages) summaries.emplace(key, history.get_summary());
  }
  return summaries;
}

HistoryChecker::HistoryChecker(HistoryTable& table, const HistoryKey& key, const ChannelModel& channel,
                               std::string subject, ViolationLog& violations)
    : history_(table.get_history(key)),
      is_language_independent_(key.language_index == all_languages),
      block_size_((channel.get_unit_count(Source::video) + channel.get_unit_count(Source::audio)) /
                      max_block_count +
                  1),
      subject_(std::move(subject)),
      violations_(violations) {}

void HistoryChecker::check_bundle(const Bundle& bundle) {
  const uint64_t digest = digest_bundle(bundle, is_language_independent_);
  if (!history_.record_bundle(bundle.index, static_cast<uint32_t>(digest))) {
    violations_.add(Violation::divergent_history, subject_, "bundle={} differs from what another {} received",
                    bundle.index, is_language_independent_ ? "output" : "viewer");
  }
  const uint64_t offset = bundle.index % block_size_;
  if (offset == 0) block_digest_ = 0;
  if (!block_digest_) return;
  block_digest_ = combine_keys(*block_digest_, digest);
  if (offset + 1 < block_size_ || bundle.index / block_size_ >= max_block_count) return;
  HistorySummary summary{.block_digests = std::vector<uint16_t>(bundle.index / block_size_ + 1)};
  summary.block_digests.back() = *block_digest_ % UINT16_MAX + 1;
  if (!history_.record_summary(summary)) {
    violations_.add(Violation::divergent_history, subject_,
                    "bundles {}..{} differ from what another viewer received", bundle.index - offset,
                    bundle.index);
  }
}

void HistoryChecker::check_end(BundleIndex end_index) {
  if (history_.record_summary({.end_index = end_index})) return;
  violations_.add(Violation::missing_unit, subject_,
                  "the stream ended at bundle={}, but at bundle={} for another viewer", end_index,
                  *history_.get_summary().end_index);
}

}  // namespace tracksplit::bench

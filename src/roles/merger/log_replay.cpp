#include "roles/merger/log_replay.h"

namespace tracksplit {
namespace {

constexpr size_t rebuild_chunk_size = 512 * 1024;
/// A replay for an edge ends after a few seconds of bundles, and discards the rest of its last chunk.
constexpr size_t subscription_chunk_size = rebuild_chunk_size / 2;

std::optional<LogIndex> find_start_checkpoint(const StoredLog& log, std::span<const BundleIndex> next_bundles,
                                              LogIndex max_index) {
  const auto [lowest, highest] = std::ranges::minmax(next_bundles);
  while (true) {
    const std::optional<LogIndex> index = log.find_checkpoint(highest, max_index);
    if (!index || *index == LogIndex{} || log.get_checkpoint(*index).next_bundle <= lowest) return index;
    const auto snapshot = decode<ChannelSnapshot>(log.get_checkpoint(*index).snapshot);
    if (std::ranges::equal(snapshot.outputs.outputs, next_bundles, std::less_equal(),
                           &OutputCursor::next_bundle))
      return index;
    max_index = *index - 1;
  }
}

}  // namespace

std::unique_ptr<LogReplay> LogReplay::create(const StoredLog& log, std::span<const BundleIndex> next_bundles,
                                             LogIndex max_index, std::function<void()> on_readable) {
  const std::optional<LogIndex> index = find_start_checkpoint(log, next_bundles, max_index);
  if (!index) return nullptr;
  const ChannelConfig& config = log.get_config();
  return std::make_unique<LogReplay>(
      log, *index == LogIndex{} ? MergeState(config) : MergeState(config, *index, log.get_checkpoint(*index)),
      std::move(on_readable));
}

LogReplay::Status LogReplay::replay_available(LogIndex last_index) {
  for (std::vector<Release> releases;; releases.clear()) {
    const Status status = replay_through(last_index, releases);
    if (status != Status::in_progress || is_reading_) return status;
  }
}

bool LogReplay::needs_read(LogIndex last_index) const {
  const LogIndex index = state_.get_next_index();
  return index <= last_index && !is_reading_ && chunk_.count == 0 && !log_.is_cached(index);
}

LogReplay::Status LogReplay::replay_through(LogIndex last_index, std::vector<Release>& releases) {
  const LogIndex first_index = state_.get_next_index();
  if (first_index > last_index) return Status::complete;
  if (is_reading_) return Status::in_progress;
  if (has_failed_ || (chunk_.count == 0 && first_index <= log_.get_base_index())) return Status::failed;

  if (needs_read(last_index)) {
    is_reading_ = true;
    log_.read(first_index, cached_log_ != nullptr ? rebuild_chunk_size : subscription_chunk_size,
              ReadPriority::urgent, lifetime_.guard_callback([this](LogSuffix suffix) {
                is_reading_ = false;
                has_failed_ = suffix.entries.count == 0;
                chunk_ = std::move(suffix.entries);
                if (cached_log_ != nullptr) read_chunks_.push_back(chunk_);
                on_readable_();
              }));
    return Status::in_progress;
  }

  // One block at a time, because decoding several together would copy them.
  if (chunk_.count == 0) chunk_ = log_.get_cached_suffix(first_index, 1).entries;
  for (const LogEntry& entry : decode_entries(std::exchange(chunk_, {}))) {
    if (state_.get_next_index() > last_index) break;
    state_.apply_record(entry.record, releases);
  }
  if (state_.get_next_index() <= last_index) return Status::in_progress;
  if (!read_chunks_.empty()) cached_log_->extend_cache(first_read_index_, std::exchange(read_chunks_, {}));
  return Status::complete;
}

}  // namespace tracksplit

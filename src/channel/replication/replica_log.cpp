#include "channel/replication/replica_log.h"

#include <algorithm>
#include <ranges>

#include "base/core/check.h"
#include "protocol/peer/disk_load.h"

#include "base/core/output_delay.h"

namespace tracksplit {
namespace {

/// Bounds the log when checkpoints accumulate while the output time stands still.
constexpr size_t max_checkpoints_per_second = 16;
/// On a disk that is low on space, a log expires entries ten times faster than it appends them.
constexpr Duration early_expiry_interval = 100ms;
/// After a failover, edges resume slightly before the latest checkpoint.
constexpr size_t resume_checkpoint_count = 2;
/// Bounds the memory that a playout delay adds to a replica.
constexpr size_t max_playout_cache_size = 64 * 1024 * 1024;
/// Appends are written in chunks of about this size, because the store must decode a larger one to split it.
constexpr size_t write_chunk_size = 64 * 1024;

}  // namespace

ReplicaLog::ReplicaLog(StoredReplica stored)
    : channel_(stored.channel),
      config_(std::move(stored.config)),
      state_(std::move(stored.state)),
      cache_(stored.last_index + 1),
      outline_(state_.base),
      commit_index_(get_base_index()),
      written_index_(stored.last_index),
      synced_index_(stored.last_index) {
  for (const LogFragment& fragment : state_.fragments)
    fragments_.push_back({LogOutline(fragment.base), fragment.last_index});
  for (const IndexedEntry& item : stored.structural_entries) {
    const auto fragment = std::ranges::lower_bound(fragments_, item.index, {}, &Fragment::last_index);
    (fragment == fragments_.end() ? outline_ : fragment->outline).add_entry(item.index, item.entry);
  }
  advance_commit_index(get_recorded_commit_index());
}

ReplicaLog::ReplicaLog(LogSummary summary)
    : channel_(summary.id),
      config_(std::move(summary.config)),
      cache_(summary.commit_index + 1),
      outline_(std::move(summary.outline)),
      commit_index_(summary.commit_index),
      written_index_(commit_index_),
      synced_index_(commit_index_) {}

LogSummary ReplicaLog::summarize_log() const {
  return {channel_, config_, outline_, std::max(get_base_index(), std::min(commit_index_, written_index_))};
}

LogIndex ReplicaLog::get_recorded_commit_index() const {
  const auto& checkpoints = outline_.get_checkpoints();
  return checkpoints.empty() ? LogIndex{} : checkpoints.back().value.commit_index;
}

size_t ReplicaLog::count_checkpoints(LogIndex max_index) const {
  const auto& checkpoints = outline_.get_checkpoints();
  size_t count = checkpoints.size();
  while (count > 0 && checkpoints[count - 1].index > max_index) --count;
  return count;
}

LogIndex ReplicaLog::find_replay_base(LogIndex max_index, size_t checkpoint_count) const {
  const size_t count = count_checkpoints(max_index);
  if (count < checkpoint_count) return get_base_index();
  return std::max(get_base_index(),
                  outline_.get_checkpoints()[count - checkpoint_count].value.replay_from - 1);
}

void ReplicaLog::allow_skip(LogSuffix& suffix, LogIndex max_index) const {
  const auto [term, index] = suffix.previous;
  if (index >= get_base_index() && index <= max_index && get_entry_term(index) == term)
    suffix.base_membership = outline_.get_membership_at(index);
}

std::optional<LogIndex> ReplicaLog::find_checkpoint(BundleIndex bundle, LogIndex max_index) const {
  const LogIndex base_index =
      std::max(get_base_index(), has_unsynced_history() ? unsynced_history_index_ : LogIndex{});
  for (const auto& [index, checkpoint] : outline_.get_checkpoints() | std::views::reverse) {
    if (index <= max_index && checkpoint.next_bundle <= bundle && checkpoint.replay_from > base_index) {
      return index;
    }
  }
  if (base_index == LogIndex{}) return LogIndex{};
  return std::nullopt;
}

const CheckpointRecord& ReplicaLog::get_checkpoint(LogIndex index) const {
  return std::ranges::lower_bound(outline_.get_checkpoints(), index, {}, &Indexed<CheckpointRecord>::index)
      ->value;
}

LogSuffix ReplicaLog::get_empty_suffix(LogIndex first_index) const {
  TRACKSPLIT_CHECK(first_index > get_base_index() && first_index <= get_last_index() + 1);
  LogSuffix suffix{.previous = {get_entry_term(first_index - 1), first_index - 1}};
  if (suffix.previous.index == get_base_index()) suffix.base_membership = state_.base.membership;
  return suffix;
}

LogSuffix ReplicaLog::get_cached_suffix(LogIndex first_index, size_t max_size) const {
  LogSuffix suffix = get_empty_suffix(first_index);
  suffix.entries = cache_.get_entries(first_index, max_size);
  return suffix;
}

void ReplicaLog::set_term(Term term, NodeId voted_for) {
  state_.term = term;
  state_.voted_for = voted_for;
  state_write_count_ = write_state();
}

uint64_t ReplicaLog::queue_write(LogWrite write) {
  queued_writes_.push_back(std::move(write));
  return ++write_count_;
}

uint64_t ReplicaLog::write_state(LogIndex first_history_index, const EncodedEntries& history) {
  state_.base = outline_.get_base();
  state_.fragments.clear();
  for (const Fragment& fragment : fragments_)
    state_.fragments.push_back({fragment.outline.get_base(), fragment.last_index});
  return queue_write({first_history_index, history, std::make_unique<ReplicaState>(state_)});
}

void ReplicaLog::append(const LogEntry& entry) {
  if (entry.is_structural()) outline_.add_entry(get_last_index() + 1, entry);
  cache_.append(entry);
}

bool ReplicaLog::is_replaced_by(const LogSuffix& suffix) const {
  if (get_last_index() == LogIndex{}) return false;
  auto [term, index] = suffix.previous;
  // A takeover may have cut the log before this base, which no entry of the sender could then confirm.
  if (index < get_base_index() || index > get_last_index() || get_entry_term(index) != term)
    return suffix.base_membership.has_value();
  for (const LogEntry& entry : decode_entries(suffix.entries)) {
    if (++index <= get_last_index() && get_entry_term(index) != entry.term) return true;
  }
  return false;
}

bool ReplicaLog::merge_suffix(LogSuffix suffix, uint32_t generation) {
  const auto [previous_term, previous_index] = suffix.previous;
  if (generation > get_generation() && is_replaced_by(suffix)) discard_entries();
  // Entries up to the base are committed, so they match those of a more current log of their generation.
  const bool has_previous =
      previous_index < get_base_index()
          ? generation <= get_generation()
          : previous_index <= get_last_index() && get_entry_term(previous_index) == previous_term;
  if (!has_previous) {
    if (!suffix.base_membership) return false;
    skip_to({suffix.previous, *suffix.base_membership});
  } else if (suffix.base_membership && previous_index == LogIndex{} &&
             state_.base.membership.voters.empty()) {
    // A replica that was added to a running channel has not learned the initial membership yet.
    outline_.prepend(LogOutline({.membership = *suffix.base_membership}));
    state_write_count_ = write_state();
  }

  if (previous_index == get_last_index() && !suffix.entries.has_structural_entry) {
    cache_.append(std::move(suffix.entries));
    return true;
  }

  const std::vector<LogEntry> decoded = decode_entries(suffix.entries);
  std::span<const LogEntry> entries = decoded;
  LogIndex index = previous_index + 1;
  for (; !entries.empty() && index <= get_last_index(); ++index, entries = entries.subspan(1)) {
    if (index > get_base_index() && get_entry_term(index) != entries.front().term) {
      truncate_from(index);
      break;
    }
  }
  for (const LogEntry& entry : entries) outline_.add_entry(index++, entry);
  cache_.append(entries.size() == decoded.size() ? std::move(suffix.entries) : encode_entries(entries));
  return true;
}

void ReplicaLog::truncate_from(LogIndex index) {
  outline_.truncate_from(index);
  cache_.truncate(index);
  // A leader overwrites a committed entry only if the two disks that held it were rolled back.
  commit_index_ = std::min(commit_index_, index - 1);
  if (trimmed_checkpoint_index_ >= index) trimmed_checkpoint_index_ = LogIndex{};
  written_index_ = std::min(written_index_, index - 1);
  synced_index_ = std::min(synced_index_, index - 1);
  for (uint64_t ordinal = pending_writes_.get_first(); ordinal < pending_writes_.get_end(); ++ordinal) {
    pending_writes_[ordinal].index = std::min(pending_writes_[ordinal].index, index - 1);
  }
  ++truncation_count_;
}

void ReplicaLog::cut_entries(LogIndex index) {
  truncate_from(index);
  std::erase_if(damage_, [&](const LogRange& range) { return range.first_index >= index; });
  for (LogRange& range : damage_) range.last_index = std::min(range.last_index, index - 1);
  if (!has_head()) discard_entries();
}

void ReplicaLog::discard_entries() {
  if (get_last_index() == LogIndex{}) return;
  write_new_entries();
  auto summary = std::make_unique<LogSummary>(summarize_log());
  truncate_from(LogIndex{1});
  outline_ = LogOutline({});
  fragments_.clear();
  damage_.clear();
  commit_times_.clear();
  expired_checkpoint_index_ = unsynced_history_index_ = LogIndex{};
  state_ = {.term = state_.term,
            .voted_for = state_.voted_for,
            .created_placement_version = state_.created_placement_version};
  state_write_count_ =
      queue_write({.state = std::make_unique<ReplicaState>(state_), .discarded_log = std::move(summary)});
}

LogIndex ReplicaLog::find_resume_base(Duration delay) const {
  const auto& checkpoints = outline_.get_checkpoints();
  size_t offset = count_checkpoints(commit_index_);
  if (offset-- == 0) return get_base_index();
  const SourceTime resume_time = checkpoints[offset].value.output_time - delay;
  while (offset > 0 && delay > 0us && checkpoints[offset].value.output_time > resume_time) --offset;
  return find_replay_base(checkpoints[offset].index, resume_checkpoint_count);
}

// Live viewers resume as far back as their delay, and must not wait for the disk.
void ReplicaLog::trim_cache() {
  cache_.drop_before(find_resume_base(compute_max_viewer_delay(config_)) + 1);
  if (config_.request.playout_delay > 0us)
    cache_.compact_before(find_resume_base(compute_max_output_delay(config_)) + 1, max_playout_cache_size);
}

void ReplicaLog::trim_entries(Instant now) {
  const auto& checkpoints = outline_.get_checkpoints();
  const size_t committed_count = count_checkpoints(commit_index_);
  if (committed_count < 2 || checkpoints[committed_count - 1].index == trimmed_checkpoint_index_) return;
  const auto& latest = checkpoints[committed_count - 1];
  // Trimming before the checkpoint is synced could, after a crash, leave a log with the new base but no
  // checkpoint to replay it from.
  if (latest.index > get_synced_index()) return;
  trimmed_checkpoint_index_ = latest.index;

  trim_cache();

  // Retention counts both source time and time since the commit. Source time alone would expire a backlog
  // that was output in one burst before viewers could read it.
  commit_times_.push_back({latest.index, now});
  while (!commit_times_.empty() && now - commit_times_.front().value >= config_.retention) {
    expired_checkpoint_index_ = commit_times_.front().index;
    commit_times_.pop_front();
  }
  const size_t max_count = max_checkpoints_per_second * (config_.retention / 1s + 1);
  for (size_t offset = committed_count - 1; offset-- > 0;) {
    const CheckpointRecord& checkpoint = checkpoints[offset].value;
    const bool is_expired = checkpoints[offset].index <= expired_checkpoint_index_ &&
                            latest.value.output_time - checkpoint.output_time >= config_.retention;
    if (is_expired || committed_count - offset > max_count) {
      if (checkpoint.replay_from > get_base_index() + 1) advance_base(checkpoint.replay_from - 1);
      return;
    }
  }
}

void ReplicaLog::expire_oldest_checkpoint(Instant now) {
  if (now < next_early_expiry_time_) return;
  next_early_expiry_time_ = now + early_expiry_interval;
  if (!fragments_.empty()) return expire_fragments(fragments_.front().last_index);
  const LogIndex head_base = find_replay_base(trimmed_checkpoint_index_, resume_checkpoint_count);
  if (head_base == get_base_index() || commit_times_.empty()) return;
  const auto& checkpoints = outline_.get_checkpoints();
  const CheckpointRecord& first_kept = std::ranges::find_if(checkpoints, [&](const auto& item) {
                                         return item.value.replay_from > get_base_index() + 1;
                                       })->value;
  // The age includes the time since the last commit, so entries also expire while a full disk stalls the
  // channel.
  const Duration age = get_checkpoint(trimmed_checkpoint_index_).output_time - first_kept.output_time +
                       (now - commit_times_.back().value);
  if (age >= compute_max_viewer_delay(config_) + min_retention) advance_base(first_kept.replay_from - 1);
}

void ReplicaLog::advance_base(LogIndex last_removed_index) {
  outline_.advance_base(last_removed_index);
  fragments_.clear();
  state_.is_history_missing = false;
  // No reply depends on this write.
  write_state();
}

void ReplicaLog::write_new_entries() {
  while (written_index_ < get_last_index()) {
    LogWrite write{written_index_ + 1, cache_.get_entries(written_index_ + 1, write_chunk_size)};
    written_index_ += write.entries.count;
    pending_writes_.push_back({written_index_, queue_write(std::move(write))});
  }
}

void ReplicaLog::set_synced_write_count(uint64_t count) {
  synced_write_count_ = count;
  for (; !pending_writes_.empty() && pending_writes_.front().value <= count; pending_writes_.pop_front())
    synced_index_ = pending_writes_.front().index;
}

}  // namespace tracksplit

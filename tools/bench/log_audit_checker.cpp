#include "bench/log_audit_checker.h"

#include <algorithm>

#include "base/core/checksum.h"

namespace tracksplit::bench {
namespace {

std::string format_subject(ChannelId channel) { return fmt::format("incarnation {}", to_integer(channel)); }

}  // namespace

std::vector<SyncedRun> summarize_entries(ChannelId channel, LogIndex first_index,
                                         std::span<const LogEntry> entries, Instant sync_time) {
  std::vector<SyncedRun> runs;
  for (LogIndex index = first_index; const LogEntry& entry : entries) {
    if (runs.empty() || runs.back().term != entry.term)
      runs.push_back({channel, entry.term, index, 0, sync_time.time_since_epoch()});
    SyncedRun& run = runs.back();
    if (const auto* record = std::get_if<UnitRecord>(&entry.record);
        record != nullptr && compute_checksum(record->unit.payload) == record->unit.checksum)
      run.payloads.push_back({record->unit.source, run.entry_count, record->unit.sequence});
    ++run.entry_count;
    ++index;
  }
  return runs;
}

void LogAuditChecker::add_synced_entries(size_t node_index, ChannelId channel, LogIndex first_index,
                                         std::span<const LogEntry> entries, Instant sync_time) {
  check_epochs(channel, first_index, entries);
  for (const SyncedRun& run : summarize_entries(channel, first_index, entries, sync_time))
    add_synced_run(node_index, run);
}

void LogAuditChecker::check_epochs(ChannelId channel, LogIndex first_index,
                                   std::span<const LogEntry> entries) {
  GrantHistory& grants = channels_[channel].grants;
  result_.checked_decision_count -= grants.get_checked_decision_count();
  for (LogIndex index = first_index; const LogEntry& entry : entries) {
    if (const auto violation = grants.add_entry(index++, entry))
      result_.violations.add(Violation::stale_epoch, format_subject(channel), "{}", *violation);
  }
  result_.checked_decision_count += grants.get_checked_decision_count();
}

void LogAuditChecker::add_synced_run(size_t node_index, const SyncedRun& run) {
  ChannelHistory& history = channels_[run.channel];
  NodeHistory& node = history.nodes[node_index];
  const Instant sync_time(run.sync_time);
  auto payload = run.payloads.begin();
  for (uint16_t offset = 0; offset < run.entry_count; ++offset) {
    const EntryId entry{run.term, run.first_index + offset};
    if (add_entry_term(node, entry)) mark_truncated(history, node_index, entry.index, sync_time);
    if (payload == run.payloads.end() || payload->entry_offset != offset) continue;
    SourceHistory& source = history.sources[payload->source];
    if (payload->sequence >= source.checked_end_sequence)
      source.unchecked_units[payload->sequence].push_back({node_index, entry, sync_time});
    ++payload;
  }
}

bool LogAuditChecker::add_entry_term(NodeHistory& node, EntryId entry) {
  auto& starts = node.term_starts;
  const bool is_rewrite = entry.index < node.end_index;
  if (is_rewrite) {
    const auto next_start = starts.upper_bound(entry.index);
    if (next_start == starts.begin() || std::prev(next_start)->second == entry.term) return false;
    starts.erase(starts.lower_bound(entry.index), starts.end());
  }
  if (starts.empty() || starts.rbegin()->second != entry.term) starts[entry.index] = entry.term;
  node.end_index = entry.index + 1;
  return is_rewrite;
}

void LogAuditChecker::mark_truncated(ChannelHistory& history, size_t node_index, LogIndex first_index,
                                     Instant time) {
  for (const Source source : all_sources) {
    for (auto& [sequence, copies] : history.sources[source].unchecked_units) {
      for (UnitCopy& copy : copies) {
        if (copy.node_index != node_index || copy.entry.index < first_index) continue;
        copy.truncation_time = std::min(copy.truncation_time, time);
      }
    }
  }
}

bool LogAuditChecker::has_two_copies(const UnitCopies& copies, Instant time) {
  const auto is_present = [&](const UnitCopy& copy) {
    return copy.sync_time <= time && time < copy.truncation_time;
  };
  return std::ranges::any_of(copies, [&](const UnitCopy& first) {
    return is_present(first) && std::ranges::any_of(copies, [&](const UnitCopy& second) {
             return is_present(second) && second.node_index != first.node_index &&
                    second.entry == first.entry;
           });
  });
}

void LogAuditChecker::check_ack(const AckedRange& ack) {
  SourceHistory& source = channels_[ack.incarnation].sources[ack.source];
  auto& units = source.unchecked_units;
  for (uint64_t sequence = std::max(ack.first_sequence, source.checked_end_sequence);
       sequence < ack.end_sequence; ++sequence) {
    ++result_.checked_unit_count;
    const auto found = units.find(sequence);
    if (found != units.end() && has_two_copies(found->second, ack.receive_time)) continue;
    if (result_.unreadable_sync_count != 0) {
      ++result_.unverified_unit_count;
      continue;
    }
    result_.violations.add(Violation::under_replicated_ack, format_subject(ack.incarnation),
                           "{} sequence={} was not synced on two disks when it was acknowledged",
                           ack.source == Source::video ? "video" : "audio", sequence);
  }
  source.checked_end_sequence = std::max(source.checked_end_sequence, ack.end_sequence);
  units.erase(units.begin(), units.lower_bound(source.checked_end_sequence));
}

}  // namespace tracksplit::bench

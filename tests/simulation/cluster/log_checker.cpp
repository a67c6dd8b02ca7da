#include "simulation/cluster/log_checker.h"

#include <algorithm>

#include "base/core/checksum.h"

namespace tracksplit {
namespace {

/// A sink for encode() that hashes instead of storing.
struct ChecksumSink {
  void append(const void* source, size_t size) {
    checksum = compute_checksum({static_cast<const uint8_t*>(source), size}, checksum);
  }
  void append(const Bytes& bytes) { append(bytes.data(), bytes.size()); }

  uint32_t checksum = 0;
};

}  // namespace

void LogChecker::record_synced_entry(NodeId node, ChannelId channel, LogIndex index, const LogEntry& entry) {
  ChecksumSink sink;
  encode(sink, entry.record);
  ChannelRecord& record = channels_[channel];
  const auto [found, is_new] = record.terms[entry.term].try_emplace(index, EntryRecord{sink.checksum, node});
  const EntryId id{entry.term, index};
  if (found->second.first_node != node) record.last_durable_entry = std::max(record.last_durable_entry, id);
  if (is_new) {
    if (const auto* unit = std::get_if<UnitRecord>(&entry.record)) {
      record.units.emplace(UnitKey(unit->unit), UnitCopy{unit->position, unit->unit.timestamp, id});
    } else if (const auto* decision = std::get_if<DecisionRecord>(&entry.record)) {
      record.decisions[{decision->track, decision->position, decision->epoch}].push_back(id);
    }
    record.has_end |= std::holds_alternative<EndRecord>(entry.record);
    check_epochs(channel, index, entry);
    return;
  }

  EntryRecord& known = found->second;
  if (known.checksum != sink.checksum) {
    violations_.add("divergent_log", "channel={} term={} index={} differs between nodes {:x} and {:x}",
                    to_integer(channel), entry.term, index, to_integer(known.first_node), to_integer(node));
    return;
  }
  known.is_replicated |= known.first_node != node;
}

void LogChecker::record_disk_loss(ChannelId channel, EntryId surviving_end) {
  ChannelRecord& record = channels_[channel];
  record.has_lost_entries |= record.last_durable_entry > surviving_end;
  for (const auto& [key, copy] : record.units) {
    if (copy.entry > surviving_end && record.is_replicated(copy.entry)) record.lost_units.insert(key);
  }
}

void LogChecker::record_takeover(ChannelId channel, Term term, Term previous_term,
                                 const GenerationRecord& record) {
  std::map<Term, ChannelId>& incarnations = channels_[channel].incarnations;
  const auto next = incarnations.upper_bound(previous_term);
  const ChannelId parent = next == incarnations.begin() ? channel : std::prev(next)->second;
  incarnations[term] = record.is_lossless ? parent : record.cut.generation;
  if (record.is_lossless) return;
  ++channels_[channel].lossy_takeover_count;
  generations_[record.cut.generation] = {channel, parent, record.cut.shared_bundle_ends};
}

ChannelId LogChecker::find_channel(ChannelId incarnation) const {
  const auto found = generations_.find(incarnation);
  return found == generations_.end() ? incarnation : found->second.channel;
}

ChannelId LogChecker::find_bundle_origin(ChannelId incarnation, size_t output_index,
                                         BundleIndex index) const {
  const auto found = generations_.find(incarnation);
  if (found == generations_.end()) return incarnation;
  const std::vector<BundleIndex>& ends = found->second.shared_bundle_ends;
  const bool is_shared = output_index < ends.size() && index < ends[output_index];
  return is_shared ? find_bundle_origin(found->second.parent, output_index, index) : incarnation;
}

size_t LogChecker::count_takeovers(ChannelId channel) const {
  return channels_.contains(channel) ? channels_.at(channel).incarnations.size() : 0;
}

size_t LogChecker::count_lossy_takeovers(ChannelId channel) const {
  return channels_.contains(channel) ? channels_.at(channel).lossy_takeover_count : 0;
}

std::optional<SourceTime> LogChecker::find_timestamp(ChannelId channel, UnitKey unit) const {
  if (!channels_.contains(channel)) return std::nullopt;
  const ChannelRecord& record = channels_.at(channel);
  for (auto [item, end] = record.units.equal_range(unit); item != end; ++item) {
    if (record.is_replicated(item->second.entry)) return item->second.timestamp;
  }
  return std::nullopt;
}

// The entries of one term first become durable in index order, because every disk holds a prefix of them.
void LogChecker::check_epochs(ChannelId channel, LogIndex index, const LogEntry& entry) {
  if (const auto violation = channels_[channel].grants.add_entry(index, entry)) {
    violations_.add("stale_epoch", "channel={} {}", to_integer(channel), *violation);
  }
}

bool LogChecker::has_lost_entries(ChannelId channel) const {
  return channels_.contains(channel) && channels_.at(channel).has_lost_entries;
}

bool LogChecker::may_diverge(ChannelId channel) const { return has_rollback_ && has_lost_entries(channel); }

bool LogChecker::is_unit_lost(ChannelId channel, UnitKey unit) const {
  return channels_.contains(channel) && channels_.at(channel).lost_units.contains(unit);
}

bool LogChecker::is_unit_replicated(ChannelId channel, const Unit& unit) const {
  if (!channels_.contains(channel)) return false;
  const ChannelRecord& record = channels_.at(channel);
  const auto [first, end] = record.units.equal_range(UnitKey(unit));
  return std::any_of(first, end, [&](const auto& item) { return record.is_replicated(item.second.entry); });
}

bool LogChecker::is_decision_durable(ChannelId channel, TrackIndex track, const Unit& unit,
                                     Epoch epoch) const {
  if (!channels_.contains(channel)) return false;
  const ChannelRecord& record = channels_.at(channel);
  const auto is_durable = [&](EntryId entry) { return record.is_replicated(entry); };
  const auto [first, end] = record.units.equal_range(UnitKey(unit));
  return std::any_of(first, end, [&](const auto& item) {
    const auto decisions = record.decisions.find({track, item.second.position, epoch});
    return is_durable(item.second.entry) && decisions != record.decisions.end() &&
           std::ranges::any_of(decisions->second, is_durable);
  });
}

size_t LogChecker::get_term_count() const {
  size_t count = 0;
  for (const auto& [channel, record] : channels_) count += record.terms.size();
  return count;
}

}  // namespace tracksplit

#include "simulation/cluster/log_checker.h"

#include <algorithm>

#include "core/checksum.h"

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
  const auto [found, is_new] =
      record.terms[entry.term].entries.try_emplace(index, EntryRecord{sink.checksum, node});
  if (is_new) return check_epochs(channel, index, entry);

  EntryRecord& known = found->second;
  if (known.checksum != sink.checksum) {
    violations_.add("divergent_log", "channel={} term={} index={} differs between nodes {:x} and {:x}",
                    to_integer(channel), entry.term, index, to_integer(known.first_node), to_integer(node));
    return;
  }
  if (known.first_node == node || std::exchange(known.is_replicated, true)) return;
  if (const auto* unit = std::get_if<UnitRecord>(&entry.record)) {
    record.replicated_units.emplace(UnitKey(unit->unit), unit->position);
  } else if (const auto* decision = std::get_if<DecisionRecord>(&entry.record)) {
    record.replicated_decisions.emplace(decision->track, decision->position, decision->epoch);
  }
}

// The entries of one term first become durable in index order, because every disk holds a prefix of them.
void LogChecker::check_epochs(ChannelId channel, LogIndex index, const LogEntry& entry) {
  TermRecord& term = channels_[channel].terms[entry.term];
  if (const auto* grant = std::get_if<GrantRecord>(&entry.record)) {
    if (grant->epoch.term != entry.term || grant->epoch <= term.granted_epochs[grant->track]) {
      violations_.add("stale_epoch", "channel={} term={} index={} grants track={} the old epoch {}.{}",
                      to_integer(channel), entry.term, index, grant->track, grant->epoch.term,
                      grant->epoch.counter);
    }
    term.granted_epochs[grant->track] = term.valid_epochs[grant->track] = grant->epoch;
  } else if (const auto* decision = std::get_if<DecisionRecord>(&entry.record)) {
    Epoch& valid_epoch = term.valid_epochs[decision->track];
    if (decision->fallback_reason != FallbackReason::none) {
      valid_epoch = {};
    } else if (decision->epoch != valid_epoch || valid_epoch == Epoch{}) {
      violations_.add("stale_epoch",
                      "channel={} index={} decides track={} under epoch {}.{}, current_epoch={}.{}",
                      to_integer(channel), index, decision->track, decision->epoch.term,
                      decision->epoch.counter, valid_epoch.term, valid_epoch.counter);
    }
  }
}

bool LogChecker::is_unit_replicated(ChannelId channel, const Unit& unit) const {
  const auto found = channels_.find(channel);
  return found != channels_.end() && found->second.replicated_units.contains(UnitKey(unit));
}

bool LogChecker::is_decision_replicated(ChannelId channel, TrackIndex track, const Unit& unit,
                                        Epoch epoch) const {
  const auto found = channels_.find(channel);
  if (found == channels_.end()) return false;
  const auto [first, end] = found->second.replicated_units.equal_range(UnitKey(unit));
  return std::any_of(first, end, [&](const auto& entry) {
    return found->second.replicated_decisions.contains({track, entry.second, epoch});
  });
}

size_t LogChecker::get_term_count() const {
  size_t count = 0;
  for (const auto& [channel, record] : channels_) count += record.terms.size();
  return count;
}

}  // namespace tracksplit

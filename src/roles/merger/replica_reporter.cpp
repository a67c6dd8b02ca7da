#include "roles/merger/replica_reporter.h"

namespace tracksplit {
namespace {

constexpr Duration max_election_time = 3 * default_timing.heartbeat_interval;

}  // namespace

void ReplicaReporter::handle_tick(const Replica& replica, Directory& directory, Instant now) {
  const bool has_changed =
      std::exchange(was_taking_over_, replica.is_taking_over()) != replica.is_taking_over();
  if (replica.has_live_leader() || next_report_time_ == Instant{}) {
    next_report_time_ = now + max_election_time;
    return;
  }
  if (now < next_report_time_ && !has_changed) return;
  next_report_time_ = now + load_report_interval;

  const ReplicaLog& log = replica.get_log();
  const ChannelEntry* entry = directory.find_channel(log.get_channel());
  if (entry == nullptr || (entry->state == ChannelState::starting && entry->generations.empty())) return;
  if (replica.is_detached() && !entry->generations.empty() && entry->generations.back().is_established)
    return;
  const EntryId last_entry = log.get_last_entry();
  directory.report_channel(
      {.channel = entry->id,
       .term = replica.get_term(),
       .replica = ReplicaReport{last_entry.term, last_entry.index, !replica.is_recovering(),
                                replica.is_taking_over(), log.has_stream_end()}});
  // The report expires at the coordinator, so a reconnect must not repeat it.
  directory.withdraw_report(entry->id);
}

}  // namespace tracksplit

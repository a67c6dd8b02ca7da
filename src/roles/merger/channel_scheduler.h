#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "roles/merger/hosted_channel.h"

namespace tracksplit {

/// Owns a merger's channels and batches their work: a channel that had any input is flushed once per loop
/// iteration, so its entries share one append, one write and one acknowledgement.
class ChannelScheduler {
 public:
  struct Slot {
    bool is_flush_pending = false;
    WriteTicket awaited_ticket = 0;
    Instant last_tick_time;
    Duration tick_interval{};
    /// See LeaseTable::get_hedge_time; an observed time.
    Instant hedge_time = Instant::max();
    /// See FlushResult::batch_time.
    Instant batch_time = Instant::max();
    std::unique_ptr<Timer> batch_timer;
    /// Inline, which saves a cache miss per message.
    HostedChannel channel;

    template <class... Arguments>
    explicit Slot(Arguments&&... arguments) : channel(std::forward<Arguments>(arguments)...) {}
    void prefetch(const ChannelAccess& access, size_t depth) const;
  };

  struct Handlers {
    /// Runs before each pass over the channels that await a flush.
    std::function<void()> before_flush;
    std::function<void(ChannelId)> on_leadership;
  };

  ChannelScheduler(ReplicaContext& replica_context, LeaseContext& lease_context, Directory& directory,
                   Handlers handlers);
  ~ChannelScheduler();

  HostedChannel& add_channel(StoredReplica&& stored);
  /// Also removes its replica from the store.
  void remove_channel(ChannelId id);
  /// Moves its replica to the archive instead.
  void archive_channel(ChannelId id);

  /// Ordered, so that iteration is deterministic.
  std::map<ChannelId, Slot>& get_slots() { return slots_; }
  const std::map<ChannelId, Slot>& get_slots() const { return slots_; }
  Slot* find_slot(ChannelId id) {
    const auto found = slot_index_.find(id);
    return found == slot_index_.end() ? nullptr : found->second;
  }
  /// Each returns null if there is none, and otherwise schedules the channel's flush.
  HostedChannel* find_channel_for_update(ChannelId id);
  ChannelLeader* find_leader_for_update(ChannelId id);

  void schedule_flush(Slot& slot);
  /// Ensures a pass in this loop iteration, even if no channel awaits a flush yet.
  void schedule_pass() { flush_timer_->start_at(runtime_.now()); }
  /// Ticks the channels that are due, and with `ticks_all_leaders` also every led one.
  void tick_channels(bool ticks_all_leaders);

 private:
  void erase_slot(ChannelId id);
  void flush_channels();
  void flush_channel(Slot& slot);
  void set_batch_time(Slot& slot, Instant batch_time);
  void handle_sync();
  /// Tells the led channels which of them run a duplicate of their video.
  void update_duplicates();
  void tick_channel(Slot& slot);
  /// Ticks those of overdue_channels_ whose hedge time has come, and waits for the next one.
  void tick_overdue_channels();

  Runtime& runtime_;
  ReplicaContext& replica_context_;
  LeaseContext& lease_context_;
  Directory& directory_;
  Handlers handlers_;

  std::map<ChannelId, Slot> slots_;
  absl::flat_hash_map<ChannelId, Slot*> slot_index_;
  std::vector<Slot*> flush_queue_;
  std::vector<std::pair<WriteTicket, ChannelId>> sync_waiters_;
  std::vector<ChannelId> throttled_channels_;
  /// The channels whose hedge time may come before the next regular tick.
  std::vector<ChannelId> overdue_channels_;
  std::unique_ptr<Timer> hedge_timer_;
  std::unique_ptr<Timer> flush_timer_;
  std::unique_ptr<Timer> throttle_timer_;
  PeriodicTimer duplicate_timer_{runtime_, audience_report_interval, [this] { update_duplicates(); }};
};

}  // namespace tracksplit

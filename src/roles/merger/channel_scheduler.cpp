#include "roles/merger/channel_scheduler.h"

namespace tracksplit {
namespace {

constexpr Duration throttle_retry_delay = 1ms;
/// A flush reads the replica, the leader and their members, but no track.
constexpr size_t flush_prefetch_depth_count = 3;

}  // namespace

void ChannelScheduler::Slot::prefetch(const ChannelAccess& access, size_t depth) const {
  if (depth == 0) prefetch_object(is_flush_pending);
  channel.prefetch(access, depth);
}

ChannelScheduler::ChannelScheduler(ReplicaContext& replica_context, LeaseContext& lease_context,
                                   Directory& directory, Handlers handlers)
    : runtime_(replica_context.runtime),
      replica_context_(replica_context),
      lease_context_(lease_context),
      directory_(directory),
      handlers_(std::move(handlers)),
      hedge_timer_(runtime_.create_timer([this] { tick_overdue_channels(); })),
      flush_timer_(runtime_.create_timer([this] { flush_channels(); })),
      throttle_timer_(runtime_.create_timer([this] {
        for (const ChannelId id : std::exchange(throttled_channels_, {})) find_channel_for_update(id);
      })) {
  for (StoredReplica& stored : replica_context_.store.take_stored_replicas()) {
    if (ReplicaArchive::is_archive_id(stored.channel)) {
      replica_context_.archive.restore_replica(ReplicaLog(std::move(stored)).summarize_log(), runtime_.now());
    } else {
      add_channel(std::move(stored));
    }
  }
  replica_context_.store.set_sync_handler([this] { handle_sync(); });
}

ChannelScheduler::~ChannelScheduler() {
  replica_context_.store.set_sync_handler([] {});
}

HostedChannel& ChannelScheduler::add_channel(StoredReplica&& stored) {
  const ChannelId id = stored.channel;
  HostedChannel::Handlers handlers{.request_flush = [this, id] { find_channel_for_update(id); },
                                   .on_leadership = [this, id] { handlers_.on_leadership(id); }};
  Slot& slot = slots_
                   .try_emplace(id, replica_context_, lease_context_, directory_, std::move(stored),
                                std::move(handlers))
                   .first->second;
  slot_index_[id] = &slot;
  slot.batch_timer = runtime_.create_timer([this, &slot] {
    slot.batch_time = Instant::max();
    schedule_flush(slot);
  });
  return slot.channel;
}

void ChannelScheduler::erase_slot(ChannelId id) {
  std::erase(flush_queue_, find_slot(id));
  slot_index_.erase(id);
  slots_.erase(id);
}

void ChannelScheduler::remove_channel(ChannelId id) {
  erase_slot(id);
  replica_context_.store.remove_replica(id);
}

void ChannelScheduler::archive_channel(ChannelId id) {
  LogSummary log = find_slot(id)->channel.get_replica().get_log().summarize_log();
  erase_slot(id);
  replica_context_.archive.add_replica(std::move(log), runtime_.now());
}

HostedChannel* ChannelScheduler::find_channel_for_update(ChannelId id) {
  Slot* slot = find_slot(id);
  if (slot == nullptr) return nullptr;
  schedule_flush(*slot);
  return &slot->channel;
}

ChannelLeader* ChannelScheduler::find_leader_for_update(ChannelId id) {
  HostedChannel* channel = find_channel_for_update(id);
  return channel == nullptr ? nullptr : channel->get_leader();
}

void ChannelScheduler::schedule_flush(Slot& slot) {
  if (std::exchange(slot.is_flush_pending, true)) return;
  if (flush_queue_.empty()) schedule_pass();
  flush_queue_.push_back(&slot);
}

void ChannelScheduler::flush_channels() {
  handlers_.before_flush();
  // A flush may schedule another, so the queue can grow meanwhile.
  for_each_prefetched(
      flush_queue_, flush_prefetch_depth_count,
      [](const Slot* slot, size_t depth) { slot->prefetch({}, depth); },
      [this](size_t index) { flush_channel(*flush_queue_[index]); });
  flush_queue_.clear();
  if (!throttled_channels_.empty() && !throttle_timer_->is_running()) {
    throttle_timer_->start_at(runtime_.now() + throttle_retry_delay);
  }
}

void ChannelScheduler::flush_channel(Slot& slot) {
  runtime_.check_overrun();
  slot.is_flush_pending = false;
  const auto [ticket, is_throttled, tick_interval, batch_time] = slot.channel.flush();
  set_batch_time(slot, batch_time);
  slot.tick_interval = tick_interval;
  const ChannelLeader* leader = slot.channel.get_leader();
  slot.hedge_time = leader == nullptr ? Instant::max() : leader->get_lease_table().get_hedge_time();
  if (ticket > slot.awaited_ticket) {
    slot.awaited_ticket = ticket;
    sync_waiters_.emplace_back(ticket, slot.channel.get_id());
  }
  if (is_throttled) throttled_channels_.push_back(slot.channel.get_id());
}

void ChannelScheduler::set_batch_time(Slot& slot, Instant batch_time) {
  if (std::exchange(slot.batch_time, batch_time) == batch_time) return;
  if (batch_time == Instant::max()) return slot.batch_timer->cancel();
  slot.batch_timer->start_at(runtime_.now() + (batch_time - runtime_.get_observed_time()));
}

void ChannelScheduler::handle_sync() {
  const WriteTicket synced_ticket = replica_context_.store.get_synced_ticket();
  std::erase_if(sync_waiters_, [&](const auto& waiter) {
    if (waiter.first > synced_ticket) return false;
    find_channel_for_update(waiter.second);
    return true;
  });
}

void ChannelScheduler::tick_channels(bool ticks_all_leaders) {
  const Instant now = runtime_.now();
  replica_context_.archive.remove_expired_replicas(directory_, now);
  std::vector<Slot*> due_slots;
  const Instant overdue_limit = runtime_.get_observed_time() + lease_context_.timing.get_hedge_margin();
  overdue_channels_.clear();
  for (auto& [id, slot] : slots_) {
    if (slot.hedge_time < overdue_limit) overdue_channels_.push_back(id);
    if (now - slot.last_tick_time >= slot.tick_interval ||
        (ticks_all_leaders && slot.channel.get_leader() != nullptr)) {
      due_slots.push_back(&slot);
    }
  }
  // Channels compete for catch-up slots and a congested store, so a fixed order would starve the last ones.
  const auto first_offset = static_cast<ptrdiff_t>(runtime_.generate_random() % (due_slots.size() + 1));
  std::ranges::rotate(due_slots, due_slots.begin() + first_offset);
  for_each_prefetched(
      due_slots, HostedChannel::prefetch_depth_count,
      [](const Slot* slot, size_t depth) { slot->prefetch({ChannelAccess::Kind::tick}, depth); },
      [&](size_t index) { tick_channel(*due_slots[index]); });
  tick_overdue_channels();
}

void ChannelScheduler::update_duplicates() {
  std::vector<ChannelLeader*> leaders;
  std::vector<ChannelAudience> audiences;
  for (auto& [id, slot] : slots_) {
    ChannelLeader* leader = slot.channel.get_leader();
    if (leader == nullptr) continue;
    const ChannelConfig& config = leader->get_state().get_config();
    // A playout delay that covers a failover hides it for free.
    const bool is_failover_hidden =
        config.request.playout_delay >=
        2 * config.tracks[video_track].stage.max_latency + LeaseTiming::max_replay_time;
    leaders.push_back(leader);
    audiences.push_back({is_failover_hidden ? 0 : leader->get_outputs().estimate_audience(),
                         config.tracks[video_track].cost_microcores,
                         leader->get_lease_table().get_tracks()[video_track].has_duplicate()});
  }
  lease_context_.led_channel_count = leaders.size();
  const std::vector<bool> selection = select_duplicates(
      audiences, lease_context_.duplicates, replica_context_.environment.work_budget.get_pressure());
  for (size_t index = 0; index < leaders.size(); ++index) {
    leaders[index]->get_leases().set_viewer_count(selection[index] ? audiences[index].viewer_count : 0);
  }
}

void ChannelScheduler::tick_channel(Slot& slot) {
  slot.last_tick_time = runtime_.now();
  slot.channel.handle_tick();
  schedule_flush(slot);
}

void ChannelScheduler::tick_overdue_channels() {
  handlers_.before_flush();
  Duration next_delay = Duration::max();
  std::erase_if(overdue_channels_, [&](ChannelId id) {
    Slot* slot = find_slot(id);
    if (slot == nullptr || slot->hedge_time == Instant::max()) return true;
    const Duration delay = slot->hedge_time - runtime_.get_observed_time();
    if (delay <= 0us) tick_channel(*slot);
    if (delay <= 0us || delay > lease_context_.timing.get_hedge_margin()) return true;
    next_delay = std::min(next_delay, delay);
    return false;
  });
  if (!overdue_channels_.empty()) hedge_timer_->start_at(runtime_.now() + next_delay);
}

}  // namespace tracksplit

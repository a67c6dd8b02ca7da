#include "roles/merger/replica_driver.h"

#include "protocol/peer/early_release_messages.h"

namespace tracksplit {

void ReplicaDriver::update_inputs() {
  ReplicaEnvironment& environment = context_.environment;
  environment.now = context_.runtime.get_observed_time();
  environment.is_store_congested =
      may_use_store_reserve_ ? !context_.store.has_reserve() : context_.store.is_congested();
  environment.network_delay = context_.peers.get_network_delay();
  environment.is_low_on_space = context_.store.is_low_on_space();
  context_.update_work_budget();
  log_.observe_syncs();
}

void ReplicaDriver::apply_effects() {
  ReplicaEffects& effects = context_.environment.effects;
  for (const auto& [peer, message] : effects.messages) {
    context_.peers.send_replica_message(peer, message);
    if (const auto* reply = std::get_if<AppendReply>(&message)) notify_sync_watchers(*reply);
  }
  effects.messages.clear();
  if (std::exchange(effects.expects_reads, false)) context_.store.expect_reads();
  for (const NodeId peer : std::exchange(effects.awaited_followers, {})) context_.peers.probe_backlog(peer);
  log_.submit_writes(
      [this](const LogSummary& log) { context_.archive.add_replica(log, context_.runtime.now()); });
  context_.load_meter.record_write(context_.environment.now, log_.get_last_ticket());
  if (effects.reads.empty()) return;
  for (const LogRead& read : std::exchange(effects.reads, {})) {
    const size_t size = read.priority == ReadPriority::urgent ? replication_chunk_size : history_chunk_size;
    log_.read(read.first_index, size, read.priority, [this, read](LogSuffix suffix) {
      run_step([&] { replica_.handle_read(read, std::move(suffix)); });
    });
  }
}

void ReplicaDriver::add_sync_watcher(LinkId link) {
  sync_watchers_[link] = context_.runtime.get_observed_time() + early_release_duration;
}

void ReplicaDriver::notify_sync_watchers(const AppendReply& reply) {
  std::erase_if(sync_watchers_, [this](const auto& item) { return item.second <= context_.environment.now; });
  if (reply.status != AppendStatus::synced || reply.position.index <= log_.get_commit_index()) return;
  for (const auto& [id, end_time] : sync_watchers_) {
    if (Link* link = context_.peers.find_link(id); link != nullptr && link->is_responsive())
      link->send(EntriesSynced{reply.channel, reply.term, reply.position.index});
  }
}

void ReplicaDriver::serve_history(NodeId peer, const HistoryRequest& request) {
  update_inputs();
  const Instant now = context_.environment.now;
  const auto send_reply = [this, peer](const HistoryReply& reply) {
    served_entry_count_ += reply.entries.count;
    context_.environment.work_budget.record_copied_bytes(reply.entries.bytes.size());
    context_.peers.send(peer, reply);
  };
  WorkBudget& budget = context_.environment.work_budget;
  // The round trips of a starved loop include its own delay, and so lower the limit on copies although the
  // link is idle. The viewers of the leaders that succeed it wait for these entries.
  const bool is_exempt = request.is_urgent && context_.runtime.is_starved();
  if ((!is_exempt && !budget.has_copy_bandwidth()) ||
      (!request.is_urgent && (context_.environment.is_copying_head() ||
                              (log_.has_standbys() && budget.is_disk_nearly_saturated()) ||
                              context_.peers.get_state(peer).queued_size > history_chunk_size ||
                              !budget.try_start(OptionalWork::sent_history_chunk))))
    return send_reply(log_.make_history_reply(request.last_entry, {}, now));
  log_.read_history(request, now, send_reply);
}

void ReplicaDriver::handle_tick() {
  log_.observe_damage();
  run_step([this] { replica_.handle_tick(); });
  log_.resume_reads([this](LogIndex index) { return replica_.awaits_repair(index); });
  const ReplicaEnvironment& environment = context_.environment;
  if (environment.now < next_link_check_time_) return;
  next_link_check_time_ = environment.now + environment.timing.get_reply_timeout();
  // Keeps the links to the other voters open, so that an election does not wait for a connect.
  for (const NodeId voter : log_.get_membership().voters) {
    if (voter != environment.self) context_.peers.get_link(voter);
  }
}

WriteTicket ReplicaDriver::flush() {
  bool awaits_sync = false;
  run_step([&] { awaits_sync = replica_.flush(); });
  return awaits_sync ? log_.get_last_ticket() : 0;
}

}  // namespace tracksplit

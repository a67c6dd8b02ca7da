#pragma once

#include "channel/replication/replica.h"
#include "channel/replication/stored_log.h"
#include "roles/merger/replica_context.h"

namespace tracksplit {

/// Connects a Replica to its node's clock, links and store.
class ReplicaDriver {
 public:
  ReplicaDriver(ReplicaContext& context, StoredReplica stored)
      : context_(context), log_(context.store, std::move(stored)), replica_(context.environment, log_) {}

  const StoredLog& get_log() const { return log_; }
  StoredLog& get_log() { return log_; }
  WorkBudget& get_work_budget() { return context_.environment.work_budget; }
  void update_config(const ChannelConfig& config) { log_.update_config(config); }
  /// A channel that the cluster ends frees its space only after its end has committed, so that must be
  /// possible on full disks.
  void allow_store_reserve() { may_use_store_reserve_ = true; }
  /// Any call that has effects must run inside run_step.
  Replica& get_replica() { return replica_; }

  /// Updates the replica's inputs, calls `step`, and carries out the effects.
  template <class Step>
  void run_step(Step step) {
    update_inputs();
    step();
    apply_effects();
  }
  void serve_history(NodeId peer, const HistoryRequest& request);
  uint64_t get_served_entry_count() const { return served_entry_count_; }
  /// For a while, an edge gets a copy of each acknowledgement of entries; see RequestEarlyRelease.
  void add_sync_watcher(LinkId link);
  void handle_tick();
  /// Call it again when the store has synced the returned ticket.
  WriteTicket flush();

  void prefetch_members() const {
    log_.prefetch_members();
    replica_.prefetch_members();
  }

 private:
  void update_inputs();
  void apply_effects();
  void notify_sync_watchers(const AppendReply& reply);

  ReplicaContext& context_;
  StoredLog log_;
  Replica replica_;
  /// With the times at which they expire.
  std::map<LinkId, Instant> sync_watchers_;
  uint64_t served_entry_count_ = 0;
  Instant next_link_check_time_;
  bool may_use_store_reserve_ = false;
};

}  // namespace tracksplit

#pragma once

#include "roles/merger/adoption_replay.h"
#include "roles/merger/channel_leader.h"
#include "roles/merger/replica_driver.h"
#include "roles/merger/replica_reporter.h"

namespace tracksplit {

/// A channel on one merger: its replica and, while that leads, the leader's work.
class HostedChannel {
 public:
  struct Handlers {
    std::function<void()> request_flush;
    /// This node has started to serve the channel as its leader.
    std::function<void()> on_leadership;
  };

  HostedChannel(ReplicaContext& replica_context, LeaseContext& lease_context, Directory& directory,
                StoredReplica stored, Handlers handlers);
  ~HostedChannel();

  ChannelId get_id() const { return replica_.get_log().get_channel(); }
  const Replica& get_replica() const { return replica_; }
  /// Of the history that other replicas have fetched.
  uint64_t get_served_entry_count() const { return driver_.get_served_entry_count(); }
  /// Null unless this node serves the channel.
  ChannelLeader* get_leader() { return leader_.get(); }
  const ChannelLeader* get_leader() const { return leader_.get(); }

  /// As far as this merger knows, the channel might not survive the loss of a merger with all its history.
  bool needs_repair() const;

  void update_entry(const ChannelEntry& entry);
  void handle_ingest_seal(NodeId ingest, const IngestSealed& message) {
    driver_.run_step([&] { replica_.handle_ingest_seal(ingest, message.term, message.released_bound); });
  }
  /// `entry` does not list this node. Returns false if it may predate the placement that did.
  bool is_removed_by(const ChannelEntry& entry) const {
    return entry.placement_version > replica_.get_log().get_state().created_placement_version &&
           entry.placement_version >= replica_.get_log().get_membership().placement_version;
  }
  /// A takeover has continued the log without this replica, which `entry` is about to remove or to overwrite.
  bool needs_archive(const ChannelEntry& entry) const;
  template <class Message>
  void handle_replication(NodeId peer, Message&& message) {
    if constexpr (std::is_same_v<Message, RecoveryQuery> || std::is_same_v<Message, VoteRequest> ||
                  std::is_same_v<Message, Seal>)
      relay_clocks(peer);
    if constexpr (std::is_same_v<Message, HistoryRequest>) {
      driver_.serve_history(peer, message);
    } else {
      driver_.run_step([&] { replica_.handle_message(peer, std::forward<Message>(message)); });
    }
    follow_role();
  }
  void handle_peer_up(NodeId peer) {
    driver_.run_step([&] { replica_.handle_link_up(peer); });
  }
  /// Returns true if the channel needs a flush.
  bool handle_suspicion_change(NodeId peer) { return replica_.handle_suspicion_change(peer); }
  void allow_early_release(const Link& link, const StreamKey& stream);
  void handle_peer_down(NodeId peer);
  void handle_tick();

  /// Starts loading what `access` reads. Each depth follows the pointers of the one before.
  void prefetch(const ChannelAccess& access, size_t depth) const;
  static constexpr size_t prefetch_depth_count = 5;

  struct FlushResult {
    /// Flush again when the store has synced it.
    WriteTicket ticket = 0;
    /// Flush again soon: a replay is waiting for its link.
    bool is_throttled = false;
    /// The longest time until the next tick.
    Duration tick_interval{};
    /// Flush again at this observed time, when a batch is due.
    Instant batch_time = Instant::max();
  };
  FlushResult flush();

 private:
  const std::string& get_name() const { return replica_.get_log().get_config().request.name; }
  void log_membership_change();
  void relay_clocks(NodeId peer);
  /// Stops the leader's work as soon as the replica no longer leads its term, before it can append again.
  void follow_role();
  void continue_rebuild();
  void continue_adoption(const Takeover::Adoption& adoption);
  void report_to_coordinator();

  ReplicaContext& replica_context_;
  LeaseContext& lease_context_;
  Directory& directory_;
  Handlers handlers_;
  ReplicaDriver driver_;
  Replica& replica_ = driver_.get_replica();
  bool is_stopping_ = false;
  ReplicaReporter replica_reporter_;

  /// The term of the next three.
  Term led_term_{};
  std::unique_ptr<AdoptionReplay> adoption_;
  std::unique_ptr<LogReplay> rebuild_;
  std::unique_ptr<ChannelLeader> leader_;
  std::optional<ChannelReport> report_;
  Membership logged_membership_;
};

}  // namespace tracksplit

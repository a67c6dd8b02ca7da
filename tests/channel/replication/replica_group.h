#pragma once

#include <set>

#include "channel/replication/replica.h"

namespace tracksplit {

/// The replicas of one channel, between which only commands move time, messages and syncs. Nodes 1 to 3 are
/// the founding voters.
///
///   init NODE...        starts over with these voters
///   copies COUNT        starts over with this number of payload copies
///   share_zone A B      puts two nodes in one zone, before a leader is elected
///   run MS              ticks the running nodes every 10 ms and settles, without printing messages
///   tick NODE MS        advances the time, and ticks one node
///   settle              syncs and delivers until nothing moves, and prints each message
///   step NODE           delivers one node's pending messages, and syncs its writes
///   status              prints each replica
///   append NODE COUNT   appends entries at the leader
///   checkpoint NODE     appends a checkpoint that needs no earlier entry
///   place NODE...       publishes the next placement, and creates its missing replicas
///   take_over NODE...   publishes the next generation to its running voters; the first is its recovery
///   leader inform NODE         gives a node the latest placement seal_ingest NODE    the ingest's seal
///   reaches a recovery leader pause|resume NODE   stops a node without a sign; its messages are lost
///   kill|restart NODE   closes its links; starts it again from its disk
///   roll_back NODE      empties the disk of a killed founder, which keeps its identity
///   lose NODE           declares a node lost; it runs on unless it is killed
///   suspect NODE PEER   PEER has missed a heartbeat to NODE
///   fill_link NODE      leaves a node no budget for history
///   replay NODE         a viewer asks the leader for earlier bundles
///   hold_syncs|release_syncs|congest|drain|avoid NODE
class ReplicaGroup {
 public:
  ReplicaGroup();

  /// Returns the output of `line`. Throws std::logic_error if it is not a command.
  std::string run_command(const std::string& line);

 private:
  enum class Health : uint8_t { running, paused, killed };
  struct Node {
    ReplicaEnvironment environment;
    Health health = Health::running;
    /// It has been paused since before a takeover, so its peers suspect it.
    bool is_silent = false;
    bool are_syncs_held = false;
    std::set<NodeId> suspected_peers;
    ReplicaState synced_state;
    std::map<LogIndex, LogEntry> synced_entries;
    uint64_t synced_write_count = 0;
    /// Of its latest takeover.
    std::optional<Takeover::Adoption> adoption;
    std::optional<ReplicaLog> log;
    std::optional<Replica> replica;
  };

  void publish_placement(const std::vector<uint64_t>& replicas);
  void publish_generation(const std::vector<uint64_t>& voters);
  void add_replicas(const std::vector<uint64_t>& replicas);
  void start_replica(Node& node);
  void run_for(Duration duration);
  void advance_time(Duration duration);
  void run_until_idle();
  bool run_step(Node& node);
  static bool sync_writes(Node& node);
  bool apply_effects(Node& node);
  void deliver_message(NodeId sender, NodeId receiver, ReplicaMessage message);
  void print_status();

  std::map<NodeId, Node> nodes_;
  std::set<NodeId> lost_nodes_;
  std::set<NodeId> avoided_nodes_;
  std::set<NodeId> nodes_in_shared_zone_;
  ChannelConfig config_;
  Placement placement_;
  Instant now_;
  std::string output_;
};

}  // namespace tracksplit

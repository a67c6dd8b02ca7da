#pragma once

#include "adapters/etcd/etcd_client.h"
#include "adapters/etcd/metadata_store.h"

namespace tracksplit {

/// Whether `leader` is of a cluster that restore_contents has not filled: one of version 0.1.0, or an
/// operator's.
bool is_of_first_generation(const LeaderRecord& leader);

/// Blocking access to the metadata in the endpoint's key namespace, through one etcd member. Each function
/// throws std::exception if a request fails or times out.
///
/// A new etcd cluster counts its revisions from 1 again. The revision of a LeaderRecord therefore has the
/// cluster's generation in its high bits, which restore_contents increments.
class EtcdMetadata {
 public:
  explicit EtcdMetadata(const EtcdEndpoint& endpoint)
      : client_(endpoint), prefix_(endpoint.key_namespace + '/') {}

  /// Throws if the member is too old, or would refuse the largest transaction.
  void require_compatible_server(Duration timeout);
  /// Records `coordinator_addresses` as the namespace's owners. Throws if it has owners, none of which is
  /// among them.
  void claim_namespace(const std::vector<std::string>& coordinator_addresses, Duration timeout);
  LeaderRecord read_leader(Duration timeout);
  /// Reads all pages at one revision.
  StoreContents read_contents();
  /// Passes the contents to `on_change`, and then the writes of each later transaction, until it throws.
  [[noreturn]] void follow_contents(const std::function<void(StoreContents)>& on_change);
  void cancel_requests() { client_.cancel_requests(); }
  /// Returns the leader record after the transaction, whether or not it was applied.
  LeaderRecord commit_transaction(const StoreTransaction& transaction, Duration timeout);
  /// Fills an empty cluster, and leaves the leader record vacant. Its revision stays zero until all is
  /// written.
  void restore_contents(const StoreContents& contents);
  /// Returns once a majority of the disks record every write that this object has seen as committed. etcd
  /// discards any later entry when it opens a disk without the other members.
  void sync_commit_index(Duration timeout);
  /// etcd refuses all writes once a member's database has reached its quota. If so, this discards the old
  /// revisions, shrinks this member's database, clears this member's alarm and returns true. Later calls
  /// clear the alarm of a member that has not done the same in time, and has therefore failed.
  bool clear_space_alarm(Duration timeout);
  /// Whether the member serves a linearizable read of restored metadata. Does not throw.
  bool has_quorum(Duration timeout);

 private:
  nlohmann::json send_request(const std::string& path, const nlohmann::json& request, Duration timeout);

  EtcdClient client_;
  std::string prefix_;
  /// The Raft terms in the last two responses; empty before these.
  std::string last_term_;
  std::string previous_term_;
  /// When this member shrank its database, if an alarm has been raised ever since.
  std::optional<std::chrono::steady_clock::time_point> defragmentation_time_;
};

}  // namespace tracksplit

#pragma once

#include "adapters/etcd/metadata_store.h"
#include "base/core/lifetime.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// Elects the active coordinator through the store's leader record, and carries its transactions. Each one
/// compares and rewrites the record, so it both renews the leadership and fails for a deposed coordinator.
/// Timeouts affect only how fast a standby takes over, never safety.
class LeaderElection {
 public:
  struct Handlers {
    /// This coordinator now leads, and `entries` is everything that earlier leaders committed.
    std::function<void(const std::vector<StoreWrite>& entries)> on_elected;
    /// Returns the writes of the next transaction, which may be none.
    std::function<std::vector<StoreWrite>()> take_writes;
    /// The writes that take_writes returned last are committed.
    std::function<void()> on_committed;
    /// This coordinator no longer leads. The outcome of its last transaction is unknown.
    std::function<void()> on_leadership_lost;
    /// A standby has read the leader record, or failed to.
    std::function<void()> on_observed;
  };

  /// `address` identifies this coordinator, and is where the others redirect nodes.
  LeaderElection(Runtime& runtime, MetadataStore& store, std::string address, Handlers handlers);

  /// Starts a transaction in this loop iteration, or after the one in flight.
  void request_commit();
  /// Stops competing and clears the record if this coordinator holds it; then calls `on_resigned`.
  void resign_leadership(std::function<void()> on_resigned);

  /// The address of another coordinator that has renewed the record recently, or empty.
  std::string get_live_leader_address() const;
  bool is_store_reachable() const;
  /// Of the leader record, as last read or written.
  int64_t get_revision() const { return record_.revision; }

 private:
  /// While loading, this coordinator holds and renews the record, but has not read the entries yet.
  enum class Phase : uint8_t { standby, loading, leading };

  /// Wraps a store handler so that it does nothing once this object is destroyed.
  template <class Handler>
  auto guard_handler(Handler handler);
  void start_request();
  void finish_request(Duration next_delay);
  void handle_observation(const std::optional<LeaderRecord>& record);
  void acquire_leadership();
  void load_contents();
  void request_renewal();
  void start_leading();
  void send_transaction();
  void handle_commit(const std::optional<LeaderRecord>& record);
  void step_down(std::string_view reason);
  void complete_resignation();
  std::string make_leader_value();

  Runtime& runtime_;
  MetadataStore& store_;
  std::string address_;
  Handlers handlers_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;

  Phase phase_ = Phase::standby;
  /// Counts the times that this coordinator has lost the record, which makes a running load obsolete.
  uint64_t tenure_count_ = 0;
  std::optional<StoreContents> loaded_contents_;
  bool is_request_in_flight_ = false;
  bool is_commit_requested_ = false;
  bool is_resigning_ = false;
  std::function<void()> on_resigned_;
  StoreTransaction transaction_;
  LeaderRecord record_;
  /// Observed times. `reachable_since_` is empty after a failed request.
  Instant record_change_time_;
  std::optional<Instant> last_answer_time_;
  std::optional<Instant> reachable_since_;
};

}  // namespace tracksplit

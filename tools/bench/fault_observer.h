#pragma once

#include "bench/lease_snapshot.h"
#include "bench/run_record.h"
#include "faults/fault_injector.h"

namespace tracksplit::bench {

/// Returns the faults that a FaultInjector applies; FaultEvent::spec_index refers to this list.
std::vector<FaultSpec> get_node_faults(const Scenario& scenario);

/// Determines what each fault affects, notifies the load generator, and counts the tracks that move. Not
/// thread-safe.
class FaultObserver {
 public:
  using NoticeHandler = std::function<void(const std::shared_ptr<const FaultNotice>&)>;

  FaultObserver(const RunPlan& plan, ClusterState& cluster, NoticeHandler on_notice);

  /// `leases` were read just before `now`, before the fault was applied.
  void handle_before_event(const FaultEvent& event, const LeaseSnapshot& leases, Duration now);
  void handle_event(const FaultEvent& event, Duration action_time, Duration now);
  /// Compares `leases` with those from before each fault to which moves are still attributed.
  void count_moved_tracks(const LeaseSnapshot& leases, Duration now);

  const std::vector<FaultOutcome>& get_outcomes() const { return outcomes_; }
  const std::vector<MergerFailure>& get_merger_failures() const { return merger_failures_; }

 private:
  struct MoveCount {
    LeaseSnapshot initial_leases;
    std::set<std::string> moved_tracks;
  };

  size_t find_fault_index(const FaultEvent& event);

  const RunPlan& plan_;
  ClusterState& cluster_;
  NoticeHandler on_notice_;
  /// By spec index: the indices in the plan of the occurrences that have not started, the last one first.
  std::vector<std::vector<size_t>> unstarted_faults_;
  std::map<size_t, size_t> fault_indices_by_occurrence_;
  std::map<size_t, std::shared_ptr<FaultNotice>> unapplied_notices_;
  std::map<size_t, MoveCount> move_counts_;
  std::vector<FaultOutcome> outcomes_;
  std::vector<MergerFailure> merger_failures_;
};

}  // namespace tracksplit::bench

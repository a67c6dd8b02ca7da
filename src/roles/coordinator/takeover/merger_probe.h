#pragma once

#include "adapters/links/link_pool.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

enum class Liveness : uint8_t {
  responsive,
  /// Its probe or its registration may still be on the way.
  unknown,
  silent,
  /// It has no session, or is lost.
  disconnected,
};

/// Finds failed mergers faster than the control plane's heartbeats do. It sends nothing unless a log stalls.
class MergerProbe {
 public:
  MergerProbe(Runtime& runtime, LinkPool& links, const ClusterState& state,
              const std::map<NodeId, LinkId>& node_links)
      : runtime_(runtime), links_(links), state_(state), node_links_(node_links) {}

  /// Tests the links of all mergers, because any may become a voter. Call it repeatedly while a log stalls.
  /// `is_link_state_known` is false while most mergers are still looking for this coordinator.
  void probe_mergers(bool is_link_state_known);
  /// Call it a few times per second, also while no log stalls.
  void detect_own_pause();
  Liveness get_liveness(NodeId merger) const;
  bool is_responsive(NodeId merger) const { return get_liveness(merger) == Liveness::responsive; }
  bool has_failed(NodeId merger) const { return get_liveness(merger) >= Liveness::silent; }
  /// Whether `merger` has failed the current probe. False while no log stalls.
  bool is_silent(NodeId merger) const;
  /// Messages have recently queued in the network of `merger`, or in that of many mergers.
  bool is_congested(NodeId merger) const;
  std::vector<NodeId> list_responsive_mergers() const;

 private:
  Runtime& runtime_;
  LinkPool& links_;
  const ClusterState& state_;
  const std::map<NodeId, LinkId>& node_links_;
  /// Of the connected mergers, as of the last round.
  std::map<NodeId, Liveness> liveness_;
  /// Observed times.
  Instant first_round_time_;
  std::optional<Instant> last_round_time_;
  bool is_link_state_known_ = false;
  bool is_cluster_congested_ = false;
  /// The sum of this loop's stalls at the last check.
  Duration stalled_time_ = runtime_.now() - runtime_.get_observed_time();
  /// Nodes end their sessions while this coordinator is paused, and have until then to register again.
  Instant resumption_end_time_ = Instant::min();
};

}  // namespace tracksplit

#pragma once

#include <sched.h>

#include <map>

#include "bench/scenario.h"

namespace tracksplit::bench {

/// Divides the cores of a local run between the nodes with `pinned_cores` and everything else.
class CorePartition {
 public:
  /// Throws std::runtime_error if no core of `usable_cores` would remain for the load.
  CorePartition(const ClusterSpec& cluster, const cpu_set_t& usable_cores);

  const cpu_set_t& get_shared_cores() const { return shared_cores_; }
  /// A name keeps its cores. Nodes beyond the scenario's count reuse those of the first ones, in order.
  cpu_set_t assign_cores(Role role, const std::string& node_name);

 private:
  struct PinnedRole {
    std::vector<cpu_set_t> node_cores;
    std::map<std::string, size_t> node_indexes;
  };

  cpu_set_t shared_cores_;
  std::map<Role, PinnedRole> pinned_roles_;
};

cpu_set_t read_thread_affinity();

/// Confines the calling thread, and the threads that it starts, until it is destroyed.
class ScopedAffinity {
 public:
  explicit ScopedAffinity(const cpu_set_t& cores);
  ScopedAffinity(const ScopedAffinity&) = delete;
  ScopedAffinity& operator=(const ScopedAffinity&) = delete;
  ~ScopedAffinity() { sched_setaffinity(0, sizeof previous_cores_, &previous_cores_); }

 private:
  const cpu_set_t previous_cores_ = read_thread_affinity();
};

}  // namespace tracksplit::bench

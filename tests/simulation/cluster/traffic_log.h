#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace tracksplit {

/// A frame observer that logs once a second what the nodes have sent: by message type, by sender, and by
/// pair of roles.
class TrafficLog {
 public:
  TrafficLog(const Simulation& simulation, const SimulatedCluster& cluster)
      : simulation_(simulation), cluster_(cluster) {}

  void operator()(const SimulatedRuntime& sender, const SimulatedRuntime& receiver, const Frame& frame);

 private:
  struct RoleTraffic {
    uint64_t size = 0;
    uint64_t cross_zone_size = 0;
    /// Frames that a node reads from one peer in the same instant count once.
    uint64_t read_count = 0;
    /// By sender and receiver.
    std::map<std::pair<const SimulatedNode*, const SimulatedNode*>, Duration> last_read_times;
  };

  /// Null for a client.
  const SimulatedNode* find_node(const SimulatedRuntime& host);
  void log_traffic();

  const Simulation& simulation_;
  const SimulatedCluster& cluster_;
  int64_t second_ = 0;
  std::map<const SimulatedRuntime*, const SimulatedNode*> nodes_;
  std::map<std::string, uint64_t> sizes_by_type_;
  std::map<std::string, uint64_t> sizes_by_sender_;
  std::map<std::pair<Role, Role>, RoleTraffic> traffic_by_roles_;
};

}  // namespace tracksplit

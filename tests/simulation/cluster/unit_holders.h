#pragma once

#include "simulation/cluster/log_checker.h"
#include "simulation/cluster/simulated_cluster.h"

namespace tracksplit {

/// Returns the first bundle that `replica` can replay, or UINT64_MAX.
BundleIndex find_first_bundle(const SimulatedDisk::Replica& replica);

/// Knows which reachable nodes hold the acknowledged units of one channel, from the disks and the faults
/// alone. A takeover may lose only the other units.
class UnitHolders {
 public:
  UnitHolders(Simulation& simulation, SimulatedCluster& cluster, const SimulatedRuntime& publisher_host)
      : simulation_(simulation), cluster_(cluster), publisher_host_(publisher_host) {}

  /// Call it with each published unit. A fault between two calls is too short to make a node unreachable.
  void sample_faults();
  void record_connection(const std::string& ingest_name) { ingest_name_ = ingest_name; }
  void record_acknowledgement(const Unit& unit);
  /// The publisher has finished or was replaced, so it replays no unit.
  void record_publisher_end() { ++publisher_index_; }
  /// Lists the units on the disks, before the new generation of `channel` overwrites them.
  void record_takeover(ChannelId channel, const GenerationRecord& generation);

  /// Returns the name of a host that could have supplied `unit` to the latest takeover, or nothing.
  std::optional<std::string> find_holder(UnitKey unit) const;
  /// Whether no reachable replica could replay the next bundle of `cursor` at a lossy takeover of `channel`
  /// that started a later generation than the cursor's.
  bool was_unreachable(ChannelId channel, const Cursor& cursor) const;
  /// The host has run, unpaused and with all its links, since before the loss of the quorum.
  bool is_reachable(const std::string& host_name) const;

 private:
  struct Acknowledgement {
    Duration time{};
    Duration timestamp{};
    uint32_t publisher_index = 0;
    std::string ingest_name;
  };

  struct Cut {
    ChannelId channel = ChannelId::none;
    ChannelId generation = ChannelId::none;
    BundleIndex first_reachable_bundle = 0;
  };

  Simulation& simulation_;
  SimulatedCluster& cluster_;
  const SimulatedRuntime& publisher_host_;
  /// By host name.
  std::map<std::string, Duration> last_fault_times_;
  std::map<UnitKey, std::string> stored_units_;
  std::map<UnitKey, Acknowledgement> acknowledgements_;
  Acknowledgement last_acknowledgement_;
  std::vector<Cut> cuts_;
  uint32_t publisher_index_ = 0;
  std::string ingest_name_;
};

}  // namespace tracksplit

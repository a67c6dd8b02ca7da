#pragma once

#include <memory>

#include "adapters/directory/service.h"
#include "adapters/etcd/metadata_store.h"
#include "base/net/runtime.h"
#include "roles/coordinator/cluster_policy.h"
#include "roles/coordinator/monitoring/cluster_monitor.h"

namespace tracksplit {

struct CoordinatorOptions {
  NodeOptions node;
  ClusterPolicy policy;
  /// The identity of the data directory, for the status.
  NodeId node_id = NodeId::none;
  /// Returns the JSON of the status field `store`; optional.
  std::function<std::string()> get_store_status;
  /// The advertised "host:port" of the admin API, or empty.
  std::string admin_address;
  MonitorOptions monitor;
  /// Called at each election; see RecordSigner. The default key is public, for nodes that trust each other.
  std::function<std::optional<std::string>()> load_signing_key = [] { return ""; };
  /// For an empty store. It must not be zero, and must be the same after the coordinators have lost their
  /// disks.
  uint64_t cluster_id = 1;
};

/// One of the coordinators. The one that holds the store's leader record admits channels, places replicas and
/// publishes the directory; the others keep their links to the nodes, and take over when it stops renewing
/// the record.
class Coordinator final : public Service {
 public:
  /// Throws std::invalid_argument for an invalid pipeline.
  Coordinator(Runtime& runtime, MetadataStore& store, CoordinatorOptions options);
  ~Coordinator() override;

  /// Gives up the leader record, so that another coordinator takes over at once.
  void start_drain(std::function<void()> on_drained) override;
  StatusDocument get_status() const override;

  /// The advertised "host:port" of the peer port.
  const std::string& get_address() const;
  bool is_leader() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit

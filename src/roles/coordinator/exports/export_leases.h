#pragma once

#include "protocol/peer/export_messages.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Leases exports to edges. Nothing here is stored: a new coordinator adopts what the edges report. Two
/// holders of one recording are harmless, because its store fences the earlier one.
class ExportLeases {
 public:
  using Sender = std::function<void(NodeId, const AssignExports&)>;

  struct Export {
    /// Its epoch is zero until the first grant.
    ExportLease lease;
    /// It belongs to a running broadcast, and so uses capacity that admission has reserved.
    bool is_live = true;
    NodeId holder = NodeId::none;
    NodeId previous_holder = NodeId::none;
    Instant renewal_time;
    /// The latest of any holder.
    ExportStatus status;
    /// Set from a failed attempt until a working one, across holders.
    std::optional<Instant> failure_time;
    /// A failing export moves at this time, because the cause may be its edge.
    Instant move_time;
    bool is_failure_announced = false;
  };

  ExportLeases(const ClusterState& state, Sender send, std::function<Duration()> get_unix_time)
      : state_(state), send_(std::move(send)), get_unix_time_(std::move(get_unix_time)) {}

  std::map<ExportKey, Export>& get_exports() { return exports_; }
  const std::map<ExportKey, Export>& get_exports() const { return exports_; }
  /// Another `task` than before gets a new lease.
  void put_export(const ExportKey& key, const std::string& channel, const ExportTask& task);
  void remove_export(const ExportKey& key);

  void handle_report(NodeId node, const ReportExports& report);
  /// Ends the leases of failed edges, grants new ones, and sends the changes.
  void update_leases();
  /// Returns how many live exports still fit after the loss of any one edge, unless there is only one.
  int64_t count_free_slots() const;

 private:
  struct EdgeUsage {
    const NodeEntry* node = nullptr;
    uint32_t live_count = 0;
    uint32_t total_count = 0;
  };

  void handle_status(Export& item, const ExportStatus& status);
  void end_lease(Export& item);
  std::map<NodeId, EdgeUsage> list_edges() const;
  /// Returns null if no edge has capacity.
  EdgeUsage* choose_edge(std::map<NodeId, EdgeUsage>& edges, const Export& item) const;
  void grant_leases(const std::vector<Export*>& waiting);
  void send_assignments();

  const ClusterState& state_;
  const Sender send_;
  const std::function<Duration()> get_unix_time_;
  std::map<ExportKey, Export> exports_;
  std::set<NodeId> changed_nodes_;
};

}  // namespace tracksplit

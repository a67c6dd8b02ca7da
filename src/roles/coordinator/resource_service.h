#pragma once

#include <memory>

#include "protocol/peer/resource_messages.h"
#include "roles/coordinator/channels/parameter_changes.h"
#include "roles/coordinator/exports/export_service.h"
#include "roles/coordinator/monitoring/cluster_monitor.h"
#include "roles/coordinator/pipelines/pipeline_catalog.h"

namespace tracksplit {

class ShowUpdater;

/// Answers the operator's requests about shows, pipelines, recordings and lists. No reply is committed yet.
class ResourceService {
 public:
  using ReplyHandler = ParameterChanges::ReplyHandler;

  ResourceService(ClusterState& state, const ClusterMonitor& monitor, ParameterChanges& parameter_changes,
                  StageTrials::Sender send_check, ExportLeases::Sender send_exports);
  ~ResourceService();

  void handle_request(const ResourceRequest& request, const ReplyHandler& on_reply);
  /// A show owns the settings of its name, so the commands that change those edit the show. Returns false,
  /// and does nothing, for any other request.
  bool handle_channel_command(const AdminRequest& request, const ReplyHandler& on_reply);
  void handle_report(const ChannelReport& report);
  void handle_stage_reply(NodeId node, const CheckStageReply& reply) { trials_.handle_reply(node, reply); }
  /// The state has adopted `records` from a merger's copies.
  void handle_adopted_records(const std::vector<IntentRecord>& records);
  void check_timeouts();
  ExportService& get_exports() { return exports_; }
  const ExportService& get_exports() const { return exports_; }

 private:
  /// Throws std::invalid_argument.
  void handle_show_request(const ResourceRequest& request, const ReplyHandler& on_reply);
  AdminReply get_show(const std::string& name) const;
  /// Throws std::invalid_argument.
  void handle_pipeline_request(const ResourceRequest& request, const ReplyHandler& on_reply);
  AdminReply get_pipeline(const std::string& name) const;

  ClusterState& state_;
  const ClusterMonitor& monitor_;
  const ParameterChanges& parameter_changes_;
  StageTrials trials_;
  PipelineCatalog pipelines_;
  ExportService exports_;
  std::unique_ptr<ShowUpdater> shows_;
};

}  // namespace tracksplit

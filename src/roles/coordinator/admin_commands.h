#pragma once

#include "roles/coordinator/channels/channel_lifecycle.h"
#include "roles/coordinator/channels/parameter_changes.h"
#include "roles/coordinator/monitoring/cluster_monitor.h"
#include "roles/coordinator/nodes/node_sessions.h"

namespace tracksplit {

/// Executes the operator's commands on channels, credentials and nodes. No reply is committed yet.
class AdminCommands {
 public:
  using ReplyHandler = ParameterChanges::ReplyHandler;

  AdminCommands(ClusterState& state, ClusterMonitor& monitor, NodeRegistry& registry, NodeSessions& sessions,
                ChannelLifecycle& lifecycle, ParameterChanges& parameter_changes)
      : state_(state),
        monitor_(monitor),
        registry_(registry),
        sessions_(sessions),
        lifecycle_(lifecycle),
        parameter_changes_(parameter_changes) {}

  void handle_request(const AdminRequest& request, const ReplyHandler& on_reply);

 private:
  void create_channel(AdminRequest request, const ReplyHandler& on_reply);
  void change_node(const AdminRequest& request, const ReplyHandler& on_reply);

  ClusterState& state_;
  ClusterMonitor& monitor_;
  NodeRegistry& registry_;
  NodeSessions& sessions_;
  ChannelLifecycle& lifecycle_;
  ParameterChanges& parameter_changes_;
};

}  // namespace tracksplit

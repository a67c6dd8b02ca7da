#pragma once

#include <functional>
#include <map>

#include "roles/coordinator/channels/overlay_schedule.h"
#include "roles/coordinator/cluster_state.h"
#include "roles/coordinator/monitoring/channel_monitor.h"

namespace tracksplit {

/// Changes the stage parameters of live channels in three steps, so that a bad value cannot interrupt one:
/// 1. The directory announces the change beside the current parameters, which failovers keep using.
/// 2. The channel's leader moves each track of the stage to a lease with the new ones, and reports the
/// result.
/// 3. They become the current parameters, or the change is withdrawn and the tracks move back.
class ParameterChanges {
 public:
  using ReplyHandler = std::function<void(AdminReply)>;

  ParameterChanges(ClusterState& state, const ChannelMonitor& monitor) : state_(state), monitor_(monitor) {}

  /// Removes `at_us` from the parameters of `request`, and returns it. Throws std::invalid_argument.
  std::optional<SourceTime> take_change_time(AdminRequest& request) const;
  void start_change(AdminRequest request, ReplyHandler on_reply);
  /// `get_parameters` returns all new parameters of the stage, or throws std::invalid_argument.
  void start_change(const std::string& name, const std::string& stage,
                    const std::function<std::string(const StageConfig&)>& get_parameters,
                    std::optional<SourceTime> change_time, ReplyHandler on_reply);
  void handle_report(const ChannelReport& report);
  /// Also adopts the changes that an earlier coordinator started.
  void check_timeouts();

 private:
  struct PendingChange {
    Instant start_time;
    ReplyHandler on_reply;
  };

  std::optional<SourceTime> find_output_time(const std::string& name) const;
  void adopt_changes();
  void finish_change(ChannelId id, AdminOutcome outcome, std::string_view reason);

  ClusterState& state_;
  const ChannelMonitor& monitor_;
  std::map<ChannelId, PendingChange> pending_changes_;
};

}  // namespace tracksplit

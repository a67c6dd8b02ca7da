#pragma once

#include "bench/log_audit_checker.h"
#include "bench/run_record.h"
#include "faults/fault_injector.h"
#include "protocol/peer/control_messages.h"

namespace tracksplit::bench {

/// The cluster on which a scenario runs, with its fault injector and log audit: processes on this machine, or
/// the simulator.
class Testbed {
 public:
  virtual ~Testbed() = default;

  /// Throws if the cluster does not start.
  virtual void wait_until_ready() = 0;
  /// Null if the load runs on threads of its own, in real time.
  virtual Runtime* get_simulated_runtime() { return nullptr; }

  /// These three have the contracts of their namesakes in app/launcher/cluster.h.
  virtual std::vector<NodeInfo> get_nodes(std::optional<Role> role) const = 0;
  virtual std::vector<nlohmann::json> query_statuses(const std::vector<NodeInfo>& nodes,
                                                     const std::string& channel) = 0;
  virtual std::vector<std::string> take_unexpected_exits() { return {}; }
  /// Blocks, and returns whether the request was executed.
  virtual bool try_admin_request(const AdminRequest& request) = 0;
  virtual void sample_role_usage(UsageSample& sample) = 0;

  /// These have the contracts of FaultInjector.
  virtual void start_faults(Instant start_time, FaultInjector::Handlers handlers) = 0;
  virtual bool has_active_faults() const = 0;
  /// Returns the indexes of the ineffective specs. No handler runs afterwards.
  virtual std::set<size_t> stop_faults() = 0;

  /// These have the contracts of LogAudit.
  virtual void record_ack(const AckedRange& ack) = 0;
  virtual LogAuditResult finish_audit() = 0;
};

}  // namespace tracksplit::bench

#pragma once

#include <list>

#include "adapters/directory/directory.h"
#include "base/net/runtime.h"
#include "media/recording/export_context.h"

namespace tracksplit {

struct ExportHostOptions {
  /// See ExportContext::connect. Any thread may call it.
  std::function<UniqueDescriptor()> connect;
  std::function<void(const ReportExports&)> send_report;
  /// For RTMPS; empty selects the system's certificate authorities.
  std::string push_ca_file;
};

/// Runs the exports that the coordinator has leased to an edge, each on a thread of its own. They continue
/// while no coordinator is reachable, except for the pushes after are_export_leases_revoked.
class ExportHost {
 public:
  /// `directory` and `stores` must outlive it.
  ExportHost(Runtime& runtime, const Directory& directory, const ObjectStores& stores,
             ExportHostOptions options);
  ~ExportHost();

  void assign_exports(const AssignExports& assignment);

 private:
  class Export;

  void stop_pushes();
  void send_report();

  const Directory& directory_;
  const ObjectStores& stores_;
  const ExportHostOptions options_;
  std::map<ExportKey, std::unique_ptr<Export>> exports_;
  /// Their threads may still be blocked, so they are joined only when they have returned.
  std::list<std::unique_ptr<Export>> stopped_exports_;
  PeriodicTimer report_timer_;
};

}  // namespace tracksplit

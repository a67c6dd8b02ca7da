#pragma once

#include "adapters/directory/directory.h"
#include "adapters/links/status_query.h"

namespace tracksplit {

/// Logs once, soon after the start, why coordinators cannot be reached. The roles retry silently, which would
/// hide a wrong address or foreign credentials.
class JoinDiagnosis {
 public:
  /// `directory` is null on a coordinator. Any other node logs nothing if it has registered.
  JoinDiagnosis(Runtime& runtime, const Directory* directory, std::vector<std::string> coordinator_addresses);
  JoinDiagnosis(const JoinDiagnosis&) = delete;
  JoinDiagnosis& operator=(const JoinDiagnosis&) = delete;

 private:
  void query_coordinators();

  Runtime& runtime_;
  const Directory* directory_;
  std::vector<std::string> coordinator_addresses_;
  std::unique_ptr<Timer> timer_;
  std::vector<std::unique_ptr<StatusQuery>> queries_;
};

}  // namespace tracksplit

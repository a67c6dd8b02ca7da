#include "app/cli/join_diagnosis.h"

#include <spdlog/spdlog.h>

#include "base/core/timing.h"

namespace tracksplit {
namespace {

constexpr Duration expected_join_time = control_timing.get_reply_timeout();
constexpr Duration status_timeout = default_timing.get_operation_timeout();

}  // namespace

JoinDiagnosis::JoinDiagnosis(Runtime& runtime, const Directory* directory,
                             std::vector<std::string> coordinator_addresses)
    : runtime_(runtime),
      directory_(directory),
      coordinator_addresses_(std::move(coordinator_addresses)),
      timer_(runtime.create_timer([this] { query_coordinators(); })) {
  timer_->start_at(runtime.now() + expected_join_time);
}

void JoinDiagnosis::query_coordinators() {
  if (directory_ != nullptr && directory_->is_coordinator_reachable()) return;
  for (const std::string& address : coordinator_addresses_) {
    queries_.push_back(
        query_status(runtime_, address, {}, status_timeout, [address](const StatusResult& result) {
          if (result.json) return;
          spdlog::warn("cannot reach a coordinator; retrying: coordinator={} cause=\"{}\"", address,
                       result.error);
        }));
  }
}

}  // namespace tracksplit

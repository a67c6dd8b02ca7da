#pragma once

#include <optional>

#include "base/net/runtime.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

struct StatusResult {
  /// Empty if the query failed.
  std::optional<std::string> json;
  std::string error;
};

/// Destroying it cancels the query.
class StatusQuery {
 public:
  using Handler = std::function<void(StatusResult)>;

  StatusQuery(Runtime& runtime, const std::string& address, const StatusRequest& request, Duration timeout,
              Handler on_result);
  StatusQuery(const StatusQuery&) = delete;
  StatusQuery& operator=(const StatusQuery&) = delete;

 private:
  void finish_query(StatusResult result);

  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Timer> timer_;
  Handler on_result_;
};

/// Asks the node with the peer port `address` for its status. `on_result` runs once, never inside this call,
/// and may destroy the query.
[[nodiscard]] inline std::unique_ptr<StatusQuery> query_status(Runtime& runtime, const std::string& address,
                                                               const StatusRequest& request, Duration timeout,
                                                               StatusQuery::Handler on_result) {
  return std::make_unique<StatusQuery>(runtime, address, request, timeout, std::move(on_result));
}

}  // namespace tracksplit

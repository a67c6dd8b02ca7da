#pragma once

#include <map>
#include <memory>
#include <variant>

#include "net/task_queue.h"

namespace tracksplit {

/// Resolves host names off the loop, with one thread per distinct address in progress.
class Resolver {
 public:
  /// The address, or the reason for the failure.
  using Result = std::variant<SocketAddress, std::string>;
  using Handler = std::function<void(const Result&)>;

  /// `tasks` must not run any task after this object is destroyed.
  explicit Resolver(std::shared_ptr<TaskQueue> tasks) : tasks_(std::move(tasks)) {}

  /// Calls `on_result` from the task queue, unless it has expired by then.
  void resolve(const std::string& address, std::weak_ptr<Handler> on_result);

 private:
  void finish(const std::string& address, const Result& result);

  std::shared_ptr<TaskQueue> tasks_;
  std::map<std::string, std::vector<std::weak_ptr<Handler>>> handlers_by_address_;
};

}  // namespace tracksplit

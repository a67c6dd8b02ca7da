#pragma once

#include <map>
#include <memory>
#include <set>
#include <variant>

#include "base/core/lifetime.h"
#include "base/net/task_queue.h"

namespace tracksplit {

/// Resolves host names off the loop, with one thread per distinct address in progress.
class Resolver {
 public:
  /// The addresses in the order in which to try them, or the reason for the failure. Each result for a name
  /// starts at the next address, so that load spreads and a retry avoids a host that does not answer.
  using Result = std::variant<std::vector<SocketAddress>, std::string>;
  using Handler = std::function<void(const Result&)>;

  /// `tasks` must not run any task after this object is destroyed.
  explicit Resolver(std::shared_ptr<TaskQueue> tasks) : tasks_(std::move(tasks)) {}

  /// Calls `on_result` from the task queue, unless `caller` has expired by then.
  void resolve_address(const std::string& address, LifetimeToken caller, Handler on_result);
  /// Resolves `address` in the background, a few at a time, for find_last_result.
  void prefetch_address(const std::string& address);
  /// Returns the addresses of the latest lookup of `address` that succeeded, or none.
  std::vector<SocketAddress> find_last_result(const std::string& address);
  std::optional<Duration> find_last_result_age(const std::string& address) const;

 private:
  struct LastResult {
    std::vector<SocketAddress> addresses;
    Instant time;
  };

  void start_lookup(const std::string& address);
  void start_prefetches();
  void rotate_addresses(const std::string& name, std::vector<SocketAddress>& addresses);
  void finish_lookup(const std::string& address, Result result);

  std::shared_ptr<TaskQueue> tasks_;
  std::map<std::string, std::vector<std::pair<LifetimeToken, Handler>>> handlers_by_address_;
  std::map<std::string, LastResult> last_results_;
  std::set<std::string> queued_prefetches_;
  /// Only for names with several addresses.
  std::map<std::string, size_t> next_start_indexes_;
};

}  // namespace tracksplit

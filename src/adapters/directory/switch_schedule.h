#pragma once

#include "adapters/directory/directory.h"
#include "base/core/timing.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// Tells an avoided ingest or edge when to advise each client to switch servers. The clients leave in groups,
/// so that their requests do not queue at the other nodes. Those that stay are advised again later.
class SwitchSchedule {
 public:
  static constexpr uint64_t group_count = 40;

  /// `on_group` advises the clients whose id modulo group_count is its argument.
  SwitchSchedule(Runtime& runtime, const Directory& directory, std::function<void(uint64_t)> on_group)
      : runtime_(runtime), directory_(directory), on_group_(std::move(on_group)) {}

  void handle_node_change() {
    if (!directory_.is_self_avoided()) return timer_.reset();
    if (timer_) return;
    step_count_ = 0;
    timer_.emplace(runtime_, default_timing.heartbeat_interval, [this] {
      if (const uint64_t group = step_count_++ % (5 * group_count); group < group_count) on_group_(group);
    });
  }

 private:
  Runtime& runtime_;
  const Directory& directory_;
  std::function<void(uint64_t)> on_group_;
  uint64_t step_count_ = 0;
  std::optional<PeriodicTimer> timer_;
};

}  // namespace tracksplit

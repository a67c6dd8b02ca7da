#pragma once

// A merger or an ingest uses one core for its event loop. To use more, a process runs several complete nodes,
// each on its own thread. They share no state, and the cluster treats them like nodes on one machine.

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "app/cli/node_runner.h"

namespace tracksplit {

/// Adds --loops. `loop_count` must outlive the parsing of `command`.
void add_loop_count_flag(CLI::App& command, uint32_t& loop_count);

/// Returns where loop `loop_index` listens if loop 0 listens at `address`. An empty address stays empty, and
/// port 0 stays 0. Throws if the port would exceed 65535.
std::string offset_address(const std::string& address, uint32_t loop_index);

class NodeGroup {
 public:
  using NodeMain = std::function<void(const NodeFlags& flags, uint32_t loop_index)>;

  /// Runs `run_node` for each loop, with that node's name, data directory and addresses, until all have
  /// returned. If one fails to start, the others stop. Rethrows the first exception.
  static void run_nodes(const NodeFlags& flags, uint32_t loop_count, const NodeMain& run_node);

  /// Runs the loop of a started node, and `on_signal` on it for each SIGINT and SIGTERM.
  void run_loop(EventLoop& loop, const std::function<void(int)>& on_signal);

 private:
  void run_thread(const NodeFlags& flags, uint32_t loop_index, const NodeMain& run_node);
  void forward_signal(int signal_number);

  std::mutex mutex_;
  std::condition_variable start_condition_;
  /// The nodes that have reached their loop or failed. They start one after another.
  uint32_t started_count_ = 0;
  std::exception_ptr first_error_;
  std::map<EventLoop*, std::function<void(int)>> signal_handlers_;
};

}  // namespace tracksplit

#pragma once

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "app/launcher/cluster.h"

namespace tracksplit {

inline std::filesystem::path get_built_program(const std::string& name) {
  return std::filesystem::canonical("/proc/self/exe").parent_path() / name;
}

inline ClusterOptions make_probe_options() {
  return {.executable = get_built_program("probe_node"),
          .node_counts = {
              {Role::coordinator, 1}, {Role::merger, 2}, {Role::video_processor, 1}, {Role::edge, 1}}};
}

/// Returns false if `condition` does not hold within `timeout`.
inline bool wait_until(const std::function<bool()>& condition, Duration timeout = 60s) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (; !condition(); std::this_thread::sleep_for(5ms)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

/// Returns the probe's status after the command, or null.
inline nlohmann::json send_command(const Cluster& cluster, const std::string& name,
                                   const std::string& command = "") {
  return query_statuses({cluster.get_node(name)}, command, 60s).front();
}

inline std::string read_text_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

/// Returns the state letter of proc(5), such as 'T' for stopped; 'Z' also for a process that is gone.
inline char get_process_state(pid_t id) {
  const std::string line = read_text_file("/proc/" + std::to_string(id) + "/stat");
  return line.empty() ? 'Z' : line[line.rfind(')') + 2];
}

}  // namespace tracksplit

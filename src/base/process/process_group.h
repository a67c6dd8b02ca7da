#pragma once

#include <sched.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core/process_usage.h"
#include "base/net/socket.h"

namespace tracksplit {

struct ProcessOptions {
  /// The first is the path of the program.
  std::vector<std::string> arguments;
  /// "NAME=value" entries that replace or extend this process's environment.
  std::vector<std::string> environment;
  /// Standard output and standard error are appended to this file.
  std::filesystem::path log_path;
  /// Replaces the affinity mask of the calling thread.
  std::optional<cpu_set_t> affinity;
};

/// A child process in its own process group. The whole group is killed when this object is destroyed or this
/// process ends, even by SIGKILL and even while the group is stopped.
class ProcessGroup {
 public:
  /// Throws std::system_error.
  explicit ProcessGroup(const ProcessOptions& options);
  ~ProcessGroup();

  void signal_leader(int signal) const;
  void signal_group(int signal) const;

  /// Returns the leader's wait status once it has exited; the rest of the group is then killed and reaped.
  std::optional<int> poll_exit();
  /// Kills the group and blocks until its processes are gone.
  void kill_and_wait();

  /// The leader, then its children; empty after its exit.
  std::vector<pid_t> get_process_ids() const;
  /// Sums over the group. After the exit only the CPU time and the last sampled peak remain.
  ProcessUsage sample_usage();

 private:
  pid_t leader_id_ = 0;
  UniqueDescriptor lifetime_pipe_;
  std::optional<int> exit_status_;
  ProcessUsage usage_;
};

std::vector<pid_t> list_child_ids(pid_t process_id);

/// Sends SIGKILL to a child process and to its descendants, whatever their process groups.
void kill_process_tree(pid_t process_id);

/// Such as "exited with status 1" or "was killed by SIGSEGV".
std::string describe_wait_status(int status);

}  // namespace tracksplit

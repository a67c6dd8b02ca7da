#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>
#include "base/process/spawn.h"

namespace tracksplit {

/// A process in the caller's process group that dies with the thread that created it.
class ChildProcess {
 public:
  /// Appends the output of `arguments` to `log_path`. `environment` is as in SpawnOptions. Throws
  /// std::system_error if the process cannot be created.
  ChildProcess(const std::vector<std::string>& arguments, const std::filesystem::path& log_path,
               const std::vector<std::string>& environment = {});
  /// Sends SIGTERM, and SIGKILL if the process does not exit promptly.
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  bool is_running();

 private:
  /// Zero once the process has been reaped.
  pid_t pid_ = 0;
};

}  // namespace tracksplit

#include "base/process/child_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/core/time.h"
#include "base/process/open_file.h"

namespace tracksplit {
namespace {

constexpr Duration termination_timeout = 500ms;
constexpr Duration poll_interval = 5ms;

}  // namespace

ChildProcess::ChildProcess(const std::vector<std::string>& arguments, const std::filesystem::path& log_path,
                           const std::vector<std::string>& environment) {
  const UniqueDescriptor log = open_file(log_path, O_WRONLY | O_CREAT | O_APPEND);
  const auto end_with_parent = [parent = getpid()] {
    // The parent may have ended before the prctl call.
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(EXIT_FAILURE);
  };
  pid_ = spawn_process({.arguments = arguments,
                        .environment = environment,
                        .standard_output = log.get(),
                        .standard_error = log.get(),
                        .prepare_child = end_with_parent});
}

ChildProcess::~ChildProcess() {
  if (!is_running()) return;
  kill(pid_, SIGTERM);
  for (Duration waited{}; waited < termination_timeout; waited += poll_interval) {
    std::this_thread::sleep_for(poll_interval);
    if (!is_running()) return;
  }
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
}

bool ChildProcess::is_running() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

}  // namespace tracksplit

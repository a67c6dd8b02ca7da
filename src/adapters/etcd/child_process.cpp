#include "adapters/etcd/child_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/core/time.h"

namespace tracksplit {
namespace {

constexpr Duration termination_timeout = 500ms;
constexpr Duration poll_interval = 5ms;

/// Runs between fork and exec in a process with threads, so it makes only async-signal-safe calls.
[[noreturn]] void execute_child(pid_t parent, const char* log_path, char* const* arguments) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  const int log = open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && log >= 0 &&
      dup2(log, STDOUT_FILENO) >= 0 && dup2(log, STDERR_FILENO) >= 0) {
    closefrom(STDERR_FILENO + 1);
    execv(arguments[0], arguments);
  }
  _exit(127);
}

}  // namespace

ChildProcess::ChildProcess(const std::vector<std::string>& arguments, const std::filesystem::path& log_path) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start " + arguments.front());
  if (pid_ == 0) execute_child(parent, log_path.c_str(), pointers.data());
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

std::string find_program(const std::string& program) {
  std::vector<std::string> candidates{program};
  if (program.find('/') == std::string::npos) {
    const char* search_path = std::getenv("PATH");
    candidates = absl::StrSplit(search_path == nullptr ? "/usr/bin" : search_path, ':', absl::SkipEmpty());
    for (std::string& candidate : candidates) candidate += "/" + program;
  }
  for (const std::string& candidate : candidates) {
    if (std::filesystem::is_regular_file(candidate) && access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  throw std::runtime_error(fmt::format("program {:?} was not found or is not executable", program));
}

}  // namespace tracksplit

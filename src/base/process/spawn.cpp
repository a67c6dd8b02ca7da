#include "base/process/spawn.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#include <algorithm>
#include <csignal>
#include <filesystem>
#include "base/net/socket.h"

namespace tracksplit {
namespace {

constexpr int exec_failure_status = 127;

std::vector<std::string> merge_environment(std::vector<std::string> entries) {
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    const std::string_view entry = *inherited;
    const std::string_view prefix = entry.substr(0, entry.find('=') + 1);
    if (std::ranges::none_of(entries, [&](const std::string& other) { return other.starts_with(prefix); })) {
      entries.emplace_back(entry);
    }
  }
  return entries;
}

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& string : strings) pointers.push_back(const_cast<char*>(string.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

/// What the child needs, prepared by the parent because the child must not allocate.
struct ChildPlan {
  const SpawnOptions& options;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  /// A successful execve closes it; otherwise it carries errno.
  int error_pipe = -1;
};

[[noreturn]] void execute_child(const ChildPlan& plan) {
  const SpawnOptions& options = plan.options;
  for (const auto& [source, target] :
       {std::pair(options.standard_input, STDIN_FILENO), std::pair(options.standard_output, STDOUT_FILENO),
        std::pair(options.standard_error, STDERR_FILENO)}) {
    // dup2 keeps FD_CLOEXEC if both descriptors are the same.
    if (source) fcntl(dup2(*source, target), F_SETFD, 0);
  }
  constexpr int error_descriptor = STDERR_FILENO + 1;
  dup3(plan.error_pipe, error_descriptor, O_CLOEXEC);
  closefrom(error_descriptor + 1);
  if (options.prepare_child) options.prepare_child();
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  for (const int signal_number : options.blocked_signals) sigaddset(&blocked_signals, signal_number);
  sigprocmask(SIG_SETMASK, &blocked_signals, nullptr);
  execve(plan.arguments[0], plan.arguments.data(), plan.environment.data());
  // A sanitizer's write() would update the parent's record of this descriptor number.
  syscall(SYS_write, error_descriptor, &errno, sizeof(int));
  _exit(exec_failure_status);
}

/// fork would stall a large process while it copies the page tables, and posix_spawn cannot run
/// prepare_child.
[[gnu::noinline]] pid_t start_child(const ChildPlan& plan) {
  const pid_t process_id = vfork();
  if (process_id == 0) execute_child(plan);
  return process_id;
}

}  // namespace

pid_t spawn_process(const SpawnOptions& options) {
  int pipe_ends[2];
  check_system_call(pipe2(pipe_ends, O_CLOEXEC), "pipe2");
  const UniqueDescriptor read_end(pipe_ends[0]);
  UniqueDescriptor write_end(pipe_ends[1]);
  const std::vector<std::string> environment = merge_environment(options.environment);
  const ChildPlan plan{options, make_pointer_array(options.arguments), make_pointer_array(environment),
                       write_end.get()};
  const std::string operation = "cannot start " + options.arguments.at(0);
  const pid_t process_id = check_system_call(start_child(plan), operation);
  write_end = {};
  int error = 0;
  if (TEMP_FAILURE_RETRY(read(read_end.get(), &error, sizeof error)) <= 0) return process_id;
  TEMP_FAILURE_RETRY(waitpid(process_id, nullptr, 0));
  throw std::system_error(error, std::generic_category(), operation);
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

#include "app/launcher/process_group.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>

#include "app/launcher/open_file.h"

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

/// Runs between vfork and exec, so it makes system calls only.
[[noreturn]] void execute_child(char** arguments, char** environment, int lifetime_pipe, int log) {
  setpgid(0, 0);
  // The kernel sends the owner's signal when the pipe's last writer closes, which happens however the parent
  // ends. Unlike PR_SET_PDEATHSIG, this reaches grandchildren and does not depend on the spawning thread.
  fcntl(lifetime_pipe, F_SETOWN, -getpid());
  fcntl(lifetime_pipe, F_SETSIG, SIGKILL);
  fcntl(lifetime_pipe, F_SETFL, O_ASYNC);
  dup2(lifetime_pipe, STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execve(arguments[0], arguments, environment);
  _exit(exec_failure_status);
}

/// Uses vfork because copying the page tables of a large load generator would stall it.
[[gnu::noinline]] pid_t spawn_child(char** arguments, char** environment, int lifetime_pipe, int log) {
  const pid_t id = vfork();
  if (id == 0) execute_child(arguments, environment, lifetime_pipe, log);
  return id;
}

Duration to_duration(timeval time) { return std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec); }

}  // namespace

ProcessGroup::ProcessGroup(const ProcessOptions& options) {
  // Orphaned grandchildren become children of this process, so that it can wait for them.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const UniqueDescriptor log = open_file(options.log_path, O_WRONLY | O_CREAT | O_APPEND);
  int pipe_ends[2];
  check_system_call(pipe2(pipe_ends, O_CLOEXEC), "pipe2");
  const UniqueDescriptor read_end(pipe_ends[0]);
  lifetime_pipe_ = UniqueDescriptor(pipe_ends[1]);

  const std::vector<std::string> environment = merge_environment(options.environment);
  leader_id_ =
      check_system_call(spawn_child(make_pointer_array(options.arguments).data(),
                                    make_pointer_array(environment).data(), read_end.get(), log.get()),
                        "vfork");
  // ThreadSanitizer replaces vfork with fork, so the child may not have made this call yet.
  setpgid(leader_id_, leader_id_);
}

ProcessGroup::~ProcessGroup() { kill_and_wait(); }

void ProcessGroup::signal_leader(int signal) const {
  if (!exit_status_) kill(leader_id_, signal);
}

void ProcessGroup::signal_group(int signal) const {
  if (!exit_status_) kill(-leader_id_, signal);
}

std::optional<int> ProcessGroup::poll_exit() {
  if (exit_status_) return exit_status_;
  // WNOWAIT keeps the id reserved until the rest of the group has been signalled.
  siginfo_t info{};
  if (waitid(P_PID, leader_id_, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid != 0) kill_and_wait();
  return exit_status_;
}

void ProcessGroup::kill_and_wait() {
  if (exit_status_) return;
  signal_group(SIGKILL);
  usage_ = {.peak_rss_bytes = usage_.peak_rss_bytes};
  exit_status_ = 0;
  for (;;) {
    int status = 0;
    rusage usage{};
    const pid_t id = wait4(-leader_id_, &status, 0, &usage);
    if (id < 0 && errno == EINTR) continue;
    if (id < 0) break;
    usage_.cpu_time += to_duration(usage.ru_utime) + to_duration(usage.ru_stime);
    if (id == leader_id_) exit_status_ = status;
  }
  lifetime_pipe_ = {};
}

std::vector<pid_t> ProcessGroup::get_process_ids() const {
  if (exit_status_) return {};
  std::vector<pid_t> ids{leader_id_};
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", leader_id_), error), end;
       thread != end; thread.increment(error)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t id = 0; children >> id;) ids.push_back(id);
  }
  return ids;
}

ProcessUsage ProcessGroup::sample_usage() {
  if (poll_exit()) return usage_;
  ProcessUsage total;
  for (const pid_t id : get_process_ids()) {
    const ProcessUsage usage = read_process_usage(id);
    total.cpu_time += usage.cpu_time;
    total.rss_bytes += usage.rss_bytes;
    total.peak_rss_bytes += usage.peak_rss_bytes;
    total.descriptor_count += usage.descriptor_count;
  }
  total.cpu_time = std::max(total.cpu_time, usage_.cpu_time);
  total.peak_rss_bytes = std::max(total.peak_rss_bytes, usage_.peak_rss_bytes);
  return usage_ = total;
}

std::string describe_wait_status(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  const char* name = sigabbrev_np(WTERMSIG(status));
  return name != nullptr ? fmt::format("was killed by SIG{}", name)
                         : fmt::format("was killed by signal {}", WTERMSIG(status));
}

}  // namespace tracksplit

#include "base/process/process_group.h"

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

#include "base/process/open_file.h"
#include "base/process/spawn.h"

namespace tracksplit {
namespace {

/// Makes the calling process the leader of a group that gets SIGKILL when the last writer of its standard
/// input, the lifetime pipe, closes. That happens however the parent ends. Unlike PR_SET_PDEATHSIG, it
/// reaches grandchildren and does not depend on the spawning thread.
void create_process_group() {
  setpgid(0, 0);
  fcntl(STDIN_FILENO, F_SETOWN, -getpid());
  fcntl(STDIN_FILENO, F_SETSIG, SIGKILL);
  fcntl(STDIN_FILENO, F_SETFL, O_ASYNC);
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

  leader_id_ = spawn_process({.arguments = options.arguments,
                              .environment = options.environment,
                              .standard_input = read_end.get(),
                              .standard_output = log.get(),
                              .standard_error = log.get(),
                              .prepare_child = [&affinity = options.affinity] {
                                create_process_group();
                                if (affinity) sched_setaffinity(0, sizeof *affinity, &*affinity);
                              }});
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
  std::vector<pid_t> ids = list_child_ids(leader_id_);
  ids.insert(ids.begin(), leader_id_);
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

std::vector<pid_t> list_child_ids(pid_t process_id) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process_id), error), end;
       thread != end; thread.increment(error)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t id = 0; children >> id;) ids.push_back(id);
  }
  return ids;
}

void kill_process_tree(pid_t process_id) {
  // A stopped process starts no further child and reaps none, so the ids of its children stay valid.
  if (kill(process_id, SIGSTOP) != 0) return;
  for (const pid_t child_id : list_child_ids(process_id)) kill_process_tree(child_id);
  kill(process_id, SIGKILL);
}

std::string describe_wait_status(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  const char* name = sigabbrev_np(WTERMSIG(status));
  return name != nullptr ? fmt::format("was killed by SIG{}", name)
                         : fmt::format("was killed by signal {}", WTERMSIG(status));
}

}  // namespace tracksplit

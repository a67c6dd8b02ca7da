#include "adapters/stage/program_launcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <optional>

#include "adapters/stage/external_protocol.h"
#include "base/core/timing.h"
#include "base/process/process_group.h"
#include "base/security/sandbox.h"

namespace tracksplit {
namespace {

constexpr Duration reap_interval = 100ms;
/// A new spare program must not compete with the failover that has used the last one.
constexpr Duration spare_start_delay = default_timing.get_stall_timeout();
constexpr size_t max_kind_size = 64;

bool is_valid_kind(const std::string& kind) {
  return !kind.empty() && kind.size() <= max_kind_size &&
         kind.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-") == std::string::npos;
}

/// WNOWAIT keeps the process id reserved until kill_process has used it.
std::optional<siginfo_t> find_exit(pid_t process_id) {
  siginfo_t info{};
  if (waitid(P_PID, process_id, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid == 0)
    return std::nullopt;
  return info;
}

}  // namespace

std::pair<UniqueDescriptor, UniqueDescriptor> create_program_sockets() {
  std::array<int, 2> ends{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  UniqueDescriptor own_end(ends[0]);
  UniqueDescriptor program_end(ends[1]);
  check_system_call(fcntl(own_end.get(), F_SETFL, O_NONBLOCK), "fcntl");
  return {std::move(own_end), std::move(program_end)};
}

StageProgram::~StageProgram() { launcher_.kill_process(process_id_); }

std::string StageProgram::describe_exit() const {
  const std::optional<siginfo_t> info = find_exit(process_id_);
  if (!info) return "closed its standard output";
  if (info->si_code == CLD_EXITED) return fmt::format("exited with status {}", info->si_status);
  return fmt::format("was killed by signal {}", info->si_status);
}

ProgramLauncher::ProgramLauncher(Runtime& runtime, Poller& poller,
                                 std::vector<std::filesystem::path> directories)
    : runtime_(runtime),
      poller_(poller),
      directories_(std::move(directories)),
      reap_timer_(runtime.create_timer([this] { reap_processes(); })),
      spare_timer_(runtime.create_timer([this] { start_spare_programs(); })) {}

ProgramLauncher::~ProgramLauncher() {
  spare_programs_.clear();
  while (!killed_process_ids_.empty()) {
    for (const pid_t process_id : std::exchange(killed_process_ids_, {})) waitpid(process_id, nullptr, 0);
    kill_orphans();
  }
  if (adopts_orphans_) prctl(PR_SET_CHILD_SUBREAPER, 0);
}

void ProgramLauncher::adopt_orphans() {
  check_system_call(prctl(PR_SET_CHILD_SUBREAPER, 1), "prctl");
  adopts_orphans_ = true;
  // A shell may have started a logger, for example, before it executed this program.
  for (const pid_t process_id : list_child_ids(getpid())) live_child_ids_.insert(process_id);
}

std::unique_ptr<StageProgram> ProgramLauncher::start_program(const std::string& kind) {
  if (const auto found = spare_programs_.find(kind); found != spare_programs_.end()) {
    spare_timer_->start_at(runtime_.now() + spare_start_delay);
    if (std::unique_ptr<StageProgram> spare = std::move(found->second)) {
      pollfd exit_request{.fd = spare->get_socket()};
      // A child of the program can keep the socket open after its exit.
      if (poll(&exit_request, 1, 0) == 0 && !find_exit(spare->get_process_id())) return spare;
    }
  }
  return start_executable(find_program(kind));
}

void ProgramLauncher::keep_spare_program(const std::string& kind) {
  spare_programs_.try_emplace(kind);
  start_spare_programs();
}

void ProgramLauncher::start_spare_programs() {
  for (auto& [kind, program] : spare_programs_) {
    try {
      if (program == nullptr) program = start_executable(find_program(kind));
    } catch (const std::exception& error) {
      spdlog::debug("no spare program of kind={}: {}", kind, error.what());
    }
  }
}

std::unique_ptr<StageProgram> ProgramLauncher::start_executable(const std::filesystem::path& program) {
  auto [own_end, program_end] = create_program_sockets();
  const pid_t process_id = spawn_sandboxed(program, {}, program_end.get());
  live_child_ids_.insert(process_id);
  cpu_meter_.add_process(process_id);
  return std::make_unique<StageProgram>(*this, process_id, std::move(own_end));
}

std::map<std::string, std::filesystem::path> ProgramLauncher::list_servers() const {
  std::map<std::string, std::filesystem::path> servers;
  for (const auto& directory : directories_) {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      const std::string name = entry.path().filename();
      if (!name.starts_with(stage_server_prefix) || !entry.is_regular_file()) continue;
      const std::string kind = name.substr(stage_server_prefix.size());
      if (is_valid_kind(kind)) servers.try_emplace(kind, entry.path());
    }
  }
  return servers;
}

std::filesystem::path ProgramLauncher::find_program(const std::string& kind) const {
  if (!is_valid_kind(kind)) {
    throw std::invalid_argument(
        fmt::format("stage kind {:?} is not 1 to {} characters of a-z, 0-9, '_' and '-'",
                    kind.substr(0, max_kind_size + 1), max_kind_size));
  }
  const std::string name = stage_program_prefix + kind;
  std::vector<std::string> searched_directories;
  for (const auto& directory : directories_) {
    if (std::filesystem::is_regular_file(directory / name)) return directory / name;
    searched_directories.push_back(directory.string());
  }
  throw std::invalid_argument(fmt::format("unknown stage kind {:?}: no program {} in [{}]", kind, name,
                                          fmt::join(searched_directories, ", ")));
}

void ProgramLauncher::kill_process(pid_t process_id) {
  kill_process_tree(process_id);
  cpu_meter_.remove_process(process_id);
  live_child_ids_.erase(process_id);
  killed_process_ids_.insert(process_id);
  if (!reap_timer_->is_running()) reap_timer_->start_at(runtime_.now() + reap_interval);
}

void ProgramLauncher::reap_processes() {
  std::erase_if(killed_process_ids_,
                [](pid_t process_id) { return waitpid(process_id, nullptr, WNOHANG) != 0; });
  kill_orphans();
  if (!killed_process_ids_.empty()) reap_timer_->start_at(runtime_.now() + reap_interval);
}

// A running program adopts its own orphans, so any other child of this process has outlived its program.
void ProgramLauncher::kill_orphans() {
  if (!adopts_orphans_) return;
  for (const pid_t process_id : list_child_ids(getpid())) {
    // The destructor would wait forever for a process of another user.
    if (!live_child_ids_.contains(process_id) && kill(process_id, 0) == 0 &&
        killed_process_ids_.insert(process_id).second)
      kill_process_tree(process_id);
  }
}

}  // namespace tracksplit

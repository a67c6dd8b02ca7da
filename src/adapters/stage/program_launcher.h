#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "adapters/stage/process_tree_meter.h"
#include "base/net/runtime.h"
#include "base/net/socket.h"

namespace tracksplit {

class Poller;
class ProgramLauncher;

/// Returns a connected pair: a non-blocking socket for this process, and a blocking one for a program.
std::pair<UniqueDescriptor, UniqueDescriptor> create_program_sockets();

/// A running stage program. Destroying it kills the program and its descendants without waiting for them.
class StageProgram {
 public:
  StageProgram(ProgramLauncher& launcher, pid_t process_id, UniqueDescriptor socket)
      : launcher_(launcher), process_id_(process_id), socket_(std::move(socket)) {}
  StageProgram(const StageProgram&) = delete;
  StageProgram& operator=(const StageProgram&) = delete;
  ~StageProgram();

  /// A non-blocking socket whose peer is the standard input and output of the program.
  int get_socket() const { return socket_.get(); }
  pid_t get_process_id() const { return process_id_; }
  /// Returns a phrase such as "exited with status 1", for a program that has closed its output.
  std::string describe_exit() const;

 private:
  ProgramLauncher& launcher_;
  pid_t process_id_;
  UniqueDescriptor socket_;
};

/// Starts stage programs and reaps them. It must outlive them. A peer names only the kind of a stage, so it
/// can start nothing but the programs that the operator has put in `directories`.
class ProgramLauncher {
 public:
  ProgramLauncher(Runtime& runtime, Poller& poller, std::vector<std::filesystem::path> directories);
  ProgramLauncher(const ProgramLauncher&) = delete;
  ProgramLauncher& operator=(const ProgramLauncher&) = delete;
  ~ProgramLauncher();

  /// From now on, the descendants of a program that has exited are killed too. Only for a process that starts
  /// no other children, because those would be taken for such descendants.
  void adopt_orphans();
  /// Throws std::invalid_argument if `kind` has no program, and std::system_error if that cannot start.
  std::unique_ptr<StageProgram> start_program(const std::string& kind);
  /// Keeps one program of `kind` started for start_program, so that a failover does not wait for its
  /// libraries to load. A failure is left for start_program to report.
  void keep_spare_program(const std::string& kind);
  std::unique_ptr<StageProgram> start_executable(const std::filesystem::path& program);
  /// The stage servers in the directories, by kind.
  std::map<std::string, std::filesystem::path> list_servers() const;
  /// Returns the CPU time of the running programs since the previous call, with their child processes.
  std::chrono::nanoseconds take_cpu_time() { return cpu_meter_.take_cpu_time(); }
  Poller& get_poller() { return poller_; }

 private:
  friend class StageProgram;

  std::filesystem::path find_program(const std::string& kind) const;
  void start_spare_programs();
  void kill_process(pid_t process_id);
  void reap_processes();
  void kill_orphans();

  Runtime& runtime_;
  Poller& poller_;
  const std::vector<std::filesystem::path> directories_;
  ProcessTreeMeter cpu_meter_;
  bool adopts_orphans_ = false;
  std::set<pid_t> live_child_ids_;
  std::set<pid_t> killed_process_ids_;
  std::unique_ptr<Timer> reap_timer_;
  /// By kind; null from its use until `spare_timer_` fires.
  std::map<std::string, std::unique_ptr<StageProgram>> spare_programs_;
  std::unique_ptr<Timer> spare_timer_;
};

}  // namespace tracksplit

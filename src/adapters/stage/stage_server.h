#pragma once

#include "adapters/stage/external_stage.h"
#include "adapters/stage/program_launcher.h"
#include "base/core/unit.h"

namespace tracksplit {

void send_server_start_line(int socket, Source source);
/// Sends one byte that carries `descriptor`.
void send_descriptor(int socket, int descriptor);

/// A program that serves every lease of one stage kind on a processor, so that its model is loaded once, and
/// before the first lease. It is restarted whenever it fails. docs/integrating/custom-stages.md describes the
/// protocol.
class StageServer {
 public:
  enum class State : uint8_t { loading, ready, stopped };

  /// `on_change` runs after each change of state, never inside this call. A program that is not ready within
  /// `load_timeout` is restarted with twice that time, so that even a slow one loads in the end.
  StageServer(Runtime& runtime, ProgramLauncher& launcher, std::filesystem::path path, Source source,
              std::function<void()> on_change, Duration load_timeout = external_stage_startup_timeout);
  StageServer(const StageServer&) = delete;
  StageServer& operator=(const StageServer&) = delete;
  ~StageServer();

  State get_state() const { return state_; }
  /// Returns a non-blocking socket on which the program serves one lease. Throws if it cannot.
  UniqueDescriptor open_session();
  void handle_answer() { last_answer_time_ = runtime_.get_observed_time(); }
  /// A session has had no answer since `start_time`. Restarts the program if no other session has either.
  void handle_session_timeout(Instant start_time);

 private:
  void start_program();
  void read_output();
  void handle_load_timeout();
  void stop_program(const std::string& cause);

  Runtime& runtime_;
  ProgramLauncher& launcher_;
  const std::filesystem::path path_;
  const Source source_;
  const std::function<void()> on_change_;
  State state_ = State::loading;
  std::unique_ptr<StageProgram> program_;
  /// Their sockets are passed only once the program is ready. Until then it reads the start line with a
  /// buffered read, which would discard passed descriptors.
  std::vector<UniqueDescriptor> waiting_sessions_;
  /// The incomplete last line.
  std::string output_;
  std::string stop_cause_;
  Instant last_answer_time_;
  Duration restart_delay_;
  Duration load_timeout_;
  std::unique_ptr<Timer> start_timer_;
  std::unique_ptr<Timer> load_timer_;
};

}  // namespace tracksplit

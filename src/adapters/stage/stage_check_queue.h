#pragma once

#include <deque>
#include <thread>

#include "adapters/stage/program_launcher.h"
#include "base/core/lifetime.h"
#include "protocol/peer/stage_check_messages.h"

namespace tracksplit {

/// Answers a coordinator's CheckStage. It runs one program at a time, beside the event loop.
class StageCheckQueue {
 public:
  using ReplyHandler = std::function<void(const CheckStageReply&)>;

  StageCheckQueue(Runtime& runtime, ProgramLauncher& launcher) : runtime_(runtime), launcher_(launcher) {}
  ~StageCheckQueue();
  StageCheckQueue(const StageCheckQueue&) = delete;
  StageCheckQueue& operator=(const StageCheckQueue&) = delete;

  void add_check(const CheckStage& request, ReplyHandler on_reply);

 private:
  void start_checks();
  /// Returns false if the check needs no program to run. Throws if the stage cannot start.
  bool start_program(const CheckStage& request);
  void finish_check(const std::optional<std::string>& error);

  Runtime& runtime_;
  ProgramLauncher& launcher_;
  std::deque<std::pair<CheckStage, ReplyHandler>> checks_;
  Lifetime lifetime_;
  /// Of the first check.
  std::unique_ptr<StageProgram> program_;
  std::jthread thread_;
};

}  // namespace tracksplit

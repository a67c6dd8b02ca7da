#pragma once

#include <map>
#include <memory>

#include "adapters/stage/work_executor.h"
#include "base/net/runtime.h"
#include "protocol/peer/lease_messages.h"

namespace tracksplit {

class ProgramLauncher;
class StageServer;

/// See WorkResult.
struct StageResult {
  Position position{};
  uint8_t flags = 0;
  uint32_t checksum = 0;
  Bytes payload;
  uint16_t replay_count = 0;
};

/// The processing of one lease. It lives on the runtime's thread and never blocks it: the work itself runs in
/// a WorkExecutor or in another process. Destroying it cancels its work.
class Stage {
 public:
  /// Never called inside a call to the stage. Any of the methods may destroy the stage.
  class Listener {
   public:
    virtual ~Listener() = default;
    /// Once for each unit of the track's lane that is not decode-only, in any order.
    virtual void handle_result(StageResult result) = 0;
    /// The next `unit_count` decode-only units have been consumed.
    virtual void handle_decoded(size_t unit_count) = 0;
    /// The last call. The lease is given up.
    virtual void handle_failure(const std::string& reason) = 0;
  };

  virtual ~Stage() = default;

  /// Positions are consecutive, and decode-only units come first. A stage may hold a result back until it has
  /// seen later units, within StageConfig::max_latency.
  /// `annotation` is that of Work.
  virtual void submit_annotated(Position position, Unit unit, const Bytes& annotation) = 0;
  void submit(Position position, Unit unit) { submit_annotated(position, std::move(unit), {}); }
  /// No unit follows, so the results that wait for later units must be produced without them.
  virtual void flush() = 0;
  /// See PauseLease.
  virtual void announce_pause() {}
  /// False while the stage may still be loading. Units may be submitted meanwhile.
  virtual bool is_ready() const { return true; }
};

/// Time spent in synthetic computation.
struct StageCounters {
  std::chrono::nanoseconds cpu_time{};
  std::chrono::nanoseconds decode_cpu_time{};
};

/// What the stages of one processor share.
struct StageEnvironment {
  Runtime& runtime;
  WorkExecutor& executor;
  /// Null allows only the built-in stages.
  ProgramLauncher* launcher = nullptr;
  /// By stage kind.
  std::map<std::string, std::shared_ptr<StageServer>> servers;
  /// Shared with tasks, which can outlive the processor.
  std::shared_ptr<StageCounters> counters = std::make_shared<StageCounters>();
};

/// Returns the stage of `offer.track`. Throws a std::exception that names the cause if its kind is unknown or
/// its parameters are invalid. `environment` and `listener` must outlive the stage.
std::unique_ptr<Stage> create_stage(const StageEnvironment& environment, const OfferLease& offer,
                                    Stage::Listener& listener);

}  // namespace tracksplit

#pragma once

#include <memory>

#include "adapters/directory/directory.h"
#include "adapters/directory/service.h"
#include "adapters/stage/work_executor.h"
#include "base/core/timing.h"
#include "base/net/runtime.h"

namespace tracksplit {

class ProgramLauncher;

struct ProcessorOptions {
  NodeOptions node;
  Timing links;
  /// The source whose tracks this node processes.
  Source pool = Source::video;
  /// Zero is unlimited. The CPU capacity is the executor's core count.
  uint32_t max_track_count = 0;
  /// The executor has every core of the machine, so the event loop and the kernel take their time from it.
  bool has_all_cores = false;
  /// The share of each of the executor's cores that a fractional cgroup CPU limit leaves.
  double core_share = 1;
  /// Starts the programs of external stages and must outlive the processor. Null allows only built-in stages.
  ProgramLauncher* launcher = nullptr;
  /// A drain ends after this time even if leases remain; their mergers then fail over.
  Duration drain_timeout = 20s;
  /// Up to this time it continues while a lease is moving, because the successor's stage may be loading.
  Duration max_drain_duration = 300s;
};

/// Runs the stages of the tracks that channel leaders lease to this node. It stores nothing.
class Processor final : public Service {
 public:
  /// All three references must outlive the processor.
  Processor(Runtime& runtime, Directory& directory, WorkExecutor& executor, ProcessorOptions options);
  ~Processor() override;

  void start_drain(std::function<void()> on_drained) override;
  StatusDocument get_status() const override;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit

#pragma once

#include <optional>

#include "base/core/time.h"

namespace tracksplit {

using CpuTime = std::chrono::nanoseconds;

/// The CPU time of a process for each operation, with the kernel's and its helper threads' share.
struct CpuCosts {
  CpuTime iteration{};
  /// One system call that reads or writes a socket.
  CpuTime read{};
  CpuTime write{};
  CpuTime received_message{};
  /// Per KiB that is read or written.
  CpuTime transferred_kibibyte{};
};

struct CpuQuota {
  double core_count = 1;
  /// The process runs unchecked for this long. It is then stopped, busy or idle, until its quota has covered
  /// the excess.
  Duration time_slice = 1ms;
  /// An idle process accumulates the quota of at most this period.
  Duration period = 20ms;
};

/// One core, optionally with a quota. All times are true times of the simulation.
class SimulatedCpu {
 public:
  void set_quota(Duration time, std::optional<CpuQuota> quota);
  bool has_quota() const { return quota_.has_value(); }
  /// Queues work that takes `cost` of CPU time and starts no earlier than `time`.
  void add_work(Duration time, CpuTime cost);
  /// When the queued work ends.
  Duration get_end_time() const { return std::chrono::floor<Duration>(end_time_); }
  Duration get_used_time() const { return std::chrono::floor<Duration>(used_time_); }

 private:
  void start_time_slice(const CpuQuota& quota);

  std::optional<CpuQuota> quota_;
  CpuTime end_time_{};
  CpuTime used_time_{};
  CpuTime slice_end_time_{};
  /// The unused quota at slice_end_time_; negative after an excess.
  CpuTime balance_{};
};

}  // namespace tracksplit

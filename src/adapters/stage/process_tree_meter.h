#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>

namespace tracksplit {

/// Measures the CPU time of a set of processes and of their descendants, such as a model's decoder.
class ProcessTreeMeter {
 public:
  void add_process(pid_t process_id) { cpu_times_.emplace(process_id, 0); }
  void remove_process(pid_t process_id) { cpu_times_.erase(process_id); }
  /// Returns the CPU time since the previous call. It leaves out a descendant that has ended meanwhile.
  std::chrono::nanoseconds take_cpu_time();

 private:
  void add_children();

  /// At the last call of take_cpu_time.
  std::map<pid_t, std::chrono::nanoseconds> cpu_times_;
  /// Of all other processes at the last scan. Reading them at every scan would block the event loop on a
  /// machine with hundreds of processes.
  std::map<pid_t, pid_t> parent_ids_;
};

}  // namespace tracksplit

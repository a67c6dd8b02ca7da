#pragma once

#include <atomic>
#include <chrono>

namespace tracksplit {

/// Shared with a fault injector while the processor runs.
struct WorkSlowdown {
  /// Synthetic work and delays are longer by this factor.
  std::atomic<double> factor;
  /// How often the processor has read a factor above 1.
  std::atomic<uint64_t> use_count;
};

/// Names a file that holds a WorkSlowdown.
inline constexpr const char* slowdown_file_variable = "TRACKSPLIT_SYNTHETIC_SLOWDOWN_FILE";

/// Returns the current factor, at least 1. The first call maps the file; it throws std::runtime_error if the
/// variable is set and the file is missing or too short.
double get_slowdown_factor();

/// Computes until this thread has run for `duration` or `is_cancelled` is set, and returns the time that it
/// ran. Time during which the thread is descheduled does not count. It makes no system call.
std::chrono::nanoseconds spend_cpu(std::chrono::nanoseconds duration, const std::atomic<bool>& is_cancelled);

}  // namespace tracksplit

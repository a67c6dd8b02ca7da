#pragma once

#include <atomic>
#include <chrono>

namespace tracksplit {

/// Names a file that holds one native `double`: the factor by which synthetic work and delays are longer.
/// A fault injector overwrites it in place while the processor runs.
inline constexpr const char* slowdown_file_variable = "TRACKSPLIT_SYNTHETIC_SLOWDOWN_FILE";

/// Returns the current factor, at least 1. The first call maps the file; it throws std::runtime_error if the
/// variable is set and the file is missing or too short.
double get_slowdown_factor();

/// Computes until this thread has run for `duration` or `is_cancelled` is set, and returns the time that it
/// ran. Time during which the thread is descheduled does not count. It makes no system call.
std::chrono::nanoseconds spend_cpu(std::chrono::nanoseconds duration, const std::atomic<bool>& is_cancelled);

}  // namespace tracksplit

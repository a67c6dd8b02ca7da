#include "adapters/stage/synthetic_cpu.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <cstdlib>

#include "adapters/stage/synthetic_payload.h"
#include "base/core/time.h"

namespace tracksplit {
namespace {

namespace interprocess = boost::interprocess;

constexpr double max_slowdown_factor = 10'000;

/// A step takes about 50 ns, so one that appears longer than this was descheduled.
constexpr std::chrono::nanoseconds max_step_time = 10us;
constexpr int rounds_per_step = 16;

interprocess::mapped_region map_slowdown_file() {
  const char* const path = std::getenv(slowdown_file_variable);
  if (path == nullptr) return {};
  try {
    interprocess::mapped_region region(interprocess::file_mapping(path, interprocess::read_write),
                                       interprocess::read_write);
    if (region.get_size() < sizeof(WorkSlowdown))
      throw std::length_error("the file is shorter than 16 bytes");
    return region;
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("cannot map {}={}: {}", slowdown_file_variable, path, error.what()));
  }
}

}  // namespace

double get_slowdown_factor() {
  static const interprocess::mapped_region region = map_slowdown_file();
  if (region.get_address() == nullptr) return 1;
  WorkSlowdown& slowdown = *static_cast<WorkSlowdown*>(region.get_address());
  const double factor = slowdown.factor;
  if (factor > 1) ++slowdown.use_count;
  return factor >= 1 ? std::min(factor, max_slowdown_factor) : 1;
}

std::chrono::nanoseconds spend_cpu(std::chrono::nanoseconds duration, const std::atomic<bool>& is_cancelled) {
  if (duration <= 0ns) return 0ns;
  // Volatile, so that the computation has an effect and cannot be optimized away.
  thread_local volatile uint64_t state = 0;
  // The last step overshoots; the next call is shorter by that much, which keeps the mean exact.
  thread_local std::chrono::nanoseconds overshoot{};
  const std::chrono::nanoseconds target = duration - overshoot;
  std::chrono::nanoseconds spent{};
  auto step_start = std::chrono::steady_clock::now();
  while (spent < target && !is_cancelled.load(std::memory_order_relaxed)) {
    uint64_t value = state;
    for (int round = 0; round < rounds_per_step; ++round) value = combine_keys(value, round);
    state = value;
    const auto step_end = std::chrono::steady_clock::now();
    if (step_end - step_start <= max_step_time) spent += step_end - step_start;
    step_start = step_end;
  }
  overshoot = std::max(spent - target, 0ns);
  return spent;
}

}  // namespace tracksplit

#pragma once

#include <cstdint>
#include <filesystem>

namespace tracksplit {

/// Measures the CPU time that a hypervisor withholds from this machine. Unlike a CPU quota or another
/// process, it says nothing about how much work a node can do in the rest of the time.
class StealMeter {
 public:
  explicit StealMeter(std::filesystem::path path = "/proc/stat") : path_(std::move(path)) { measure_share(); }

  /// Returns the stolen share of the time for which the cores had work since the previous call.
  float measure_share();

 private:
  std::filesystem::path path_;
  uint64_t stolen_tick_count_ = 0;
  uint64_t running_tick_count_ = 0;
};

}  // namespace tracksplit

#include "adapters/stage/process_tree_meter.h"

#include <unistd.h>

#include <charconv>
#include <filesystem>
#include <fstream>
#include <utility>

#include "base/core/time.h"

namespace tracksplit {
namespace {

/// Returns zero if the process has ended.
pid_t read_parent_id(const std::filesystem::path& directory) {
  constexpr std::string_view key = "PPid:";
  std::ifstream status(directory / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(key)) return std::stoi(line.substr(key.size()));
  }
  return 0;
}

}  // namespace

std::chrono::nanoseconds ProcessTreeMeter::take_cpu_time() {
  if (!cpu_times_.empty()) add_children();
  std::chrono::nanoseconds total{};
  for (auto entry = cpu_times_.begin(); entry != cpu_times_.end();) {
    clockid_t clock = 0;
    timespec reading{};
    if (clock_getcpuclockid(entry->first, &clock) != 0 || clock_gettime(clock, &reading) != 0) {
      entry = cpu_times_.erase(entry);
      continue;
    }
    const std::chrono::nanoseconds time = reading.tv_sec * 1s + reading.tv_nsec * 1ns;
    total += time - std::exchange((entry++)->second, time);
  }
  return total;
}

void ProcessTreeMeter::add_children() {
  const pid_t session_id = getsid(0);
  const auto known_parent_ids = std::exchange(parent_ids_, {});
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    pid_t process_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), process_id);
    if (process_id == 0 || cpu_times_.contains(process_id)) continue;
    pid_t& parent_id = parent_ids_[process_id];
    if (const auto known = known_parent_ids.find(process_id); known != known_parent_ids.end()) {
      parent_id = known->second;
    } else if (getsid(process_id) == session_id) {
      // The session is much cheaper to read than the parent.
      parent_id = read_parent_id(entry->path());
    }
    if (cpu_times_.contains(parent_id)) add_process(process_id);
  }
}

}  // namespace tracksplit

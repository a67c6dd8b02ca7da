#include "base/core/usable_cores.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <limits>

namespace tracksplit {
namespace {

namespace fs = std::filesystem;

constexpr double unlimited = std::numeric_limits<double>::infinity();

double read_own_limit(const fs::path& cgroup_directory) {
  // Without a limit, the quota is "max" in v2 and -1 in v1.
  double quota_us = 0;
  double period_us = 0;
  std::ifstream(cgroup_directory / "cpu.max") >> quota_us >> period_us;
  std::ifstream(cgroup_directory / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(cgroup_directory / "cpu.cfs_period_us") >> period_us;
  return quota_us > 0 && period_us > 0 ? quota_us / period_us : unlimited;
}

}  // namespace

double read_cgroup_cpu_limit(const fs::path& membership_file, const fs::path& mount_directory) {
  double limit = unlimited;
  std::ifstream lines(membership_file);
  for (std::string id, controllers, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    // A container may have its own cgroup mounted here, while `path` is that on the host.
    fs::path directory = mount_directory / controllers;
    limit = std::min(limit, read_own_limit(directory));
    for (const fs::path& name : fs::path(path).relative_path())
      limit = std::min(limit, read_own_limit(directory /= name));
  }
  return limit;
}

double get_usable_cores() {
  static const double cgroup_limit = read_cgroup_cpu_limit("/proc/self/cgroup", "/sys/fs/cgroup");
  cpu_set_t cores;
  // The call fails only on a machine with more cores than the set holds.
  const int core_count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return std::min<double>(core_count, cgroup_limit);
}

uint32_t count_usable_cores() { return static_cast<uint32_t>(std::ceil(get_usable_cores())); }

}  // namespace tracksplit

#pragma once

#include <cstdint>
#include <filesystem>

namespace tracksplit {

/// Returns the cores in the calling thread's affinity mask, or the process's cgroup CPU limit if that is
/// lower. The limit may be fractional, and is read once.
double get_usable_cores();

/// Returns get_usable_cores() rounded up, as a thread count.
uint32_t count_usable_cores();

/// Returns the lowest CPU limit, in cores, of the cgroups that `membership_file` lists and their ancestors,
/// or infinity. Supports cgroup v1 and v2.
double read_cgroup_cpu_limit(const std::filesystem::path& membership_file,
                             const std::filesystem::path& mount_directory);

}  // namespace tracksplit

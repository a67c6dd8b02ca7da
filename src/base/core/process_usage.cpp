#include "base/core/process_usage.h"

#include <sys/stat.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace tracksplit {
namespace {

Duration read_own_cpu_time(pid_t id) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(id, &clock) != 0 || clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

Duration read_children_cpu_time(const std::filesystem::path& directory) {
  std::string line;
  std::getline(std::ifstream(directory / "stat"), line);
  // Field 2 is the command name in parentheses; fields 16 and 17 are cutime and cstime.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int index = 3; index < 16; ++index) fields >> skipped;
  int64_t user_ticks = 0;
  int64_t system_ticks = 0;
  fields >> user_ticks >> system_ticks;
  return Duration(1s) * (user_ticks + system_ticks) / sysconf(_SC_CLK_TCK);
}

uint64_t count_descriptors(const std::filesystem::path& directory) {
  // Since Linux 6.2 the directory's size is the count, which avoids listing thousands of entries.
  struct stat status {};
  if (stat(directory.c_str(), &status) == 0 && status.st_size > 0) return status.st_size;
  uint64_t count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    ++count;
  }
  return count;
}

}  // namespace

ProcessUsage read_process_usage(pid_t id) {
  const std::filesystem::path directory = "/proc/" + std::to_string(id);
  ProcessUsage usage{.cpu_time = read_own_cpu_time(id) + read_children_cpu_time(directory),
                     .descriptor_count = count_descriptors(directory / "fd")};
  std::ifstream status(directory / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmRSS:")) usage.rss_bytes = std::stoull(line.substr(6)) * 1024;
    if (line.starts_with("VmHWM:")) usage.peak_rss_bytes = std::stoull(line.substr(6)) * 1024;
  }
  return usage;
}

}  // namespace tracksplit

#include "faults/cpu_throttle.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/net/socket.h"

namespace tracksplit {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::chrono::milliseconds poll_interval{1};
/// An idle process saves up the CPU time of at most this period.
constexpr std::chrono::milliseconds quota_period{20};

void enforce_quota(const std::stop_token& stop, pid_t process_id, double core_count,
                   std::atomic<uint64_t>& stop_count) {
  // Unlike the identifier, the descriptor never refers to a later process.
  const UniqueDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  clockid_t cpu_clock{};
  if (!process.is_open() || clock_getcpuclockid(process_id, &cpu_clock) != 0) return;
  bool is_stopped = false;
  const auto set_stopped = [&](bool must_stop) {
    if (std::exchange(is_stopped, must_stop) != must_stop)
      syscall(SYS_pidfd_send_signal, process.get(), must_stop ? SIGSTOP : SIGCONT, nullptr, 0);
  };
  Seconds cpu_limit = Seconds::max();
  auto last_time = std::chrono::steady_clock::now();
  for (timespec reading{}; !stop.stop_requested() && clock_gettime(cpu_clock, &reading) == 0;
       std::this_thread::sleep_for(poll_interval)) {
    const auto now = std::chrono::steady_clock::now();
    const Seconds cpu_time = std::chrono::seconds(reading.tv_sec) + std::chrono::nanoseconds(reading.tv_nsec);
    cpu_limit = std::min<Seconds>(cpu_limit + (now - std::exchange(last_time, now)) * core_count,
                                  cpu_time + quota_period * core_count);
    set_stopped(cpu_time > cpu_limit);
    if (is_stopped) ++stop_count;
  }
  set_stopped(false);
}

}  // namespace

CpuThrottle::CpuThrottle(pid_t process_id, double core_count, std::atomic<uint64_t>& stop_count)
    : thread_(enforce_quota, process_id, core_count, std::ref(stop_count)) {}

}  // namespace tracksplit

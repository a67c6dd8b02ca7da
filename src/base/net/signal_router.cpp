#include "base/net/signal_router.h"

#include <fcntl.h>
#include <unistd.h>

namespace tracksplit {
namespace {

std::array<std::atomic<int>, NSIG> descriptor_by_signal;

void forward_signal(int signal_number) {
  const int saved_errno = errno;
  const auto byte = static_cast<uint8_t>(signal_number);
  // A full pipe already holds thousands of undelivered signals.
  [[maybe_unused]] const ssize_t size = write(descriptor_by_signal[signal_number], &byte, 1);
  errno = saved_errno;
}

}  // namespace

SignalRouter::SignalRouter(Poller& poller) : poller_(poller) {
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC), "pipe2");
  read_end_ = UniqueDescriptor(ends[0]);
  write_end_ = UniqueDescriptor(ends[1]);
  poller_.add(read_end_.get(), EPOLLIN, [this](uint32_t) { dispatch_signal(); });
}

SignalRouter::~SignalRouter() {
  for (const auto& [signal_number, route] : routes_) {
    sigaction(signal_number, &route.previous_action, nullptr);
    descriptor_by_signal[signal_number] = route.previous_descriptor;
  }
  poller_.remove(read_end_.get());
}

void SignalRouter::set_handler(int signal_number, std::function<void()> on_signal) {
  std::atomic<int>& descriptor = descriptor_by_signal.at(signal_number);
  const auto [route, is_new] = routes_.try_emplace(signal_number);
  route->second.on_signal = std::move(on_signal);
  if (!is_new) return;
  route->second.previous_descriptor = descriptor.exchange(write_end_.get());
  struct sigaction action {};
  action.sa_handler = forward_signal;
  action.sa_flags = SA_RESTART;
  check_system_call(sigaction(signal_number, &action, &route->second.previous_action), "sigaction");
}

void SignalRouter::dispatch_signal() {
  uint8_t signal_number = 0;
  if (read(read_end_.get(), &signal_number, 1) != 1) return;
  // A copy, because the handler may replace itself.
  const auto on_signal = routes_.at(signal_number).on_signal;
  on_signal();
}

}  // namespace tracksplit

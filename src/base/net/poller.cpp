#include "base/net/poller.h"

#include <span>
#include <system_error>

namespace tracksplit {

Poller::Poller() : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Poller::add(int descriptor, uint32_t events, Handler handler) {
  if (static_cast<size_t>(descriptor) >= registrations_.size()) registrations_.resize(descriptor + 1);
  registrations_[descriptor].handler = std::move(handler);
  registrations_[descriptor].events = events;
  control_epoll(EPOLL_CTL_ADD, descriptor);
}

void Poller::set_events(int descriptor, uint32_t events) {
  if (std::exchange(registrations_[descriptor].events, events) != events)
    control_epoll(EPOLL_CTL_MOD, descriptor);
}

void Poller::remove(int descriptor) {
  // Closing is not enough: a forked child may still hold the descriptor.
  control_epoll(EPOLL_CTL_DEL, descriptor);
  registrations_[descriptor].handler = nullptr;
  ++registrations_[descriptor].generation;
}

bool Poller::wait(Duration timeout) {
  const timespec duration{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count() * 1000};
  const int count =
      epoll_pwait2(epoll_.get(), ready_events_.data(), ready_events_.size(), &duration, nullptr);
  if (count < 0 && errno != EINTR) throw std::system_error(errno, std::generic_category(), "epoll_pwait2");
  ready_count_ = std::max(count, 0);
  return ready_count_ == ready_events_.size();
}

void Poller::dispatch_events(const std::function<void()>& after_each) {
  for (const epoll_event& event : std::span(ready_events_).first(std::exchange(ready_count_, 0))) {
    const auto descriptor = static_cast<uint32_t>(event.data.u64);
    const auto generation = static_cast<uint32_t>(event.data.u64 >> 32);
    if (registrations_[descriptor].generation != generation) continue;
    // The handler runs from the stack, because it may remove its registration or grow the table.
    Handler handler = std::move(registrations_[descriptor].handler);
    handler(event.events);
    Registration& registration = registrations_[descriptor];
    if (registration.generation == generation) registration.handler = std::move(handler);
    after_each();
  }
}

void Poller::control_epoll(int operation, int descriptor) {
  const Registration& registration = registrations_[descriptor];
  epoll_event event{
      .events = registration.events,
      .data = {.u64 = uint64_t{registration.generation} << 32 | static_cast<uint32_t>(descriptor)}};
  check_system_call(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
}

}  // namespace tracksplit

#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>
#include <vector>

#include "base/core/time.h"
#include "base/net/socket.h"

namespace tracksplit {

/// Level-triggered epoll. A descriptor that is removed during dispatch receives no further event, even if its
/// number is reused.
class Poller {
 public:
  /// Receives EPOLL* bits. It may remove its own descriptor.
  using Handler = std::function<void(uint32_t events)>;

  Poller();

  void add(int descriptor, uint32_t events, Handler handler);
  /// Makes no system call if `events` is unchanged.
  void set_events(int descriptor, uint32_t events);
  /// Call it before closing `descriptor`.
  void remove(int descriptor);

  /// Returns true if more descriptors may be ready than one dispatch handles.
  bool wait(Duration timeout);
  size_t get_ready_count() const { return ready_count_; }
  void dispatch_events(const std::function<void()>& after_each = [] {});

 private:
  struct Registration {
    Handler handler;
    uint32_t events = 0;
    uint32_t generation = 0;
  };

  void control_epoll(int operation, int descriptor);

  UniqueDescriptor epoll_;
  std::vector<Registration> registrations_;  ///< By descriptor.
  std::array<epoll_event, 1024> ready_events_{};
  size_t ready_count_ = 0;
};

}  // namespace tracksplit

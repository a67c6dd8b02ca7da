// Partitions. A partitioned node's peer sockets never become ready and their transfers return EAGAIN, and its
// closes are deferred, so that both sides see silence and no byte is lost if the partition heals.

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <thread>
#include <vector>

#include "faults/shim/shim.h"

namespace tracksplit::shim {
namespace {

constexpr int max_descriptor_count = 1 << 20;
/// How soon a waiting thread notices that the partition has healed.
constexpr int heal_poll_interval_ms = 2;

struct DescriptorState {
  std::atomic<bool> is_peer_socket;
  /// The registration that the program asked for, which a partition overrides.
  std::atomic<bool> is_registered;
  int epoll_descriptor;
  epoll_event event;
  /// One more than the `how` of a deferred shutdown; zero if there is none.
  int deferred_shutdown;
};

std::mutex mutex;
DescriptorState states[max_descriptor_count];
int descriptor_limit = 0;
std::atomic<PartitionMode> applied_mode;
/// Never destroyed, because other threads may close descriptors while the process exits.
std::vector<int>& deferred_closes = *new std::vector<int>;

DescriptorState* find_state(int descriptor) {
  if (PassThroughScope::is_active() || descriptor < 0 || descriptor >= max_descriptor_count) return nullptr;
  return &states[descriptor];
}

PartitionMode get_mode(const DescriptorState& state) {
  return state.is_peer_socket ? applied_mode.load() : PartitionMode::none;
}

/// Makes the kernel's registration match the requested one under `mode`.
void apply_registration(int descriptor, PartitionMode mode) {
  const DescriptorState& state = states[descriptor];
  if (!state.is_registered) return;
  const auto next_epoll_ctl = TRACKSPLIT_NEXT(epoll_ctl);
  next_epoll_ctl(state.epoll_descriptor, EPOLL_CTL_DEL, descriptor, nullptr);
  if (mode == PartitionMode::two_way) return;
  epoll_event event = state.event;
  if (mode == PartitionMode::one_way) event.events &= ~EPOLLOUT;
  next_epoll_ctl(state.epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event);
}

/// Applies a change of the injector's mode, and returns the current mode.
PartitionMode update_mode() {
  if (PassThroughScope::is_active()) return PartitionMode::none;
  const PartitionMode mode = control->partition_mode;
  if (mode == applied_mode) return mode;
  const PassThroughScope scope;
  const std::lock_guard lock(mutex);
  applied_mode = mode;
  for (int descriptor = 0; descriptor < descriptor_limit; ++descriptor) {
    DescriptorState& state = states[descriptor];
    if (!state.is_peer_socket) continue;
    apply_registration(descriptor, mode);
    if (mode == PartitionMode::none && state.deferred_shutdown != 0) {
      shutdown(descriptor, state.deferred_shutdown - 1);
      state.deferred_shutdown = 0;
    }
  }
  if (mode == PartitionMode::none) {
    for (const int descriptor : deferred_closes) close(descriptor);
    deferred_closes.clear();
  }
  return mode;
}

void mark_peer_socket(int descriptor) {
  DescriptorState* state = find_state(descriptor);
  if (state == nullptr) return;
  const PassThroughScope scope;
  const std::lock_guard lock(mutex);
  state->is_peer_socket = true;
  descriptor_limit = std::max(descriptor_limit, descriptor + 1);
  if (applied_mode != PartitionMode::none) apply_registration(descriptor, applied_mode);
}

int classify_accepted_socket(int descriptor) {
  if (find_state(descriptor) == nullptr) return descriptor;
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  if (getsockname(descriptor, generic_address, &size) != 0 || address.sin_family != AF_INET ||
      ntohs(address.sin_port) != control->peer_port) {
    return descriptor;
  }
  getpeername(descriptor, generic_address, &size);
  if (address.sin_addr.s_addr != control->exempt_source_address) mark_peer_socket(descriptor);
  return descriptor;
}

int limit_timeout_ms(int timeout_ms) {
  if (update_mode() == PartitionMode::none) return timeout_ms;
  return timeout_ms < 0 ? heal_poll_interval_ms : std::min(timeout_ms, heal_poll_interval_ms);
}

}  // namespace

bool is_transfer_stalled(int descriptor, Direction direction, int flags) {
  const DescriptorState* state = find_state(descriptor);
  if (state == nullptr || !state->is_peer_socket) return false;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(heal_poll_interval_ms))) {
    const PartitionMode mode = update_mode();
    if (mode == PartitionMode::none) return false;
    if (mode == PartitionMode::one_way && direction == Direction::receive) return false;
    count_effect(ShimEffect::stalled_transfer);
    if ((flags & MSG_DONTWAIT) != 0 || (fcntl(descriptor, F_GETFL) & O_NONBLOCK) != 0) break;
  }
  errno = EAGAIN;
  return true;
}

extern "C" {

int connect(int descriptor, const sockaddr* address, socklen_t size) {
  if (address->sa_family == AF_INET) mark_peer_socket(descriptor);
  return TRACKSPLIT_NEXT(connect)(descriptor, address, size);
}

int accept4(int listener, sockaddr* address, socklen_t* size, int flags) {
  return classify_accepted_socket(TRACKSPLIT_NEXT(accept4)(listener, address, size, flags));
}

int accept(int listener, sockaddr* address, socklen_t* size) { return accept4(listener, address, size, 0); }

int shutdown(int descriptor, int how) noexcept {
  DescriptorState* state = find_state(descriptor);
  if (state != nullptr && state->is_peer_socket) {
    update_mode();
    const std::lock_guard lock(mutex);
    if (get_mode(*state) != PartitionMode::none) {
      state->deferred_shutdown = how + 1;
      return 0;
    }
  }
  return TRACKSPLIT_NEXT(shutdown)(descriptor, how);
}

int close(int descriptor) {
  DescriptorState* state = find_state(descriptor);
  if (state != nullptr && (state->is_peer_socket || state->is_registered)) {
    update_mode();
    const PassThroughScope scope;
    const std::lock_guard lock(mutex);
    if (get_mode(*state) != PartitionMode::none) {
      apply_registration(descriptor, PartitionMode::two_way);
      deferred_closes.push_back(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    }
    state->is_peer_socket = false;
    state->is_registered = false;
    state->deferred_shutdown = 0;
  }
  return TRACKSPLIT_NEXT(close)(descriptor);
}

int epoll_ctl(int epoll_descriptor, int operation, int descriptor, epoll_event* event) noexcept {
  DescriptorState* state = find_state(descriptor);
  if (state == nullptr) return TRACKSPLIT_NEXT(epoll_ctl)(epoll_descriptor, operation, descriptor, event);
  const std::lock_guard lock(mutex);
  const PartitionMode mode = get_mode(*state);
  if (mode == PartitionMode::none &&
      TRACKSPLIT_NEXT(epoll_ctl)(epoll_descriptor, operation, descriptor, event) != 0) {
    return -1;
  }
  if (operation != EPOLL_CTL_DEL) {
    state->is_registered = true;
    state->epoll_descriptor = epoll_descriptor;
    state->event = *event;
  }
  if (mode != PartitionMode::none) {
    apply_registration(descriptor, operation == EPOLL_CTL_DEL ? PartitionMode::two_way : mode);
  }
  state->is_registered = operation != EPOLL_CTL_DEL;
  return 0;
}

int epoll_wait(int epoll_descriptor, epoll_event* events, int max_event_count, int timeout_ms) {
  return TRACKSPLIT_NEXT(epoll_wait)(epoll_descriptor, events, max_event_count, limit_timeout_ms(timeout_ms));
}

int epoll_pwait2(int epoll_descriptor, epoll_event* events, int max_event_count, const timespec* timeout,
                 const sigset_t* signals) {
  constexpr timespec limit{.tv_nsec = heal_poll_interval_ms * 1'000'000};
  const bool exceeds_limit = timeout == nullptr || timeout->tv_sec > 0 || timeout->tv_nsec > limit.tv_nsec;
  if (update_mode() != PartitionMode::none && exceeds_limit) timeout = &limit;
  return TRACKSPLIT_NEXT(epoll_pwait2)(epoll_descriptor, events, max_event_count, timeout, signals);
}

ssize_t read(int descriptor, void* buffer, size_t size) {
  if (is_transfer_stalled(descriptor, Direction::receive)) return -1;
  return TRACKSPLIT_NEXT(read)(descriptor, buffer, size);
}

ssize_t readv(int descriptor, const iovec* vectors, int vector_count) {
  if (is_transfer_stalled(descriptor, Direction::receive)) return -1;
  return TRACKSPLIT_NEXT(readv)(descriptor, vectors, vector_count);
}

ssize_t recv(int descriptor, void* buffer, size_t size, int flags) {
  if (is_transfer_stalled(descriptor, Direction::receive, flags)) return -1;
  return TRACKSPLIT_NEXT(recv)(descriptor, buffer, size, flags);
}

ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  if (is_transfer_stalled(descriptor, Direction::receive, flags)) return -1;
  return TRACKSPLIT_NEXT(recvmsg)(descriptor, message, flags);
}

ssize_t send(int descriptor, const void* buffer, size_t size, int flags) {
  if (is_transfer_stalled(descriptor, Direction::send, flags)) return -1;
  return TRACKSPLIT_NEXT(send)(descriptor, buffer, size, flags);
}

ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  if (is_transfer_stalled(descriptor, Direction::send, flags)) return -1;
  return TRACKSPLIT_NEXT(sendmsg)(descriptor, message, flags);
}

}  // extern "C"
}  // namespace tracksplit::shim

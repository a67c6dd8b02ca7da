// Partitions. A partitioned node's peer sockets never become ready and their transfers return EAGAIN, and its
// closes are deferred, so that both sides see silence and no byte is lost if the partition heals.
//
// Network limits. A send that finds the node's interface busy returns EAGAIN, and its socket takes a position
// in the interface's queue. The socket is not writable until that transfer's time has passed.

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "faults/network_interface.h"
#include "faults/shim/shim.h"

namespace tracksplit::shim {
namespace {

constexpr int max_descriptor_count = 1 << 20;
/// How soon a waiting thread notices that the partition has healed.
constexpr int heal_poll_interval_ms = 2;
/// The most that one socket sends in one turn, as TCP's congestion window would allow.
constexpr size_t max_transfer_size = 64 * 1024;
/// A transfer that ends within this time is sent at once, which saves an uncongested node the extra wake-ups.
constexpr std::chrono::microseconds max_burst_time{1000};

struct DescriptorState {
  std::atomic<bool> is_peer_socket;
  /// The registration that the program asked for, which a partition overrides.
  std::atomic<bool> is_registered;
  int epoll_descriptor;
  epoll_event event;
  /// One more than the `how` of a deferred shutdown; zero if there is none.
  int deferred_shutdown;
  /// The socket waits in `queued_sends`.
  bool is_queued;
  /// The bytes that have already been charged to the interface.
  size_t charged_size;
};

std::mutex mutex;
DescriptorState states[max_descriptor_count];
int descriptor_limit = 0;
std::atomic<PartitionMode> applied_mode;
/// Never destroyed, because other threads may close descriptors while the process exits.
std::vector<int>& deferred_closes = *new std::vector<int>;

struct QueuedSend {
  std::chrono::microseconds end_time;
  int descriptor;
};

InterfaceQueue interface_queue;
std::deque<QueuedSend>& queued_sends = *new std::deque<QueuedSend>;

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
  if (mode == PartitionMode::one_way || state.is_queued) event.events &= ~EPOLLOUT;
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

std::chrono::microseconds get_time() {
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::steady_clock::now().time_since_epoch());
}

/// Returns how many of `size` bytes may be sent now, or nothing with errno set to EAGAIN.
std::optional<size_t> admit_send(int descriptor, size_t size, int flags) {
  if (is_transfer_stalled(descriptor, Direction::send, flags)) return std::nullopt;
  DescriptorState* state = find_state(descriptor);
  // Nothing would wake a socket that no event loop watches.
  if (state == nullptr || !state->is_peer_socket || !state->is_registered) return size;
  const InterfaceLimits limits{control->network_bandwidth, control->packet_rate};
  if (!limits.is_limited()) return size;
  const std::lock_guard lock(mutex);
  if (!state->is_queued) {
    count_effect(ShimEffect::limited_send);
    size = std::min(size, max_transfer_size);
    const std::chrono::microseconds now = get_time();
    // Output that was added during the wait leaves with it, and delays the next transfers.
    if (const size_t charged_size = std::exchange(state->charged_size, 0); charged_size != 0) {
      if (size > charged_size) interface_queue.add_transfer(now, size - charged_size, limits);
      return size;
    }
    const std::chrono::microseconds end_time = interface_queue.add_transfer(now, size, limits);
    if (end_time <= now + max_burst_time) return size;
    state->is_queued = true;
    state->charged_size = size;
    queued_sends.push_back({end_time, descriptor});
    apply_registration(descriptor, applied_mode);
  }
  errno = EAGAIN;
  return std::nullopt;
}

/// Releases the sockets whose turn has come. Returns how long the calling thread may wait for events.
std::optional<std::chrono::microseconds> prepare_wait() {
  if (PassThroughScope::is_active()) return std::nullopt;
  const PartitionMode mode = update_mode();
  const std::lock_guard lock(mutex);
  if (!queued_sends.empty()) {
    const std::chrono::microseconds now = get_time();
    for (; !queued_sends.empty() && queued_sends.front().end_time <= now + max_burst_time;
         queued_sends.pop_front()) {
      states[queued_sends.front().descriptor].is_queued = false;
      apply_registration(queued_sends.front().descriptor, mode);
    }
    if (!queued_sends.empty()) return queued_sends.front().end_time - now;
  }
  if (mode == PartitionMode::none) return std::nullopt;
  return std::chrono::milliseconds(heal_poll_interval_ms);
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
    state->charged_size = 0;
    if (std::exchange(state->is_queued, false))
      std::erase_if(queued_sends, [&](const QueuedSend& send) { return send.descriptor == descriptor; });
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
  if (mode != PartitionMode::none || state->is_queued) {
    apply_registration(descriptor, operation == EPOLL_CTL_DEL ? PartitionMode::two_way : mode);
  }
  state->is_registered = operation != EPOLL_CTL_DEL;
  return 0;
}

int epoll_wait(int epoll_descriptor, epoll_event* events, int max_event_count, int timeout_ms) {
  if (const auto limit = prepare_wait()) {
    const auto limit_ms = static_cast<int>(std::chrono::floor<std::chrono::milliseconds>(*limit).count());
    timeout_ms = timeout_ms < 0 ? limit_ms : std::min(timeout_ms, limit_ms);
  }
  return TRACKSPLIT_NEXT(epoll_wait)(epoll_descriptor, events, max_event_count, timeout_ms);
}

int epoll_pwait2(int epoll_descriptor, epoll_event* events, int max_event_count, const timespec* timeout,
                 const sigset_t* signals) {
  timespec limited_timeout{};
  if (const auto limit = prepare_wait();
      limit &&
      (timeout == nullptr ||
       std::chrono::seconds(timeout->tv_sec) + std::chrono::nanoseconds(timeout->tv_nsec) > *limit)) {
    limited_timeout = {limit->count() / 1'000'000, limit->count() % 1'000'000 * 1000};
    timeout = &limited_timeout;
  }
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
  const std::optional<size_t> admitted_size = admit_send(descriptor, size, flags);
  return admitted_size ? TRACKSPLIT_NEXT(send)(descriptor, buffer, *admitted_size, flags) : -1;
}

ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  const std::span<const iovec> vectors(message->msg_iov, message->msg_iovlen);
  size_t size = 0;
  for (const iovec& vector : vectors) size += vector.iov_len;
  std::optional<size_t> admitted_size = admit_send(descriptor, size, flags);
  if (!admitted_size) return -1;
  if (admitted_size == size) return TRACKSPLIT_NEXT(sendmsg)(descriptor, message, flags);
  std::vector<iovec> admitted_vectors;
  for (auto vector = vectors.begin(); admitted_size != 0; ++vector) {
    admitted_vectors.push_back({vector->iov_base, std::min(vector->iov_len, *admitted_size)});
    *admitted_size -= admitted_vectors.back().iov_len;
  }
  msghdr admitted_message = *message;
  admitted_message.msg_iov = admitted_vectors.data();
  admitted_message.msg_iovlen = admitted_vectors.size();
  return TRACKSPLIT_NEXT(sendmsg)(descriptor, &admitted_message, flags);
}

}  // extern "C"
}  // namespace tracksplit::shim

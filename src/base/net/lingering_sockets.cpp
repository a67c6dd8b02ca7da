#include "base/net/lingering_sockets.h"

namespace tracksplit {

void LingeringSockets::add(UniqueDescriptor socket, ByteQueue output) {
  const int descriptor = socket.get();
  Entry& entry = entries_[descriptor];
  entry.socket = std::move(socket);
  entry.output = std::move(output);
  entry.timer = runtime_.create_timer([this, descriptor] { close(descriptor); });
  entry.timer->start_at(runtime_.now() + timeout_);
  poller_.add(descriptor, EPOLLIN,
              [this, descriptor](uint32_t events) { advance_shutdown(descriptor, events); });
  advance_shutdown(descriptor, EPOLLIN);
}

void LingeringSockets::advance_shutdown(int descriptor, uint32_t events) {
  Entry& entry = entries_.at(descriptor);
  if (send_queue(descriptor, entry.output) != 0) return close(descriptor);
  if (entry.output.empty() && !std::exchange(entry.is_output_ended, true)) shutdown(descriptor, SHUT_WR);
  if ((events & (EPOLLIN | EPOLLHUP | EPOLLERR)) != 0) {
    std::array<uint8_t, 64 * 1024> discarded;
    const ssize_t size = recv(descriptor, discarded.data(), discarded.size(), 0);
    if (size < 0 && errno != EAGAIN && errno != EINTR) return close(descriptor);
    if (size == 0) entry.is_input_ended = true;
  }
  if (entry.is_input_ended && entry.is_output_ended) return close(descriptor);
  poller_.set_events(descriptor,
                     (entry.is_input_ended ? 0U : EPOLLIN) | (entry.is_output_ended ? 0U : EPOLLOUT));
}

void LingeringSockets::close(int descriptor) {
  poller_.remove(descriptor);
  entries_.erase(descriptor);
}

}  // namespace tracksplit

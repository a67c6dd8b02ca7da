#include "base/net/handshake_pool.h"

#include <poll.h>

#include <algorithm>

#include "base/net/handshake_worker.h"

namespace tracksplit {

Handshake::Handshake(UniqueDescriptor socket, std::string dialed_address, Handler on_finished)
    : connection_{std::move(socket)},
      dialed_address_(std::move(dialed_address)),
      on_finished_(std::move(on_finished)) {}

// This tells the peer at once, and wakes the worker.
void Handshake::cancel() const { shutdown(connection_.socket.get(), SHUT_RDWR); }

Instant Handshake::get_last_progress_time(Instant now) const {
  pollfd entry{.fd = connection_.socket.get(), .events = POLLIN};
  return poll(&entry, 1, 0) > 0 ? now : std::min(last_progress_time_.load(), now);
}

HandshakePool::HandshakePool(const TlsContext& tls, size_t max_thread_count)
    : tls_(tls), max_thread_count_(max_thread_count) {}

HandshakePool::~HandshakePool() = default;

void HandshakePool::start_handshake(std::shared_ptr<Handshake> handshake) {
  const std::lock_guard lock(mutex_);
  const auto least_loaded = std::ranges::min_element(workers_, {}, &HandshakeWorker::get_load);
  HandshakeWorker* worker = least_loaded == workers_.end() ? nullptr : least_loaded->get();
  // A node that only has a few peers at a time keeps one thread.
  constexpr size_t min_load_for_new_thread = 4;
  if (worker == nullptr ||
      (worker->get_load() >= min_load_for_new_thread && workers_.size() < max_thread_count_)) {
    try {
      worker = workers_.emplace_back(std::make_unique<HandshakeWorker>(tls_, workers_.size(), counts_)).get();
    } catch (const std::system_error& error) {
      // At the limit of descriptors or threads.
      if (worker == nullptr) return HandshakeWorker::report_result(handshake, error.what());
    }
  }
  worker->post_handshake(std::move(handshake));
}

}  // namespace tracksplit

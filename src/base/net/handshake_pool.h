#pragma once

#include <functional>
#include <vector>

#include "base/net/accepted_socket.h"

namespace tracksplit {

/// Performs the TLS handshakes of accepted sockets on threads of its own.
class HandshakePool {
 public:
  /// Runs on one of the pool's threads.
  using Handler = std::function<void(AcceptedSocket)>;

  explicit HandshakePool(size_t thread_count);
  ~HandshakePool();

  /// Closes `socket` instead of calling `on_established` if the handshake fails or times out, or if too many
  /// are in progress. `tls` must outlive the pool.
  void start_handshake(UniqueDescriptor socket, const TlsContext& tls, Handler on_established);

 private:
  class Worker;

  std::vector<std::unique_ptr<Worker>> workers_;
  size_t handshake_count_ = 0;
};

}  // namespace tracksplit

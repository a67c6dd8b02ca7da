#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "base/net/accepted_socket.h"

namespace tracksplit {

/// A TLS handshake that a HandshakePool performs. Any thread may call its methods.
class Handshake {
 public:
  /// Runs once, on any thread, unless the pool is destroyed first. It must not call the pool.
  using Handler = std::function<void(const std::shared_ptr<Handshake>&)>;

  /// `dialed_address` is the server's "host:port", or empty on the accepting side.
  Handshake(UniqueDescriptor socket, std::string dialed_address, Handler on_finished);

  /// These two must not run concurrently with take_connection.
  void cancel() const;
  /// Returns when the handshake last sent or received, or `now` if it is waiting for the pool.
  Instant get_last_progress_time(Instant now) const;

  /// These two are for finished handshakes. The reason is empty after a success.
  const std::string& get_failure_reason() const { return failure_reason_; }
  AcceptedSocket take_connection() { return std::move(connection_); }

 private:
  friend class HandshakeWorker;

  AcceptedSocket connection_;
  const std::string dialed_address_;
  Handler on_finished_;
  std::string failure_reason_;
  /// Instant::max() while it is the pool's turn.
  std::atomic<Instant> last_progress_time_ = Instant::max();
};

/// Totals since the start of a pool.
struct HandshakeCounts {
  std::atomic<uint64_t> full_count = 0;
  std::atomic<uint64_t> resumed_count = 0;
  /// Closed unanswered, because the pool was at a limit.
  std::atomic<uint64_t> refused_count = 0;
  /// The peer had closed before its turn.
  std::atomic<uint64_t> skipped_count = 0;
};

class HandshakeWorker;

/// Performs TLS handshakes on threads of its own, which start when they are first needed. Handshakes that
/// have begun, and outgoing ones, go before the queue of accepted connections. Any thread may call it.
class HandshakePool {
 public:
  /// `tls` must outlive the pool.
  HandshakePool(const TlsContext& tls, size_t max_thread_count);
  ~HandshakePool();

  /// The socket must be connected.
  void start_handshake(std::shared_ptr<Handshake> handshake);
  const HandshakeCounts& get_counts() const { return counts_; }

 private:
  const TlsContext& tls_;
  const size_t max_thread_count_;
  HandshakeCounts counts_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<HandshakeWorker>> workers_;
};

}  // namespace tracksplit

#pragma once

#include "base/net/poller.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// Accepts non-blocking sockets. At the descriptor limit it refuses new connections instead of spinning.
class TcpListener final : public Listener {
 public:
  using SocketHandler = std::function<void(UniqueDescriptor)>;

  /// Throws std::system_error if `address` cannot be bound.
  TcpListener(Runtime& runtime, Poller& poller, const std::string& address, SocketHandler on_accept);
  ~TcpListener() override;

  std::string get_address() const override { return get_local_address(socket_.get()); }
  void set_transport_options(const TransportOptions& options) override {
    apply_transport_options(socket_.get(), options);
  }

 private:
  void accept_connections();
  void refuse_connections(int error);

  Runtime& runtime_;
  Poller& poller_;
  UniqueDescriptor socket_;
  /// Released at the descriptor limit, so that a pending connection can be accepted and closed.
  UniqueDescriptor spare_descriptor_;
  /// Shared with the call in progress, which may destroy this listener.
  std::shared_ptr<SocketHandler> on_accept_;
  std::unique_ptr<Timer> resume_timer_;
  Instant next_warning_time_;
};

}  // namespace tracksplit

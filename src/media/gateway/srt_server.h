#pragma once

// The interface of the module that wraps libsrt. It uses no code of the other components.

#include <sys/socket.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

namespace tracksplit {

/// Accepts SRT callers on one UDP port until it is destroyed.
class SrtServer {
 public:
  /// The handlers run on threads of the module; all but the first on the same one.
  struct Handlers {
    /// Returns the passphrase that the caller must use, which may be empty, or nothing to reject it.
    std::function<std::optional<std::string>(const std::string& stream_id)> find_passphrase;
    std::function<void(int socket, std::string stream_id)> on_connect;
    /// Returns false to close the socket.
    std::function<bool(int socket, std::string data)> on_data;
    std::function<void(int socket)> on_close;
  };

  virtual ~SrtServer() = default;
  virtual uint16_t get_port() const = 0;
  /// Returns false if `socket` is closed.
  virtual bool get_peer_name(int socket, sockaddr_storage& address) const = 0;
  /// Any thread may call it.
  virtual void close_socket(int socket) = 0;
};

/// The module's entry point. Throws std::runtime_error if `address` cannot be bound.
extern "C" void tracksplit_create_srt_server(const sockaddr* address, socklen_t address_size,
                                             SrtServer::Handlers handlers,
                                             std::unique_ptr<SrtServer>& server);

/// Loads the module and calls its entry point with "host:port". Throws std::runtime_error.
std::unique_ptr<SrtServer> start_srt_server(const std::string& address, SrtServer::Handlers handlers);

}  // namespace tracksplit

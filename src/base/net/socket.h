#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>

#include "base/core/byte_queue.h"
#include "base/core/time.h"
#include "base/net/transport_options.h"

namespace tracksplit {

/// Owns a descriptor.
class UniqueDescriptor {
 public:
  UniqueDescriptor() = default;
  explicit UniqueDescriptor(int descriptor) : descriptor_(descriptor) {}
  UniqueDescriptor(UniqueDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  UniqueDescriptor& operator=(UniqueDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~UniqueDescriptor();

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

/// Parses "IPv4:port" or "[IPv6]:port" without blocking; returns nothing for any other text.
std::optional<SocketAddress> parse_numeric_address(const std::string& address);
/// Also accepts host names, and may block on them. Prefers IPv4. Throws std::system_error.
SocketAddress resolve_address(const std::string& address);
/// Like resolve_address. The result is not empty, and its IPv4 addresses come first.
std::vector<SocketAddress> resolve_all_addresses(const std::string& address);
std::string format_address(const SocketAddress& address);

/// Returns `result`, or throws std::system_error for errno if it is negative.
int check_system_call(int result, const std::string& operation);

/// These return non-blocking sockets with TCP_NODELAY, and throw std::system_error.
UniqueDescriptor start_connect(const SocketAddress& address);
UniqueDescriptor create_listening_socket(const std::string& address);
std::string get_local_address(int socket);
/// Empty unless `socket` is connected.
std::string get_remote_address(int socket);
/// Accepted sockets inherit the options. Setting them later is not the same: a socket that starts with BBR
/// keeps its pacing timer. An option that the kernel refuses keeps the system's default.
void apply_transport_options(int listening_socket, const TransportOptions& options);
/// Has no effect before Linux 6.15, or above the kernel's default of 200 ms.
void set_min_retransmission_timeout(int socket, Duration timeout);

inline iovec to_iovec(const Bytes& bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }
/// Sends and consumes as much of `output` as `socket` accepts. Returns zero or the errno of a failure.
int send_queue(int socket, ByteQueue& output);

}  // namespace tracksplit

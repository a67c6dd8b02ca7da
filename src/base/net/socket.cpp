#include "base/net/socket.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <memory>
#include <system_error>
#include "base/core/host_port.h"

namespace tracksplit {
namespace {

/// Returns an error text, or null after filling `result`.
const char* look_up_address(const std::string& address, int flags, std::vector<SocketAddress>& result) {
  const std::optional<HostPort> parsed = parse_host_port(address);
  if (!parsed) return "expected HOST:PORT, where the port must be from 0 to 65535";
  const std::string port = std::to_string(parsed->port);

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(parsed->host.c_str(), port.c_str(), &hints, &list))
    return gai_strerror(error);
  for (const addrinfo* item = list; item != nullptr; item = item->ai_next) {
    SocketAddress& found = result.emplace_back();
    found.size = item->ai_addrlen;
    std::memcpy(&found.storage, item->ai_addr, found.size);
  }
  std::ranges::stable_partition(
      result, [](const SocketAddress& found) { return found.storage.ss_family == AF_INET; });
  freeaddrinfo(list);
  return nullptr;
}

void enable_option(const UniqueDescriptor& socket, int level, int option) {
  const int value = 1;
  check_system_call(setsockopt(socket.get(), level, option, &value, sizeof value), "setsockopt");
}

UniqueDescriptor create_socket(const SocketAddress& address) {
  UniqueDescriptor result(check_system_call(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  // Accepted sockets inherit TCP_NODELAY from their listener.
  enable_option(result, IPPROTO_TCP, TCP_NODELAY);
  // Also on outgoing sockets, so that their ephemeral ports do not block the bind of a restarting node.
  enable_option(result, SOL_SOCKET, SO_REUSEADDR);
  return result;
}

}  // namespace

UniqueDescriptor::~UniqueDescriptor() {
  if (is_open()) close(descriptor_);
}

std::optional<SocketAddress> parse_numeric_address(const std::string& address) {
  std::vector<SocketAddress> result;
  if (look_up_address(address, AI_NUMERICHOST, result) != nullptr) return std::nullopt;
  return result.front();
}

SocketAddress resolve_address(const std::string& address) { return resolve_all_addresses(address).front(); }

std::vector<SocketAddress> resolve_all_addresses(const std::string& address) {
  std::vector<SocketAddress> result;
  if (const char* error = look_up_address(address, 0, result)) {
    throw std::system_error(std::make_error_code(std::errc::address_not_available),
                            fmt::format("cannot resolve '{}' ({})", address, error));
  }
  return result;
}

std::string format_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address.get(), address.size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  if (address.storage.ss_family == AF_INET6) return fmt::format("[{}]:{}", host.data(), port.data());
  return fmt::format("{}:{}", host.data(), port.data());
}

int check_system_call(int result, const std::string& operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

UniqueDescriptor start_connect(const SocketAddress& address) {
  UniqueDescriptor result = create_socket(address);
  if (connect(result.get(), address.get(), address.size) < 0 && errno != EINPROGRESS) {
    throw std::system_error(errno, std::generic_category(), "connect failed");
  }
  return result;
}

UniqueDescriptor create_listening_socket(const std::string& address) {
  const SocketAddress resolved = resolve_address(address);
  const std::string operation = "cannot listen on " + address;
  UniqueDescriptor result = create_socket(resolved);
  check_system_call(bind(result.get(), resolved.get(), resolved.size), operation);
  // The kernel lowers the backlog to net.core.somaxconn.
  check_system_call(listen(result.get(), 65535), operation);
  return result;
}

std::string get_remote_address(int socket) {
  SocketAddress address;
  return getpeername(socket, address.get(), &address.size) == 0 ? format_address(address) : "";
}

std::string get_local_address(int socket) {
  SocketAddress address;
  check_system_call(getsockname(socket, address.get(), &address.size), "getsockname");
  return format_address(address);
}

void apply_transport_options(int listening_socket, const TransportOptions& options) {
  setsockopt(listening_socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &options.max_unsent_size,
             sizeof options.max_unsent_size);
  const std::string& algorithm = options.congestion_control;
  if (algorithm.empty() ||
      setsockopt(listening_socket, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) == 0)
    return;
  spdlog::warn("the kernel refuses congestion_control={}, so its default applies: {}", algorithm,
               errno == EPERM ? "add it to the sysctl net.ipv4.tcp_allowed_congestion_control"
                              : "load the module tcp_" + algorithm);
}

void set_min_retransmission_timeout(int socket, Duration timeout) {
  // TCP_RTO_MIN_US, which older headers lack.
  constexpr int option = 45;
  const auto timeout_us = static_cast<int>(timeout / 1us);
  setsockopt(socket, IPPROTO_TCP, option, &timeout_us, sizeof timeout_us);
}

int send_queue(int socket, ByteQueue& output) {
  while (!output.empty()) {
    std::array<iovec, IOV_MAX> vectors;
    msghdr message{.msg_iov = vectors.data()};
    size_t offered_size = 0;
    for (const Bytes& slice : output.get_slices()) {
      vectors[message.msg_iovlen++] = to_iovec(slice);
      offered_size += slice.size();
      if (message.msg_iovlen == vectors.size()) break;
    }
    const ssize_t sent_size = message.msg_iovlen == 1
                                  ? send(socket, vectors[0].iov_base, offered_size, MSG_NOSIGNAL)
                                  : sendmsg(socket, &message, MSG_NOSIGNAL);
    if (sent_size < 0) return errno == EAGAIN || errno == EINTR ? 0 : errno;
    output.consume(sent_size);
    if (static_cast<size_t>(sent_size) < offered_size) break;
  }
  return 0;
}

}  // namespace tracksplit

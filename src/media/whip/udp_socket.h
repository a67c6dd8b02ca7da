#pragma once

#include <netinet/in.h>

#include <variant>

#include "base/net/poller.h"
#include "media/gateway/media_frame.h"

namespace tracksplit::whip {

/// Both ends of a flow. On a wildcard address, a reply must leave from the address that the peer has dialed.
struct UdpPath {
  SocketAddress remote;
  std::variant<in_pktinfo, in6_pktinfo> local;

  /// Identifies the remote address.
  std::string_view get_key() const { return {reinterpret_cast<const char*>(&remote.storage), remote.size}; }
};

struct Datagram {
  /// Aligned as libsrtp requires, and valid during the handler.
  std::span<uint8_t> bytes;
  UdpPath path;
  /// The kernel's, so that senders do not take this loop's delays for congestion.
  Instant arrival_time;
};

/// The one UDP port of all WHIP sessions.
class UdpSocket {
 public:
  /// Larger datagrams are dropped.
  static constexpr size_t max_datagram_size = 2048;

  /// Throws std::system_error.
  UdpSocket(Poller& poller, const SocketAddress& address, std::function<void(const Datagram&)> on_datagram);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket();

  /// Drops the datagram if the kernel cannot take it now.
  void send_datagram(const UdpPath& path, ByteSpan bytes) const;
  /// Handles a bounded number of the datagrams that have arrived.
  void receive_datagrams();

 private:
  Poller& poller_;
  UniqueDescriptor socket_;
  std::function<void(const Datagram&)> on_datagram_;
};

/// The IP addresses at which a socket on `address` may be reached: for a wildcard, those of the interfaces,
/// with loopback last.
std::vector<std::string> list_local_hosts(const SocketAddress& address);

}  // namespace tracksplit::whip

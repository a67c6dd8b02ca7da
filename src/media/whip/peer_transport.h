#pragma once

#include <deque>

#include "media/whip/dtls_session.h"
#include "media/whip/stun.h"
#include "media/whip/udp_socket.h"

namespace tracksplit::whip {

enum class DatagramKind : uint8_t { stun, dtls, srtp, unknown };

/// By the first byte, which `datagram` must have (RFC 7983).
inline DatagramKind classify_datagram(ByteSpan datagram) {
  if (datagram[0] <= 3) return DatagramKind::stun;
  if (datagram[0] >= 20 && datagram[0] <= 63) return DatagramKind::dtls;
  return datagram[0] >> 6 == 2 ? DatagramKind::srtp : DatagramKind::unknown;
}

/// Returns `byte_count` random bytes in hexadecimal, from the cryptographic generator.
std::string generate_secret(size_t byte_count);

/// ICE-lite, DTLS and SRTP for one session. It sends only to an address that has passed a connectivity check,
/// and follows the peer when that moves. The methods that take input or time throw MediaError.
class PeerTransport {
 public:
  struct Handlers {
    std::function<void(const UdpPath& path, ByteSpan datagram)> send_datagram;
    /// Decrypted RTP or RTCP.
    std::function<void(ByteSpan packet, Instant arrival_time)> on_packet;
  };

  /// RFC 7675.
  static constexpr Duration consent_timeout = 30s;
  static constexpr size_t max_path_count = 8;

  PeerTransport(const DtlsIdentity& identity, const Offer& offer, Handlers handlers, Instant now);

  /// Returns false, and does nothing, unless the request is signed with the current password.
  bool handle_binding_request(const BindingRequest& request, const Datagram& datagram);
  /// Takes DTLS and SRTP. SRTP may come from a new address, as after a NAT has changed its mapping.
  void handle_datagram(const Datagram& datagram);
  void handle_tick();
  /// Requires is_connected.
  void send_rtcp(std::string packet);
  void send_close() { dtls_.send_close(); }
  /// Replaces the local credentials. The keys stay, and media continues on the old path until there is a new
  /// one.
  void restart_ice(IceCredentials remote_ice);

  const IceCredentials& get_local_ice() const { return local_ice_; }
  const IceCredentials& get_remote_ice() const { return remote_ice_; }
  /// The paths that have passed a check. The last is in use.
  const std::deque<UdpPath>& get_paths() const { return paths_; }
  std::span<const uint32_t> get_remote_ssrcs() const;
  bool is_connected() const { return srtp_.has_value(); }
  /// The peer has closed DTLS, or has sent nothing authentic from a checked address for consent_timeout.
  bool is_consent_expired(Instant now) const { return now >= consent_expiry_; }

 private:
  /// Returns false if `path` has not passed a check.
  bool select_path(const UdpPath& path);

  Handlers handlers_;
  IceCredentials local_ice_;
  IceCredentials remote_ice_;
  std::deque<UdpPath> paths_;
  DtlsSession dtls_;
  std::optional<SrtpSession> srtp_;
  Instant consent_expiry_;
};

}  // namespace tracksplit::whip

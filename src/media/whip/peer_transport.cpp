#include "media/whip/peer_transport.h"

#include <openssl/rand.h>

#include <algorithm>

#include "media/gateway/big_endian.h"

namespace tracksplit::whip {
namespace {

/// Some encoders close DTLS before they send the DELETE request that ends their channel.
constexpr Duration delete_timeout = 1s;

IceCredentials generate_ice_credentials() { return {generate_secret(8), generate_secret(16)}; }

}  // namespace

std::string generate_secret(size_t byte_count) {
  std::vector<uint8_t> bytes(byte_count);
  if (RAND_bytes(bytes.data(), static_cast<int>(byte_count)) != 1)
    throw MediaError("cannot generate random bytes");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

PeerTransport::PeerTransport(const DtlsIdentity& identity, const Offer& offer, Handlers handlers, Instant now)
    : handlers_(std::move(handlers)),
      local_ice_(generate_ice_credentials()),
      remote_ice_(offer.ice),
      dtls_(identity, offer.local_role, offer.fingerprint,
            [this](ByteSpan datagram) { handlers_.send_datagram(paths_.back(), datagram); }),
      consent_expiry_(now + consent_timeout) {}

bool PeerTransport::handle_binding_request(const BindingRequest& request, const Datagram& datagram) {
  if (dtls_.is_closed_by_peer() || !request.is_signed_with(local_ice_.password)) return false;
  const UdpPath& path = datagram.path;
  consent_expiry_ = datagram.arrival_time + consent_timeout;
  if (std::ranges::count(paths_, path.get_key(), &UdpPath::get_key) == 0) {
    if (paths_.size() == max_path_count) paths_.pop_front();
    paths_.insert(paths_.empty() ? paths_.end() : paths_.end() - 1, path);
  }
  if (request.is_nomination) select_path(path);
  handlers_.send_datagram(path, as_bytes(encode_binding_response(request, path.remote, local_ice_.password)));
  dtls_.handle_tick();
  return true;
}

void PeerTransport::handle_datagram(const Datagram& datagram) {
  if (dtls_.is_closed_by_peer()) return;
  if (classify_datagram(datagram.bytes) == DatagramKind::dtls) {
    if (paths_.empty() || (!srtp_ && !select_path(datagram.path))) return;
    dtls_.add_datagram(datagram.bytes);
    if (!srtp_ && dtls_.get_keys()) srtp_.emplace(*dtls_.get_keys());
    if (dtls_.is_closed_by_peer()) consent_expiry_ = datagram.arrival_time + delete_timeout;
  } else if (const ByteSpan packet = srtp_ ? srtp_->decrypt_packet(datagram.bytes) : ByteSpan();
             !packet.empty()) {
    if (select_path(datagram.path)) consent_expiry_ = datagram.arrival_time + consent_timeout;
    handlers_.on_packet(packet, datagram.arrival_time);
  }
}

void PeerTransport::handle_tick() {
  if (!paths_.empty()) dtls_.handle_tick();
}

void PeerTransport::send_rtcp(std::string packet) {
  if (!dtls_.is_closed_by_peer())
    handlers_.send_datagram(paths_.back(), as_bytes(srtp_->encrypt_packet(std::move(packet))));
}

void PeerTransport::restart_ice(IceCredentials remote_ice) {
  remote_ice_ = std::move(remote_ice);
  local_ice_ = generate_ice_credentials();
}

std::span<const uint32_t> PeerTransport::get_remote_ssrcs() const {
  return srtp_ ? srtp_->get_remote_ssrcs() : std::span<const uint32_t>();
}

bool PeerTransport::select_path(const UdpPath& path) {
  const auto found = std::ranges::find(paths_, path.get_key(), &UdpPath::get_key);
  if (found == paths_.end()) return false;
  std::rotate(found, found + 1, paths_.end());
  paths_.back() = path;
  return true;
}

}  // namespace tracksplit::whip

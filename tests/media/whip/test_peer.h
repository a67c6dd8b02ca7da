#pragma once

#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include "media/whip/peer_transport.h"
#include "media/whip/samples.h"

namespace tracksplit::whip {

/// The sender's side of ICE, DTLS and SRTP, without a socket.
class TestPeer {
 public:
  explicit TestPeer(DtlsRole role = DtlsRole::client, const char* profile = "SRTP_AEAD_AES_128_GCM")
      : role_(role) {
    SSL_CTX_set_tlsext_use_srtp(identity_.get_handle(), profile);
  }

  std::string format_offer() const {
    return samples::format_offer(identity_.get_fingerprint(),
                                 role_ == DtlsRole::client ? "actpass" : "passive");
  }

  void start_handshake(const std::string& remote_fingerprint) {
    dtls.emplace(identity_, role_, remote_fingerprint,
                 [this](ByteSpan bytes) { output.emplace_back(as_text(bytes)); });
    dtls->handle_tick();
  }

  void send_binding_request(const IceCredentials& remote, bool is_nomination = true) {
    const std::string username = remote.username_fragment + ":use";
    std::string attributes;
    append_big_endian(attributes, 0x00060000 | username.size(), 4);
    attributes += username;
    if (is_nomination) append_big_endian(attributes, 0x00250000, 4);
    std::string message;
    append_big_endian(message, 0x00010000 | (attributes.size() + 24), 4);
    append_big_endian(message, 0x2112a442, 4);
    message += "transaction1" + attributes;
    std::array<uint8_t, 20> signature{};
    HMAC(EVP_sha1(), remote.password.data(), static_cast<int>(remote.password.size()),
         as_bytes(message).data(), message.size(), signature.data(), nullptr);
    append_big_endian(message, 0x00080014, 4);
    output.push_back(message.append(as_text(signature)));
  }

  void send_audio_packet() {
    const uint16_t index = audio_packet_count++;
    output.push_back(srtp_.value().encrypt_packet(
        samples::encode_rtp_packet({.payload_type = samples::audio_type,
                                    .sequence = index,
                                    .timestamp = 960U * index,
                                    .ssrc = 7,
                                    .payload = Bytes::copy_from(samples::opus_packet)})));
  }

  void receive_datagram(std::span<uint8_t> bytes) {
    const DatagramKind kind = classify_datagram(bytes);
    binding_response_count += kind == DatagramKind::stun ? 1 : 0;
    if (kind == DatagramKind::dtls) dtls.value().add_datagram(bytes);
    if (!srtp_ && dtls && dtls->get_keys()) srtp_.emplace(*dtls->get_keys());
    if (kind == DatagramKind::srtp && srtp_ && !srtp_->decrypt_packet(bytes).empty()) ++rtcp_count;
  }

  /// The datagrams that the test has not delivered yet.
  std::vector<std::string> output;
  std::optional<DtlsSession> dtls;
  int audio_packet_count = 0;
  int binding_response_count = 0;
  int rtcp_count = 0;

 private:
  DtlsRole role_;
  DtlsIdentity identity_;
  std::optional<SrtpSession> srtp_;
};

}  // namespace tracksplit::whip

#pragma once

#include "media/whip/sdp.h"
#include "media/whip/srtp_session.h"

struct evp_md_st;
struct ssl_ctx_st;
struct ssl_st;

namespace tracksplit::whip {

/// A new self-signed certificate, which peers know by its fingerprint in the SDP, and the DTLS settings.
class DtlsIdentity {
 public:
  /// Throws MediaError.
  DtlsIdentity();

  ssl_ctx_st* get_handle() const { return context_.get(); }
  const std::string& get_fingerprint() const { return fingerprint_; }

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  std::string fingerprint_;
};

using DatagramHandler = std::function<void(ByteSpan datagram)>;

/// The DTLS 1.2 handshake from which SRTP gets its keys (RFC 5764). All methods throw MediaError.
class DtlsSession {
 public:
  DtlsSession(const DtlsIdentity& identity, DtlsRole role, const std::string& remote_fingerprint,
              DatagramHandler send_datagram);
  DtlsSession(const DtlsSession&) = delete;
  DtlsSession& operator=(const DtlsSession&) = delete;

  /// Starts a client's handshake, and repeats a flight that has had no answer.
  void handle_tick();
  void add_datagram(ByteSpan datagram);
  /// Tells the peer that the session is over.
  void send_close();

  /// Empty until the peer has proved that it has the certificate of `remote_fingerprint`.
  const std::optional<SrtpKeys>& get_keys() const { return keys_; }
  bool is_closed_by_peer() const { return is_closed_by_peer_; }

 private:
  void process_input();
  SrtpKeys export_keys() const;

  DatagramHandler send_datagram_;
  const evp_md_st* remote_digest_type_;
  std::string remote_digest_;
  std::shared_ptr<ssl_st> ssl_;
  std::optional<SrtpKeys> keys_;
  bool is_closed_by_peer_ = false;
};

}  // namespace tracksplit::whip

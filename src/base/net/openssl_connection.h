#pragma once

#include "base/net/tls.h"
#include "base/net/tls_record_layer.h"

struct ssl_st;

namespace tracksplit {

/// OpenSSL's side of a TlsSession: the handshake, the session ticket, and the records of connections that
/// TlsRecordLayer does not support. Methods that read throw TlsError.
class OpenSslConnection {
 public:
  /// Installs the callbacks that this class needs.
  static void configure_context(ssl_ctx_st* handle);

  /// All that it sends is appended to `output`.
  OpenSslConnection(const TlsContext& context, const std::string& dialed_address, size_t thread_index,
                    ByteQueue& output);
  OpenSslConnection(const OpenSslConnection&) = delete;
  OpenSslConnection& operator=(const OpenSslConnection&) = delete;
  ~OpenSslConnection();

  /// Removes from `input` what belongs to the handshake, and returns whether that is complete.
  bool advance_handshake(std::span<const uint8_t>& input);
  void omit_ticket();
  bool is_resumed() const;
  CertificateNames get_certificate_names() const;

  /// Call it once, right after the handshake. Returns null for TLS 1.2, and for a peer that asked for short
  /// records. Otherwise this object sends nothing more.
  std::unique_ptr<TlsRecordLayer> create_record_layer();
  bool is_awaiting_ticket() const { return session_cache_ != nullptr; }
  /// `record` is the first after the handshake.
  void store_ticket(std::span<const uint8_t> record);

  size_t read_records(std::span<const uint8_t> ciphertext, PlaintextBuffers plaintext);
  void write_records(std::span<const uint8_t> plaintext);
  bool has_received_close_notify() const;
  void send_close_notify();

 private:
  struct Callbacks;

  /// Returns if the latest call only needs more input.
  void check_result(int result) const;

  ssl_st* handle_;
  TlsSuite suite_;
  std::span<const uint8_t> input_;
  ByteQueue* output_;
  std::vector<uint8_t> read_secret_;
  std::vector<uint8_t> write_secret_;
  /// The records that write_secret_ has protected.
  uint64_t written_record_count_ = 0;
  /// Set on the dialing side while this session may become resumable.
  std::shared_ptr<TlsSessionCache> session_cache_;
  std::string dialed_address_;
  std::time_t start_time_ = std::time(nullptr);
};

}  // namespace tracksplit

#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <vector>

#include "base/core/byte_queue.h"
#include "base/net/certificate_names.h"

struct iovec;
struct ossl_lib_ctx_st;
struct ssl_ctx_st;

namespace tracksplit {

class HandshakePool;
class OpenSslConnection;
class TlsRecordLayer;
class TlsSessionCache;

class TlsError : public std::runtime_error {
 public:
  /// Appends the reason from this thread's OpenSSL error queue, and clears the queue.
  explicit TlsError(const std::string& operation);
  TlsError(const std::string& operation, const std::string& reason);
};

/// PEM files.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

enum class TlsUsage : uint8_t {
  /// Between nodes: each side must present a certificate of the authority, for any host name.
  peer,
  /// A client port: it presents the certificate and asks for none.
  server,
  /// A publisher or viewer: the server needs a certificate for the dialed host, from the authority or,
  /// without one, from one that the system trusts.
  client,
  /// A node that dials client ports like its own: the server must present `certificate` itself.
  pinned_client,
};

/// TLS 1.3 settings, resumable sessions and handshake threads, shared by any number of sessions and threads.
class TlsContext {
 public:
  /// `thread_count` threads can perform handshakes without contending for OpenSSL's locks. A pool under load
  /// has that many, and at least four if there are as many cores. `cipher_module` is an optional OpenSSL
  /// provider named "tracksplit", whose ciphers replace the built-in ones. Throws TlsError that names the
  /// unusable file.
  TlsContext(TlsUsage usage, const TlsFiles& files, size_t thread_count = 1,
             const std::filesystem::path& cipher_module = {});
  ~TlsContext();

  ssl_ctx_st* get_handle(size_t thread_index = 0) const {
    return handles_[thread_index % handles_.size()].get();
  }
  HandshakePool& get_handshake_pool() const { return *handshake_pool_; }
  TlsUsage get_usage() const { return usage_; }

 private:
  friend OpenSslConnection;

  ossl_lib_ctx_st* get_library(size_t thread_index) const;
  void configure_handle(ssl_ctx_st* handle, const TlsFiles& files) const;

  TlsUsage usage_;
  /// Null without a cipher module.
  ossl_lib_ctx_st* cipher_library_;
  std::vector<std::shared_ptr<ssl_ctx_st>> handles_;
  std::shared_ptr<TlsSessionCache> session_cache_;
  std::unique_ptr<HandshakePool> handshake_pool_;
};

/// One side of a TLS connection. It performs no I/O: the caller sends get_output() and passes in what
/// arrives.
class TlsSession {
 public:
  /// The most plaintext that one call to decrypt can produce beyond the size of its input.
  static constexpr size_t max_record_size = 16 * 1024;
  /// What is encrypted for one write. Any backlog thus stays plaintext, where the roles' limits measure it.
  static constexpr size_t max_batch_size = 128 * 1024;
  using CiphertextBuffer = std::array<uint8_t, max_batch_size + 256>;

  /// `dialed_address` is the server's "host:port", or empty on the accepting side.
  TlsSession(const TlsContext& context, const std::string& dialed_address, size_t thread_index = 0);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  /// Call it on the accepting side before the first input. The client then cannot resume this session.
  void omit_ticket();

  bool is_established() const { return peer_.has_value(); }
  bool is_resumed() const { return peer_ && peer_->is_resumed; }
  bool has_received_close_notify() const;
  /// Appends a close_notify to get_output() if the peer has sent one. Nothing can be encrypted after that.
  void answer_close_notify();
  /// Empty until the session is established.
  CertificateNames get_certificate_names() const { return peer_ ? peer_->names : CertificateNames{}; }

  /// Consumes all of `ciphertext` and returns the size written to `plaintext` and then to `overflow`.
  /// Together they must be larger than `ciphertext` by get_buffered_size() or max_record_size. Throws
  /// TlsError, after which get_output() may hold an alert for the peer.
  size_t decrypt(std::span<const uint8_t> ciphertext, std::span<uint8_t> plaintext,
                 std::span<uint8_t> overflow = {});
  size_t get_buffered_size() const;

  /// Moves `plaintext` to get_output() until that has `max_size` bytes; nothing before the handshake ends.
  void encrypt(ByteQueue& plaintext, size_t max_size);
  /// For an established session. Encrypts the first `size` bytes of `plaintext`, at most max_batch_size.
  /// Returns the size written to `ciphertext`, which follows get_output(), or zero if it went there.
  size_t encrypt(std::span<const iovec> plaintext, size_t size, CiphertextBuffer& ciphertext);
  /// The same for the start of `plaintext`, which it consumes.
  size_t encrypt_batch(ByteQueue& plaintext, CiphertextBuffer& ciphertext);
  ByteQueue& get_output() { return output_; }

 private:
  struct Peer {
    CertificateNames names;
    bool is_resumed;
  };

  void send_alert(uint8_t description);
  /// Frees library_connection_ unless it still expects a ticket.
  void release_library_connection();

  ByteQueue output_;
  /// At least one of these two is set, and records_ takes precedence.
  std::unique_ptr<OpenSslConnection> library_connection_;
  std::unique_ptr<TlsRecordLayer> records_;
  std::optional<Peer> peer_;
};

}  // namespace tracksplit

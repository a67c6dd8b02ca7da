#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <stdexcept>
#include <vector>

#include "base/core/byte_queue.h"
#include "base/net/certificate_names.h"

struct ssl_ctx_st;
struct ssl_st;

namespace tracksplit {

class HandshakePool;
class TlsSessionCache;

class TlsError : public std::runtime_error {
 public:
  /// Appends the reason from this thread's OpenSSL error queue, and clears the queue.
  explicit TlsError(const std::string& operation);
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
  friend class TlsSession;

  void configure_handle(ssl_ctx_st* handle, const TlsFiles& files) const;

  TlsUsage usage_;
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

  /// `dialed_address` is the server's "host:port", or empty on the accepting side.
  TlsSession(const TlsContext& context, const std::string& dialed_address, size_t thread_index = 0);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  bool is_established() const;
  bool is_resumed() const;
  bool has_received_close_notify() const;
  /// Appends a close_notify to get_output() if the peer has sent one. Nothing can be encrypted after that.
  void answer_close_notify();
  CertificateNames get_certificate_names() const;
  /// Consumes all of `ciphertext` and returns the size written to `plaintext`, which must be larger by
  /// max_record_size. Throws TlsError, after which get_output() may hold an alert for the peer.
  size_t decrypt(std::span<const uint8_t> ciphertext, std::span<uint8_t> plaintext);
  /// Moves about `max_size` bytes at most from `plaintext` to get_output(); none before the handshake ends.
  void encrypt(ByteQueue& plaintext, size_t max_size);
  /// Replaces the content of `ciphertext`, which bypasses get_output(). Returns false, and encrypts nothing,
  /// before the handshake ends or while get_output() is not empty.
  bool encrypt_directly(std::span<const uint8_t> plaintext, std::string& ciphertext);
  ByteQueue& get_output() { return output_; }

 private:
  friend struct TlsTransport;

  /// Stores this session in the cache once its ticket has arrived.
  void store_session();

  ssl_st* handle_;
  /// Set on the dialing side, from a full handshake until its session has been stored or found unsuitable.
  struct PendingTicket {
    std::shared_ptr<TlsSessionCache> cache;
    std::string address;
    std::time_t start_time;
  };
  std::unique_ptr<PendingTicket> pending_ticket_;
  std::span<const uint8_t> input_;
  ByteQueue output_;
  /// Set during encrypt_directly.
  std::string* direct_output_ = nullptr;
};

}  // namespace tracksplit

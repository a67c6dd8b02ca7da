#include "base/net/tls.h"

#include <openssl/err.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <array>
#include <mutex>
#include <system_error>

#include "base/core/check.h"
#include "base/core/usable_cores.h"
#include "base/net/handshake_pool.h"
#include "base/net/openssl_connection.h"
#include "base/net/tls_session_cache.h"

namespace tracksplit {
namespace {

constexpr uint32_t default_max_thread_count = 4;
constexpr size_t max_library_thread_count = 64;
constexpr long max_server_session_count = 4096;

std::string take_error_reason() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "closed by the peer";
}

/// A handshake takes its library context's locks hundreds of times (journal/edge-threads.md). Index 0 is the
/// default context. None is ever freed, because a session may outlive its TlsContext.
OSSL_LIB_CTX* get_library_context(size_t index) {
  static std::mutex mutex;
  static std::array<OSSL_LIB_CTX*, max_library_thread_count + 1> contexts{};
  const std::lock_guard lock(mutex);
  OSSL_LIB_CTX*& context = contexts.at(index);
  if (index == 0 || context != nullptr) return context;
  context = OSSL_LIB_CTX_new();
  // The system's choice of providers applies here too. Its file is optional.
  OSSL_LIB_CTX_load_config(context, nullptr);
  ERR_clear_error();
  return context;
}

/// The module gets a library context of its own, because it supports too little for other users of OpenSSL.
/// It is never unloaded. The list keeps it reachable for leak checkers.
OSSL_LIB_CTX* load_cipher_module(const std::filesystem::path& path) {
  static std::mutex mutex;
  static auto& providers = *new std::vector<OSSL_PROVIDER*>;
  OSSL_LIB_CTX* library = get_library_context(max_library_thread_count);
  const std::lock_guard lock(mutex);
  providers.push_back(OSSL_PROVIDER_try_load(library, path.c_str(), /*retain_fallbacks=*/1));
  if (providers.back() == nullptr) throw TlsError("cannot load the cipher module " + path.string());
  // A context's first fetch fills its store of ciphers. In OpenSSL 3.0, a concurrent one finds nothing.
  EVP_CIPHER_free(EVP_CIPHER_fetch(library, "id-aes128-GCM", "?provider=tracksplit"));
  return library;
}

void configure_resumption(SSL_CTX* handle, TlsUsage usage) {
  SSL_CTX_set_num_tickets(handle, 1);
  SSL_CTX_set_timeout(handle, tls_resumption_lifetime.count());
  if (usage != TlsUsage::peer) {
    SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
    return;
  }
  // A peer's ticket only names a session in this cache. A self-contained one would hold the client's
  // certificate, and decoding that is the largest cost of a handshake.
  SSL_CTX_set_options(handle, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_SERVER);
  SSL_CTX_sess_set_cache_size(handle, max_server_session_count);
  constexpr std::array<uint8_t, 4> context_id{'p', 'e', 'e', 'r'};
  SSL_CTX_set_session_id_context(handle, context_id.data(), context_id.size());
  // A new ticket would extend the lifetime without a new check of the client's certificate.
  SSL_CTX_set_info_callback(handle, [](const SSL* connection, int, int) {
    if (SSL_session_reused(connection) == 1) SSL_set_num_tickets(const_cast<SSL*>(connection), 0);
  });
}

/// The keys are random, and never leave the process.
void share_ticket_keys(SSL_CTX* source, SSL_CTX* destination) {
  std::array<uint8_t, 80> keys{};
  TRACKSPLIT_CHECK(SSL_CTX_get_tlsext_ticket_keys(source, keys.data(), keys.size()) == 1);
  TRACKSPLIT_CHECK(SSL_CTX_set_tlsext_ticket_keys(destination, keys.data(), keys.size()) == 1);
  OPENSSL_cleanse(keys.data(), keys.size());
}

}  // namespace

TlsError::TlsError(const std::string& operation) : TlsError(operation, take_error_reason()) {}

TlsError::TlsError(const std::string& operation, const std::string& reason)
    : std::runtime_error(operation + ": " + reason) {}

TlsContext::TlsContext(TlsUsage usage, const TlsFiles& files, size_t thread_count,
                       const std::filesystem::path& cipher_module)
    : usage_(usage),
      cipher_library_(cipher_module.empty() ? nullptr : load_cipher_module(cipher_module)),
      session_cache_(std::make_shared<TlsSessionCache>()),
      handshake_pool_(std::make_unique<HandshakePool>(
          *this, std::max<size_t>(thread_count, std::min(count_usable_cores(), default_max_thread_count)))) {
  do {
    handles_.emplace_back(SSL_CTX_new_ex(get_library_context(handles_.size()), nullptr, TLS_method()),
                          SSL_CTX_free);
    configure_handle(handles_.back().get(), files);
    share_ticket_keys(handles_.front().get(), handles_.back().get());
  } while (handles_.size() < thread_count);
}

TlsContext::~TlsContext() = default;

OSSL_LIB_CTX* TlsContext::get_library(size_t thread_index) const {
  return get_library_context(thread_index % handles_.size());
}

void TlsContext::configure_handle(SSL_CTX* handle, const TlsFiles& files) const {
  if (handle == nullptr) throw TlsError("cannot initialize TLS");
  SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(handle,
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // P-384 makes a handshake ten times as long (journal/transport-security.md).
  SSL_CTX_set1_groups_list(handle, "X25519:P-256:P-384");
  // Otherwise each handshake of a peer verifies its own certificate, and sends the authority's as well.
  SSL_CTX_set_mode(handle, SSL_MODE_NO_AUTO_CHAIN);
  configure_resumption(handle, usage_);
  OpenSslConnection::configure_context(handle);
  if (usage_ != TlsUsage::client) {
    if (SSL_CTX_use_certificate_chain_file(handle, files.certificate.c_str()) != 1) {
      throw TlsError("cannot load the certificate " + files.certificate.string());
    }
    if (SSL_CTX_use_PrivateKey_file(handle, files.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(handle) != 1) {
      throw TlsError("cannot load the key " + files.key.string());
    }
    if (X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(handle))) < 0) {
      throw std::runtime_error("the certificate " + files.certificate.string() + " has expired");
    }
  }
  if (usage_ == TlsUsage::server) return;
  SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  if (usage_ == TlsUsage::pinned_client) {
    const auto is_pinned = [](X509_STORE_CTX* store, void* pinned) -> int {
      return X509_cmp(X509_STORE_CTX_get0_cert(store), static_cast<X509*>(pinned)) == 0 ? 1 : 0;
    };
    SSL_CTX_set_cert_verify_callback(handle, is_pinned, SSL_CTX_get0_certificate(handle));
    return;
  }
  const bool uses_system_authorities = usage_ == TlsUsage::client && files.authority.empty();
  if ((uses_system_authorities ? SSL_CTX_set_default_verify_paths(handle)
                               : SSL_CTX_load_verify_file(handle, files.authority.c_str())) != 1) {
    throw TlsError("cannot load the certificate authority " + files.authority.string());
  }
}

}  // namespace tracksplit

#include "base/net/tls.h"

#include <openssl/err.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <mutex>
#include <system_error>

#include "base/core/check.h"
#include "base/core/host_port.h"
#include "base/core/usable_cores.h"
#include "base/net/handshake_pool.h"
#include "base/net/tls_session_cache.h"

namespace tracksplit {
namespace {

constexpr uint32_t default_max_thread_count = 4;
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
  static std::array<OSSL_LIB_CTX*, 64> contexts{};
  const std::lock_guard lock(mutex);
  OSSL_LIB_CTX*& context = contexts.at(index);
  if (index == 0 || context != nullptr) return context;
  context = OSSL_LIB_CTX_new();
  // The system's choice of providers applies here too. Its file is optional.
  OSSL_LIB_CTX_load_config(context, nullptr);
  ERR_clear_error();
  return context;
}

/// Like a library context, a provider is never unloaded. The list keeps it reachable for leak checkers.
void load_provider(OSSL_LIB_CTX* library, const std::filesystem::path& path) {
  static std::mutex mutex;
  static auto& providers = *new std::vector<OSSL_PROVIDER*>;
  const std::lock_guard lock(mutex);
  providers.push_back(OSSL_PROVIDER_try_load(library, path.c_str(), /*retain_fallbacks=*/1));
  if (providers.back() == nullptr) throw TlsError("cannot load the cipher module " + path.string());
}

void require_host(SSL* handle, const std::string& address) {
  // An empty name would turn the check off; no certificate matches "invalid".
  const std::string host = parse_host_port(address).value_or(HostPort{.host = "invalid"}).host;
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(handle), host.c_str()) == 1) return;
  SSL_set1_host(handle, host.c_str());
  SSL_set_tlsext_host_name(handle, host.c_str());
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

std::string get_common_name(const X509* certificate) {
  std::array<char, ub_common_name + 1> name{};
  if (certificate != nullptr)
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  return name.data();
}

}  // namespace

/// The BIO through which OpenSSL reads a session's input and appends to its output.
struct TlsTransport {
  static TlsSession& get_session(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* buffer, size_t size, size_t* read_size) {
    std::span<const uint8_t>& input = get_session(bio).input_;
    BIO_clear_retry_flags(bio);
    *read_size = std::min(size, input.size());
    if (*read_size == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    std::memcpy(buffer, input.data(), *read_size);
    input = input.subspan(*read_size);
    return 1;
  }

  static int write(BIO* bio, const char* buffer, size_t size, size_t* written_size) {
    TlsSession& session = get_session(bio);
    if (session.direct_output_ != nullptr) {
      session.direct_output_->append(buffer, size);
    } else {
      session.output_.append(buffer, size);
    }
    *written_size = size;
    return 1;
  }

  /// Runs for each certificate of the peer's chain. A resumed handshake checks none, so a session is
  /// resumable only if all of them outlast it.
  static int check_resumability(int is_valid, X509_STORE_CTX* store) {
    auto* handle = static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
    // The margin covers the rest of this handshake.
    std::time_t end_time = std::time(nullptr) + (tls_resumption_lifetime + std::chrono::minutes(1)).count();
    const X509* certificate = X509_STORE_CTX_get_current_cert(store);
    if (is_valid != 1 || X509_cmp_time(X509_get0_notAfter(certificate), &end_time) <= 0) {
      SSL_set_num_tickets(handle, 0);
      get_session(SSL_get_rbio(handle)).pending_ticket_.reset();
    }
    return is_valid;
  }

  static BIO* create(TlsSession& session) {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tracksplit");
      BIO_meth_set_read_ex(result, read);
      BIO_meth_set_write_ex(result, write);
      BIO_meth_set_ctrl(result,
                        [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
      return result;
    }();
    BIO* bio = BIO_new(method);
    TRACKSPLIT_CHECK(bio != nullptr);
    BIO_set_data(bio, &session);
    BIO_set_init(bio, 1);
    return bio;
  }
};

TlsError::TlsError(const std::string& operation)
    : std::runtime_error(operation + ": " + take_error_reason()) {}

TlsContext::TlsContext(TlsUsage usage, const TlsFiles& files, size_t thread_count,
                       const std::filesystem::path& cipher_module)
    : usage_(usage),
      session_cache_(std::make_shared<TlsSessionCache>()),
      handshake_pool_(std::make_unique<HandshakePool>(
          *this, std::max<size_t>(thread_count, std::min(count_usable_cores(), default_max_thread_count)))) {
  // Other TlsContexts of this process share the library contexts, and with them the module.
  const char* properties = cipher_module.empty() ? "provider!=tracksplit" : "?provider=tracksplit";
  do {
    OSSL_LIB_CTX* library = get_library_context(handles_.size());
    if (!cipher_module.empty()) load_provider(library, cipher_module);
    handles_.emplace_back(SSL_CTX_new_ex(library, properties, TLS_method()), SSL_CTX_free);
    configure_handle(handles_.back().get(), files);
    share_ticket_keys(handles_.front().get(), handles_.back().get());
  } while (handles_.size() < thread_count);
}

TlsContext::~TlsContext() = default;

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
  // An idle viewer then holds no record buffers.
  if (usage_ != TlsUsage::peer) SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS);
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
  SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     TlsTransport::check_resumability);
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

TlsSession::TlsSession(const TlsContext& context, const std::string& dialed_address, size_t thread_index)
    : handle_(SSL_new(context.get_handle(thread_index))) {
  TRACKSPLIT_CHECK(handle_ != nullptr);
  BIO* transport = TlsTransport::create(*this);
  SSL_set_bio(handle_, transport, transport);
  if (dialed_address.empty()) {
    SSL_set_accept_state(handle_);
    return;
  }
  if (context.get_usage() == TlsUsage::client) require_host(handle_, dialed_address);
  // A pinned client has no verified chain whose expiry could bound a session.
  if (context.get_usage() != TlsUsage::pinned_client) {
    pending_ticket_ = std::make_unique<PendingTicket>(
        PendingTicket{context.session_cache_, dialed_address, std::time(nullptr)});
    if (const auto session = context.session_cache_->find_session(dialed_address))
      SSL_set_session(handle_, session.get());
  }
  SSL_connect(handle_);
}

TlsSession::~TlsSession() {
  // Without this, OpenSSL removes the session from the server's cache. Frames show any truncation.
  SSL_set_shutdown(handle_, SSL_SENT_SHUTDOWN);
  SSL_free(handle_);
}

void TlsSession::store_session() {
  if (!is_resumed()) {
    if (SSL_SESSION_has_ticket(SSL_get0_session(handle_)) != 1) return;
    pending_ticket_->cache->add_session(pending_ticket_->address, SSL_get0_session(handle_),
                                        pending_ticket_->start_time);
  }
  pending_ticket_.reset();
}

bool TlsSession::is_established() const { return SSL_is_init_finished(handle_) == 1; }

bool TlsSession::is_resumed() const { return SSL_session_reused(handle_) == 1; }

bool TlsSession::has_received_close_notify() const {
  return (SSL_get_shutdown(handle_) & SSL_RECEIVED_SHUTDOWN) != 0;
}

void TlsSession::answer_close_notify() {
  if (has_received_close_notify() && is_established()) SSL_shutdown(handle_);
}

CertificateNames TlsSession::get_certificate_names() const {
  return {get_common_name(SSL_get_certificate(handle_)), get_common_name(SSL_get0_peer_certificate(handle_))};
}

size_t TlsSession::decrypt(std::span<const uint8_t> ciphertext, std::span<uint8_t> plaintext) {
  TRACKSPLIT_CHECK(plaintext.size() >= ciphertext.size() + max_record_size);
  input_ = ciphertext;
  ERR_clear_error();
  size_t total_size = 0;
  for (size_t size = 0;
       SSL_read_ex(handle_, &plaintext[total_size], plaintext.size() - total_size, &size) == 1;) {
    total_size += size;
  }
  input_ = {};
  const int error = SSL_get_error(handle_, 0);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) {
    if (pending_ticket_ != nullptr && is_established()) store_session();
    return total_size;
  }
  const long verify_result = SSL_get_verify_result(handle_);
  throw TlsError(verify_result == X509_V_OK
                     ? "TLS failed"
                     : std::string("TLS failed (") + X509_verify_cert_error_string(verify_result) + ')');
}

void TlsSession::encrypt(ByteQueue& plaintext, size_t max_size) {
  std::array<uint8_t, max_record_size> gathered;
  while (!plaintext.empty() && output_.size() < max_size && is_established()) {
    const std::deque<Bytes>& slices = plaintext.get_slices();
    const size_t size = std::min(plaintext.size(), max_record_size);
    const uint8_t* record = slices.front().data();
    // Each record has a fixed cost, so small slices share one.
    if (slices.front().size() < size) {
      record = gathered.data();
      size_t offset = 0;
      for (auto slice = slices.begin(); offset < size; offset += (slice++)->size()) {
        std::memcpy(&gathered[offset], slice->data(), std::min(slice->size(), size - offset));
      }
    }
    // The transport takes everything, so this fails only on a session whose failure decrypt has reported.
    SSL_write(handle_, record, static_cast<int>(size));
    plaintext.consume(size);
  }
}

bool TlsSession::encrypt_directly(std::span<const uint8_t> plaintext, std::string& ciphertext) {
  if (!output_.empty() || !is_established()) return false;
  ciphertext.clear();
  direct_output_ = &ciphertext;
  SSL_write(handle_, plaintext.data(), static_cast<int>(plaintext.size()));
  direct_output_ = nullptr;
  return true;
}

}  // namespace tracksplit

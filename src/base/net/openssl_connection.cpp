#include "base/net/openssl_connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/core/check.h"
#include "base/core/host_port.h"
#include "base/net/tls_session_cache.h"

namespace tracksplit {
namespace {

void require_host(SSL* handle, const std::string& address) {
  // An empty name would turn the check off; no certificate matches "invalid".
  const std::string host = parse_host_port(address).value_or(HostPort{.host = "invalid"}).host;
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(handle), host.c_str()) == 1) return;
  SSL_set1_host(handle, host.c_str());
  SSL_set_tlsext_host_name(handle, host.c_str());
}

std::string get_common_name(const X509* certificate) {
  std::array<char, ub_common_name + 1> name{};
  if (certificate != nullptr)
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  return name.data();
}

}  // namespace

struct OpenSslConnection::Callbacks {
  static OpenSslConnection& get_connection(BIO* bio) {
    return *static_cast<OpenSslConnection*>(BIO_get_data(bio));
  }

  static int read_input(BIO* bio, char* buffer, size_t size, size_t* read_size) {
    std::span<const uint8_t>& input = get_connection(bio).input_;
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

  static int write_output(BIO* bio, const char* buffer, size_t size, size_t* written_size) {
    if (ByteQueue* output = get_connection(bio).output_) output->append(buffer, size);
    *written_size = size;
    return 1;
  }

  static BIO* create_transport(OpenSslConnection& connection) {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tracksplit");
      BIO_meth_set_read_ex(result, read_input);
      BIO_meth_set_write_ex(result, write_output);
      BIO_meth_set_ctrl(result,
                        [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
      return result;
    }();
    BIO* bio = BIO_new(method);
    TRACKSPLIT_CHECK(bio != nullptr);
    BIO_set_data(bio, &connection);
    BIO_set_init(bio, 1);
    return bio;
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
      get_connection(SSL_get_rbio(handle)).session_cache_.reset();
    }
    return is_valid;
  }

  /// `line` has a label, the client's random value and a secret, with spaces between them.
  static void record_secret(const SSL* handle, const char* line) {
    auto* connection = static_cast<OpenSslConnection*>(SSL_get_app_data(handle));
    const std::string_view text = line;
    const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
    if (connection == nullptr || (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
    std::vector<uint8_t>& secret = is_server_secret == (SSL_is_server(handle) == 1)
                                       ? connection->write_secret_
                                       : connection->read_secret_;
    const size_t offset = text.rfind(' ') + 1;
    secret.resize((text.size() - offset) / 2);
    TRACKSPLIT_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, line + offset, 0) == 1);
  }

  static void count_record(int is_written, int /*version*/, int content_type, const void* /*data*/,
                           size_t /*size*/, SSL* handle, void* /*argument*/) {
    auto& connection = *static_cast<OpenSslConnection*>(SSL_get_app_data(handle));
    if (is_written == 1 && content_type == SSL3_RT_HEADER && !connection.write_secret_.empty())
      ++connection.written_record_count_;
  }
};

void OpenSslConnection::configure_context(SSL_CTX* handle) {
  SSL_CTX_set_keylog_callback(handle, Callbacks::record_secret);
}

OpenSslConnection::OpenSslConnection(const TlsContext& context, const std::string& dialed_address,
                                     size_t thread_index, ByteQueue& output)
    : handle_(SSL_new(context.get_handle(thread_index))),
      suite_{context.get_library(thread_index), context.cipher_library_},
      output_(&output),
      dialed_address_(dialed_address) {
  TRACKSPLIT_CHECK(handle_ != nullptr);
  BIO* transport = Callbacks::create_transport(*this);
  SSL_set_bio(handle_, transport, transport);
  SSL_set_app_data(handle_, this);
  SSL_set_msg_callback(handle_, Callbacks::count_record);
  SSL_set_verify(handle_, SSL_get_verify_mode(handle_), Callbacks::check_resumability);
  if (dialed_address.empty()) {
    SSL_set_accept_state(handle_);
    return;
  }
  if (context.get_usage() == TlsUsage::client) require_host(handle_, dialed_address);
  // A pinned client has no verified chain whose expiry could bound a session.
  if (context.get_usage() != TlsUsage::pinned_client) {
    session_cache_ = context.session_cache_;
    if (const auto session = session_cache_->find_session(dialed_address))
      SSL_set_session(handle_, session.get());
  }
  SSL_connect(handle_);
}

OpenSslConnection::~OpenSslConnection() {
  // Without this, OpenSSL removes the session from the server's cache.
  SSL_set_shutdown(handle_, SSL_SENT_SHUTDOWN);
  SSL_free(handle_);
  for (std::vector<uint8_t>* secret : {&read_secret_, &write_secret_})
    OPENSSL_cleanse(secret->data(), secret->size());
}

void OpenSslConnection::check_result(int result) const {
  const int error = SSL_get_error(handle_, result);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return;
  if (error == SSL_ERROR_ZERO_RETURN && SSL_is_init_finished(handle_) == 1) return;
  const long verify_result = SSL_get_verify_result(handle_);
  throw TlsError(verify_result == X509_V_OK
                     ? "TLS failed"
                     : std::string("TLS failed (") + X509_verify_cert_error_string(verify_result) + ')');
}

// Without read-ahead, OpenSSL takes no byte beyond the record that it needs.
bool OpenSslConnection::advance_handshake(std::span<const uint8_t>& input) {
  input_ = input;
  ERR_clear_error();
  const int result = SSL_do_handshake(handle_);
  input = std::exchange(input_, {});
  check_result(result);
  if (result == 1 && is_resumed()) session_cache_.reset();
  return result == 1;
}

void OpenSslConnection::omit_ticket() { SSL_set_num_tickets(handle_, 0); }

bool OpenSslConnection::is_resumed() const { return SSL_session_reused(handle_) == 1; }

CertificateNames OpenSslConnection::get_certificate_names() const {
  return {get_common_name(SSL_get_certificate(handle_)), get_common_name(SSL_get0_peer_certificate(handle_))};
}

std::unique_ptr<TlsRecordLayer> OpenSslConnection::create_record_layer() {
  const uint8_t fragment_code = SSL_SESSION_get_max_fragment_length(SSL_get0_session(handle_));
  if (SSL_version(handle_) != TLS1_3_VERSION ||
      (fragment_code >= TLSEXT_max_fragment_length_512 && fragment_code <= TLSEXT_max_fragment_length_4096)) {
    return nullptr;
  }
  TRACKSPLIT_CHECK(SSL_has_pending(handle_) == 0);
  // A further record of OpenSSL's would repeat a nonce.
  output_ = nullptr;
  const SSL_CIPHER* cipher = SSL_get_current_cipher(handle_);
  suite_.cipher_name = OBJ_nid2sn(SSL_CIPHER_get_cipher_nid(cipher));
  suite_.digest_name = OBJ_nid2sn(EVP_MD_get_type(SSL_CIPHER_get_handshake_digest(cipher)));
  using Direction = TlsRecordCipher::Direction;
  return std::make_unique<TlsRecordLayer>(
      TlsRecordCipher(suite_, Direction::decrypt, std::exchange(read_secret_, {}), 0),
      TlsRecordCipher(suite_, Direction::encrypt, std::exchange(write_secret_, {}), written_record_count_),
      SSL_is_server(handle_) == 0);
}

void OpenSslConnection::store_ticket(std::span<const uint8_t> record) {
  std::array<uint8_t, 1> unused_plaintext{};
  read_records(record, {.second = unused_plaintext});
  if (SSL_SESSION_has_ticket(SSL_get0_session(handle_)) == 1)
    session_cache_->add_session(dialed_address_, SSL_get0_session(handle_), start_time_);
}

size_t OpenSslConnection::read_records(std::span<const uint8_t> ciphertext, PlaintextBuffers plaintext) {
  input_ = ciphertext;
  ERR_clear_error();
  size_t total_size = 0;
  for (size_t size = 0;; total_size += size) {
    std::span<uint8_t>& buffer = plaintext.first.empty() ? plaintext.second : plaintext.first;
    if (SSL_read_ex(handle_, buffer.data(), buffer.size(), &size) != 1) break;
    buffer = buffer.subspan(size);
  }
  input_ = {};
  check_result(0);
  // OpenSSL would refuse to write until the rest of that message has arrived.
  if (output_ != nullptr && SSL_in_init(handle_) == 1)
    throw TlsError("a handshake message after the handshake is split across records");
  return total_size;
}

// The transport takes everything, so this fails only after a failure that read_records has reported.
void OpenSslConnection::write_records(std::span<const uint8_t> plaintext) {
  SSL_write(handle_, plaintext.data(), static_cast<int>(plaintext.size()));
}

bool OpenSslConnection::has_received_close_notify() const {
  return (SSL_get_shutdown(handle_) & SSL_RECEIVED_SHUTDOWN) != 0;
}

void OpenSslConnection::send_close_notify() { SSL_shutdown(handle_); }

}  // namespace tracksplit

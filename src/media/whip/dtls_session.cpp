#include "media/whip/dtls_session.h"

#include <absl/strings/match.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/net/tls.h"
#include "media/gateway/big_endian.h"

namespace tracksplit::whip {
namespace {

constexpr size_t max_datagram_size = 1200;
/// OpenSSL's default of 1 s would use up half of the time that a reconnect has.
constexpr unsigned first_retransmission_timeout_us = 100'000;
constexpr unsigned max_retransmission_timeout_us = 1'000'000;
constexpr std::chrono::seconds certificate_validity = std::chrono::years(10);
constexpr size_t srtp_key_size = 16;

void check_result(bool is_successful, const char* operation) {
  if (!is_successful) throw MediaError(TlsError(operation).what());
}

std::string format_digest(const X509* certificate, const EVP_MD* digest_type) {
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  check_result(certificate != nullptr && X509_digest(certificate, digest_type, digest.data(), &size) == 1,
               "read the DTLS certificate");
  return fmt::format("{:02X}", fmt::join(std::span(digest).first(size), ":"));
}

const EVP_MD* find_digest_type(const std::string& fingerprint) {
  for (const auto& [prefix, type] :
       {std::pair{"sha-256 ", EVP_sha256()}, {"sha-384 ", EVP_sha384()}, {"sha-512 ", EVP_sha512()}}) {
    if (absl::StartsWithIgnoreCase(fingerprint, prefix)) return type;
  }
  throw MediaError("the offer's fingerprint is not of sha-256, sha-384 or sha-512");
}

/// A memory BIO would lose the boundaries of datagrams.
BIO* create_output(DatagramHandler& send_datagram) {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_TYPE_SOURCE_SINK | BIO_get_new_index(), "datagram handler");
    BIO_meth_set_write(created, [](BIO* output, const char* data, int size) {
      (*static_cast<DatagramHandler*>(BIO_get_data(output)))(as_bytes({data, static_cast<size_t>(size)}));
      return size;
    });
    BIO_meth_set_ctrl(created,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return created;
  }();
  BIO* output = BIO_new(method);
  check_result(output != nullptr, "create a DTLS output");
  BIO_set_data(output, &send_datagram);
  BIO_set_init(output, 1);
  return output;
}

}  // namespace

DtlsIdentity::DtlsIdentity() : context_(SSL_CTX_new(DTLS_method()), SSL_CTX_free) {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  check_result(context_ && key && certificate, "create a DTLS certificate");
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, as_bytes("tracksplit").data(), -1, -1, 0);
  X509_set_issuer_name(certificate.get(), name);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate.get()), 1);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -certificate_validity.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), certificate_validity.count());
  X509_set_pubkey(certificate.get(), key.get());
  SSL_CTX* context = context_.get();
  check_result(X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0 &&
                   SSL_CTX_use_certificate(context, certificate.get()) == 1 &&
                   SSL_CTX_use_PrivateKey(context, key.get()) == 1 &&
                   SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION) == 1 &&
                   SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20") == 1 &&
                   SSL_CTX_set_tlsext_use_srtp(context, "SRTP_AEAD_AES_128_GCM:SRTP_AES128_CM_SHA1_80") == 0,
               "configure DTLS");
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // No authority signs these certificates. DtlsSession compares the fingerprint instead.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  fingerprint_ = "sha-256 " + format_digest(certificate.get(), EVP_sha256());
}

DtlsSession::DtlsSession(const DtlsIdentity& identity, DtlsRole role, const std::string& remote_fingerprint,
                         DatagramHandler send_datagram)
    : send_datagram_(std::move(send_datagram)),
      remote_digest_type_(find_digest_type(remote_fingerprint)),
      remote_digest_(remote_fingerprint.substr(remote_fingerprint.rfind(' ') + 1)),
      ssl_(SSL_new(identity.get_handle()), SSL_free) {
  check_result(ssl_ != nullptr, "create a DTLS session");
  SSL_set0_wbio(ssl_.get(), create_output(send_datagram_));
  SSL_set0_rbio(ssl_.get(), BIO_new(BIO_s_mem()));
  SSL_set_mtu(ssl_.get(), max_datagram_size);
  DTLS_set_timer_cb(ssl_.get(), [](SSL*, unsigned previous_us) {
    return std::clamp(2 * previous_us, first_retransmission_timeout_us, max_retransmission_timeout_us);
  });
  role == DtlsRole::client ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

void DtlsSession::handle_tick() {
  if (!keys_) process_input();
}

void DtlsSession::add_datagram(ByteSpan datagram) {
  BIO* input = SSL_get_rbio(ssl_.get());
  BIO_write(input, datagram.data(), static_cast<int>(datagram.size()));
  process_input();
  BIO_reset(input);
}

void DtlsSession::send_close() {
  if (keys_) SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

// Reading drives the handshake and its retransmissions. No application data is negotiated.
void DtlsSession::process_input() {
  std::array<uint8_t, max_datagram_size> discarded{};
  ERR_clear_error();
  int result = 1;
  while (result > 0) result = SSL_read(ssl_.get(), discarded.data(), discarded.size());
  const int error = SSL_get_error(ssl_.get(), result);
  is_closed_by_peer_ |= error == SSL_ERROR_ZERO_RETURN;
  check_result(error == SSL_ERROR_WANT_READ || is_closed_by_peer_, "DTLS with the encoder failed");
  if (keys_ || SSL_is_init_finished(ssl_.get()) != 1) return;
  if (!absl::EqualsIgnoreCase(format_digest(SSL_get0_peer_certificate(ssl_.get()), remote_digest_type_),
                              remote_digest_))
    throw MediaError("the DTLS certificate does not have the offer's fingerprint");
  keys_ = export_keys();
}

SrtpKeys DtlsSession::export_keys() const {
  const SRTP_PROTECTION_PROFILE* profile = SSL_get_selected_srtp_profile(ssl_.get());
  if (profile == nullptr)
    throw MediaError("the encoder supports neither SRTP_AEAD_AES_128_GCM nor SRTP_AES128_CM_HMAC_SHA1_80");
  const bool is_gcm = profile->id == SRTP_AEAD_AES_128_GCM;
  const size_t salt_size = is_gcm ? 12 : 14;
  constexpr std::string_view label = "EXTRACTOR-dtls_srtp";
  std::string material(2 * (srtp_key_size + salt_size), '\0');
  check_result(SSL_export_keying_material(ssl_.get(), reinterpret_cast<uint8_t*>(material.data()),
                                          material.size(), label.data(), label.size(), nullptr, 0, 0) == 1,
               "export the SRTP keys");
  // The two keys precede the two salts, and the client's come first.
  const auto get_key = [&](size_t index) {
    return material.substr(index * srtp_key_size, srtp_key_size) +
           material.substr(2 * srtp_key_size + index * salt_size, salt_size);
  };
  const size_t local_index = SSL_is_server(ssl_.get());
  return {is_gcm ? SrtpCipher::aes_128_gcm : SrtpCipher::aes_128_cm_sha1_80, get_key(local_index),
          get_key(1 - local_index)};
}

}  // namespace tracksplit::whip

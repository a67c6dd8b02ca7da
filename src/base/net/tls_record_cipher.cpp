#include "base/net/tls_record_cipher.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <string_view>

#include "base/core/check.h"

namespace tracksplit {
namespace {

OSSL_PARAM make_octets(const char* name, const void* data, size_t size) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(data), size);
}

/// HKDF-Expand-Label for one secret (RFC 8446, 7.1).
class SecretExpander {
 public:
  SecretExpander(const TlsSuite& suite, std::span<const uint8_t> secret) {
    EVP_KDF* function = EVP_KDF_fetch(suite.library, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
    context_.reset(EVP_KDF_CTX_new(function));
    EVP_KDF_free(function);
    int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
    constexpr std::string_view prefix = "tls13 ";
    const OSSL_PARAM parameters[] = {
        OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
        OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(suite.digest_name), 0),
        make_octets(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
        make_octets(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()), OSSL_PARAM_construct_end()};
    TRACKSPLIT_CHECK(context_ != nullptr && EVP_KDF_CTX_set_params(context_.get(), parameters) == 1);
  }

  void expand_label(std::string_view label, std::span<uint8_t> output) {
    const OSSL_PARAM parameters[] = {make_octets(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
                                     OSSL_PARAM_construct_end()};
    TRACKSPLIT_CHECK(EVP_KDF_derive(context_.get(), output.data(), output.size(), parameters) == 1);
  }

 private:
  std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context_{nullptr, EVP_KDF_CTX_free};
};

}  // namespace

TlsRecordCipher::TlsRecordCipher(const TlsSuite& suite, Direction direction, std::vector<uint8_t> secret,
                                 uint64_t sequence_number)
    : suite_(suite),
      secret_(std::move(secret)),
      cipher_(suite.cipher_library != nullptr ? suite.cipher_library : suite.library, suite.cipher_name,
              suite.cipher_library != nullptr ? "?provider=tracksplit" : nullptr, direction),
      sequence_number_(sequence_number) {
  TRACKSPLIT_CHECK(!secret_.empty());
  derive_keys();
}

TlsRecordCipher::~TlsRecordCipher() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TlsRecordCipher::derive_keys() {
  SecretExpander expander(suite_, secret_);
  std::array<uint8_t, EVP_MAX_KEY_LENGTH> key{};
  expander.expand_label("key", std::span(key).first(cipher_.get_key_size()));
  expander.expand_label("iv", base_nonce_);
  cipher_.set_key(std::span(key).first(cipher_.get_key_size()));
  OPENSSL_cleanse(key.data(), key.size());
}

void TlsRecordCipher::update_keys() {
  SecretExpander(suite_, secret_).expand_label("traffic upd", secret_);
  derive_keys();
  sequence_number_ = 0;
}

void TlsRecordCipher::start_record(const uint8_t* header) {
  auto nonce = base_nonce_;
  for (size_t index = 0; index < sizeof sequence_number_; ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence_number_ >> (8 * index));
  ++sequence_number_;
  cipher_.start_message(nonce, {header, header_size});
}

}  // namespace tracksplit

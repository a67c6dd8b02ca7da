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
      cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free),
      sequence_number_(sequence_number) {
  EVP_CIPHER* algorithm =
      suite.cipher_library != nullptr
          ? EVP_CIPHER_fetch(suite.cipher_library, suite.cipher_name, "?provider=tracksplit")
          : EVP_CIPHER_fetch(suite.library, suite.cipher_name, nullptr);
  TRACKSPLIT_CHECK(!secret_.empty() && algorithm != nullptr &&
                   EVP_CipherInit_ex2(cipher_.get(), algorithm, nullptr, nullptr,
                                      direction == Direction::encrypt ? 1 : 0, nullptr) == 1);
  EVP_CIPHER_free(algorithm);
  derive_keys();
}

TlsRecordCipher::~TlsRecordCipher() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TlsRecordCipher::derive_keys() {
  SecretExpander expander(suite_, secret_);
  std::array<uint8_t, EVP_MAX_KEY_LENGTH> key{};
  expander.expand_label("key", std::span(key).first(EVP_CIPHER_CTX_get_key_length(cipher_.get())));
  expander.expand_label("iv", base_nonce_);
  TRACKSPLIT_CHECK(EVP_CipherInit_ex2(cipher_.get(), nullptr, key.data(), nullptr, -1, nullptr) == 1);
  OPENSSL_cleanse(key.data(), key.size());
}

void TlsRecordCipher::update_keys() {
  SecretExpander(suite_, secret_).expand_label("traffic upd", secret_);
  derive_keys();
  sequence_number_ = 0;
}

void TlsRecordCipher::start_record(const uint8_t* header) {
  std::array<uint8_t, 12> nonce = base_nonce_;
  for (size_t index = 0; index < sizeof sequence_number_; ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence_number_ >> (8 * index));
  ++sequence_number_;
  TRACKSPLIT_CHECK(EVP_CipherInit_ex2(cipher_.get(), nullptr, nullptr, nonce.data(), -1, nullptr) == 1);
  process_data({header, header_size}, nullptr);
}

void TlsRecordCipher::process_data(std::span<const uint8_t> input, uint8_t* output) {
  int size = 0;
  TRACKSPLIT_CHECK(input.empty() || EVP_CipherUpdate(cipher_.get(), output, &size, input.data(),
                                                     static_cast<int>(input.size())) == 1);
}

void TlsRecordCipher::finish_encryption(uint8_t* tag) {
  int size = 0;
  OSSL_PARAM parameters[] = {make_octets(OSSL_CIPHER_PARAM_AEAD_TAG, tag, tag_size),
                             OSSL_PARAM_construct_end()};
  TRACKSPLIT_CHECK(EVP_CipherFinal_ex(cipher_.get(), tag, &size) == 1 &&
                   EVP_CIPHER_CTX_get_params(cipher_.get(), parameters) == 1);
}

bool TlsRecordCipher::finish_decryption(const uint8_t* tag) {
  int size = 0;
  uint8_t unused_output = 0;
  const OSSL_PARAM parameters[] = {make_octets(OSSL_CIPHER_PARAM_AEAD_TAG, tag, tag_size),
                                   OSSL_PARAM_construct_end()};
  return EVP_CIPHER_CTX_set_params(cipher_.get(), parameters) == 1 &&
         EVP_CipherFinal_ex(cipher_.get(), &unused_output, &size) == 1;
}

}  // namespace tracksplit

#include "base/net/aead_cipher.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <string_view>

#include "base/core/check.h"

namespace tracksplit {
namespace {

/// An algorithm's own name is the first in its provider's list of names.
const OSSL_DISPATCH* find_functions(const OSSL_ALGORITHM* algorithm, std::string_view name) {
  for (;; ++algorithm) {
    TRACKSPLIT_CHECK(algorithm != nullptr && algorithm->algorithm_names != nullptr);
    const std::string_view names = algorithm->algorithm_names;
    if (names.substr(0, names.find(':')) == name) return algorithm->implementation;
  }
}

const OSSL_DISPATCH* find_function(const OSSL_DISPATCH* function, int id) {
  for (; function->function_id != id; ++function) TRACKSPLIT_CHECK(function->function_id != 0);
  return function;
}

}  // namespace

AeadCipher::AeadCipher(OSSL_LIB_CTX* library, const char* name, const char* properties, Direction direction)
    : algorithm_(EVP_CIPHER_fetch(library, name, properties), EVP_CIPHER_free) {
  TRACKSPLIT_CHECK(algorithm_ != nullptr);
  const OSSL_PROVIDER* provider = EVP_CIPHER_get0_provider(algorithm_.get());
  int is_uncacheable = 0;
  const OSSL_ALGORITHM* algorithms = OSSL_PROVIDER_query_operation(provider, OSSL_OP_CIPHER, &is_uncacheable);
  const OSSL_DISPATCH* functions = find_functions(algorithms, EVP_CIPHER_get0_name(algorithm_.get()));
  const auto find = [functions](int id) { return find_function(functions, id); };
  context_ = {
      OSSL_FUNC_cipher_newctx(find(OSSL_FUNC_CIPHER_NEWCTX))(OSSL_PROVIDER_get0_provider_ctx(provider)),
      OSSL_FUNC_cipher_freectx(find(OSSL_FUNC_CIPHER_FREECTX))};
  TRACKSPLIT_CHECK(context_ != nullptr);
  initialize_ = direction == Direction::encrypt
                    ? OSSL_FUNC_cipher_encrypt_init(find(OSSL_FUNC_CIPHER_ENCRYPT_INIT))
                    : OSSL_FUNC_cipher_decrypt_init(find(OSSL_FUNC_CIPHER_DECRYPT_INIT));
  update_ = OSSL_FUNC_cipher_update(find(OSSL_FUNC_CIPHER_UPDATE));
  finish_ = OSSL_FUNC_cipher_final(find(OSSL_FUNC_CIPHER_FINAL));
  get_parameters_ = OSSL_FUNC_cipher_get_ctx_params(find(OSSL_FUNC_CIPHER_GET_CTX_PARAMS));
  set_parameters_ = OSSL_FUNC_cipher_set_ctx_params(find(OSSL_FUNC_CIPHER_SET_CTX_PARAMS));
  OSSL_PROVIDER_unquery_operation(provider, OSSL_OP_CIPHER, algorithms);
}

size_t AeadCipher::get_key_size() const { return EVP_CIPHER_get_key_length(algorithm_.get()); }

void AeadCipher::set_key(std::span<const uint8_t> key) {
  TRACKSPLIT_CHECK(initialize_(context_.get(), key.data(), key.size(), nullptr, 0, nullptr) == 1);
}

void AeadCipher::start_message(std::span<const uint8_t, nonce_size> nonce,
                               std::span<const uint8_t> associated_data) {
  TRACKSPLIT_CHECK(initialize_(context_.get(), nullptr, 0, nonce.data(), nonce.size(), nullptr) == 1);
  process_data(associated_data, nullptr);
}

void AeadCipher::process_data(std::span<const uint8_t> input, uint8_t* output) {
  size_t size = 0;
  TRACKSPLIT_CHECK(input.empty() ||
                   update_(context_.get(), output, &size, input.size(), input.data(), input.size()) == 1);
}

void AeadCipher::finish_encryption(uint8_t* tag) {
  size_t size = 0;
  OSSL_PARAM parameters[] = {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, tag_size),
                             OSSL_PARAM_END};
  TRACKSPLIT_CHECK(finish_(context_.get(), tag, &size, 0) == 1 &&
                   get_parameters_(context_.get(), parameters) == 1);
}

bool AeadCipher::finish_decryption(const uint8_t* tag) {
  size_t size = 0;
  uint8_t unused_output = 0;
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, const_cast<uint8_t*>(tag), tag_size),
      OSSL_PARAM_END};
  return set_parameters_(context_.get(), parameters) == 1 &&
         finish_(context_.get(), &unused_output, &size, 0) == 1;
}

}  // namespace tracksplit

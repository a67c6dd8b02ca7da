#pragma once

#include <openssl/core_dispatch.h>

#include <cstdint>
#include <memory>
#include <span>

namespace tracksplit {

/// An AEAD cipher of an OpenSSL provider, called through the provider's own functions. The EVP layer above
/// them looks up several parameters by name for each message; see journal/tls-records.md.
class AeadCipher {
 public:
  enum class Direction : uint8_t { decrypt, encrypt };
  static constexpr size_t nonce_size = 12;
  static constexpr size_t tag_size = 16;

  /// The arguments are those of EVP_CIPHER_fetch. The cipher must exist.
  AeadCipher(OSSL_LIB_CTX* library, const char* name, const char* properties, Direction direction);

  size_t get_key_size() const;
  void set_key(std::span<const uint8_t> key);
  void start_message(std::span<const uint8_t, nonce_size> nonce, std::span<const uint8_t> associated_data);
  void process_data(std::span<const uint8_t> input, uint8_t* output);
  void finish_encryption(uint8_t* tag);
  /// Returns whether the message is authentic. Until then, its plaintext must not be used.
  [[nodiscard]] bool finish_decryption(const uint8_t* tag);

 private:
  /// Keeps the provider loaded.
  std::unique_ptr<EVP_CIPHER, void (*)(EVP_CIPHER*)> algorithm_;
  std::unique_ptr<void, OSSL_FUNC_cipher_freectx_fn*> context_{nullptr, nullptr};
  OSSL_FUNC_cipher_encrypt_init_fn* initialize_ = nullptr;
  OSSL_FUNC_cipher_update_fn* update_ = nullptr;
  OSSL_FUNC_cipher_final_fn* finish_ = nullptr;
  OSSL_FUNC_cipher_get_ctx_params_fn* get_parameters_ = nullptr;
  OSSL_FUNC_cipher_set_ctx_params_fn* set_parameters_ = nullptr;
};

}  // namespace tracksplit

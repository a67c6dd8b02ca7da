// An OpenSSL provider that passes AES-GCM to Intel's Multi-Buffer Crypto library, which uses the vector AES
// instructions that OpenSSL 3.0 does not (journal/encrypted-fanout.md). The provider
// supports only what a TLS 1.3 record needs: a nonce of 12 bytes, one piece of associated data and a
// full tag.

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>
#include <utility>

namespace {

constexpr size_t nonce_size = 12;
constexpr size_t tag_size = 16;

/// The library's functions for one key size on this processor.
struct Implementation {
  size_t key_size;
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t start_message;
  aes_gcm_enc_dec_update_t encrypt_data;
  aes_gcm_enc_dec_update_t decrypt_data;
  aes_gcm_enc_dec_finalize_t finish_encryption;
  aes_gcm_enc_dec_finalize_t finish_decryption;
};

enum class Phase : uint8_t { needs_nonce, needs_associated_data, in_message };

// The library's assembly needs this alignment for `key`.
struct alignas(64) Cipher {
  gcm_key_data key;
  gcm_context_data message;
  Implementation implementation;
  std::array<uint8_t, nonce_size> nonce;
  std::array<uint8_t, tag_size> tag;
  Phase phase = Phase::needs_nonce;
  bool is_encrypting = false;
  bool has_key = false;
  bool has_tag = false;
};

Cipher& get_cipher(void* context) { return *static_cast<Cipher*>(context); }

template <size_t KeySize>
void* create_cipher(void* provider) {
  const IMB_MGR& library = *static_cast<IMB_MGR*>(provider);
  if constexpr (KeySize == 16) {
    return new Cipher{.implementation = {KeySize, library.gcm128_pre, library.gcm128_init,
                                         library.gcm128_enc_update, library.gcm128_dec_update,
                                         library.gcm128_enc_finalize, library.gcm128_dec_finalize}};
  } else {
    return new Cipher{.implementation = {KeySize, library.gcm256_pre, library.gcm256_init,
                                         library.gcm256_enc_update, library.gcm256_dec_update,
                                         library.gcm256_enc_finalize, library.gcm256_dec_finalize}};
  }
}

void destroy_cipher(void* context) {
  OPENSSL_cleanse(context, sizeof(Cipher));
  delete &get_cipher(context);
}

int set_parameters(void* context, const OSSL_PARAM* parameter) {
  Cipher& cipher = get_cipher(context);
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (size_t size = 0; name == OSSL_CIPHER_PARAM_AEAD_IVLEN) {
      if (OSSL_PARAM_get_size_t(parameter, &size) != 1 || size != nonce_size) return 0;
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TAG && parameter->data != nullptr &&
               parameter->data_size == tag_size) {
      std::memcpy(cipher.tag.data(), parameter->data, tag_size);
      cipher.has_tag = true;
    } else {
      return 0;
    }
  }
  return 1;
}

int get_parameters(void* context, OSSL_PARAM* parameter) {
  const Cipher& cipher = get_cipher(context);
  int result = 1;
  for (; result == 1 && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (name == OSSL_CIPHER_PARAM_IVLEN) {
      result = OSSL_PARAM_set_size_t(parameter, nonce_size);
    } else if (name == OSSL_CIPHER_PARAM_KEYLEN) {
      result = OSSL_PARAM_set_size_t(parameter, cipher.implementation.key_size);
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      result = cipher.has_tag ? OSSL_PARAM_set_octet_string(parameter, cipher.tag.data(), tag_size) : 0;
    }
  }
  return result;
}

template <size_t KeySize>
int get_constants(OSSL_PARAM* parameters) {
  const std::pair<const char*, size_t> constants[] = {{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                                      {OSSL_CIPHER_PARAM_KEYLEN, KeySize},
                                                      {OSSL_CIPHER_PARAM_IVLEN, nonce_size},
                                                      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                                      {OSSL_CIPHER_PARAM_AEAD, 1},
                                                      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}};
  for (const auto& [name, value] : constants) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name);
    if (parameter != nullptr && OSSL_PARAM_set_size_t(parameter, value) != 1) return 0;
  }
  return 1;
}

/// A null `key` keeps the previous one. Each message needs a new `nonce`.
template <bool IsEncrypting>
int initialize_cipher(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                      size_t given_nonce_size, const OSSL_PARAM* parameters) {
  Cipher& cipher = get_cipher(context);
  cipher.is_encrypting = IsEncrypting;
  cipher.has_tag = false;
  cipher.phase = Phase::needs_nonce;
  if (key != nullptr) {
    if (key_size != cipher.implementation.key_size) return 0;
    cipher.implementation.expand_key(key, &cipher.key);
    cipher.has_key = true;
  }
  if (nonce != nullptr) {
    if (given_nonce_size != nonce_size) return 0;
    std::copy_n(nonce, nonce_size, cipher.nonce.begin());
    cipher.phase = Phase::needs_associated_data;
  }
  return set_parameters(context, parameters);
}

/// With a null `output`, `input` is the associated data.
int update_message(void* context, uint8_t* output, size_t* output_size, size_t output_capacity,
                   const uint8_t* input, size_t input_size) {
  Cipher& cipher = get_cipher(context);
  const Implementation& implementation = cipher.implementation;
  if (output == nullptr) {
    if (!cipher.has_key || cipher.phase != Phase::needs_associated_data) return 0;
    implementation.start_message(&cipher.key, &cipher.message, cipher.nonce.data(), input, input_size);
    cipher.phase = Phase::in_message;
  } else {
    if (cipher.phase != Phase::in_message || output_capacity < input_size) return 0;
    const auto process_data =
        cipher.is_encrypting ? implementation.encrypt_data : implementation.decrypt_data;
    process_data(&cipher.key, &cipher.message, output, input, input_size);
  }
  *output_size = input_size;
  return 1;
}

int finish_message(void* context, uint8_t* /*output*/, size_t* output_size, size_t /*output_capacity*/) {
  Cipher& cipher = get_cipher(context);
  if (std::exchange(cipher.phase, Phase::needs_nonce) != Phase::in_message) return 0;
  *output_size = 0;
  if (cipher.is_encrypting) {
    cipher.implementation.finish_encryption(&cipher.key, &cipher.message, cipher.tag.data(), tag_size);
    cipher.has_tag = true;
    return 1;
  }
  std::array<uint8_t, tag_size> expected_tag{};
  cipher.implementation.finish_decryption(&cipher.key, &cipher.message, expected_tag.data(), tag_size);
  return cipher.has_tag && CRYPTO_memcmp(expected_tag.data(), cipher.tag.data(), tag_size) == 0 ? 1 : 0;
}

void destroy_provider(void* provider) { free_mb_mgr(static_cast<IMB_MGR*>(provider)); }

template <class Function>
OSSL_DISPATCH make_entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

template <size_t KeySize>
const OSSL_DISPATCH* get_cipher_functions() {
  static const OSSL_DISPATCH functions[] = {
      make_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher<KeySize>),
      make_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_entry(OSSL_FUNC_CIPHER_UPDATE, update_message),
      make_entry(OSSL_FUNC_CIPHER_FINAL, finish_message),
      make_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_constants<KeySize>),
      make_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
      make_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
      {}};
  return functions;
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const OSSL_ALGORITHM ciphers[] = {
      {"AES-128-GCM", "provider=tracksplit", get_cipher_functions<16>(), nullptr},
      {"AES-256-GCM", "provider=tracksplit", get_cipher_functions<32>(), nullptr},
      {}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? ciphers : nullptr;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming): OpenSSL looks this name up.
extern "C" int OSSL_provider_init(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*in*/,
                                  const OSSL_DISPATCH** out, void** provctx) {
  static const OSSL_DISPATCH functions[] = {make_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
                                            make_entry(OSSL_FUNC_PROVIDER_TEARDOWN, destroy_provider),
                                            {}};
  IMB_MGR* library = alloc_mb_mgr(0);
  if (library == nullptr) return 0;
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(library, &architecture);
  // Without AES instructions the library has no implementation, so the provider lists no algorithm.
  *out = architecture >= IMB_ARCH_SSE ? functions : functions + 1;
  *provctx = library;
  return 1;
}

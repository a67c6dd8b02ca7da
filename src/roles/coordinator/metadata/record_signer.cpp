#include "roles/coordinator/metadata/record_signer.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/core/check.h"

namespace tracksplit {

std::string RecordSigner::sign_message(std::string_view purpose, std::string_view message) const {
  if (!key_) return "";
  // The key also signs tokens, whose text has no space.
  const std::string text = fmt::format("{} {}", purpose, message);
  std::string signature(SHA256_DIGEST_LENGTH, '\0');
  TRACKSPLIT_CHECK(HMAC(EVP_sha256(), key_->data(), static_cast<int>(key_->size()),
                        reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                        reinterpret_cast<uint8_t*>(signature.data()), nullptr) != nullptr);
  return signature;
}

bool RecordSigner::matches_signature(std::string_view actual, std::string_view expected) const {
  return key_ && actual.size() == expected.size() &&
         CRYPTO_memcmp(actual.data(), expected.data(), expected.size()) == 0;
}

}  // namespace tracksplit

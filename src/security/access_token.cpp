#include "security/access_token.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <array>
#include <charconv>

#include "core/check.h"
#include "core/identifiers.h"

namespace tracksplit {
namespace {

constexpr size_t min_key_size = 32;
constexpr std::string_view scope_names[] = {"publish", "playback", "admin"};

}  // namespace

TokenSigner::TokenSigner(std::string key) : key_(std::move(key)) {
  if (key_.size() < min_key_size) {
    throw std::invalid_argument(
        fmt::format("the token key has {} bytes; at least {} are required", key_.size(), min_key_size));
  }
}

std::string TokenSigner::issue_token(TokenScope scope, std::string_view channel,
                                     std::optional<Time> expiry) const {
  const int64_t expiry_s = expiry.value_or(Time()).time_since_epoch().count();
  const std::string message = fmt::format("{}:{}:{}", scope_names[to_integer(scope)], expiry_s, channel);
  std::array<uint8_t, 32> signature{};
  TRACKSPLIT_CHECK(HMAC(EVP_sha256(), key_.data(), static_cast<int>(key_.size()),
                        reinterpret_cast<const uint8_t*>(message.data()), message.size(), signature.data(),
                        nullptr) != nullptr);
  return fmt::format("{}.{:02x}", expiry_s, fmt::join(signature, ""));
}

std::optional<std::string> TokenSigner::check_token(TokenScope scope, std::string_view channel,
                                                    std::string_view token, Time now) const {
  const std::string_view scope_name = scope_names[to_integer(scope)];
  if (token.empty()) return fmt::format("the {} token is missing", scope_name);
  int64_t expiry_s = 0;
  std::from_chars(token.data(), token.data() + token.size(), expiry_s);
  const Time expiry{std::chrono::seconds(expiry_s)};
  const std::string expected = issue_token(scope, channel, expiry);
  if (token.size() != expected.size() || CRYPTO_memcmp(token.data(), expected.data(), expected.size()) != 0) {
    return fmt::format("the {} token is not valid{}", scope_name,
                       scope == TokenScope::admin ? "" : " for this channel");
  }
  if (expiry_s != 0 && expiry <= now) return fmt::format("the {} token has expired", scope_name);
  return std::nullopt;
}

}  // namespace tracksplit

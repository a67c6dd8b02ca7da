#include "media/gateway/srt_access.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "media/gateway/media_frame.h"
#include "media/gateway/stream_name.h"

namespace tracksplit {

SrtAccess resolve_srt_access(const MediaGatewayOptions& gateway, const std::string& stream_id) {
  SrtAccess access{.options = parse_stream_name(stream_id), .passphrase = gateway.srt_passphrase};
  if (!gateway.compute_token_signature) return access;
  const std::string& channel = access.options.channel.name;
  std::string& token = access.options.token;
  const std::optional<std::string> refusal = gateway.check_token(channel, token);
  if (!refusal) {
    if (!gateway.requires_srt_encryption) return access;
    throw MediaError(
        "encryption is required: end the token in the stream id before its last dot, and use the rest as the "
        "passphrase");
  }
  // A JWT has two dots with its signature, and one without.
  const std::optional<std::string> signature = token.empty() || std::ranges::count(token, '.') > 1
                                                   ? std::nullopt
                                                   : gateway.compute_token_signature(channel, token);
  if (!signature) throw MediaError(*refusal);
  access.passphrase = *signature;
  token += '.' + *signature;
  if (const auto completed_refusal = gateway.check_token(channel, token))
    throw MediaError(*completed_refusal);
  return access;
}

std::string read_srt_passphrase(const std::string& path) {
  constexpr size_t min_size = 10;
  constexpr size_t max_size = 79;
  constexpr const char* byte_order_mark = "\xef\xbb\xbf";
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  std::string passphrase(absl::StripAsciiWhitespace(absl::StripPrefix(text, byte_order_mark)));
  if (passphrase.size() >= min_size && passphrase.size() <= max_size) return passphrase;
  throw std::runtime_error(fmt::format("the SRT passphrase in {} has {} bytes: expected {} to {}", path,
                                       passphrase.size(), min_size, max_size));
}

}  // namespace tracksplit

#pragma once

#include "client/publisher.h"
#include "media/gateway/media_gateway.h"

namespace tracksplit {

struct SrtAccess {
  /// Valid only for a caller whose handshake has proved `passphrase`.
  PublisherOptions options;
  /// Empty means no encryption.
  std::string passphrase;
};

/// A stream id crosses the network in clear text, even with encryption. So it holds the token without its
/// signature, and the signature is the passphrase. Throws MediaError to reject the caller.
SrtAccess resolve_srt_access(const MediaGatewayOptions& gateway, const std::string& stream_id);

/// Returns the text of the file without surrounding whitespace. Throws std::runtime_error if SRT cannot use
/// it.
std::string read_srt_passphrase(const std::string& path);

}  // namespace tracksplit

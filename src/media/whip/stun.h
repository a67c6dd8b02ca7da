#pragma once

// The connectivity checks that an ICE-lite agent answers (RFC 8445 and RFC 8489).

#include <string>

#include "base/net/socket.h"
#include "media/gateway/media_frame.h"

namespace tracksplit::whip {

/// Refers to the datagram from which it was parsed.
struct BindingRequest {
  ByteSpan transaction_id;
  /// The receiver's part of the user name.
  std::string_view username_fragment;
  /// The sender has chosen this pair of addresses.
  bool is_nomination = false;
  /// The message up to its integrity attribute, and the value of that.
  ByteSpan signed_bytes;
  ByteSpan signature;

  bool is_signed_with(std::string_view password) const;
};

/// Returns nothing for another STUN message, or one without a signature. Throws MediaError.
std::optional<BindingRequest> parse_binding_request(ByteSpan datagram);
std::string encode_binding_response(const BindingRequest& request, const SocketAddress& sender,
                                    std::string_view password);

}  // namespace tracksplit::whip

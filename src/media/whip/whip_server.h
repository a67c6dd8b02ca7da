#pragma once

#include <string>
#include <vector>

#include "media/gateway/encoder_server.h"

namespace tracksplit {

class TlsContext;

struct WhipOptions {
  /// "host:port" for HTTP, and for the media over UDP. Port 0 picks a free one.
  std::string listen_address;
  /// The IP addresses to which encoders send their media. Empty selects those of the listening socket.
  std::vector<std::string> public_hosts;
  /// Null is plaintext.
  std::shared_ptr<const TlsContext> tls;
  /// Returns "host:port" of some other ingests that accept WHIP. Runs on the gateway's thread.
  std::function<std::vector<std::string>()> list_other_ingests = [] { return std::vector<std::string>(); };
  /// Receives the bound "host:port".
  std::function<void(const std::string& address)> on_listening = [](const std::string&) {};
};

/// Serves WHIP (RFC 9725) and the page that uses it; see docs/integrating/whip.md.
EncoderServerFactory make_whip_server_factory(WhipOptions options);

}  // namespace tracksplit

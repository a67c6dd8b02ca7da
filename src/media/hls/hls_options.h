#pragma once

#include "adapters/directory/service.h"
#include "base/http/http_server.h"
#include "base/security/access_token.h"
#include "media/hls/recorded_resource.h"

namespace tracksplit {

struct HlsOptions {
  std::string listen_address = "127.0.0.1:0";
  /// Checks the bearer token or else the "token" parameter of each request, on any thread; null allows
  /// everyone.
  TokenCheck check_token;
  /// Checks the "session" parameter of a request without a token. Required with `check_token`.
  std::function<TokenVerdict(const SessionScope&, std::string_view session_token)> check_session_token;
  /// Null if the cluster records nothing.
  RecordingReader read_recording;
  size_t max_stream_count = 256;
  /// From 1 to 64.
  size_t thread_count = 1;
  HttpServerOptions http;
};

}  // namespace tracksplit

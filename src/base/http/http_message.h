#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/core/bytes.h"

namespace tracksplit {

struct HttpRequest {
  std::string method;
  /// The percent-decoded segments of the path: "/a/b%2Fc" is {"a", "b/c"}.
  std::vector<std::string> path;
  /// Percent-decoded.
  std::map<std::string, std::string> query;
  /// One "name:value\n" for each header. They stay unindexed because most handlers read none.
  std::string header_lines;
  std::string body;

  /// Ignores the case of `name`. Returns the empty string if there is no such header.
  std::string_view get_header(std::string_view name) const;
  /// Empty unless the Authorization header has the scheme Bearer.
  std::string_view get_bearer_token() const;
  /// Sets `path` and `query`.
  void set_target(std::string_view target);
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  /// Sent as they are, so they must not contain a user's text.
  std::vector<std::pair<std::string, std::string>> headers;
  /// Concatenated without copying.
  std::vector<Bytes> body;
  /// Declines the keep-alive that the request has asked for.
  bool closes_connection = false;

  static HttpResponse from_text(unsigned status, std::string_view text) {
    return {.status = status, .body = {Bytes::copy_from(text)}};
  }
};

/// Returns nothing unless `text` is a decimal number.
std::optional<uint64_t> parse_number(std::string_view text);
/// Escapes all but the unreserved characters of RFC 3986.
std::string encode_url_component(std::string_view text);

}  // namespace tracksplit

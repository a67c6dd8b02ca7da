#pragma once

#include <map>
#include <vector>

#include "net/event_loop.h"
#include "net/transport_options.h"

namespace tracksplit {

struct HttpRequest {
  std::string method;
  /// The percent-decoded segments of the path: "/a/b%2Fc" is {"a", "b/c"}.
  std::vector<std::string> path;
  /// Percent-decoded.
  std::map<std::string, std::string> query;
  /// Names are in lower case.
  std::map<std::string, std::string> headers;
  std::string body;
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  /// Sent as they are, so they must not contain a user's text.
  std::vector<std::pair<std::string, std::string>> headers;
  /// Concatenated without copying.
  std::vector<Bytes> body;

  static HttpResponse from_text(unsigned status, std::string_view text) {
    return {.status = status, .body = {Bytes::copy_from(text)}};
  }
};

/// Escapes all but the unreserved characters of RFC 3986.
std::string encode_url_component(std::string_view text);

struct HttpServerOptions {
  size_t max_connection_count = 1024;
  size_t max_body_size = 64 * 1024;
  /// A connection is closed if a request, or its response, takes longer than this.
  Duration timeout = 30s;
  /// Null is plaintext.
  std::shared_ptr<const TlsContext> tls;
  TransportOptions transport;
};

/// An HTTP/1.1 server with keep-alive and deferred responses.
class HttpServer {
 public:
  /// Names a request until it is answered or its connection closes.
  enum class RequestId : uint64_t {};
  /// Calls send_response, at once or later. A HEAD request arrives as GET.
  using Handler = std::function<void(RequestId, const HttpRequest&)>;

  /// Throws std::system_error if `address` cannot be bound.
  HttpServer(EventLoop& loop, const std::string& address, Handler handler, HttpServerOptions options = {});
  ~HttpServer();

  /// Does nothing if the connection has closed. It never runs the handler.
  void send_response(RequestId id, const HttpResponse& response);
  std::string get_address() const { return listener_->get_address(); }

 private:
  class Session;

  EventLoop& loop_;
  Handler handler_;
  HttpServerOptions options_;
  /// A connection has one request at a time, so its id serves for each.
  std::map<RequestId, std::unique_ptr<Session>> sessions_;
  uint64_t last_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace tracksplit

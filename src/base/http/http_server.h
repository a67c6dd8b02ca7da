#pragma once

#include <deque>
#include <unordered_map>

#include "base/core/lifetime.h"
#include "base/http/http_message.h"
#include "base/net/accepted_socket.h"
#include "base/net/event_loop.h"
#include "base/net/transport_options.h"

namespace tracksplit {

struct HttpServerOptions {
  size_t max_connection_count = 1024;
  size_t max_body_size = 64 * 1024;
  /// A connection is closed if a request, or its response, takes longer than this.
  Duration timeout = 30s;
  /// Null is plaintext.
  std::shared_ptr<const TlsContext> tls;
  TransportOptions transport;
  /// For the responses to malformed or oversized requests, which no handler sees.
  decltype(HttpResponse::headers) error_headers;
  /// The servers that are given copies of one set of options share max_connection_count.
  std::shared_ptr<std::atomic<size_t>> connection_count = std::make_shared<std::atomic<size_t>>();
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
  /// Serves only what add_connection gives it.
  HttpServer(EventLoop& loop, Handler handler, HttpServerOptions options);
  ~HttpServer();

  /// Closes `socket` at max_connection_count.
  void add_connection(UniqueDescriptor socket);
  /// Hands over the connection of the request that the handler is handling, for another protocol.
  AcceptedSocket release_connection(RequestId id);
  /// The IP address of the client whose request the handler is handling.
  const std::string& get_client_host(RequestId id) const;
  /// Does nothing if the connection has closed. It never runs the handler.
  void send_response(RequestId id, const HttpResponse& response);
  std::string get_address() const { return listener_->get_address(); }

 private:
  class Session;

  void add_session(AcceptedSocket accepted);
  void write_responses();

  EventLoop& loop_;
  Handler handler_;
  HttpServerOptions options_;
  /// A connection has one request at a time, so its requests all have the connection's id.
  std::unordered_map<RequestId, std::unique_ptr<Session>> sessions_;
  uint64_t last_id_ = 0;
  /// The sessions with a new response. Each is listed at most once.
  std::deque<RequestId> answered_ids_;
  std::unique_ptr<Timer> write_timer_;
  std::unique_ptr<Listener> listener_;
  Lifetime lifetime_;
};

}  // namespace tracksplit

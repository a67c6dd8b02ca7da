#include "base/http/http_server.h"

#include <fmt/chrono.h>

#include <boost/beast/http/status.hpp>

#include "base/core/host_port.h"
#include "base/http/request_parser.h"
#include "base/net/tcp_listener.h"
#include "base/net/tls.h"

namespace tracksplit {
namespace {

namespace http = boost::beast::http;

/// Browsers send all cookies of the parent domain, too.
constexpr size_t max_header_size = 32 * 1024;
/// One event may answer thousands of requests. The loop's other work, such as heartbeats, runs between
/// batches.
constexpr size_t max_write_batch_size = 128;

/// The result is valid until this thread's next call.
std::string_view format_current_date() {
  thread_local std::time_t formatted_time = 0;
  thread_local std::string text;
  if (const std::time_t now = std::time(nullptr); std::exchange(formatted_time, now) != now)
    text = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now));
  return text;
}

}  // namespace

class HttpServer::Session {
 public:
  Session(HttpServer& server, RequestId id, AcceptedSocket accepted)
      : server_(server),
        id_(id),
        socket_(std::move(accepted.socket)),
        tls_(std::move(accepted.tls)),
        timeout_timer_(server.loop_.create_timer([this] { check_timeout(); })),
        input_(accepted.input.as_text()) {
    ++*server.options_.connection_count;
    server.loop_.get_poller().add(socket_.get(), EPOLLIN, [this](uint32_t events) {
      (events & ~EPOLLOUT) == 0 || read_input() ? advance_state() : destroy_connection();
    });
    restart_timeout();
    timeout_timer_->start_at(deadline_);
  }
  ~Session() {
    if (socket_.is_open()) server_.loop_.get_poller().remove(socket_.get());
    --*server_.options_.connection_count;
  }

  const std::string& get_client_host() {
    if (client_host_.empty()) {
      const std::string address = get_remote_address(socket_.get());
      client_host_ = parse_host_port(address).value_or(HostPort{}).host;
    }
    return client_host_;
  }

  AcceptedSocket release_socket() {
    server_.loop_.get_poller().remove(socket_.get());
    return {std::move(socket_), std::move(tls_), Bytes::copy_from(input_)};
  }

  void send_response(const HttpResponse& response) {
    if (!std::exchange(is_awaiting_response_, false)) return;
    is_last_request_ |= response.closes_connection;
    size_t body_size = 0;
    for (const Bytes& bytes : response.body) body_size += bytes.size();
    fmt::memory_buffer head;
    const auto append_text = [&head](auto... texts) { (head.append(std::string_view(texts)), ...); };
    append_text("HTTP/1.1 ", fmt::format_int(response.status).c_str(), " ",
                http::obsolete_reason(http::int_to_status(response.status)),
                "\r\nContent-Type: ", response.content_type.c_str(),
                "\r\nContent-Length: ", fmt::format_int(body_size).c_str(),
                "\r\nDate: ", format_current_date(), "\r\nX-Content-Type-Options: nosniff\r\nConnection: ",
                is_last_request_ ? "close\r\n" : "keep-alive\r\n");
    for (const auto& [name, value] : response.headers) append_text(name.c_str(), ": ", value.c_str(), "\r\n");
    append_text("\r\n");
    output_.append(head.data(), head.size());
    if (!is_head_request_) {
      for (const Bytes& bytes : response.body) output_.append(bytes);
    }
    restart_timeout();
    if (std::exchange(is_write_scheduled_, true)) return;
    if (server_.answered_ids_.empty()) server_.write_timer_->start_at(server_.loop_.now());
    server_.answered_ids_.push_back(id_);
  }

  /// May destroy this object.
  void write_response() {
    is_write_scheduled_ = false;
    advance_state();
  }

 private:
  void destroy_connection() { server_.sessions_.erase(id_); }
  void restart_timeout() { deadline_ = server_.loop_.now() + server_.options_.timeout; }
  void check_timeout() {
    server_.loop_.now() >= deadline_ ? destroy_connection() : timeout_timer_->start_at(deadline_);
  }

  /// Returns false if the connection has ended.
  bool read_input() {
    try {
      if (!receive_plaintext(socket_.get(), is_last_request_ ? nullptr : tls_.get(), input_)) return false;
    } catch (const TlsError&) {
      return false;
    }
    // Input after the last request is discarded until the client closes, because closing first would send a
    // reset that can destroy the response.
    if (is_last_request_) input_.clear();
    // Bounds the requests that a client may pipeline.
    return input_.size() <=
           max_header_size + server_.options_.max_body_size + 2 * TlsSession::max_record_size;
  }

  /// May destroy this object.
  void advance_state() {
    const ByteQueue& wire_output = tls_ ? tls_->get_output() : output_;
    if (send_plaintext(socket_.get(), tls_.get(), output_) != 0) return destroy_connection();
    server_.loop_.get_poller().set_events(socket_.get(), EPOLLIN | (wire_output.empty() ? 0U : EPOLLOUT));
    if (is_awaiting_response_ || !wire_output.empty()) return;
    is_last_request_ ? static_cast<void>(shutdown(socket_.get(), SHUT_WR)) : parse_request();
  }

  void parse_request() {
    if (input_.empty()) return;
    if (!parser_) parser_.emplace(max_header_size, server_.options_.max_body_size);
    boost::beast::error_code error;
    while (!error && !parser_->is_done() && !input_.empty()) {
      input_.erase(0, parser_->put(boost::asio::buffer(input_), error));
    }
    if (error == http::error::need_more || (!error && !parser_->is_done())) return;
    is_awaiting_response_ = true;
    is_last_request_ = error || !parser_->keep_alive();
    is_head_request_ = !error && parser_->is_head_request();
    if (error) {
      const unsigned status = error == http::error::body_limit     ? 413
                              : error == http::error::header_limit ? 431
                                                                   : 400;
      HttpResponse response = HttpResponse::from_text(status, "invalid request: " + error.message() + "\n");
      response.headers = server_.options_.error_headers;
      return send_response(response);
    }
    const HttpRequest request = parser_->take_request();
    parser_.reset();
    restart_timeout();
    server_.handler_(id_, request);
  }

  HttpServer& server_;
  RequestId id_;
  UniqueDescriptor socket_;
  std::string client_host_;
  std::unique_ptr<TlsSession> tls_;
  std::unique_ptr<Timer> timeout_timer_;
  /// timeout_timer_ is moved to this time only when it expires, so that a request costs no timer operation.
  Instant deadline_;
  std::string input_;
  std::optional<RequestParser> parser_;
  ByteQueue output_;
  bool is_awaiting_response_ = false;
  bool is_write_scheduled_ = false;
  bool is_head_request_ = false;
  bool is_last_request_ = false;
};

HttpServer::HttpServer(EventLoop& loop, const std::string& address, Handler handler,
                       HttpServerOptions options)
    : HttpServer(loop, std::move(handler), std::move(options)) {
  listener_ = std::make_unique<TcpListener>(loop, loop.get_poller(), address,
                                            std::bind_front(&HttpServer::add_connection, this));
  listener_->set_transport_options(options_.transport);
}

HttpServer::HttpServer(EventLoop& loop, Handler handler, HttpServerOptions options)
    : loop_(loop),
      handler_(std::move(handler)),
      options_(std::move(options)),
      write_timer_(loop.create_timer([this] { write_responses(); })) {}

HttpServer::~HttpServer() = default;

void HttpServer::add_connection(UniqueDescriptor socket) {
  if (*options_.connection_count >= options_.max_connection_count) return;
  if (options_.tls == nullptr) return add_session({std::move(socket)});
  loop_.accept_tls(std::move(socket), *options_.tls,
                   lifetime_.guard_callback(std::bind_front(&HttpServer::add_session, this)));
}

void HttpServer::add_session(AcceptedSocket accepted) {
  if (*options_.connection_count >= options_.max_connection_count) return;
  const RequestId id{++last_id_};
  // The first request may have arrived with the end of the handshake.
  (sessions_[id] = std::make_unique<Session>(*this, id, std::move(accepted)))->write_response();
}

AcceptedSocket HttpServer::release_connection(RequestId id) {
  return sessions_.extract(id).mapped()->release_socket();
}

const std::string& HttpServer::get_client_host(RequestId id) const {
  return sessions_.at(id)->get_client_host();
}

void HttpServer::write_responses() {
  for (size_t count = 0; count < max_write_batch_size && !answered_ids_.empty(); ++count) {
    const auto found = sessions_.find(answered_ids_.front());
    answered_ids_.pop_front();
    if (found != sessions_.end()) found->second->write_response();
  }
  if (!answered_ids_.empty()) write_timer_->start_at(loop_.now() + 1us);
}

void HttpServer::send_response(RequestId id, const HttpResponse& response) {
  if (const auto found = sessions_.find(id); found != sessions_.end()) found->second->send_response(response);
}

}  // namespace tracksplit

#include "http/http_server.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <charconv>

#include "net/tcp_listener.h"
#include "net/tls.h"

namespace tracksplit {
namespace {

namespace http = boost::beast::http;

constexpr size_t read_size = 16 * 1024;
constexpr size_t max_header_size = 8 * 1024;
constexpr size_t max_ciphertext_size = 128 * 1024;

/// A malformed escape stays as it is.
std::string decode_url_component(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    uint8_t byte = text[index];
    if (byte == '%' && index + 2 < text.size()) {
      uint8_t decoded = 0;
      const char* digits = text.data() + index + 1;
      if (std::from_chars(digits, digits + 2, decoded, 16).ptr == digits + 2) {
        byte = decoded;
        index += 2;
      }
    }
    result += static_cast<char>(byte);
  }
  return result;
}

/// Removes and returns the text before the first `separator`, which it removes too.
std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

HttpRequest convert_request(http::request<http::string_body> message) {
  HttpRequest request{.method = message.method() == http::verb::head ? "GET" : message.method_string(),
                      .body = std::move(message.body())};
  std::string_view query = message.target();
  for (std::string_view path = take_field(query, '?'); !path.empty();) {
    const std::string_view segment = take_field(path, '/');
    if (!segment.empty()) request.path.push_back(decode_url_component(segment));
  }
  while (!query.empty()) {
    std::string_view value = take_field(query, '&');
    const std::string name = decode_url_component(take_field(value, '='));
    request.query[name] = decode_url_component(value);
  }
  for (const auto& field : message) {
    request.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
  }
  return request;
}

}  // namespace

std::string encode_url_component(std::string_view text) {
  std::string result;
  for (const unsigned char character : text) {
    const bool is_unreserved =
        std::isalnum(character) != 0 || std::string_view("-._~").find(character) != std::string_view::npos;
    result += is_unreserved ? std::string(1, character) : fmt::format("%{:02X}", character);
  }
  return result;
}

class HttpServer::Session {
 public:
  Session(HttpServer& server, RequestId id, UniqueDescriptor socket)
      : server_(server),
        id_(id),
        socket_(std::move(socket)),
        timeout_timer_(server.loop_.create_timer([this] { destroy(); })),
        advance_timer_(server.loop_.create_timer([this] { advance(); })) {
    if (server.options_.tls != nullptr) tls_.emplace(*server.options_.tls, "");
    server.loop_.get_poller().add(socket_.get(), EPOLLIN, [this](uint32_t events) {
      (events & ~EPOLLOUT) == 0 || read_input() ? advance() : destroy();
    });
    restart_timeout();
  }
  ~Session() { server_.loop_.get_poller().remove(socket_.get()); }

  void send_response(const HttpResponse& response) {
    if (!std::exchange(is_awaiting_response_, false)) return;
    size_t body_size = 0;
    for (const Bytes& bytes : response.body) body_size += bytes.size();
    std::string head = fmt::format(
        "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nX-Content-Type-Options: nosniff\r\n"
        "Connection: {}\r\n",
        response.status, std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
        response.content_type, body_size, is_last_request_ ? "close" : "keep-alive");
    for (const auto& [name, value] : response.headers) head.append(name).append(": ").append(value) += "\r\n";
    head += "\r\n";
    output_.append(head.data(), head.size());
    if (!is_head_request_) {
      for (const Bytes& bytes : response.body) output_.append(bytes);
    }
    restart_timeout();
    advance_timer_->start_at(server_.loop_.now());
  }

 private:
  void destroy() { server_.sessions_.erase(id_); }
  void restart_timeout() { timeout_timer_->start_at(server_.loop_.now() + server_.options_.timeout); }

  /// Returns false if the connection has ended.
  bool read_input() {
    std::array<uint8_t, read_size> received;
    const ssize_t size = recv(socket_.get(), received.data(), received.size(), 0);
    if (size <= 0) return size < 0 && (errno == EAGAIN || errno == EINTR);
    // Input after the last request is discarded until the client closes, because closing first would send a
    // reset that can destroy the response.
    if (is_last_request_) return true;
    if (!tls_) {
      input_.append(received.begin(), received.begin() + size);
    } else {
      try {
        std::array<uint8_t, read_size + TlsSession::max_record_size> plaintext;
        input_.append(plaintext.begin(),
                      plaintext.begin() + tls_->decrypt(std::span(received).first(size), plaintext));
      } catch (const TlsError&) {
        return false;
      }
    }
    // Bounds the requests that a client may pipeline.
    return input_.size() <= max_header_size + server_.options_.max_body_size + 2 * read_size;
  }

  /// May destroy this object.
  void advance() {
    ByteQueue& wire_output = tls_ ? tls_->get_output() : output_;
    do {
      if (tls_) tls_->encrypt(output_, max_ciphertext_size);
      if (send_queue(socket_.get(), wire_output) != 0) return destroy();
    } while (wire_output.empty() && !output_.empty());
    server_.loop_.get_poller().set_events(socket_.get(), EPOLLIN | (wire_output.empty() ? 0U : EPOLLOUT));
    if (is_awaiting_response_ || !wire_output.empty()) return;
    is_last_request_ ? static_cast<void>(shutdown(socket_.get(), SHUT_WR)) : parse_request();
  }

  void parse_request() {
    if (input_.empty()) return;
    if (!parser_) {
      parser_.emplace().header_limit(max_header_size);
      parser_->body_limit(server_.options_.max_body_size);
    }
    boost::beast::error_code error;
    while (!error && !parser_->is_done() && !input_.empty()) {
      input_.erase(0, parser_->put(boost::asio::buffer(input_), error));
    }
    if (error == http::error::need_more || (!error && !parser_->is_done())) return;
    is_awaiting_response_ = true;
    is_last_request_ = error || !parser_->keep_alive();
    is_head_request_ = !error && parser_->get().method() == http::verb::head;
    if (error) {
      const unsigned status = error == http::error::body_limit     ? 413
                              : error == http::error::header_limit ? 431
                                                                   : 400;
      return send_response(HttpResponse::from_text(status, "invalid request: " + error.message() + "\n"));
    }
    const HttpRequest request = convert_request(parser_->release());
    parser_.reset();
    restart_timeout();
    server_.handler_(id_, request);
  }

  HttpServer& server_;
  RequestId id_;
  UniqueDescriptor socket_;
  std::optional<TlsSession> tls_;
  std::unique_ptr<Timer> timeout_timer_;
  std::unique_ptr<Timer> advance_timer_;
  std::string input_;
  std::optional<http::request_parser<http::string_body>> parser_;
  ByteQueue output_;
  bool is_awaiting_response_ = false;
  bool is_head_request_ = false;
  bool is_last_request_ = false;
};

HttpServer::HttpServer(EventLoop& loop, const std::string& address, Handler handler,
                       HttpServerOptions options)
    : loop_(loop),
      handler_(std::move(handler)),
      options_(std::move(options)),
      listener_(
          std::make_unique<TcpListener>(loop, loop.get_poller(), address, [this](UniqueDescriptor socket) {
            if (sessions_.size() >= options_.max_connection_count) return;
            const RequestId id{++last_id_};
            sessions_[id] = std::make_unique<Session>(*this, id, std::move(socket));
          })) {
  listener_->set_transport_options(options_.transport);
}

HttpServer::~HttpServer() = default;

void HttpServer::send_response(RequestId id, const HttpResponse& response) {
  if (const auto found = sessions_.find(id); found != sessions_.end()) found->second->send_response(response);
}

}  // namespace tracksplit

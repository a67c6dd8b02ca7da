#include "adapters/etcd/etcd_client.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <regex>
#include "base/core/host_port.h"

namespace tracksplit {

namespace asio = boost::asio;
namespace http = boost::beast::http;

struct EtcdClient::Impl {
  using TlsStream = asio::ssl::stream<asio::ip::tcp::socket&>;
  static constexpr size_t max_response_size = size_t{64} << 20;

  /// Runs the asynchronous operation that `start` begins, and throws if it fails or passes `deadline`.
  template <class Start>
  void run_operation(std::chrono::steady_clock::time_point deadline, Start start) {
    if (is_cancelled) throw std::runtime_error("cancelled");
    boost::system::error_code result;
    start([&result](boost::system::error_code error, auto&&...) { result = error; });
    context.restart();
    context.run_until(deadline);
    if (!context.stopped()) {
      socket.close(result);
      context.run();
      result = asio::error::timed_out;
    }
    if (result) throw boost::system::system_error(result);
  }

  http::response<http::string_body> post_request(const std::string& path, std::string body,
                                                 Duration timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    if (!socket.is_open()) {
      const auto [host, port] = split_address(address);
      const auto endpoints = asio::ip::tcp::resolver(context).resolve(host, std::to_string(port));
      run_operation(deadline, [&](auto on_done) { asio::async_connect(socket, endpoints, on_done); });
      socket.set_option(asio::ip::tcp::no_delay(true));
      if (tls_context) {
        tls_stream.emplace(socket, *tls_context);
        if (verifies_host) tls_stream->set_verify_callback(asio::ssl::host_name_verification(host));
        run_operation(deadline,
                      [&](auto on_done) { tls_stream->async_handshake(TlsStream::client, on_done); });
      }
    }
    const auto request = make_request(path, std::move(body));
    return tls_stream ? exchange(*tls_stream, request, deadline) : exchange(socket, request, deadline);
  }

  http::request<http::string_body> make_request(const std::string& path, std::string body) const {
    http::request<http::string_body> request(http::verb::post, path, 11, std::move(body));
    request.set(http::field::host, address);
    if (!token.empty()) request.set(http::field::authorization, token);
    request.prepare_payload();
    return request;
  }

  /// Each line of the response's body is a message.
  template <class Stream>
  void read_messages(Stream& stream, const http::request<http::string_body>& request, Duration timeout,
                     const std::function<void(const nlohmann::json&)>& on_message) {
    const auto get_deadline = [&] { return std::chrono::steady_clock::now() + timeout; };
    run_operation(get_deadline(), [&](auto on_done) { http::async_write(stream, request, on_done); });
    boost::beast::flat_buffer buffer;
    buffer.reserve(size_t{64} * 1024);
    http::response_parser<http::string_body> parser;
    parser.body_limit(UINT64_MAX);
    std::string& body = parser.get().body();
    while (!parser.is_done() && body.size() <= max_response_size) {
      size_t scanned_size = body.size();
      run_operation(get_deadline(),
                    [&](auto on_done) { http::async_read_some(stream, buffer, parser, on_done); });
      for (size_t end = 0; (end = body.find('\n', std::exchange(scanned_size, 0))) != std::string::npos;) {
        on_message(nlohmann::json::parse(std::string_view(body).substr(0, end)));
        body.erase(0, end + 1);
      }
    }
  }

  template <class Stream>
  http::response<http::string_body> exchange(Stream& stream, const http::request<http::string_body>& request,
                                             std::chrono::steady_clock::time_point deadline) {
    run_operation(deadline, [&](auto on_done) { http::async_write(stream, request, on_done); });
    boost::beast::flat_buffer buffer;
    buffer.reserve(size_t{64} * 1024);
    http::response_parser<http::string_body> parser;
    parser.body_limit(max_response_size);
    run_operation(deadline, [&](auto on_done) { http::async_read(stream, buffer, parser, on_done); });
    return parser.release();
  }

  nlohmann::json post_json(const std::string& path, const nlohmann::json& request, Duration timeout) {
    const auto response = post_request(path, request.dump(), timeout);
    if (response.result() == http::status::ok) return nlohmann::json::parse(response.body());
    // etcd reports an expired or outdated token with several status codes.
    token.clear();
    throw std::runtime_error(response.body());
  }

  std::string address;
  /// The body of the authentication request, or null.
  nlohmann::json login;
  std::string token;
  bool verifies_host = false;
  std::atomic<bool> is_cancelled = false;
  asio::io_context context;
  asio::ip::tcp::socket socket{context};
  std::optional<asio::ssl::context> tls_context;
  std::optional<TlsStream> tls_stream;
};

EtcdClient::EtcdClient(const EtcdEndpoint& endpoint) : impl_(std::make_unique<Impl>()) {
  impl_->address = endpoint.address;
  impl_->verifies_host = endpoint.verifies_host;
  if (!endpoint.user.empty()) impl_->login = {{"name", endpoint.user}, {"password", endpoint.password}};
  if (!endpoint.tls) return;
  const TlsFiles& files = *endpoint.tls;
  // etcd 3.4 offers TLS 1.2 at most, so it cannot use the nodes' TlsContext.
  asio::ssl::context& context = impl_->tls_context.emplace(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  files.authority.empty() ? context.set_default_verify_paths() : context.load_verify_file(files.authority);
  context.set_verify_mode(asio::ssl::verify_peer);
  if (files.certificate.empty()) return;
  context.use_certificate_chain_file(files.certificate);
  context.use_private_key_file(files.key, asio::ssl::context::pem);
}

EtcdClient::~EtcdClient() = default;

nlohmann::json EtcdClient::send_request(const std::string& path, const nlohmann::json& request,
                                        Duration timeout) {
  try {
    if (!impl_->login.is_null() && impl_->token.empty())
      impl_->token = impl_->post_json("/v3/auth/authenticate", impl_->login, timeout).at("token");
    return impl_->post_json(path, request, timeout);
  } catch (const std::exception& error) {
    boost::system::error_code ignored;
    impl_->socket.close(ignored);
    throw EtcdError(fmt::format("{}: {}", path, error.what()));
  }
}

void EtcdClient::follow_stream(const std::string& path, const nlohmann::json& request, Duration timeout,
                               const std::function<void(const nlohmann::json&)>& on_message) {
  std::string cause = "the stream has ended";
  try {
    const auto message = impl_->make_request(path, request.dump());
    impl_->tls_stream ? impl_->read_messages(*impl_->tls_stream, message, timeout, on_message)
                      : impl_->read_messages(impl_->socket, message, timeout, on_message);
  } catch (const std::exception& error) {
    cause = error.what();
  }
  boost::system::error_code ignored;
  impl_->socket.close(ignored);
  throw EtcdError(fmt::format("{}: {}", path, cause));
}

void EtcdClient::cancel_requests() {
  impl_->is_cancelled = true;
  asio::post(impl_->context, [impl = impl_.get()] {
    boost::system::error_code ignored;
    impl->socket.close(ignored);
  });
}

void require_supported_etcd(const std::string& source, const std::string& text) {
  // Before this version, a cluster of one member can acknowledge a write that it has not synced.
  constexpr std::array min_version{3, 4, 21};
  std::smatch match;
  if (std::regex_search(text, match, std::regex(R"((\d{1,4})\.(\d{1,4})\.(\d{1,4}))")) &&
      std::array{std::stoi(match[1]), std::stoi(match[2]), std::stoi(match[3])} >= min_version)
    return;
  throw std::invalid_argument(
      fmt::format("{} reports {:?}; expected etcd {} or later", source, text, fmt::join(min_version, ".")));
}

}  // namespace tracksplit

#include "adapters/etcd/etcd_client.h"

#include <absl/strings/escaping.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace tracksplit {

namespace asio = boost::asio;
namespace http = boost::beast::http;

struct EtcdClient::Impl {
  using TlsStream = asio::ssl::stream<asio::ip::tcp::socket&>;
  static constexpr size_t max_response_size = size_t{1} << 30;

  /// Runs the asynchronous operation that `start` begins, and throws if it fails or passes `deadline`.
  template <class Start>
  void run_operation(std::chrono::steady_clock::time_point deadline, Start start) {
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

  http::response<http::string_body> post(const std::string& path, std::string body, Duration timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    if (!socket.is_open()) {
      const size_t colon = address.rfind(':');
      std::string host = address.substr(0, colon);
      if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
      const auto endpoints = asio::ip::tcp::resolver(context).resolve(host, address.substr(colon + 1));
      run_operation(deadline, [&](auto on_done) { asio::async_connect(socket, endpoints, on_done); });
      socket.set_option(asio::ip::tcp::no_delay(true));
      if (tls_context) {
        tls_stream.emplace(socket, *tls_context);
        run_operation(deadline,
                      [&](auto on_done) { tls_stream->async_handshake(TlsStream::client, on_done); });
      }
    }
    http::request<http::string_body> request(http::verb::post, path, 11, std::move(body));
    request.set(http::field::host, address);
    request.prepare_payload();
    return tls_stream ? exchange(*tls_stream, request, deadline) : exchange(socket, request, deadline);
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

  std::string address;
  std::string last_error;
  asio::io_context context;
  asio::ip::tcp::socket socket{context};
  std::optional<asio::ssl::context> tls_context;
  std::optional<TlsStream> tls_stream;
};

EtcdClient::EtcdClient(const std::string& address, const std::optional<TlsFiles>& tls)
    : impl_(std::make_unique<Impl>()) {
  impl_->address = address;
  if (!tls) return;
  // etcd 3.4 offers TLS 1.2 at most, so it cannot use the nodes' TlsContext.
  asio::ssl::context& context = impl_->tls_context.emplace(asio::ssl::context::tlsv12_client);
  context.load_verify_file(tls->authority);
  context.use_certificate_chain_file(tls->certificate);
  context.use_private_key_file(tls->key, asio::ssl::context::pem);
  context.set_verify_mode(asio::ssl::verify_peer);
}

EtcdClient::~EtcdClient() = default;

std::optional<nlohmann::json> EtcdClient::call(const std::string& path, const nlohmann::json& request,
                                               Duration timeout) {
  try {
    auto response = impl_->post(path, request.dump(), timeout);
    if (response.result() == http::status::ok) return nlohmann::json::parse(response.body());
    impl_->last_error = std::move(response.body());
  } catch (const std::exception& error) {
    impl_->last_error = error.what();
    boost::system::error_code ignored;
    impl_->socket.close(ignored);
  }
  return std::nullopt;
}

bool EtcdClient::check_quorum(Duration timeout) {
  return call("/v3/kv/range", {{"key", absl::Base64Escape("quorum")}}, timeout).has_value();
}

const std::string& EtcdClient::get_last_error() const { return impl_->last_error; }

}  // namespace tracksplit

#include "base/http/http_server.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <thread>

#include "base/http/request_parser.h"
#include "base/net/socket.h"

namespace tracksplit {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  ~HttpServerTest() override { loop_.stop(); }

  /// Returns everything that the server sends until it closes the connection.
  std::string exchange_text(const std::string& text) const {
    const SocketAddress address = resolve_address(address_);
    const UniqueDescriptor client(socket(address.storage.ss_family, SOCK_STREAM, 0));
    check_system_call(connect(client.get(), address.get(), address.size), "connect");
    send(client.get(), text.data(), text.size(), MSG_NOSIGNAL);
    std::string response;
    std::array<char, 65536> buffer{};
    for (ssize_t size = 0; (size = recv(client.get(), buffer.data(), buffer.size(), 0)) > 0;) {
      response.append(buffer.data(), size);
    }
    return response;
  }

 private:
  /// Answers in a later iteration, with a description of the request.
  void handle_request(HttpServer::RequestId id, const HttpRequest& request) {
    const std::string text = request.query.contains("large")
                                 ? std::string(8'000'000, 'x') + "end"
                                 : fmt::format("{} {} {} {}", request.method, fmt::join(request.path, "|"),
                                               request.query, request.body) +
                                       std::string(request.get_header("x-note"));
    loop_.post([this, id, text] { server_.send_response(id, HttpResponse::from_text(200, text)); });
  }

  EventLoop loop_;
  HttpServer server_{loop_,
                     "127.0.0.1:0",
                     std::bind_front(&HttpServerTest::handle_request, this),
                     {.timeout = 3s, .error_headers = {{"X-Error", "yes"}}}};
  std::string address_ = server_.get_address();
  std::jthread thread_{[this] { loop_.run(); }};
};

TEST_F(HttpServerTest, DecodesPathAndQuery) {
  EXPECT_THAT(exchange_text("GET /a%2Fb//c%zz%41?x=1%262&y HTTP/1.0\r\n\r\n"),
              EndsWith(R"(GET a/b|c%zzA {"x": "1&2", "y": ""} )"));
  EXPECT_EQ(encode_url_component("a/b \"\n~"), "a%2Fb%20%22%0A~");
}

TEST_F(HttpServerTest, FindsAHeaderInAnyCaseAndJoinsChunks) {
  EXPECT_THAT(exchange_text("POST / HTTP/1.1\r\nX-Notes: other\r\nX-NOTE: a:b\r\nConnection: close\r\n"
                            "Transfer-Encoding: chunked\r\n\r\n2\r\nbo\r\n2\r\ndy\r\n0\r\n\r\n"),
              EndsWith("bodya:b"));
}

TEST_F(HttpServerTest, AnswersPipelinedRequestsInOrder) {
  EXPECT_THAT(exchange_text("POST /first HTTP/1.1\r\nContent-Length: 4\r\n\r\nbody"
                            "GET /second HTTP/1.1\r\nConnection: close\r\n\r\n"),
              testing::ContainsRegex("POST first \\{\\} bodyHTTP/1.1 200 .*GET second"));
}

TEST_F(HttpServerTest, SendsALargeBodyExceptForHead) {
  EXPECT_THAT(exchange_text("GET /?large HTTP/1.0\r\n\r\n").substr(8'000'000), EndsWith("xend"));
  EXPECT_THAT(exchange_text("HEAD /?large HTTP/1.0\r\n\r\n"),
              testing::AllOf(HasSubstr("Content-Length: 8000003\r\n"), EndsWith("\r\n\r\n")));
}

TEST_F(HttpServerTest, RefusesMalformedAndOversizedRequests) {
  EXPECT_THAT(exchange_text("not http\r\n\r\n"), StartsWith("HTTP/1.1 400 "));
  EXPECT_THAT(exchange_text("GET /" + std::string(40'000, 'x')),
              testing::AllOf(StartsWith("HTTP/1.1 431 "), testing::HasSubstr("\r\nX-Error: yes\r\n")));
  EXPECT_THAT(exchange_text("POST / HTTP/1.1\r\nContent-Length: 9999999\r\n\r\n"),
              StartsWith("HTTP/1.1 413 "));
}

TEST_F(HttpServerTest, AcceptsLargeCookies) {
  EXPECT_THAT(exchange_text("GET / HTTP/1.1\r\nConnection: close\r\nCookie: " + std::string(30'000, 'x') +
                            "\r\n\r\n"),
              StartsWith("HTTP/1.1 200 "));
}

TEST(RequestParser, LimitsTheSumOfFieldsThatArriveSeparately) {
  constexpr size_t max_header_size = 8192;
  RequestParser parser(max_header_size, 0);
  std::string input = "GET / HTTP/1.1\r\nX";
  boost::beast::error_code error = boost::beast::http::error::need_more;
  size_t field_count = 0;
  for (; error == boost::beast::http::error::need_more && field_count < 100; ++field_count) {
    input += "-Field: " + std::string(1000, 'x') + "\r\nX";
    input.erase(0, parser.put(boost::asio::buffer(input), error));
  }
  EXPECT_EQ(error, boost::beast::http::error::header_limit);
  EXPECT_EQ(field_count, 9);
}

TEST_F(HttpServerTest, ClosesAConnectionWhoseRequestNeverEnds) { EXPECT_EQ(exchange_text("GET / HT"), ""); }

}  // namespace
}  // namespace tracksplit

#include "media/whip/whip_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <future>

#include "base/core/host_port.h"
#include "media/gateway/gateway_fixture.h"
#include "media/whip/test_peer.h"

namespace tracksplit::whip {
namespace {

namespace http = boost::beast::http;
using Response = http::response<http::string_body>;
using Headers = std::map<std::string, std::string>;
using testing::HasSubstr;

constexpr const char* endpoint = "/live/news/whip";

std::string find_attribute(const Response& response, const std::string& name) {
  const size_t start = response.body().find("a=" + name + ":") + name.size() + 3;
  return response.body().substr(start, response.body().find('\r', start) - start);
}

IceCredentials find_credentials(const Response& response) {
  return {find_attribute(response, "ice-ufrag"), find_attribute(response, "ice-pwd")};
}

class WhipServerTest : public MediaGatewayTest {
 protected:
  WhipServerTest() {
    options.server_factories = {make_whip_server_factory(
        {.listen_address = "127.0.0.1:0",
         .list_other_ingests = [] { return std::vector<std::string>{"other.example:8082"}; },
         .on_listening = [this](const std::string& bound_address) { address = bound_address; }})};
    change_port();
  }

  Response send_request(http::verb method, const std::string& target, const Headers& headers = {},
                        const std::string& body = "") {
    get_gateway();
    auto result = std::async(std::launch::async, [&] {
      boost::asio::io_context context;
      boost::asio::ip::tcp::socket stream(context);
      stream.connect({boost::asio::ip::address_v4::loopback(), split_address(address).port});
      http::request<http::string_body> message(method, target, 11, body);
      for (const auto& [name, value] : headers) message.set(name, value);
      message.prepare_payload();
      http::write(stream, message);
      boost::beast::flat_buffer buffer;
      Response response;
      http::read(stream, buffer, response);
      return response;
    });
    run_until([&] { return result.wait_for(0s) == std::future_status::ready; });
    return result.get();
  }

  Response send_offer(const std::string& target = endpoint, Headers headers = {}) {
    headers.emplace("Content-Type", "application/sdp");
    return send_request(http::verb::post, target, headers, peer.format_offer());
  }

  Response send_patch(const std::string& condition, const std::string& fragment) {
    return send_request(http::verb::patch, location,
                        {{"Content-Type", "application/trickle-ice-sdpfrag"}, {"If-Match", condition}},
                        fragment);
  }

  void change_port() {
    socket.emplace(loop.get_poller(), parse_numeric_address("127.0.0.1:0").value(),
                   [this](const Datagram& datagram) {
                     peer.receive_datagram(datagram.bytes);
                     flush_output();
                   });
  }

  void flush_output() {
    for (const std::string& bytes : std::exchange(peer.output, {}))
      socket->send_datagram({parse_numeric_address(address).value()}, as_bytes(bytes));
  }

  Response connect_peer() {
    Response answer = send_offer();
    location = answer["Location"];
    peer.send_binding_request(find_credentials(answer));
    peer.start_handshake(find_attribute(answer, "fingerprint"));
    flush_output();
    EXPECT_TRUE(run_until([&] { return peer.rtcp_count > 0; }));
    return answer;
  }

  /// Returns whether further audio reaches the cluster.
  bool send_audio() {
    const size_t expected_count = units.audio.size() + 40;
    return run_until([&] {
      for (int count = 0; count < 5; ++count) peer.send_audio_packet();
      flush_output();
      return units.audio.size() >= expected_count;
    });
  }

  std::string address;
  std::string location;
  TestPeer peer;
  std::optional<UdpSocket> socket;
};

TEST_F(WhipServerTest, PublishesUntilTheSessionIsDeleted) {
  const Response answer = connect_peer();
  EXPECT_EQ(answer.result_int(), 201);
  EXPECT_EQ(answer["Link"], "<//other.example:8082/live/news/whip>; rel=\"alternate\"");
  EXPECT_EQ(request.channel.name, "news");
  EXPECT_TRUE(send_audio());
  EXPECT_EQ(send_request(http::verb::get, location)["Tracksplit-State"], "live");
  EXPECT_EQ(send_request(http::verb::delete_, location).result_int(), 200);
  EXPECT_TRUE(run_until([&] { return progress.is_ended; }));
  EXPECT_GE(std::ssize(units.audio) * 1024, peer.audio_packet_count * 960);
  EXPECT_EQ(send_request(http::verb::delete_, location).result_int(), 404);
}

TEST_F(WhipServerTest, KeepsTheSessionAcrossANewPortAndAnIceRestart) {
  const Response answer = connect_peer();
  ASSERT_TRUE(send_audio());
  change_port();
  EXPECT_TRUE(send_audio());

  const std::string candidate =
      "a=ice-ufrag:user\r\na=ice-pwd:0123456789012345678901\r\na=end-of-candidates\r\n";
  EXPECT_EQ(send_patch(answer["ETag"], candidate).result_int(), 204);
  EXPECT_EQ(send_patch("", candidate).result_int(), 428);
  EXPECT_EQ(send_patch("*", "").result_int(), 400);
  const Response restart = send_patch("*", "a=ice-ufrag:next\r\na=ice-pwd:another\r\n");
  EXPECT_EQ(restart.result_int(), 200);
  EXPECT_NE(find_credentials(restart), find_credentials(answer));
  EXPECT_EQ(send_patch(answer["ETag"], candidate).result_int(), 412);

  change_port();
  peer.binding_response_count = peer.rtcp_count = 0;
  peer.send_binding_request(find_credentials(answer));
  peer.send_binding_request(find_credentials(restart));
  EXPECT_TRUE(send_audio());
  EXPECT_TRUE(run_until([&] { return peer.rtcp_count > 0; }));
  EXPECT_EQ(peer.binding_response_count, 1);
  EXPECT_EQ(session_ids.size(), 1);
}

TEST_F(WhipServerTest, PassesTheTokenAndTheOptionsOn) {
  options.check_token = [](std::string_view, std::string_view token) {
    return token == "valid" ? std::nullopt : std::optional<std::string>("the token has expired");
  };
  const Response refused = send_offer(endpoint, {{"Authorization", "Bearer expired"}});
  EXPECT_EQ(refused.result_int(), 401);
  EXPECT_EQ(refused.body(), "the token has expired\n");
  EXPECT_TRUE(session_ids.empty());
  const Response answer =
      send_offer("/live/news/whip?languages=es,fr&video_kbps=1000", {{"Authorization", "Bearer valid"}});
  EXPECT_EQ(request.token, "valid");
  EXPECT_THAT(request.channel.languages, testing::ElementsAre("es", "fr"));
  EXPECT_THAT(answer.body(), HasSubstr("b=AS:850\r\n"));
}

TEST_F(WhipServerTest, ReportsTheClustersRefusalsInTheResponseToTheOffer) {
  refusal = Error{.code = ErrorCode::capacity_exhausted, .message = "no video cores", .retry_after = 2500ms};
  const Response response = send_offer();
  EXPECT_EQ(response.result_int(), 503);
  EXPECT_EQ(response["Retry-After"], "3");
  EXPECT_THAT(response.body(), HasSubstr("no video cores"));
  revocation = "the token is revoked";
  EXPECT_EQ(send_offer().result_int(), 403);
}

TEST_F(WhipServerTest, RefusesWithoutCapacityToConvert) {
  options.conversion_cores = 0;
  const Response response = send_offer();
  EXPECT_EQ(response.result_int(), 503);
  EXPECT_EQ(response["Retry-After"], "5");
  EXPECT_TRUE(session_ids.empty());
}

TEST_F(WhipServerTest, DrainClosesSessionsAndRefusesOffers) {
  connect_peer();
  gateway->start_drain();
  EXPECT_TRUE(run_until([&] { return peer.dtls->is_closed_by_peer(); }));
  EXPECT_EQ(send_offer().result_int(), 503);
  EXPECT_FALSE(progress.is_ended);
}

TEST_F(WhipServerTest, AnswersOtherRequests) {
  EXPECT_THAT(send_request(http::verb::get, "/?channel=news").body(), HasSubstr("Go live"));
  EXPECT_THAT(std::string(send_request(http::verb::options, endpoint)["Access-Control-Allow-Headers"]),
              HasSubstr("Authorization"));
  EXPECT_EQ(send_request(http::verb::get, "/live").result_int(), 404);
  EXPECT_EQ(send_request(http::verb::put, endpoint).result_int(), 405);
  EXPECT_EQ(send_offer(endpoint, {{"Content-Type", "text/plain"}}).result_int(), 415);
  EXPECT_EQ(send_request(http::verb::post, endpoint, {{"Content-Type", "application/sdp"}}).result_int(),
            400);
  for (const char* target : {"/live/a%20b/whip", "/live/a%2Fb/whip", "/live/news/whip?unknown=1"})
    EXPECT_EQ(send_offer(target).result_int(), 400) << target;
}

}  // namespace
}  // namespace tracksplit::whip

#include "media/whip/whip_server.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "base/core/host_port.h"
#include "base/http/http_server.h"
#include "media/gateway/stream_name.h"
#include "media/gateway/stream_normalizer.h"
#include "media/whip/datagram_router.h"
#include "media/whip/go_live_files.h"

namespace tracksplit {
namespace whip {
namespace {

/// Chromium's offer has about 7 kB.
constexpr size_t max_body_size = 32 * 1024;
/// The URL of a session is its only credential, because a show may outlast its token.
constexpr size_t session_id_size = 16;
constexpr Duration conversion_retry_delay = 5s;

/// Throws MediaError.
PublisherOptions read_publisher_options(const HttpRequest& request) {
  const std::string& channel = request.path[1];
  std::string name = encode_url_component(channel) + "?";
  for (const auto& [key, value] : request.query)
    name += encode_url_component(key) + "=" + encode_url_component(value) + "&";
  PublisherOptions options = parse_stream_name(name);
  if (options.channel.name != channel)
    throw MediaError("the channel in the URL is not up to 128 letters, digits, '-', '_' or '.'");
  if (!request.get_bearer_token().empty()) options.token = request.get_bearer_token();
  return options;
}

double estimate_conversion_cores(const Offer& offer) {
  double cores = 0;
  for (const Track& track : offer.tracks) {
    if (track.codec != Codec::h264)
      cores += StreamNormalizer::estimate_cores(track.source, {default_picture_size, Duration(1s) / 30});
  }
  return cores;
}

HttpResponse make_method_response(const HttpRequest& request, const char* methods) {
  HttpResponse response = request.method == "OPTIONS" || request.method == "GET"
                              ? HttpResponse{.status = 204}
                              : make_refusal(405, fmt::format("expected one of the methods {}", methods));
  response.headers = {{"Allow", methods},
                      {"Access-Control-Allow-Methods", methods},
                      {"Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match"},
                      {"Access-Control-Max-Age", "7200"},
                      {"Accept-Post", "application/sdp"}};
  return response;
}

class WhipServer final : public EncoderServer {
 public:
  WhipServer(GatewayContext& context, WhipOptions options)
      : context_(context),
        options_(std::move(options)),
        http_(context.loop, options_.listen_address, std::bind_front(&WhipServer::handle_request, this),
              {.max_connection_count = context.options.max_connection_count,
               .max_body_size = max_body_size,
               .tls = options_.tls}),
        address_(resolve_address(http_.get_address())),
        socket_(context.loop.get_poller(), address_,
                std::bind_front(&DatagramRouter::route_datagram, &router_)),
        tick_timer_(context.loop.create_timer([this] { handle_tick(); })) {
    options_.on_listening(http_.get_address());
  }

  void start_drain() override {
    is_draining_ = true;
    for (auto& [id, connection] : connections_) connection.abort_stream("this ingest is draining");
  }

 private:
  void handle_request(HttpServer::RequestId id, const HttpRequest& request) {
    const std::vector<std::string>& path = request.path;
    if (path.size() < 3 || path.size() > 4 || path[0] != "live" || path[2] != "whip") {
      const auto file = path.size() <= 1 && request.method == "GET"
                            ? find_go_live_file(path.empty() ? "" : path[0])
                            : std::nullopt;
      return http_.send_response(
          id, file.value_or(make_refusal(404, "expected / for the page, or /live/CHANNEL/whip")));
    }
    std::optional<HttpResponse> response;
    try {
      if (path.size() == 4) {
        response = handle_session_request(request);
      } else {
        response = request.method == "POST" ? handle_offer(id, request)
                                            : make_method_response(request, "OPTIONS, GET, POST");
      }
    } catch (const MediaError& error) {
      response = make_refusal(400, error.what());
    }
    if (response) send_response(id, path[1], std::move(*response));
  }

  /// Returns nothing if a new session will respond.
  std::optional<HttpResponse> handle_offer(HttpServer::RequestId id, const HttpRequest& request) {
    PublisherOptions publisher = read_publisher_options(request);
    const std::string channel = publisher.channel.name;
    const MediaGatewayOptions& gateway = context_.options;
    if (const auto refusal =
            gateway.check_token ? gateway.check_token(channel, publisher.token) : std::nullopt) {
      gateway.on_refusal("", RefusalCause::invalid_token);
      return make_refusal(401, *refusal);
    }
    if (!absl::StartsWithIgnoreCase(std::string(request.get_header("Content-Type")), "application/sdp"))
      return make_refusal(415, "expected Content-Type: application/sdp");
    Offer offer = parse_offer(request.body);
    if (const std::optional<Error> refusal = check_capacity(offer)) {
      spdlog::warn("refused encoder: channel={:?} cause={:?}", channel, refusal->message);
      return make_refusal(503, refusal->message, refusal->retry_after);
    }

    const std::string session_id = generate_secret(session_id_size);
    const auto respond_to_offer = [this, id, channel, session_id](HttpResponse response) {
      if (response.status == 201)
        response.headers.emplace_back("Location", fmt::format("/live/{}/whip/{}", channel, session_id));
      send_response(id, channel, std::move(response));
    };
    const LocalTransport local{
        .fingerprint = identity_.get_fingerprint(),
        .hosts = options_.public_hosts.empty() ? list_local_hosts(address_) : options_.public_hosts,
        .port = split_address(format_address(address_)).port};
    const auto position =
        connections_
            .try_emplace(session_id, context_,
                         fmt::format("{} (WHIP session {})", http_.get_client_host(id), ++session_count_),
                         identity_, std::move(offer), local,
                         WhipConnection::Handlers{std::bind_front(&UdpSocket::send_datagram, &socket_),
                                                  respond_to_offer})
            .first;
    try {
      position->second.start_session(std::move(publisher));
    } catch (const MediaError& error) {
      connections_.erase(position);
      return make_refusal(401, error.what());
    }
    router_.update_routes(position->second);
    if (connections_.size() == 1) schedule_tick();
    return std::nullopt;
  }

  std::optional<Error> check_capacity(const Offer& offer) const {
    if (is_draining_) return Error{.message = "this ingest is draining"};
    if (const uint32_t limit = context_.options.max_connection_count; connections_.size() >= limit)
      return Error{.message = fmt::format("this ingest is at max_connection_count={}", limit)};
    const double cores = estimate_conversion_cores(offer);
    if (context_.converters.has_capacity(cores)) return std::nullopt;
    return Error{.message = fmt::format(
                     "this ingest lacks the {:.2f} --conversion-cores that the offer's codecs need", cores),
                 .retry_after = conversion_retry_delay};
  }

  HttpResponse handle_session_request(const HttpRequest& request) {
    constexpr const char* methods = "OPTIONS, GET, PATCH, DELETE";
    if (request.method == "OPTIONS") return make_method_response(request, methods);
    // The last packets may have been sent before a DELETE request, and not read yet.
    socket_.receive_datagrams();
    const auto found = connections_.find(request.path[3]);
    if (found == connections_.end() || found->second.get_transport() == nullptr)
      return make_refusal(404, "this ingest has no such session: it may have ended");
    WhipConnection& connection = found->second;
    if (request.method == "DELETE") {
      connection.handle_delete();
      return HttpResponse::from_text(200, "the session has ended\n");
    }
    HttpResponse response =
        request.method == "PATCH" ? connection.handle_patch(request) : make_method_response(request, methods);
    router_.update_routes(connection);
    response.headers.emplace_back("Tracksplit-State", connection.is_publishing() ? "live" : "waiting");
    return response;
  }

  void send_response(HttpServer::RequestId id, const std::string& channel, HttpResponse response) {
    auto& headers = response.headers;
    headers.emplace_back("Cache-Control", "no-store");
    headers.emplace_back("Access-Control-Allow-Origin", "*");
    headers.emplace_back("Access-Control-Expose-Headers",
                         "Accept-Patch, ETag, Link, Location, Retry-After, Tracksplit-State");
    for (const std::string& address : options_.list_other_ingests()) {
      headers.emplace_back("Link", fmt::format("<//{}/live/{}/whip>; rel=\"alternate\"", address,
                                               encode_url_component(channel)));
    }
    http_.send_response(id, response);
  }

  void schedule_tick() { tick_timer_->start_at(context_.loop.now() + MediaReceiver::tick_interval); }

  void handle_tick() {
    for (auto& [id, connection] : connections_) {
      connection.handle_tick();
      if (connection.get_transport() == nullptr) router_.update_routes(connection);
    }
    std::erase_if(connections_, [](const auto& item) { return item.second.is_finished(); });
    if (!connections_.empty()) schedule_tick();
  }

  GatewayContext& context_;
  WhipOptions options_;
  DtlsIdentity identity_;
  HttpServer http_;
  SocketAddress address_;
  DatagramRouter router_;
  UdpSocket socket_;
  /// By the id in their URL.
  std::map<std::string, WhipConnection> connections_;
  std::unique_ptr<Timer> tick_timer_;
  uint64_t session_count_ = 0;
  bool is_draining_ = false;
};

}  // namespace
}  // namespace whip

EncoderServerFactory make_whip_server_factory(WhipOptions options) {
  return [options = std::move(options)](GatewayContext& context) {
    return std::make_unique<whip::WhipServer>(context, options);
  };
}

}  // namespace tracksplit

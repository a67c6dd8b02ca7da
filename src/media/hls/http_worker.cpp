#include "media/hls/http_worker.h"

#include "adapters/directory/directory.h"
#include "base/http/web_socket.h"
#include "base/net/loop_thread.h"
#include "media/hls/player_files.h"
#include "media/hls/stream_request.h"

namespace tracksplit {
namespace {

/// RFC 8216bis, section 6.2.5.2.
constexpr Duration wait_timeout = 3 * Rendition::target_duration;
constexpr Duration expiry_interval = 250ms;

}  // namespace

HttpWorker::HttpWorker(size_t index, const HlsOptions& options, StreamCatalog& catalog,
                       BrowserHandler on_browser)
    : thread_bit_(uint64_t{1} << index),
      options_(options),
      catalog_(catalog),
      on_browser_(std::move(on_browser)),
      tokens_(options.check_token),
      loop_(LoopThread::get_loop_options()),
      http_(loop_, std::bind_front(&HttpWorker::handle_request, this), options.http),
      expiry_timer_(loop_, expiry_interval, [this] { expire_requests(); }) {}

void HttpWorker::post_connection(UniqueDescriptor socket) {
  loop_.post([this, shared = std::make_shared<UniqueDescriptor>(std::move(socket))] {
    http_.add_connection(std::move(*shared));
  });
}

void HttpWorker::post_stream_change(const StreamCatalog::Entry& entry, const std::string& rendition_name) {
  loop_.post([this, key = &entry, rendition_name] {
    if (const auto found = wait_lists_.find(key); found != wait_lists_.end())
      answer_waiting_requests(found->second, rendition_name);
  });
}

void HttpWorker::handle_request(HttpServer::RequestId id, const HttpRequest& request) {
  if (const std::optional<HttpResponse> response = route_request(id, request))
    http_.send_response(id, *response);
}

std::optional<HttpResponse> HttpWorker::route_request(HttpServer::RequestId id, const HttpRequest& request) {
  if (request.method != "GET") {
    HttpResponse response = make_text_response(request.method == "OPTIONS" ? 200 : 405, "use GET or HEAD");
    response.headers.emplace_back("Allow", "GET, HEAD, OPTIONS");
    response.headers.emplace_back("Access-Control-Allow-Headers", "*, Authorization");
    return response;
  }
  if (request.path.size() <= 1) {
    if (auto file = find_player_file(request.path.empty() ? "" : request.path[0])) return file;
  }
  if (request.path.size() < 3 || request.path[0] != "live") return make_text_response(404, "no such file");
  const std::string& channel_name = request.path[1];
  if (request.path.size() == 3 && request.path[2] == "stream") return open_web_socket(id, request);
  std::string token_parameter;
  if (options_.check_token) {
    // Players repeat a header by themselves, so playlists pass on only a token that was in the URL.
    std::string_view token = request.get_bearer_token();
    if (const auto parameter = request.query.find("token");
        token.empty() && parameter != request.query.end()) {
      token = parameter->second;
      token_parameter = "token=" + encode_url_component(token);
    }
    const TokenVerdict verdict = tokens_.check_token(
        channel_name, token, std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
    if (const auto refusal = find_token_refusal(verdict, catalog_.get_access_rules()->blocks))
      return make_text_response(403, *refusal);
    if (verdict.is_for_all_channels && !token_parameter.empty())
      return make_text_response(403, "a token for all channels must be in the Authorization header");
  }
  if (request.path.size() == 3 && request.path[2] == "access")
    return catalog_.get_access_rules()->blocks.contains({BlockKind::channel, channel_name})
               ? make_text_response(403, stopped_channel_message)
               : make_text_response(200, "allowed");
  std::optional<HlsResource> resource = HlsResource::parse_request(request);
  if (!resource) return make_text_response(400, "not the URL of an HLS playlist or media file");
  resource->token_parameter = std::move(token_parameter);
  resource->is_protected = options_.check_token != nullptr;
  return read_or_wait(id, channel_name, std::move(*resource));
}

std::optional<HttpResponse> HttpWorker::open_web_socket(HttpServer::RequestId id,
                                                        const HttpRequest& request) {
  const std::optional<std::string> response = web_socket::answer_handshake(request);
  if (!response) return make_text_response(400, "this URL needs a WebSocket of version 13");
  std::optional<WatchRequest> watch_request = parse_stream_request(request);
  if (!watch_request) {
    return make_text_response(
        400, "expected numbers for both incarnation and next_bundle, and a redirect_count of at most 255");
  }
  on_browser_(http_.release_connection(id), Bytes::copy_from(*response), std::move(*watch_request));
  return std::nullopt;
}

std::optional<HttpResponse> HttpWorker::read_or_wait(HttpServer::RequestId id,
                                                     const std::string& channel_name, HlsResource resource) {
  const std::shared_ptr<StreamCatalog::Entry> entry =
      catalog_.get_entry(channel_name, resource.incarnation, loop_.now());
  if (entry == nullptr) {
    return make_text_response(
        503, "this edge has reached max_hls_stream_count=" + std::to_string(options_.max_stream_count));
  }
  // This precedes the read, so that a change just after the read is reported.
  WaitList& list = wait_lists_[entry.get()];
  if (list.entry == nullptr) {
    list.entry = entry;
    entry->waiting_threads |= thread_bit_;
  }
  if (auto response = get_hls_response(*entry->stream, resource)) return response;
  // Requests of closed connections wait too, so the connection limit alone is no bound.
  if (waiting_request_count_ >= 2 * options_.http.max_connection_count)
    return make_text_response(503, "too many requests are waiting");
  ++waiting_request_count_;
  list.requests.push_back({id, std::move(resource), loop_.now() + wait_timeout});
  return std::nullopt;
}

void HttpWorker::answer_waiting_requests(WaitList& list, const std::string& rendition_name) {
  waiting_request_count_ -= list.requests.remove_if([&](const WaitingRequest& request) {
    const std::string& name = request.resource.rendition_name;
    if (!rendition_name.empty() && !name.empty() && name != rendition_name) return false;
    const std::optional<HttpResponse> response = get_hls_response(*list.entry->stream, request.resource);
    if (response) http_.send_response(request.id, *response);
    return response.has_value();
  });
}

void HttpWorker::expire_requests() {
  for (auto item = wait_lists_.begin(); item != wait_lists_.end();) {
    auto& [entry, requests] = item->second;
    for (; !requests.empty() && requests.front().deadline <= loop_.now(); requests.pop_front()) {
      // Not 503, for which a proxy would try the other edges, and count it as a failure of each.
      http_.send_response(requests.front().id, make_text_response(504, "the channel's output has stalled"));
      --waiting_request_count_;
    }
    if (requests.empty()) entry->waiting_threads &= ~thread_bit_;
    item = requests.empty() ? wait_lists_.erase(item) : std::next(item);
  }
}

}  // namespace tracksplit

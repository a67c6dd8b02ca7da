#include "hls/hls_server.h"

#include "hls/player_files.h"

namespace tracksplit {
namespace {

/// RFC 8216bis, section 6.2.5.2.
constexpr Duration wait_timeout = 3 * Rendition::target_duration;
constexpr Duration unused_stream_timeout = 30s;
/// The shortest time between two streams of one name, which bounds the work that requests can cause.
constexpr Duration restart_interval = 1s;
constexpr Duration expiry_interval = 250ms;

}  // namespace

HlsServer::HlsServer(EventLoop& loop, BundleSource source, HlsOptions options)
    : loop_(loop),
      source_(std::move(source)),
      options_(std::move(options)),
      muxer_(load_cmaf_muxer()),
      http_(loop, options_.listen_address, std::bind_front(&HlsServer::handle_request, this), options_.http),
      expiry_timer_(loop, expiry_interval, [this] { expire_entries(); }) {}

void HlsServer::handle_request(HttpServer::RequestId id, const HttpRequest& request) {
  if (const std::optional<HttpResponse> response = route_request(id, request))
    http_.send_response(id, *response);
}

std::optional<HttpResponse> HlsServer::route_request(HttpServer::RequestId id, const HttpRequest& request) {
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
  std::string token_parameter;
  if (options_.check_token) {
    // Players repeat a header by themselves, so playlists pass on only a token that was in the URL.
    std::string_view token = request.get_bearer_token();
    if (const auto parameter = request.query.find("token");
        token.empty() && parameter != request.query.end()) {
      token = parameter->second;
      token_parameter = "token=" + encode_url_component(token);
    }
    const TokenVerdict verdict = options_.check_token(channel_name, token);
    if (verdict.refusal) return make_text_response(403, *verdict.refusal);
    if (verdict.is_for_all_channels && !token_parameter.empty())
      return make_text_response(403, "a token for all channels must be in the Authorization header");
  }
  if (request.path.size() == 3 && request.path[2] == "access")
    return source_.is_channel_stopped(channel_name) ? make_text_response(403, stopped_channel_message)
                                                    : make_text_response(200, "allowed");
  std::optional<HlsResource> resource = HlsResource::parse_request(request);
  if (!resource) return make_text_response(400, "not the URL of an HLS playlist or media file");
  resource->token_parameter = std::move(token_parameter);
  resource->is_protected = options_.check_token != nullptr;

  Entry* entry = get_entry(channel_name, resource->incarnation);
  if (entry == nullptr) {
    return make_text_response(
        503, "this edge has reached max_hls_stream_count=" + std::to_string(options_.max_stream_count));
  }
  entry->last_request_time = loop_.now();
  if (auto response = get_hls_response(*entry->stream, *resource)) return response;
  // Requests of closed connections wait too, so the connection limit alone is no bound.
  if (waiting_request_count_ >= 2 * options_.http.max_connection_count) {
    return make_text_response(503, "too many requests are waiting");
  }
  ++waiting_request_count_;
  entry->waiting_requests.push_back({id, std::move(*resource), loop_.now() + wait_timeout});
  return std::nullopt;
}

HlsServer::Entry* HlsServer::get_entry(const std::string& channel_name, ChannelId incarnation) {
  Entry* latest = nullptr;
  for (auto [item, end] = entries_.equal_range(channel_name); item != end; ++item) {
    latest = &item->second;
    if (incarnation != ChannelId::none && latest->stream->get_incarnation() == incarnation) return latest;
  }
  // Only the edge knows whether a finished stream has a successor.
  if (latest != nullptr &&
      (!latest->stream->is_finished() || loop_.now() - latest->start_time < restart_interval)) {
    return latest;
  }
  // Requests for names that are not live must not use up the limit.
  if (entries_.size() >= options_.max_stream_count) {
    std::erase_if(entries_, [](const auto& item) { return item.second.stream->get_error().has_value(); });
  }
  if (entries_.size() >= options_.max_stream_count) return nullptr;
  Entry& entry = entries_.emplace(channel_name, Entry{.start_time = loop_.now()})->second;
  entry.stream = std::make_unique<HlsStream>(
      source_, muxer_, channel_name,
      [this, &entry](const NamedRendition* changed) { answer_waiting_requests(entry, changed); });
  return &entry;
}

void HlsServer::answer_waiting_requests(Entry& entry, const NamedRendition* changed) {
  waiting_request_count_ -= entry.waiting_requests.remove_if([&](const WaitingRequest& request) {
    const std::string& name = request.resource.rendition_name;
    if (changed != nullptr && !name.empty() && name != changed->name) return false;
    const std::optional<HttpResponse> response = get_hls_response(*entry.stream, request.resource);
    if (response) http_.send_response(request.id, *response);
    return response.has_value();
  });
}

void HlsServer::expire_entries() {
  for (auto item = entries_.begin(); item != entries_.end();) {
    Entry& entry = item->second;
    entry.stream->advance_time(expiry_interval);
    std::list<WaitingRequest>& requests = entry.waiting_requests;
    for (; !requests.empty() && requests.front().deadline <= loop_.now(); requests.pop_front()) {
      // Not 503, for which a proxy would try the other edges, and count it as a failure of each.
      http_.send_response(requests.front().id, make_text_response(504, "the channel's output has stalled"));
      --waiting_request_count_;
    }
    const auto previous = item == entries_.begin() ? entries_.end() : std::prev(item);
    const bool is_duplicate = previous != entries_.end() && previous->first == item->first &&
                              previous->second.stream->get_incarnation() == entry.stream->get_incarnation();
    const bool has_failed = entry.stream->get_error() && loop_.now() - entry.start_time >= restart_interval;
    const bool is_unused = loop_.now() - entry.last_request_time >= unused_stream_timeout;
    item = requests.empty() && (has_failed || is_duplicate || is_unused) ? entries_.erase(item)
                                                                         : std::next(item);
  }
}

}  // namespace tracksplit

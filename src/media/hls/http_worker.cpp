#include "media/hls/http_worker.h"

#include <fmt/format.h>

#include "adapters/directory/directory.h"
#include "base/http/web_socket.h"
#include "base/net/loop_thread.h"
#include "base/security/access_token.h"
#include "media/hls/player_files.h"
#include "media/hls/stream_request.h"

namespace tracksplit {
namespace {

/// RFC 8216bis, section 6.2.5.2.
constexpr Duration wait_timeout = 3 * Rendition::target_duration;
constexpr Duration expiry_interval = 250ms;
constexpr const char* shared_token_in_url_message =
    "a token for all channels must be in the Authorization header";

/// A proxy that sends "Prefer: wait=SECONDS" (RFC 7240) can tell a silent edge from a stalled channel.
Duration get_wait_timeout(const HttpRequest& request) {
  constexpr std::string_view prefix = "wait=";
  const std::string_view preference = request.get_header("Prefer");
  const std::optional<uint64_t> wait_s =
      preference.starts_with(prefix) ? parse_number(preference.substr(prefix.size())) : std::nullopt;
  return wait_s && std::cmp_less(*wait_s, wait_timeout / 1s) ? std::chrono::seconds(*wait_s) : wait_timeout;
}

}  // namespace

HttpWorker::HttpWorker(size_t index, const HlsOptions& options, StreamCatalog& catalog,
                       PlaybackMeter& playbacks, ThumbnailSource get_thumbnail, BrowserHandler on_browser)
    : thread_bit_(uint64_t{1} << index),
      options_(options),
      catalog_(catalog),
      playbacks_(playbacks),
      get_thumbnail_(std::move(get_thumbnail)),
      on_browser_(std::move(on_browser)),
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
  const std::string_view leaf =
      request.path.size() == 3 && request.path[0] == "live" ? request.path[2] : std::string_view();
  const bool is_report = request.method == "POST" && leaf == "report";
  if (request.method != "GET" && !is_report) {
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
  if (leaf == "stream") return open_web_socket(id, request);
  const bool is_access_query = leaf == "access";
  const bool is_edge_query = leaf == "edges";
  const bool is_thumbnail = leaf == "thumbnail.jpg";
  std::optional<HlsResource> resource = is_access_query || is_edge_query || is_report || is_thumbnail
                                            ? HlsResource{}
                                            : HlsResource::parse_request(request);
  const std::optional<RecordedResource> recorded = RecordedResource::parse_path(request.path);
  if (recorded) resource = {.incarnation = recorded->incarnation};
  if (!resource) return make_text_response(400, "not the URL of an HLS playlist or media file");
  if (catalog_.get_access_rules() == nullptr)
    return make_text_response(503, "this edge has not received the stops and revocations yet");
  if (const auto refusal = authorize_request(id, request, *resource))
    return make_text_response(403, *refusal);
  if (is_report) return playbacks_.add_report(channel_name, request.query);
  if (is_edge_query)
    return make_text_response(200, fmt::to_string(fmt::join(catalog_.get_other_edges(), "\n")));
  const auto rules = catalog_.get_access_rules();
  resource->is_stopped = rules->blocks.contains({BlockKind::channel, channel_name}) ||
                         rules->stopped_incarnations.contains(resource->incarnation);
  if (resource->is_stopped &&
      (resource->is_protected || resource->incarnation == ChannelId::none || recorded))
    return make_text_response(is_access_query ? 403 : 410, stopped_channel_message);
  if (is_access_query) return make_text_response(200, "allowed");
  if (recorded) return read_recording(id, *recorded, *resource);
  if (is_thumbnail) {
    request_thumbnail(id, channel_name, *resource);
    return std::nullopt;
  }
  if (resource->type == HlsResource::Type::part || resource->type == HlsResource::Type::segment)
    resource->on_video_served = std::bind_front(&PlaybackMeter::add_served_video, &playbacks_, channel_name);
  return read_or_wait(id, channel_name, std::move(*resource), get_wait_timeout(request));
}

void HttpWorker::request_thumbnail(HttpServer::RequestId id, const std::string& channel_name,
                                   const HlsResource& resource) {
  get_thumbnail_(channel_name, [this, id, resource](const ThumbnailCache::Result& result) {
    const auto* error = std::get_if<Error>(&result);
    loop_.post([this, id,
                response = error != nullptr ? make_error_response(*error)
                                            : make_thumbnail_response(resource, std::get<Bytes>(result))] {
      http_.send_response(id, response);
    });
  });
}

std::optional<std::string> HttpWorker::authorize_request(HttpServer::RequestId id, const HttpRequest& request,
                                                         HlsResource& resource) {
  if (!options_.check_token) return std::nullopt;
  resource.is_protected = true;
  const std::string& channel = request.path[1];
  const std::string& client_host = http_.get_client_host(id);
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  // Players repeat a header by themselves, so only a credential in the URL needs a session token.
  std::string_view token = request.get_bearer_token();
  if (token.empty() && request.query.contains("token")) {
    token = request.query.at("token");
    resource.make_session_token = [token = std::string(token), channel, client_host](ChannelId incarnation) {
      return derive_session_token(token, {channel, incarnation, client_host});
    };
  }
  TokenVerdict verdict;
  if (token.empty() && request.query.contains("session")) {
    const std::string& session_token = request.query.at("session");
    resource.make_session_token = [session_token](ChannelId) { return session_token; };
    verdict = session_tokens_.check_token(
        fmt::format("{}/{}/{}", to_integer(resource.incarnation), client_host, channel), session_token, now,
        [&] {
          return options_.check_session_token({channel, resource.incarnation, client_host}, session_token);
        });
    // In a leaked URL, the session token is all that an operator has to revoke.
    if (const auto rules = catalog_.get_access_rules(); !verdict.refusal && !rules->blocks.empty()) {
      if (auto refusal = find_token_refusal({.token_id = get_revocation_id(session_token)}, rules->blocks))
        return refusal;
    }
  } else {
    verdict = tokens_.check_token(channel, token, now, [&] { return options_.check_token(channel, token); });
  }
  if (verdict.is_for_all_channels && resource.make_session_token) return shared_token_in_url_message;
  resource.is_for_cdn = verdict.is_for_all_channels;
  return find_token_refusal(verdict, catalog_.get_access_rules()->blocks);
}

std::optional<HttpResponse> HttpWorker::open_web_socket(HttpServer::RequestId id,
                                                        const HttpRequest& request) {
  const std::optional<std::string> response = web_socket::answer_handshake(request);
  if (!response) return make_text_response(400, "this URL needs a WebSocket of version 13");
  std::optional<WatchRequest> watch_request = parse_stream_request(request);
  if (!watch_request) {
    return make_text_response(400,
                              "expected numbers for both incarnation and next_bundle, and a redirect_count "
                              "and a rendition of at most 255");
  }
  std::optional<Error> refusal;
  if (options_.check_token && request.get_bearer_token().empty() &&
      options_.check_token(watch_request->channel, watch_request->token).is_for_all_channels)
    refusal = {.code = ErrorCode::unauthorized, .message = shared_token_in_url_message};
  on_browser_(http_.release_connection(id), Bytes::copy_from(*response), std::move(*watch_request),
              std::move(refusal));
  return std::nullopt;
}

std::optional<HttpResponse> HttpWorker::read_or_wait(HttpServer::RequestId id,
                                                     const std::string& channel_name, HlsResource resource,
                                                     Duration timeout) {
  const std::shared_ptr<StreamCatalog::Entry> entry =
      catalog_.get_entry({channel_name, resource.selection}, resource.incarnation, loop_.now());
  if (entry == nullptr) {
    return make_text_response(
        503, "this edge has reached max_hls_stream_count=" + std::to_string(options_.max_stream_count));
  }
  // This precedes the read, so that a change just after the read is reported.
  WaitList& list = wait_lists_[entry.get()];
  if (list.entry == nullptr) {
    list.entry = entry;
    list.channel_name = channel_name;
    entry->waiting_threads |= thread_bit_;
  }
  if (try_answer_request(id, list, resource)) return std::nullopt;
  // Requests of closed connections wait too, so the connection limit alone is no bound.
  if (waiting_request_count_ >= 2 * options_.http.max_connection_count)
    return make_text_response(503, "too many requests are waiting");
  ++waiting_request_count_;
  list.requests.push_back({id, std::move(resource), loop_.now() + timeout});
  return std::nullopt;
}

void HttpWorker::answer_waiting_requests(WaitList& list, const std::string& rendition_name) {
  waiting_request_count_ -= list.requests.remove_if([&](const WaitingRequest& request) {
    const std::string& name = request.resource.rendition_name;
    if (!rendition_name.empty() && !name.empty() && !HlsStream::may_resolve_to(name, rendition_name))
      return false;
    return try_answer_request(request.id, list, request.resource);
  });
}

bool HttpWorker::try_answer_request(HttpServer::RequestId id, const WaitList& list,
                                    const HlsResource& resource) {
  std::optional<HttpResponse> response = get_hls_response(*list.entry->stream, resource);
  if (!response) return false;
  const bool is_off_air = response->status == 404 || (response->status == 200 && list.entry->is_finished);
  if (is_off_air && resource.type == HlsResource::Type::multivariant_playlist && options_.read_recording) {
    read_recording(id, {.channel = list.channel_name, .is_replay_only = true}, resource, response);
  } else {
    http_.send_response(id, *response);
  }
  return true;
}

std::optional<HttpResponse> HttpWorker::read_recording(HttpServer::RequestId id,
                                                       const RecordedResource& recorded,
                                                       const HlsResource& resource,
                                                       const std::optional<HttpResponse>& fallback) {
  if (!options_.read_recording) return make_text_response(404, "this cluster has no recordings");
  options_.read_recording(recorded, [=, this](std::variant<RecordedFile, HttpResponse> result) {
    // The reader's knowledge of stops may be a second old.
    if (const auto* file = std::get_if<RecordedFile>(&result);
        file != nullptr && catalog_.get_access_rules()->stopped_incarnations.contains(file->incarnation))
      result = make_text_response(410, stopped_channel_message);
    const auto* file = std::get_if<RecordedFile>(&result);
    loop_.post([this, id,
                response = file != nullptr ? make_recorded_response(resource, recorded.file_name, *file)
                                           : fallback.value_or(std::get<HttpResponse>(result))] {
      http_.send_response(id, response);
    });
  });
  return std::nullopt;
}

void HttpWorker::expire_requests() {
  for (auto item = wait_lists_.begin(); item != wait_lists_.end();) {
    auto& [entry, channel_name, requests] = item->second;
    waiting_request_count_ -= requests.remove_if([this](const WaitingRequest& request) {
      if (request.deadline > loop_.now()) return false;
      // The status is 504 because after a 503 a proxy would try the other edges, and count it as a failure of
      // each.
      http_.send_response(request.id, make_text_response(504, "the channel's output has stalled"));
      return true;
    });
    if (requests.empty()) entry->waiting_threads &= ~thread_bit_;
    item = requests.empty() ? wait_lists_.erase(item) : std::next(item);
  }
}

}  // namespace tracksplit

#include "media/hls/hls_resource.h"

#include <algorithm>

namespace tracksplit {
namespace {

using Type = HlsResource::Type;
using Segment = Rendition::Segment;

constexpr const char* playlist_type = "application/vnd.apple.mpegurl";
constexpr std::chrono::seconds media_max_age = 60s;
/// RFC 8216bis, section 6.2.5.2.
constexpr uint64_t max_segment_advance = 2;
constexpr uint64_t max_part_advance = 3s / Rendition::part_target_duration;

HttpResponse make_response(const char* content_type, std::string cache_control, std::vector<Bytes> body) {
  return {.content_type = content_type,
          .headers = {{"Cache-Control", std::move(cache_control)}, {"Access-Control-Allow-Origin", "*"}},
          .body = std::move(body)};
}

HttpResponse make_cacheable_response(const HlsResource& resource, const char* content_type,
                                     std::chrono::seconds max_age, std::vector<Bytes> body) {
  const std::string age = std::to_string(max_age.count());
  HttpResponse response = make_response(content_type,
                                        (resource.is_protected ? "private, max-age=" : "public, max-age=") +
                                            age + (max_age == media_max_age ? ", immutable" : ""),
                                        std::move(body));
  if (resource.is_for_cdn) {
    response.headers.emplace_back("CDN-Cache-Control", "max-age=" + age);
    // For nginx, which obeys whichever of this and Cache-Control comes first.
    response.headers.emplace(response.headers.begin(), "X-Accel-Expires", age);
  }
  return response;
}

HttpResponse make_playlist_response(Bytes playlist, const HlsResource& resource) {
  // A blocking request names its position, so its answer stays valid.
  return make_cacheable_response(resource, playlist_type, resource.number ? 10s : 1s, {std::move(playlist)});
}

void add_session_token(HttpResponse& response, const HlsResource& resource, ChannelId incarnation) {
  if (!resource.make_session_token) return;
  Bytes& playlist = response.body.front();
  const std::string session_token = resource.make_session_token(incarnation);
  playlist = Bytes::copy_from(
      add_parameter_to_uris(playlist.as_text(), "session=" + encode_url_component(session_token)));
}

HttpResponse make_media_response(const NamedRendition& named, const HlsResource& resource,
                                 std::vector<Bytes> body) {
  const char* content_type = named.kind == NamedRendition::Kind::video ? "video/mp4" : "audio/mp4";
  if (named.kind == NamedRendition::Kind::captions) {
    content_type = "text/vtt; charset=utf-8";
    body.insert(body.begin(), Bytes::copy_from(caption_header));
  }
  const bool is_unique_url = resource.type == Type::header || !resource.cluster_tag.empty();
  return make_cacheable_response(resource, content_type, is_unique_url ? media_max_age : 1s, std::move(body));
}

std::optional<HttpResponse> get_multivariant_playlist(const HlsStream& stream, const HlsResource& resource) {
  for (const NamedRendition& named : stream.get_renditions()) {
    // A lower video that has appeared during the show is listed from its first segment on.
    if (named.kind == NamedRendition::Kind::video && &named != &stream.get_renditions().front()) continue;
    if (!stream.is_ready(named)) return std::nullopt;
    if (named.rendition.get_segments().empty()) return make_text_response(404, "the stream has ended");
  }
  const std::string text =
      write_multivariant_playlist(std::to_string(to_integer(stream.get_incarnation())) + '/',
                                  stream.get_source_language(), stream.get_renditions());
  return make_playlist_response(Bytes::copy_from(add_delayed_languages(text, stream.get_delayed_languages())),
                                resource);
}

std::optional<HttpResponse> get_media_playlist(const HlsStream& stream, const NamedRendition& named,
                                               const HlsResource& resource) {
  const Segment& last = named.rendition.get_segments().back();
  if (resource.number && *resource.number >= last.number && !named.rendition.is_finished()) {
    if (*resource.number > last.number + max_segment_advance) {
      return make_text_response(400, "_HLS_msn is too far ahead of segment " + std::to_string(last.number));
    }
    if (*resource.number == last.number && resource.part_index > last.parts.size() - 1 + max_part_advance) {
      return make_text_response(
          400, "_HLS_part is too far ahead of part " + std::to_string(last.parts.size() - 1));
    }
    const bool is_listed = resource.part_index && *resource.part_index < last.parts.size();
    if (*resource.number > last.number || !is_listed) return std::nullopt;
  }
  Bytes playlist = stream.get_media_playlist(named);
  if (!resource.number && named.kind != NamedRendition::Kind::captions)
    playlist = Bytes::copy_from(add_header_hint(playlist.as_text(), last.header_id));
  return make_playlist_response(std::move(playlist), resource);
}

/// For a file that `rendition` lacks.
bool may_be_listed_elsewhere(const HlsStream& stream, const Rendition& rendition,
                             const HlsResource& resource) {
  if (resource.type == Type::header) return rendition.has_diverged();
  if (*resource.number >= Rendition::min_content_id) return true;
  const uint64_t number =
      *resource.number / (resource.type == Type::part ? Rendition::window_duration.count() : 1);
  const uint64_t last_number = rendition.get_segments().back().number;
  if (number > last_number + max_segment_advance ||
      number + Rendition::listed_segment_count + max_segment_advance < last_number)
    return false;
  return rendition.has_diverged() ||
         (stream.has_reached_retention() && number <= rendition.get_segments().front().number);
}

std::optional<HttpResponse> get_media_file(const HlsStream& stream, const NamedRendition& named,
                                           const HlsResource& resource) {
  const Rendition& rendition = named.rendition;
  const uint64_t number = *resource.number;
  if (resource.extension != (resource.type == Type::header ? "mp4" : named.get_extension())) {
    return make_text_response(404, "no such file");
  }
  const auto record_video = [&](Duration duration) {
    if (named.kind == NamedRendition::Kind::video && resource.on_video_served)
      resource.on_video_served(duration);
  };
  for (auto segment = rendition.get_segments().rbegin(); segment != rendition.get_segments().rend();
       ++segment) {
    if (resource.type == Type::header && segment->header_id == number) {
      return make_media_response(named, resource, {segment->parts.front().content.header});
    }
    if (resource.type == Type::segment && segment->id == number && segment->is_complete) {
      std::vector<Bytes> body;
      for (const Rendition::Part& part : segment->parts) body.push_back(part.content.data);
      record_video(segment->get_duration());
      return make_media_response(named, resource, std::move(body));
    }
    if (resource.type != Type::part) continue;
    const auto part = std::ranges::find(segment->parts, number, &Rendition::Part::id);
    if (part == segment->parts.end()) continue;
    record_video(part->span.end - part->span.start);
    return make_media_response(named, resource, {part->content.data});
  }
  // The file may be hinted, or listed by an edge that is ahead of this one.
  const uint64_t last_number = rendition.get_segments().back().number;
  const bool is_pending =
      resource.type == Type::part
          ? number >= rendition.get_next_part_id() &&
                number / Rendition::window_duration.count() <= last_number + max_segment_advance
          : resource.type == Type::segment && number - last_number <= max_segment_advance;
  if (is_pending && !rendition.is_finished()) return std::nullopt;
  // Caches and players take 404 as final, but try another edge after 503.
  if (may_be_listed_elsewhere(stream, rendition, resource))
    return make_text_response(503, "this edge lacks the file, but another one may have it");
  return make_text_response(404, "no such file");
}

std::optional<HttpResponse> read_resource(const HlsStream& stream, const HlsResource& resource) {
  // A stop removes all media at once. Public media playlists stay for one reload, so that players and
  // recorders see their end.
  if (const std::optional<Duration> time = stream.get_time_since_stop(); time || resource.is_stopped) {
    if (!time || *time >= Rendition::target_duration || resource.is_protected ||
        resource.type != Type::media_playlist)
      return make_text_response(410, stopped_channel_message);
  }
  if (stream.get_error()) return make_error_response(*stream.get_error());
  if (stream.get_incarnation() == ChannelId::none) return std::nullopt;
  if (resource.type == Type::multivariant_playlist) return get_multivariant_playlist(stream, resource);

  if (resource.incarnation != stream.get_incarnation() ||
      (!resource.cluster_tag.empty() && resource.cluster_tag != stream.get_cluster_tag()))
    return make_text_response(404, "not the current incarnation");
  const NamedRendition* named = stream.find_rendition(resource.rendition_name);
  if (named == nullptr) return make_text_response(404, "no such rendition");
  if (!stream.is_ready(*named)) return std::nullopt;
  if (named->rendition.get_segments().empty()) return make_text_response(404, "the stream has ended");
  return resource.type == Type::media_playlist ? get_media_playlist(stream, *named, resource)
                                               : get_media_file(stream, *named, resource);
}

}  // namespace

std::optional<HlsResource> HlsResource::parse_request(const HttpRequest& request) {
  std::vector<std::string> path = request.path;
  const bool is_delayed = path.size() > 3 && path[2] == "delayed";
  // "undelayed" is a synonym of the default.
  if (is_delayed || (path.size() > 3 && path[2] == "undelayed")) path.erase(path.begin() + 2);
  const OutputSelection selection = is_delayed ? OutputSelection::all : OutputSelection::undelayed;
  if (path.size() == 3 && path[2] == "index.m3u8") return HlsResource{.selection = selection};
  if (path.size() != 5 || parse_number(path[2]).value_or(0) == 0) return std::nullopt;
  HlsResource resource{.type = Type::media_playlist,
                       .selection = selection,
                       .incarnation = ChannelId{*parse_number(path[2])},
                       .cluster_tag = request.query.contains("cluster") ? request.query.at("cluster") : "",
                       .rendition_name = path[3]};
  const std::string_view file = path[4];
  if (file == "playlist.m3u8") {
    for (const auto& [name, value] :
         {std::pair("_HLS_msn", &resource.number), {"_HLS_part", &resource.part_index}}) {
      const auto found = request.query.find(name);
      if (found == request.query.end()) continue;
      *value = parse_number(found->second);
      if (!*value || !resource.number) return std::nullopt;
    }
    return resource;
  }
  constexpr std::pair<std::string_view, Type> prefixes[] = {
      {"init-", Type::header}, {"segment-", Type::segment}, {"part-", Type::part}};
  const size_t dot = file.find('.');
  for (const auto& [prefix, type] : prefixes) {
    if (!file.starts_with(prefix) || dot == std::string_view::npos) continue;
    resource.type = type;
    resource.number = parse_number(file.substr(prefix.size(), dot - prefix.size()));
    resource.extension = file.substr(dot + 1);
  }
  return resource.number ? std::optional(resource) : std::nullopt;
}

HttpResponse make_text_response(unsigned status, const std::string& message) {
  HttpResponse response =
      make_response("text/plain; charset=utf-8", "no-store", {Bytes::copy_from(message + "\n")});
  response.status = status;
  return response;
}

HttpResponse make_error_response(const Error& error) {
  switch (error.code) {
    case ErrorCode::unknown_channel:
      return make_text_response(404, error.message);
    case ErrorCode::channel_ended:
      return make_text_response(410, error.message);
    case ErrorCode::invalid_request:
    case ErrorCode::malformed_message:
      return make_text_response(415, error.message);
    default:
      return make_text_response(503, error.message);
  }
}

HttpResponse make_thumbnail_response(const HlsResource& resource, Bytes image) {
  return make_cacheable_response(resource, "image/jpeg", 1s, {std::move(image)});
}

std::optional<HttpResponse> get_hls_response(const HlsStream& stream, const HlsResource& resource) {
  auto lock = stream.lock_for_reading();
  std::optional<HttpResponse> response = read_resource(stream, resource);
  const ChannelId incarnation = stream.get_incarnation();
  lock.unlock();
  if (response && response->content_type == playlist_type)
    add_session_token(*response, resource, incarnation);
  return response;
}

HttpResponse make_recorded_response(const HlsResource& resource, std::string_view file_name,
                                    const RecordedFile& file) {
  if (!file_name.ends_with(".m3u8")) {
    return make_cacheable_response(resource,
                                   file_name.ends_with(".vtt") ? "text/vtt; charset=utf-8" : "video/mp4",
                                   media_max_age, {file.content});
  }
  HttpResponse response = make_playlist_response(file.content, resource);
  add_session_token(response, resource, file.incarnation);
  return response;
}

}  // namespace tracksplit

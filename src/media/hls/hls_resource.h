#pragma once

#include "base/http/http_message.h"
#include "media/hls/hls_stream.h"
#include "media/hls/recorded_resource.h"

namespace tracksplit {

/// What a URL below /live/CHANNEL/ asks for.
struct HlsResource {
  enum class Type : uint8_t { multivariant_playlist, media_playlist, header, segment, part };

  /// Returns nothing if the path or a blocking-reload parameter is not valid.
  static std::optional<HlsResource> parse_request(const HttpRequest& request);

  Type type = Type::multivariant_playlist;
  OutputSelection selection = OutputSelection::all;
  /// None for the multivariant playlist.
  ChannelId incarnation = ChannelId::none;
  /// Empty if the URL has none.
  std::string cluster_tag;
  std::string rendition_name;
  std::string extension;
  /// The id of the media file, or the _HLS_msn of a playlist.
  std::optional<uint64_t> number;
  std::optional<uint64_t> part_index;
  /// Returns the session token for the URIs in a playlist. Null unless the URL has the request's credential.
  std::function<std::string(ChannelId incarnation)> make_session_token;
  /// Optional. Gets the duration of the video in the response.
  std::function<void(Duration)> on_video_served;
  /// The request needed a token.
  bool is_protected = false;
  /// The token is a CDN's, which checks its viewers itself, and so may share the response among them.
  bool is_for_cdn = false;
  /// The directory lists the channel as stopped.
  bool is_stopped = false;
};

/// An uncacheable plain-text response.
HttpResponse make_text_response(unsigned status, const std::string& message);
/// The response that reports `error` of a channel.
HttpResponse make_error_response(const Error& error);
/// `resource` tells who may cache it.
HttpResponse make_thumbnail_response(const HlsResource& resource, Bytes image);
/// Returns nothing if the resource does not exist yet and the request should wait.
std::optional<HttpResponse> get_hls_response(const HlsStream& stream, const HlsResource& resource);
/// `resource` says how the request for the file called `file_name` was authorized.
HttpResponse make_recorded_response(const HlsResource& resource, std::string_view file_name,
                                    const RecordedFile& file);

}  // namespace tracksplit

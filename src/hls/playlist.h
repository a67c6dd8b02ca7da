#pragma once

#include "hls/rendition.h"

namespace tracksplit {

/// A rendition and its URLs: "<name>/playlist.m3u8", next to its media files.
struct NamedRendition {
  enum class Kind : uint8_t { video, audio, captions };

  Kind kind = Kind::video;
  std::string name;
  /// Audio only.
  std::string language;
  Rendition rendition;
  /// Empty until the first request after each change.
  mutable Bytes cached_playlist;

  std::string_view get_extension() const { return kind == Kind::captions ? "vtt" : "m4s"; }
};

/// Every rendition must have a segment.
std::string write_multivariant_playlist(ChannelId incarnation, const std::vector<NamedRendition>& renditions);
/// `named` must have a segment.
std::string write_media_playlist(const NamedRendition& named, const std::vector<NamedRendition>& renditions);
/// `playlist` is a result of the functions above.
std::string add_query_to_uris(std::string_view playlist, std::string_view query);

}  // namespace tracksplit

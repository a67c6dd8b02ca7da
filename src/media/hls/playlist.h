#pragma once

#include "media/hls/rendition.h"

namespace tracksplit {

/// A rendition and its URLs: "<name>/playlist.m3u8", next to its media files.
struct NamedRendition {
  enum class Kind : uint8_t { video, audio, captions };

  Kind kind = Kind::video;
  std::string name;
  /// The output of audio or of per-language captions; otherwise empty.
  std::string language;
  Rendition rendition;
  /// Empty until the first request after each change.
  mutable Bytes cached_playlist;

  std::string_view get_extension() const { return kind == Kind::captions ? "vtt" : "m4s"; }
};

/// Every rendition but a lower video must have a segment. `source_language` may be empty. `uri_prefix`
/// precedes the names of the renditions.
std::string write_multivariant_playlist(std::string_view uri_prefix, const std::string& source_language,
                                        const std::vector<NamedRendition>& renditions);
/// Names the languages that only delayed/index.m3u8 has, in a multivariant `playlist`.
std::string add_delayed_languages(std::string playlist, const std::vector<std::string>& languages);
/// Returns the EXT-X-DATERANGE tags of the cues, and those that mark the parts of all `renditions`.
std::string write_date_ranges(std::span<const NamedRendition> renditions);
/// `named` must have a segment. `media_query` follows the names of segments and parts; that of a header is a
/// checksum, and needs none.
std::string write_media_playlist(const NamedRendition& named, const std::vector<NamedRendition>& renditions,
                                 std::string_view media_query = "");
/// `playlist` is a result of the functions above, and `parameter` is "key=value".
std::string add_parameter_to_uris(std::string_view playlist, std::string_view parameter);
/// For a player's first media playlist. video.js counts the open segment as a whole target duration, and so
/// starts up to 3 s in the future, unless the playlist hints at a header. Other players just prefetch that.
std::string add_header_hint(std::string_view playlist, uint32_t header_id);

}  // namespace tracksplit

#pragma once

#include <functional>
#include <variant>

#include "base/core/identifiers.h"
#include "base/http/http_message.h"

namespace tracksplit {

/// What a URL asks of a channel's recordings; see docs/integrating/recording.md.
struct RecordedResource {
  /// Returns nothing for any other URL below /live/CHANNEL/.
  static std::optional<RecordedResource> parse_path(const std::vector<std::string>& path) {
    if (path.size() == 3 && path[2] == "dvr.m3u8") return RecordedResource{.channel = path[1]};
    const bool is_index = path.size() == 5 && path[4] == "index.m3u8";
    if ((!is_index && path.size() != 6) || path[2] != "recordings" || parse_number(path[3]).value_or(0) == 0)
      return std::nullopt;
    return RecordedResource{path[1], ChannelId{*parse_number(path[3])}, is_index ? "" : path[4], path.back()};
  }

  std::string channel;
  /// None selects the latest recording.
  ChannelId incarnation = ChannelId::none;
  /// Empty for the multivariant playlist.
  std::string rendition_name;
  std::string file_name = "index.m3u8";
  /// A recording that still grows does not count.
  bool is_replay_only = false;
};

struct RecordedFile {
  ChannelId incarnation = ChannelId::none;
  Bytes content;
};

/// Passes the file or an error to its second argument, once and on any thread.
using RecordingReader =
    std::function<void(RecordedResource, std::function<void(std::variant<RecordedFile, HttpResponse>)>)>;

}  // namespace tracksplit

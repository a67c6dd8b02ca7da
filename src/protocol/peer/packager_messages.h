#pragma once

// What an edge tells its own HTTP threads, which cannot read its feeds or its directory view.

#include <set>

#include "base/wire/frame.h"
#include "protocol/client/client_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// As Cursor::next_bundle on an internal viewer connection: the latest join point of that incarnation.
inline constexpr BundleIndex latest_join_bundle = (BundleIndex{1} << 48U) - 1;

/// Precedes the first bundle on an internal viewer connection.
struct FeedDescription {
  static constexpr MessageType type = 99;
  uint64_t cluster_id = 0;
  std::vector<std::string> languages;
  std::string source_language;
  bool has_per_language_captions = false;
  /// The first bundle that the edge has not released, of the output or else of the most delayed one.
  BundleIndex released_end = 0;
  std::vector<std::string> source_caption_outputs;
  /// See SubscribeAccepted.
  std::vector<Duration> output_delays;
  /// The bundles before it belong to the playlists of earlier generations.
  BundleIndex first_bundle = 0;
};

/// What operators have stopped or revoked.
struct AccessRules {
  std::set<AccessBlock> blocks;
  std::set<ChannelId> stopped_incarnations;
};

}  // namespace tracksplit

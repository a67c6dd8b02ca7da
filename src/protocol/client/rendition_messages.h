#pragma once

// What an edge sends only to a viewer whose WatchRequest has a `rendition`.

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// The bundles from here on are of `rendition`. It follows each WatchAccepted. After a later one, the next
/// bundle's video starts with a keyframe.
struct RenditionChange {
  static constexpr MessageType type = 25;
  RenditionIndex rendition = best_rendition;
  /// The least that the edge has measured; zero if it is unknown. A page cannot measure it on a slow link.
  Duration round_trip{};
};

/// The viewer was too far behind, and does not get the bundles [first_bundle, end_bundle).
struct BundlesSkipped {
  static constexpr MessageType type = 26;
  BundleIndex first_bundle = 0;
  BundleIndex end_bundle = 0;
};

/// Measures whether the link would carry a better rendition.
struct Padding {
  static constexpr MessageType type = 27;
  Bytes bytes;
};

}  // namespace tracksplit

#pragma once

// What docs/integrating/browser-protocol.md adds to the client protocol.

#include "protocol/client/client_messages.h"

namespace tracksplit {

struct OutputDescription {
  std::string name;
  bool is_untranslated = false;
};

/// Follows each WatchAccepted.
struct ChannelDescription {
  static constexpr MessageType type = 30;
  std::string language;
  std::string source_language;
  std::vector<OutputDescription> outputs;
  /// The "host:port" of other edges' HTTP ports.
  std::vector<std::string> edges;
};

/// Precedes ChannelDescription if some outputs run behind the others.
struct OutputDelays {
  static constexpr MessageType type = 34;
  /// In the order of ChannelDescription::outputs.
  std::vector<uint32_t> delays_ms;
};

struct TrackHeader {
  static constexpr MessageType type = 31;
  Source source = Source::video;
  std::string codec;
  Bytes header;
  /// Audio: a fragment of one silent packet at media time zero, if the format has one.
  Bytes silence;
  uint32_t sample_rate = 0;
};

/// Covers a pause of the video, up to the start of the next bundle.
struct VideoFiller {
  static constexpr MessageType type = 32;
  Bytes fragment;
};

struct CompactUnit {
  uint8_t flags = 0;
  SourceTime timestamp;
  Bytes payload;
};

/// Takes the place of Bundle below the best rendition, where a Bundle's headers would exceed its audio.
struct CompactBundle {
  static constexpr MessageType type = 33;
  BundleIndex index = 0;
  /// Raw AAC frames instead of fragments.
  std::vector<CompactUnit> packets;
  /// Only those with text.
  std::vector<CompactUnit> captions;
  std::vector<CompactUnit> frames;
};

}  // namespace tracksplit

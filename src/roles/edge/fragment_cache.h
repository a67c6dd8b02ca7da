#pragma once

#include "media/aac/adts.h"
#include "media/cmaf/pause_filler.h"
#include "roles/edge/bundle_cache.h"

namespace tracksplit {

/// The format of the last audio header that a stream of messages has carried, if that is known.
using AnnouncedFormat = std::optional<AacFormat>;

/// The bundles of a BundleCache as messages of docs/integrating/browser-protocol.md. Each is converted when
/// the first browser needs it, and its video once for all outputs.
class FragmentCache {
 public:
  FragmentCache(const BundleCache& bundles, MediaFormat format) : bundles_(bundles), format_(format) {}

  /// Returns the TrackHeader message for silence before the first audio.
  static const Bytes& get_default_audio_header();

  /// Returns the output's messages for the released `range`, and updates `announced_format`.
  SharedFramesPointer collect_frames(size_t output_index, BundleRange range,
                                     AnnouncedFormat& announced_format);
  /// Drops the entries whose bundles the BundleCache has evicted.
  void evict_bundles();

 private:
  struct Output {
    /// The start of the Bundle message, which the entry's video completes.
    Bytes prefix;
    std::optional<AacFormat> format;
  };
  /// `video` and each output are empty until they are needed.
  struct Entry {
    Bytes filler_header;
    Bytes filler;
    Bytes video_header;
    Bytes video;
    std::vector<Output> outputs;
  };

  /// Appends the entry of the next bundle, whose audio the output must have.
  void add_entry(size_t output_index);
  void convert_video(BundleIndex index, Entry& entry) const;
  void convert_audio(BundleIndex index, size_t output_index, Entry& entry) const;
  const Bytes& get_audio_header(size_t output_index, const AacFormat& format);

  const BundleCache& bundles_;
  const MediaFormat format_;
  BundleIndex first_index_ = 0;
  std::deque<Entry> entries_;
  PauseFiller pause_filler_;
  /// By output: the last audio format and its TrackHeader message.
  std::array<std::pair<AnnouncedFormat, Bytes>, max_output_count> audio_headers_;
};

}  // namespace tracksplit

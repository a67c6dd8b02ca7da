#pragma once

#include "media/aac/adts.h"
#include "media/cmaf/pause_filler.h"
#include "roles/edge/bundle_cache.h"

namespace tracksplit {

/// The format of the last audio header that a stream of messages has carried, if that is known.
using AnnouncedFormat = std::optional<AacFormat>;

/// One rendition of a BundleCache as messages of docs/integrating/browser-protocol.md. Each is converted when
/// the first browser needs it, and its video once for all outputs.
class FragmentCache {
 public:
  FragmentCache(const BundleCache& bundles, MediaFormat format, RenditionIndex rendition)
      : bundles_(bundles), format_(format), rendition_(rendition) {}

  /// Returns the TrackHeader message for silence before the first audio.
  static const Bytes& get_default_audio_header();

  /// Returns the output's messages for the released `range`, and updates `announced_format`.
  SharedFramesPointer collect_frames(size_t output_index, BundleRange range,
                                     AnnouncedFormat& announced_format);
  /// Like collect_frames, with the frames since the rendition's keyframe as decode-only.
  SharedFramesPointer collect_first_frames(size_t output_index, BundleIndex index,
                                           AnnouncedFormat& announced_format);
  /// Converts the edited bundle, without keeping the result. The messages include the audio header.
  SharedFramesPointer convert_edited_bundle(size_t output_index, BundleIndex index, const BundleEdit& edit);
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
    /// For the viewers whose rendition starts at this bundle.
    std::unique_ptr<Entry> first;
  };

  /// Decodes the audio only if the bundle has no frame.
  Bundle read_bundle(BundleIndex index, size_t output_index) const;
  Bundle read_edited_bundle(BundleIndex index, size_t output_index, const BundleEdit& edit) const;
  void add_entries(size_t output_index, BundleIndex end);
  /// Appends the entry of the next bundle, whose audio the output must have.
  void add_entry(size_t output_index);
  /// Only a viewer's first bundle of audio alone needs the header of its black frames.
  void convert_video(Bundle bundle, bool is_first, Entry& entry) const;
  void append_messages(SharedFrames& frames, const Entry& entry, size_t output_index,
                       AnnouncedFormat& announced_format);
  /// `entry` must have its video.
  void convert_audio(BundleIndex index, size_t output_index, Entry& entry, const BundleEdit& edit = {}) const;
  const Bytes& get_audio_header(size_t output_index, const AacFormat& format);

  const BundleCache& bundles_;
  const MediaFormat format_;
  const RenditionIndex rendition_;
  BundleIndex first_index_ = 0;
  std::deque<Entry> entries_;
  PauseFiller pause_filler_;
  /// By output: the last audio format and its TrackHeader message.
  std::array<std::pair<AnnouncedFormat, Bytes>, max_output_count> audio_headers_;
};

}  // namespace tracksplit

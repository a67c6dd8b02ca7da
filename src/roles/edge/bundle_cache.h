#pragma once

#include <bitset>
#include <deque>

#include "base/core/check.h"
#include "base/core/rendition_index.h"
#include "base/net/shared_frames.h"
#include "protocol/client/client_messages.h"
#include "protocol/peer/stream_messages.h"
#include "protocol/peer/timeline_announcer.h"
#include "roles/edge/bundle_metadata.h"
#include "roles/edge/release_schedule.h"

namespace tracksplit {

/// The bundles [first, end) of an incarnation.
struct BundleRange {
  BundleIndex first = 0;
  BundleIndex end = 0;

  bool contains(BundleIndex index) const { return first <= index && index < end; }
  bool operator==(const BundleRange&) const = default;
};

/// How one viewer's bundle differs from the shared one.
struct BundleEdit {
  enum class Video : uint8_t {
    unchanged,
    removed,
    /// It is removed although the viewer lacks it, because its keyframe is lost.
    lost,
    /// The frames since the rendition's cached keyframe precede it as decode-only.
    with_references,
  };

  Video video = Video::unchanged;
  /// From the front.
  size_t removed_packet_count = 0;
  size_t removed_caption_count = 0;
  size_t removed_cue_count = 0;

  auto operator<=>(const BundleEdit&) const = default;
};

/// For relays and the HLS packager: the video as its stage has returned it.
inline constexpr RenditionIndex all_renditions = 254;

/// The consecutive bundles of one subscription, encoded once for all viewers. Parts may arrive again after a
/// resubscription; each is kept once.
///
/// For each output: first_index <= released_end <= received_end <= video_end.
class BundleCache {
 public:
  struct Entry {
    /// When the slowest output so far released the bundle, which is later if that output was stalled.
    Instant last_release_time;
    bool is_join_point = false;
    /// By rendition: the video is decodable without earlier bundles.
    std::bitset<max_rendition_count> keyframes;
    /// The video starts with decode-only frames, as after the takeover by a duplicate.
    bool has_replay = false;
    /// Only `all_renditions` has it.
    bool has_held_picture = false;
    /// Zero without a frame.
    Duration frame_duration{};
    std::optional<SourceTime> frame_timestamp;
    /// Viewers get them before the bundle.
    std::vector<LostRange> losses;
    BundleMetadata metadata;
    /// The best rendition's encoded BundleVideo, shared by all outputs. Private pictures have been removed.
    Bytes video;
    /// The same with all renditions in each payload, and then each lower rendition. Empty if there is none.
    std::vector<Bytes> other_videos;
    /// By output: the start of the Bundle frame, which `video` completes. Empty until the audio arrives.
    std::vector<Bytes> frame_prefixes;

    Bytes get_audio(size_t output_index) const;
    /// A bundle without `rendition` has its lowest one instead.
    const Bytes& get_video(RenditionIndex rendition) const;
    size_t get_size() const;
  };

  BundleCache(BundleIndex first_index, size_t output_count, MediaFormat format);
  /// Takes the fields of SubscribeAccepted, before the first part.
  void set_delays(Duration playout_delay, const std::vector<Duration>& output_delays,
                  BundleIndex backlog_end);
  const ReleaseSchedule& get_schedule() const { return schedule_; }
  /// Empty if no output is delayed.
  const std::vector<Duration>& get_output_delays() const { return schedule_.get_output_delays(); }
  /// The source has announced due bundles that have not arrived yet.
  bool is_awaiting_backlog() const { return get_video_end() < backlog_end_; }

  /// See VideoReferences. It has no effect after the first part. Such a cache must evict nothing.
  void set_references(const BundleVideo& video);
  /// These return false for a duplicate, and throw ProtocolError for a part that skips an index.
  bool add_video(const EncodedVideoPart& part, const BundleArrival& arrival, Instant now);
  bool add_audio(const EncodedAudioPart& part);

  /// Releases the output's complete bundles that are due, in order. Returns whether there were any.
  bool release_bundles(size_t output_index, Instant now);
  std::optional<Instant> get_next_release_time() const;
  /// Evicts bundles that all outputs released `duration` ago, but keeps each output's last join point while
  /// the size allows.
  void evict_bundles(Instant now, Duration duration);

  BundleIndex get_first_index() const { return first_index_; }
  BundleIndex get_video_end() const { return first_index_ + entries_.size(); }
  BundleIndex get_received_end(size_t output_index) const { return outputs_[output_index].received_end; }
  BundleIndex get_released_end(size_t output_index) const { return outputs_[output_index].released_end; }
  /// The first bundle that some output lacks.
  BundleIndex get_complete_end() const;
  /// Where a new viewer of the output starts; empty if the cache has no join point.
  std::optional<BundleIndex> find_join_point(size_t output_index) const;
  /// Whether the output's last cached audio packet has the flag `untranslated`.
  bool is_untranslated(size_t output_index) const;
  const Entry& get_entry(BundleIndex index) const {
    TRACKSPLIT_CHECK(first_index_ <= index && index < get_video_end());
    return entries_[index - first_index_];
  }
  /// Returns the output's messages for the cached `range`. Each Bundle has two slices.
  SharedFramesPointer collect_frames(size_t output_index, BundleRange range, RenditionIndex rendition) const;
  /// Decodes a bundle that the output has received.
  Bundle edit_bundle(size_t output_index, BundleIndex index, RenditionIndex rendition,
                     const BundleEdit& edit) const;
  /// Appends the losses and the metadata that viewers get before the edited bundle.
  void append_notices(SharedFrames& frames, ViewerProtocol protocol, BundleIndex index,
                      const BundleEdit& edit = {}) const;
  /// Returns the video part that has filled the entry, apart from its stream, arrival and timeline.
  EncodedVideoPart make_video_part(BundleIndex index, TimelineAnnouncer& timeline) const;
  /// Returns the timestamps of a viewer that has read the output up to `end`.
  TrackTimestamps find_last_timestamps(size_t output_index, BundleIndex end) const;
  /// Returns the last bundle in `range` at which the rendition can start. Audio alone can start at any.
  std::optional<BundleIndex> find_keyframe(RenditionIndex rendition, BundleRange range) const;
  /// Edits of the cached `index` can have the frames since a keyframe.
  bool has_keyframe(BundleIndex index) const;
  /// The same, or the cache has a join point at or before it.
  bool has_references(BundleIndex index) const;
  /// Of the last frame.
  RenditionIndex get_lowest_rendition() const { return lowest_rendition_; }
  /// The mean bytes per second of the output's cached bundles, apart from replays; zero without video.
  double get_byte_rate(size_t output_index, RenditionIndex rendition) const;
  size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr BundleIndex no_join_point = UINT64_MAX;

  struct Output {
    BundleIndex received_end = 0;
    BundleIndex released_end = 0;
    BundleIndex join_point = no_join_point;
    /// The sum of the cached frame prefixes.
    size_t prefix_size = 0;
    /// Of the evicted bundles. A track can pause for longer than the cache lasts.
    TrackTimestamps evicted_timestamps;
  };

  static void add_timestamps(TrackTimestamps& timestamps, const Entry& entry, size_t output_index);
  /// Fills in the entry's video.
  void split_video(Entry& entry, const EncodedVideoPart& part);

  const MediaFormat format_;
  RenditionIndex lowest_rendition_ = best_rendition;
  BundleIndex first_index_;
  /// As of the last eviction: the end of the bundles that all outputs have released, and their size.
  BundleIndex released_end_;
  size_t released_byte_count_ = 0;
  /// Precedes `entries_`, and has only video.
  std::optional<Entry> references_;
  std::deque<Entry> entries_;
  std::vector<Output> outputs_;
  ReleaseSchedule schedule_{first_index_};
  TimelineFollower timeline_;
  BundleIndex backlog_end_ = 0;
  size_t byte_count_ = 0;
  /// Sums over `entries_`; the first by rendition.
  std::array<size_t, max_rendition_count> video_sizes_{};
  Duration video_duration_{};
};

}  // namespace tracksplit

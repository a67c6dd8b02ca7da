#pragma once

#include <boost/intrusive/list.hpp>
#include <map>

#include "adapters/status/duration_histogram.h"
#include "protocol/peer/reference_messages.h"
#include "roles/edge/archives.h"
#include "roles/edge/fragment_cache.h"
#include "roles/edge/generations.h"
#include "roles/edge/splice.h"
#include "roles/edge/timestamp_guard.h"
#include "roles/edge/viewer_protocol.h"

namespace tracksplit {

/// A consumer of a Feed. Destroying it detaches it.
class FeedReader
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~FeedReader() = default;
  /// The feed has new bundles or a new state. The reader may detach or move itself, but no other reader.
  virtual void handle_feed_change() = 0;
  virtual uint32_t get_viewer_count() const { return 1; }
};

/// What the directory and the links say about a feed's channel.
struct FeedStatus {
  /// This edge cannot reach the channel's mergers, so its viewers should try another edge.
  bool is_cut_off = false;
  /// This edge suspects that it cannot reach the mergers, so viewers should hedge at another edge.
  bool may_be_cut_off = false;
  /// `may_be_cut_off` has lasted too long for the viewers that cannot hedge.
  bool is_probably_cut_off = false;
  /// Most of the mergers have been unreachable for long without a takeover, and so has another edge, which
  /// may be with them beyond a partition.
  bool is_probably_behind = false;
  /// The feed is incomplete, and no copy of its log remains.
  bool is_lost = false;
  /// No merger has served the feed for long, and a later broadcast has taken the channel's name.
  bool is_abandoned = false;

  bool operator==(const FeedStatus&) const = default;
};

/// One channel's output on this edge, and its readers. A live feed follows the channel from its latest join
/// point or its first viewer's cursor; a replay feed holds one range of older bundles. FeedPool supplies the
/// messages, from the channel leader or from another edge. All bundles of a feed are those of one
/// generation's log.
class Feed {
 public:
  /// `range` is empty for a live feed, which adds the time between its bundles to `gaps`.
  Feed(Runtime& runtime, ChannelId channel, std::optional<BundleRange> range, DurationHistogram& gaps);

  /// For a new replay feed: its cache also gets the bundles since the join point before its range.
  void include_references() { includes_references_ = true; }
  /// For a new replay feed: it reads `archive` instead of the channel's log, and counts as replaced once no
  /// holder has a further bundle.
  void read_archive(Archive archive) { archive_ = std::move(archive); }
  /// For a new live feed; see Subscribe::resume_bundle.
  void set_resume_bundle(std::optional<BundleIndex> bundle) { resume_bundle_ = bundle; }
  /// For a new live feed: takes the bundles of `replaced` that the log which has sent `accepted` shares.
  void copy_shared_bundles(const Feed& replaced, const SubscribeAccepted& accepted);
  /// A later generation has cut this feed's log. It gets no further part, and releases those that it has.
  /// Its readers learn that from notify_all_readers.
  void mark_replaced();
  /// For a feed of an archive: a holder that is not lost has been skipped, and may have further bundles.
  void mark_unanswered_holder() { has_unanswered_holder_ = true; }

  /// Returns the subscription that continues this feed.
  Subscribe make_subscription(uint64_t serial);
  void handle_message(const SubscribeAccepted& accepted);
  /// `arrival` is that of the part, on this node's clock. Without it, the delays count from now.
  void handle_message(const EncodedVideoPart& part, std::optional<BundleArrival> arrival = {});
  void handle_message(const EncodedAudioPart& part);
  void handle_message(const VideoReferences& references);
  void handle_message(const OutputSuspension& suspension);
  void handle_message(const OutputEnded& ended);
  /// Readers detach when they see the error.
  void fail_readers(Error error);
  void set_status(const FeedStatus& status);
  void evict_bundles(Duration cache_duration);

  /// Notifies `reader` of the output's releases and of state changes, instead of those of its previous feed.
  void attach_to_output(FeedReader& reader, size_t output_index);
  /// Notifies `reader` of every part that arrives and of state changes.
  void attach_reader(FeedReader& reader);
  void notify_all_readers();
  /// Notifies the readers of attach_reader later in this iteration.
  void announce_new_source() { release_timer_->start_at(runtime_.now()); }
  bool has_readers() const;
  uint32_t count_viewers() const;

  /// Returns the output's messages for the released `range`. Only browsers use `announced_format`.
  SharedFramesPointer collect_frames(ViewerProtocol protocol, size_t output_index, BundleRange range,
                                     AnnouncedFormat& announced_format,
                                     RenditionIndex rendition = best_rendition);
  /// Like collect_frames, for a viewer whose rendition starts at bundle `index`.
  SharedFramesPointer collect_first_frames(ViewerProtocol protocol, size_t output_index, BundleIndex index,
                                           AnnouncedFormat& announced_format, RenditionIndex rendition);
  /// These two keep their results until the next evict_bundles, because viewers are spliced in crowds.
  SharedFramesPointer collect_edited_frames(ViewerProtocol protocol, size_t output_index, BundleIndex index,
                                            RenditionIndex rendition, const BundleEdit& edit);
  const TrackTimestamps& get_last_timestamps(size_t output_index, BundleIndex end);

  ChannelId get_channel() const { return channel_; }
  const std::optional<BundleRange>& get_range() const { return range_; }
  const std::optional<Archive>& get_archive() const { return archive_; }
  bool includes_references() const { return includes_references_; }
  /// Where a viewer without a cursor starts while the cache has no join point.
  std::optional<BundleIndex> get_skipped_join_point() const { return skipped_join_point_; }
  /// Valid with a cache.
  const Generations& get_generations() const { return generations_; }
  /// The bundle after its range lacks a frame that the live log has.
  bool ends_archive() const { return ends_archive_; }
  bool is_replaced() const { return is_replaced_; }
  bool has_unanswered_holder() const { return has_unanswered_holder_; }
  /// Null until a subscription has been accepted.
  const BundleCache* get_cache() const { return cache_ ? &*cache_ : nullptr; }
  MediaFormat get_format() const { return format_; }
  const std::vector<std::string>& get_languages() const { return languages_; }
  const std::vector<uint8_t>& get_caption_outputs() const { return caption_outputs_; }
  /// The duration of the last join point's frame; very long before the first.
  Duration get_frame_interval() const { return frame_interval_; }
  /// The cache holds the last bundle of the stream.
  bool is_ended() const { return is_ended_; }
  /// See ChannelSuspension.
  const std::string& get_suspension_reason() const { return suspension_reason_; }
  /// The same, as of the output's delay ago.
  const std::string& get_suspension_reason(size_t output_index) const;
  /// More bundles are expected, so the feed needs a subscription.
  bool is_incomplete() const;
  const std::optional<Error>& get_error() const { return error_; }
  /// The error is that the log no longer continues the cached bundles, which holds at every edge.
  bool has_diverged() const { return has_diverged_; }
  const FeedStatus& get_status() const { return status_; }
  /// Observed time since the last new part, or since construction.
  Duration get_idle_time() const { return runtime_.get_observed_time() - last_progress_time_; }

 private:
  using ReaderList = boost::intrusive::list<FeedReader, boost::intrusive::constant_time_size<false>>;

  static void notify_readers(ReaderList& readers);
  FragmentCache& get_fragments(RenditionIndex rendition);
  void create_cache(const SubscribeAccepted& accepted);
  void handle_progress();
  void end_archive(BundleIndex index);
  void handle_divergence(BundleIndex index);
  void release_bundles();
  void apply_delayed_suspensions();

  Runtime& runtime_;
  ChannelId channel_;
  std::optional<BundleRange> range_;
  std::optional<Archive> archive_;
  DurationHistogram& gaps_;
  Instant accept_time_;
  std::optional<Instant> last_bundle_time_;
  Generations generations_{channel_};
  std::optional<BundleCache> cache_;
  /// Of the last subscription.
  std::optional<BundleIndex> requested_bundle_;
  std::optional<BundleIndex> resume_bundle_;
  std::optional<BundleIndex> skipped_join_point_;
  /// Of the renditions that browsers have read.
  std::map<RenditionIndex, FragmentCache> fragments_;
  MediaFormat format_ = MediaFormat::synthetic;
  std::vector<std::string> languages_;
  std::vector<uint8_t> caption_outputs_;
  Duration frame_interval_ = max_unit_duration;
  bool is_ended_ = false;
  bool is_replaced_ = false;
  bool ends_archive_ = false;
  bool has_unanswered_holder_ = false;
  bool includes_references_ = false;
  std::map<std::tuple<ViewerProtocol, size_t, BundleIndex, RenditionIndex, BundleEdit>, SharedFramesPointer>
      edited_frames_;
  std::map<std::pair<size_t, BundleIndex>, TrackTimestamps> last_timestamps_;
  std::string suspension_reason_;
  /// By output, if it is delayed.
  std::map<size_t, std::string> delayed_suspension_reasons_;
  /// Their future values.
  std::multimap<Instant, std::pair<size_t, std::string>> suspension_changes_;
  std::unique_ptr<Timer> suspension_timer_;
  std::optional<Error> error_;
  TimestampGuard timestamp_guard_;
  bool has_diverged_ = false;
  FeedStatus status_;
  Instant last_progress_time_;
  std::unique_ptr<Timer> release_timer_;
  ReaderList part_readers_;
  std::array<ReaderList, max_output_count> output_readers_;
};

}  // namespace tracksplit

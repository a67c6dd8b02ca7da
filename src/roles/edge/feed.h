#pragma once

#include <boost/intrusive/list.hpp>
#include <map>

#include "adapters/status/duration_histogram.h"
#include "roles/edge/fragment_cache.h"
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
  /// The next incarnation of the timeline, if there is one.
  ChannelId successor = ChannelId::none;
  /// The successor has output, and no running merger has more bundles for this feed, so viewers move on
  /// without waiting for its end.
  bool is_abandoned = false;
  /// The successor has started or the stream has ended, and the merger that serves this feed can add only a
  /// salvage.
  bool has_only_salvage = false;
  /// This edge cannot reach the channel's mergers, so its viewers should try another edge.
  bool is_cut_off = false;
  /// This edge suspects that it cannot reach the mergers, so viewers should hedge at another edge.
  bool may_be_cut_off = false;
  /// The feed reads a provisional last copy of a live channel, whose leader another edge may reach.
  bool may_be_behind = false;
  /// That copy has been idle for too long, and the edge that may reach the leader is listed as down.
  bool is_probably_behind = false;
  /// `may_be_cut_off` has lasted too long for the viewers that cannot hedge.
  bool is_probably_cut_off = false;
  /// These two are the same for the successor, once no running merger has more bundles for this feed. Viewers
  /// stay here while they cannot be accepted there, because a more current copy may return meanwhile.
  bool may_successor_be_cut_off = false;
  bool is_successor_probably_cut_off = false;
  /// The feed is incomplete, and no copy of its log remains.
  bool is_lost = false;

  bool operator==(const FeedStatus&) const = default;
};

/// One channel's output on this edge, and its readers. A live feed follows the channel from its latest join
/// point; a replay feed holds one range of older bundles. FeedPool supplies the messages, from the
/// channel leader or from another edge.
class Feed {
 public:
  /// `range` is empty for a live feed, which adds the time between its bundles to `gaps`.
  Feed(Runtime& runtime, ChannelId channel, std::optional<BundleRange> range, DurationHistogram& gaps);

  /// Returns the subscription that continues this feed.
  Subscribe make_subscription(uint64_t serial);
  void handle_message(const SubscribeAccepted& accepted);
  /// `arrival` is that of the part, on this node's clock. Without it, the delays count from now.
  void handle_message(const EncodedVideoPart& part, std::optional<BundleArrival> arrival = {});
  void handle_message(const EncodedAudioPart& part);
  void handle_message(const OutputSuspension& suspension);
  void handle_message(const OutputEnded& ended);
  /// Returns true if this is an ended live salvage with readers, which now awaits the units of another log.
  bool reopen_salvage();
  /// Readers detach when they see the error.
  void fail_readers(Error error);
  void set_status(const FeedStatus& status);
  void evict_bundles(Duration cache_duration);

  /// Notifies `reader` of the output's releases and of state changes, instead of those of its previous feed.
  void attach_to_output(FeedReader& reader, size_t output_index);
  /// Notifies `reader` of every part that arrives and of state changes.
  void attach_reader(FeedReader& reader);
  bool has_readers() const;
  uint32_t count_viewers() const;

  /// Returns the output's messages for the released `range`. Only browsers use `announced_format`.
  SharedFramesPointer collect_frames(ViewerProtocol protocol, size_t output_index, BundleRange range,
                                     AnnouncedFormat& announced_format,
                                     RenditionIndex rendition = best_rendition);
  /// Like collect_frames, for a viewer whose rendition starts at bundle `index`.
  SharedFramesPointer collect_first_frames(ViewerProtocol protocol, size_t output_index, BundleIndex index,
                                           AnnouncedFormat& announced_format, RenditionIndex rendition);

  ChannelId get_channel() const { return channel_; }
  const std::optional<BundleRange>& get_range() const { return range_; }
  /// Null until a subscription has been accepted.
  const BundleCache* get_cache() const { return cache_ ? &*cache_ : nullptr; }
  MediaFormat get_format() const { return format_; }
  const std::vector<std::string>& get_languages() const { return languages_; }
  /// The duration of the last join point's frame; very long before the first.
  Duration get_frame_interval() const { return frame_interval_; }
  /// Some output has passed the incarnation's first bundle.
  bool has_released_bundle() const;
  /// The cache holds the last bundle of the stream.
  bool is_ended() const { return is_ended_; }
  /// The stream has ended, but its broadcast may continue in a later incarnation.
  bool is_interrupted() const { return is_interrupted_; }
  bool has_salvage() const { return has_salvage_; }
  bool is_truncated() const { return is_truncated_; }
  /// With the part of its timeout that remains.
  std::optional<UnverifiedEnd> get_unverified_end() const;
  /// See OutputEnded.
  BundleIndex get_live_salvage_start() const { return live_salvage_start_; }
  BundleIndex get_last_resumable_bundle() const { return last_resumable_bundle_; }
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
  /// When a further subscription was last accepted, which may be with another copy of the log.
  Instant get_resubscription_time() const { return resubscription_time_; }
  /// Observed time since the last new part, or since construction.
  Duration get_idle_time() const { return runtime_.get_observed_time() - last_progress_time_; }

 private:
  using ReaderList = boost::intrusive::list<FeedReader, boost::intrusive::constant_time_size<false>>;

  static void notify_readers(ReaderList& readers);
  FragmentCache& get_fragments(RenditionIndex rendition);
  void notify_all_readers();
  void handle_progress();
  void handle_divergence(BundleIndex index);
  void release_bundles();
  void apply_delayed_suspensions();

  Runtime& runtime_;
  ChannelId channel_;
  std::optional<BundleRange> range_;
  DurationHistogram& gaps_;
  std::optional<Instant> last_bundle_time_;
  Instant resubscription_time_ = Instant::min();
  std::optional<BundleCache> cache_;
  /// Of the last subscription.
  std::optional<BundleIndex> requested_bundle_;
  /// Of the renditions that browsers have read.
  std::map<RenditionIndex, FragmentCache> fragments_;
  MediaFormat format_ = MediaFormat::synthetic;
  std::vector<std::string> languages_;
  Duration frame_interval_ = max_unit_duration;
  bool is_ended_ = false;
  bool is_interrupted_ = false;
  bool has_salvage_ = false;
  bool is_truncated_ = false;
  std::optional<UnverifiedEnd> unverified_end_;
  /// In observed time.
  Instant end_time_;
  BundleIndex live_salvage_start_ = 0;
  BundleIndex last_resumable_bundle_ = 0;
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

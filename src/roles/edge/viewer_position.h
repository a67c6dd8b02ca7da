#pragma once

#include <variant>

#include "roles/edge/viewer_writer.h"

namespace tracksplit {

/// Nothing more can be done until the feed changes or a timer expires.
struct AwaitFeed {};
/// The viewer has moved to another feed or bundle, which is read at once.
struct ReadAgain {};
/// Like AwaitFeed, for a viewer that has just been sent the latest bundle, and needs nothing of its own.
struct JoinGroup {};
/// Ends one pass over a viewer's feed. With an Error or WatchEnded, the session sends that and closes. A step
/// that returns no result lets the next step run.
using ReadResult = std::variant<AwaitFeed, ReadAgain, JoinGroup, Error, WatchEnded>;

/// Where one viewer reads: a channel, a generation, an output, the next bundle, and the feed that has that
/// bundle.
class ViewerPosition {
 public:
  enum class State : uint8_t {
    /// The viewer has not been sent WatchAccepted yet.
    starting,
    streaming,
    /// It has left a generation, and looks backwards in the next one for a bundle that it has already.
    searching,
    /// From there it advances to its first bundle.
    seeking,
  };

  /// The feeds notify `reader`. The arguments must outlive the position.
  ViewerPosition(ViewerContext& context, WatchRequest& request, ViewerWriter& writer, FeedReader& reader)
      : context_(context), request_(request), writer_(writer), reader_(reader) {}

  /// Without `first_bundle`, the viewer starts at a join point. `channel` must be in the directory.
  void start_reading(ChannelId channel, std::optional<BundleIndex> first_bundle);
  /// Leaves the stream, to be spliced to `generation` after `last_timestamps`. The search starts at the next
  /// bundle's index. The first new unit is not before `margin`, and probably after it.
  void start_generation(ChannelId generation, BundleRange margin, const TrackTimestamps& last_timestamps);
  /// Returns how far the search has come back, from its first bundle in the log to `index`.
  BundleIndex measure_search_distance(BundleIndex index);
  /// Call it whenever the seek has passed new bundles. Returns for how long those have kept arriving.
  Duration measure_skip_time();
  /// Seeks from `index`, or from the margin if that is later.
  void end_search(BundleIndex index);
  /// For a viewer whose bundle is unavailable: returns true if the splice can start at another one.
  bool change_splice_start();
  /// Returns ReadAgain or an Error.
  ReadResult attach_to_live_feed();
  void attach_to_feed(Feed& feed);
  void detach_from_feed();
  /// No holder has a further bundle of the viewer's generation.
  void mark_archive_read() { read_archive_generation_ = generation_; }
  bool has_read_archive() const { return generation_ <= read_archive_generation_; }
  /// Moves to the live or a replay feed if that has the next bundle. Requires a cache.
  std::optional<ReadResult> select_next_feed();
  /// Sends WatchAccepted once the first bundle is known. Requires a cache.
  std::optional<Error> try_accept(bool is_hedging);
  /// Adds the bundles that the viewer has been sent from its feed to get_last_timestamps.
  void record_timestamps();
  /// Returns whether it sent any. Requires State::streaming.
  bool send_bundles();
  void set_next_bundle(BundleIndex index) { next_bundle_ = index; }

  ViewerContext& get_context() const { return context_; }
  const WatchRequest& get_request() const { return request_; }
  ViewerWriter& get_writer() const { return writer_; }
  BundleEncoder& get_encoder() const { return writer_.get_encoder(); }
  State get_state() const { return state_; }
  bool is_streaming() const { return state_ == State::streaming; }
  /// An HLS packager reads one generation. An export pins its incarnation, and is spliced like a viewer.
  bool is_packager() const { return writer_.is_internal() && !request_.pin_incarnation; }
  bool is_export() const { return writer_.is_internal() && request_.pin_incarnation; }
  ChannelId get_channel() const { return channel_; }
  /// To which the next bundle belongs. None until the viewer is accepted, unless its cursor names one.
  ChannelId get_generation() const { return generation_; }
  /// The position up to which the viewer has been sent bundles, as opposed to where it seeks.
  Cursor get_sent_cursor() const {
    return state_ >= State::searching ? left_cursor_ : Cursor{generation_, next_bundle_.value_or(0)};
  }
  BundleIndex get_margin_start() const { return margin_.first; }
  /// As of the last record_timestamps or change of the feed.
  const TrackTimestamps& get_last_timestamps() const { return request_.last_timestamps; }
  Feed& get_feed() const { return *feed_; }
  /// Empty until the join point is known.
  std::optional<BundleIndex> get_next_bundle() const { return next_bundle_; }
  /// Valid once the viewer has been accepted.
  size_t get_output_index() const { return output_index_; }
  /// Returns nothing if the feed lacks the requested language.
  std::optional<size_t> find_output_index() const;
  /// The feed has received no bundle from the next one on.
  bool has_all_bundles() const;
  /// The feed's log is a later generation than the viewer's, which has no bundle from this index on.
  BundleIndex get_generation_end() const {
    return feed_->get_generations().get_shared_end(generation_, output_index_);
  }
  bool is_beyond_range() const { return feed_->get_range() && next_bundle_ >= feed_->get_range()->end; }
  /// The observed time since the viewer attached to its feed.
  Duration get_feed_age() const { return context_.runtime.get_observed_time() - attach_time_; }
  /// Counts the viewer as too slow.
  Error make_too_slow_error() const;

 private:
  void choose_first_bundle();
  ChannelId choose_generation() const;

  ViewerContext& context_;
  WatchRequest& request_;
  ViewerWriter& writer_;
  FeedReader& reader_;
  Feed* feed_ = nullptr;
  std::optional<BundleIndex> next_bundle_;
  size_t output_index_ = 0;
  /// The feed's bundles from here to the next one have been sent.
  BundleIndex first_sent_bundle_ = 0;
  /// These five are valid while searching or seeking.
  Cursor left_cursor_;
  std::optional<BundleIndex> search_start_;
  Duration skip_time_{};
  Instant last_skip_time_;
  BundleRange margin_;
  ChannelId channel_ = ChannelId::none;
  ChannelId generation_ = ChannelId::none;
  ChannelId read_archive_generation_ = ChannelId::none;
  Instant attach_time_;
  State state_ = State::starting;
};

/// A viewer that can be sent nothing for this long is closed.
inline constexpr Duration viewer_stall_timeout = 2 * default_timing.close_timeout;

}  // namespace tracksplit

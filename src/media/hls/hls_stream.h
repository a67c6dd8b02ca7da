#pragma once

#include <mutex>
#include <shared_mutex>

#include "base/net/runtime.h"
#include "client/cue_receiver.h"
#include "media/hls/output_aligner.h"
#include "media/hls/playlist.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {

/// The outputs that an HlsStream packages. A player has one position in all renditions of a stream, so they
/// run at their longest output delay.
enum class OutputSelection : uint8_t { all, undelayed };

/// The renditions of one incarnation of a channel. It starts far enough in the past to have every segment
/// that another edge's playlist lists, so a cache or a player can change edges at any request.
///
/// One thread packages it. Others call its const methods while they hold the result of lock_for_reading.
class HlsStream {
 public:
  /// Receives the rendition that has a new part or segment, or null if the stream's state has changed. It
  /// must not destroy the stream.
  using ChangeHandler = std::function<void(const NamedRendition*)>;

  /// Opens a viewer connection that needs no token. It may throw std::system_error.
  using Connector = std::function<std::unique_ptr<Connection>()>;

  /// Without `incarnation`, it packages the one that a new viewer gets.
  HlsStream(Connector connect, std::string channel_name, ChangeHandler on_change,
            ChannelId incarnation = ChannelId::none, OutputSelection selection = OutputSelection::all);

  void start_packaging();
  void advance_time(Duration elapsed_time);
  std::shared_lock<std::shared_mutex> lock_for_reading() const { return std::shared_lock(mutex_); }

  /// None until the edge has answered.
  ChannelId get_incarnation() const { return incarnation_; }
  /// Part of the URLs of media, because every new cluster has the same incarnations again.
  const std::string& get_cluster_tag() const { return cluster_tag_; }
  const std::string& get_source_language() const { return description_.source_language; }
  /// Those that OutputSelection::undelayed omits.
  const std::vector<std::string>& get_delayed_languages() const { return delayed_languages_; }
  /// Empty unless an operator has stopped the channel.
  std::optional<Duration> get_time_since_stop() const { return time_since_stop_; }
  const std::vector<NamedRendition>& get_renditions() const { return renditions_; }
  /// Returns null for an unknown name. For a lower video that no bundle has had so far, it returns the lowest
  /// one, whose files are the same: another edge may list that video from an earlier part of the show.
  const NamedRendition* find_rendition(std::string_view name) const;
  /// Whether find_rendition(`name`) can return the rendition called `rendition_name`.
  static bool may_resolve_to(std::string_view name, std::string_view rendition_name);
  /// The rendition has caught up with the live output and has a complete segment, or has finished.
  bool is_ready(const NamedRendition& named) const;
  /// `named` must have a segment.
  Bytes get_media_playlist(const NamedRendition& named) const;
  /// The incarnation has ended or has been replaced.
  bool is_finished() const { return !renditions_.empty() && renditions_.front().rendition.is_finished(); }
  /// The retention was too short for all segments that an edge which started earlier may list.
  bool has_reached_retention() const { return has_reached_retention_; }
  /// A failed stream stays so; its replacement produces the same bytes.
  const std::optional<Error>& get_error() const { return error_; }

 private:
  /// Runs `change` under the exclusive lock. An exception fails the stream.
  void apply_change(const std::function<void()>& change);
  std::unique_ptr<Connection> open_connection(const WatchRequest& request,
                                              std::function<void(const Frame&)> on_frame);
  /// The probe finds the incarnation, and its first bundle gives the bundle rate.
  void handle_probe_message(const WatchAccepted& accepted);
  void handle_probe_message(const FeedDescription& description);
  void handle_probe_message(const Bundle& bundle);
  void handle_probe_message(const WatchEnded&);
  void start_outputs();
  void align_output_frame(size_t output_index, const Frame& frame);
  bool is_end_of_output(const Frame& frame) const;
  void handle_output_frame(size_t output_index, const Frame& frame);
  void add_bundle(size_t output_index, const Bundle& bundle);
  void add_video_rendition(Rendition rendition);
  /// Starts again from an earlier bundle, and returns true, if the segments up to `live_bundle` are too few.
  bool extend_backfill(const Bundle& live_bundle);
  void finish_output(size_t output_index);
  void handle_error(const Error& error);

  mutable std::shared_mutex mutex_;
  /// Readers fill the renditions' cached_playlist under this.
  mutable std::mutex playlist_mutex_;
  Connector connect_;
  std::string channel_name_;
  ChangeHandler on_change_;
  const ChannelId requested_incarnation_;
  const OutputSelection selection_;
  ChannelId probed_incarnation_ = ChannelId::none;
  ChannelId incarnation_ = ChannelId::none;
  FeedDescription description_;
  std::vector<std::string> delayed_languages_;
  OutputAligner aligner_;
  std::string cluster_tag_;
  /// The latest bundle when the stream started.
  BundleIndex live_index_ = 0;
  BundleIndex first_index_ = 0;
  /// The media time at `first_index_`.
  std::optional<Duration> first_time_;
  /// The value of `first_index_` before the last extension of the backfill.
  BundleIndex previous_first_index_ = 0;
  bool has_reached_retention_ = false;
  /// The output stops early, so other edges may have received more of it.
  bool is_truncated_ = false;
  /// The probe, and then one per output until its last frame has arrived.
  std::vector<std::unique_ptr<Connection>> connections_;
  /// The best video is first. Its capacity covers the lower ones, which are added at their first frame.
  std::vector<NamedRendition> renditions_;
  /// The indices of the videos in `renditions_`, best first.
  std::vector<size_t> video_renditions_;
  /// For each output, the indices of its audio and its captions in `renditions_`.
  std::vector<std::vector<size_t>> output_renditions_;
  /// By output.
  std::vector<CueReceiver> cue_receivers_;
  std::optional<Error> error_;
  std::optional<Duration> time_since_stop_;
};

}  // namespace tracksplit

#pragma once

#include "channel/lease/track.h"
#include "channel/lease/video_pace.h"

namespace tracksplit {

/// The tracks of one channel during one term. It routes events to them and passes each track's decisions on
/// to the tracks that read it. It performs no I/O: each call adds to the environment's LeaseEffects.
class LeaseTable {
 public:
  using TrackSet = uint64_t;
  static_assert(max_track_count + max_lane_count <= std::numeric_limits<TrackSet>::digits);

  /// `state` has applied the whole log.
  LeaseTable(const LeaseEnvironment& environment, ChannelId channel, Term term, const MergeState& state,
             Instant now);
  LeaseTable(const LeaseTable&) = delete;
  LeaseTable& operator=(const LeaseTable&) = delete;

  /// Takes a WorkResult, LeaseAccepted, LeaseRefused or LeaseWarm.
  template <class Message>
  void handle_message(NodeId processor, Message message, Instant now) {
    const TrackIndex index = message.lease.track;
    if (index >= tracks_.size()) return;
    Track& track = tracks_[index];
    const bool was_serving = track.get_state() == TrackState::serving;
    track.handle_message(processor, std::move(message), now);
    pending_tracks_ |= downstream_tracks_[index];
    if (!was_serving || track.get_state() != TrackState::serving) pending_tracks_ |= TrackSet{1} << index;
    if (index == video_track) hedge_time_ = track.get_hedge_time();
  }
  void handle_disconnect(NodeId processor, Instant now);
  /// Starts the deadlines of newly logged units and sends all available input. It must follow the logging of
  /// units before any other call. Returns false if some input must wait for its link.
  /// Audio waits until `next_batch_time` if its results will still precede the video.
  bool scatter_units(Instant now, Instant next_batch_time = Instant::min());
  void handle_tick(LogIndex commit_index, Instant now);
  /// After a replay: a lost log has released its output up to `released_time`, or else is known only to have
  /// had the units up to `last_timestamp`. Returns for each source the time before which viewers hardly need
  /// the units again, unless processing them would cost little.
  PerSource<std::optional<SourceTime>> find_obsolete_end(std::optional<SourceTime> released_time,
                                                         SourceTime last_timestamp) const;
  /// The effects must be performed before the call for a track that reads this one.
  void skip_units_before(TrackIndex index, SourceTime end_time, Instant now) {
    tracks_[index].skip_units_before(end_time, now);
  }
  /// Leaves the leases to the next leader. No call may follow.
  void detach_leases();

  void follow_entry(const ChannelEntry& entry) { context_.rank = get_channel_rank(entry); }
  /// A channel with viewers runs a duplicate of its video track where capacity is idle.
  void set_viewer_count(uint32_t viewer_count) { tracks_[video_track].set_viewer_count(viewer_count); }

  /// The time at which the video becomes late. The caller must call handle_tick() then, even between its
  /// regular ticks.
  Instant get_hedge_time() const { return hedge_time_; }
  /// The caller must call scatter_units() then, for the audio that waits.
  Instant get_batch_time() const { return batched_tracks_ == 0 ? Instant::max() : batch_time_; }
  const std::vector<Track>& get_tracks() const { return tracks_; }
  const std::deque<LeaseMove>& get_recent_moves() const { return context_.recent_moves; }
  /// Every track has had a lease accepted and has the capacity to run it, or its stage has failed.
  bool is_started() const { return std::ranges::none_of(tracks_, &Track::delays_start); }
  /// The pool in which a track that has never had a lease finds no processor.
  std::optional<Source> find_exhausted_pool() const;
  /// Empty unless the pending ParameterChange has succeeded on all of its tracks, or failed on one.
  std::optional<ParameterResult> find_parameter_result() const;

  /// Starts loading the state of `tracks`. Each depth, from 0 to 2, follows the pointers of the one before.
  void prefetch_tracks(TrackSet tracks, size_t depth) const;
  /// The tracks whose state a result of track `index` may change.
  TrackSet get_dependent_tracks(TrackIndex index) const {
    return index < tracks_.size() ? TrackSet{1} << index | downstream_tracks_[index] : 0;
  }
  TrackSet get_source_readers(Source source) const { return source_readers_[source]; }
  TrackSet get_all_tracks() const {
    return ~TrackSet{0} >> (std::numeric_limits<TrackSet>::digits - tracks_.size());
  }

 private:
  void update_video_pace(Instant now);
  void update_path_latencies();
  /// True if the track has unsent audio, which delays no bundle if it is sent at batch_time_.
  bool can_batch_input(TrackIndex index) const;

  std::vector<Track> tracks_;
  /// The tracks that may have input to send; scatter_units() runs for every batch of messages and visits only
  /// these.
  TrackSet pending_tracks_ = 0;
  /// The tracks whose input waits for batch_time_.
  TrackSet batched_tracks_ = 0;
  Instant batch_time_ = Instant::min();
  VideoPace video_pace_;
  /// The video's watermark at the last update of video_pace_.
  Position paced_watermark_;
  PerSource<TrackSet> source_readers_;
  Instant hedge_time_ = Instant::max();
  /// The last entry when the tracks last advanced their committed ends.
  LogIndex awaited_commit_index_{};
  /// By track: the tracks that read it.
  std::array<TrackSet, max_track_count> downstream_tracks_{};
  /// By track: the peak latency of its stage and of the slowest chain of stages after it.
  std::vector<Duration> path_latencies_;
  /// The last entry at the start of this term.
  LogIndex inherited_index_;
  TrackContext context_;
};

}  // namespace tracksplit

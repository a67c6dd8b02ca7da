#pragma once

#include "adapters/links/link_pool.h"
#include "channel/budget/work_budget.h"
#include "protocol/peer/early_release_messages.h"
#include "protocol/peer/timeline_announcer.h"
#include "roles/merger/arrival_converter.h"
#include "roles/merger/log_replay.h"
#include "roles/merger/payload_loader.h"

namespace tracksplit {

/// The subscriptions to a channel at its leader. Only committed entries reach their viewers, so a
/// deposed leader cannot publish anything. A subscription replays the log by itself until it is level with
/// the live output, and returns to that whenever its link falls behind, so nothing is buffered per
/// subscriber.
class OutputStreams {
 public:
  /// `start` has the input, the outputs and the takeovers after the entries whose releases are not enqueued.
  /// `deferred_frames` follows the log.
  OutputStreams(Runtime& runtime, const StoredLog& log, WorkBudget& budget, NodeClocks& clocks,
                const ChannelSnapshot& start, const DeferredFrames& deferred_frames,
                std::function<void()> request_flush);
  /// Tells the subscribers to find the next leader.
  ~OutputStreams();

  /// Holds `release` until the entry at `index` is committed.
  void enqueue_releases(LogIndex index, Release release) {
    if (const auto* video = std::get_if<VideoRelease>(&release)) video_end_ = video->bundle + 1;
    uncommitted_.push_back({index, std::move(release)});
  }
  /// `commit_index` must have reached the entries whose releases were not enqueued.
  void publish(LogIndex commit_index);
  /// The subscriptions without a first bundle wait while `is_deferred`. They then start no later than
  /// `join_bundle`.
  void defer_joins(bool is_deferred, BundleIndex join_bundle) {
    are_joins_deferred_ = is_deferred;
    replay_join_bundle_ = join_bundle;
  }
  /// Sends the releases up to `condition.index` to the subscriptions that hold them until their commit.
  void publish_early(ReleaseCondition condition);
  bool has_early_subscriber(Instant now);
  /// Sends OutputSuspension to the subscriptions for which `reason` is news.
  void announce_suspension(const std::string& reason);

  /// The subscription gets no bundle from `end_timestamp` on.
  void open(Link& link, const Subscribe& request, SourceTime end_timestamp = SourceTime::max());
  void close(const Link& link, const StreamKey& stream);
  void close_all(const Link& link);
  void handle_audience(const Link& link, const ReportAudience& report);
  void allow_early_release(const Link& link, const StreamKey& stream, Instant now);
  uint32_t count_viewers() const;
  /// At least one for each live subscription, because edges do not report their HLS viewers.
  uint32_t estimate_audience() const;
  /// Some subscriber may lack bundles that were released a while ago.
  bool has_lagging_subscriber() const;
  bool has_replaying_subscriber() const {
    return !std::ranges::all_of(subscriptions_, &Subscription::is_live);
  }
  size_t size() const { return subscriptions_.size(); }
  void prefetch_members() const { prefetch_elements(subscriptions_); }

 private:
  struct Subscription {
    Link* link = nullptr;
    StreamKey stream;
    BundleIndex end_bundle = 0;
    SourceTime end_timestamp;
    /// The next bundle to send: its video part, and its audio part for each output.
    BundleIndex next_video = 0;
    std::vector<BundleIndex> next_audio;
    /// The subscriber asked for the latest join point, not for a specific bundle, so it may start later.
    bool is_start_optional = false;
    /// See defer_joins.
    bool is_deferred = false;
    /// See JoinPoint.
    bool awaits_history = false;
    /// With Subscribe::starts_at_join_point.
    std::optional<BundleIndex> dependent_bundle;
    uint32_t viewer_count = 0;
    /// When its RequestEarlyRelease expires.
    std::optional<Instant> early_end_time;
    /// Of its last ReleaseCondition, and of its last EntriesCommitted.
    LogIndex early_index{};
    LogIndex announced_index{};
    bool is_accepted = false;
    bool is_live = false;
    bool is_suspended = false;
    bool is_closed = false;
    std::unique_ptr<LogReplay> replay;
    TimelineAnnouncer timeline;
    /// Its next bundle has a deferred frame, and `payloads` is not loaded.
    bool awaits_payloads = false;
    std::shared_ptr<PayloadLoader> payloads;
  };

  struct JoinPoint {
    BundleIndex bundle = 0;
    /// `bundle` is not due yet or lacks its references, and the log is still fetching the earlier ones.
    bool awaits_history = false;
  };

  /// Returns a join point that the most delayed output has passed, or the oldest one in the log.
  JoinPoint find_delayed_join_point() const;
  /// Returns where a subscription without a first bundle starts.
  JoinPoint find_live_start(std::optional<BundleIndex> resume_bundle) const;
  /// Returns a join point at or before `bundle`, or else the earliest bundle on the way that the log retains.
  JoinPoint find_join_point(BundleIndex bundle) const;
  /// Returns false while `subscription` waits for its join point.
  bool update_join_point(Subscription& subscription) const;
  void record_join_point(const VideoRelease& video);
  /// Sends nothing more once it has set `awaits_payloads`.
  void send(Subscription& subscription, const Release& release);
  void send_video(Subscription& subscription, const VideoRelease& video);
  /// Returns false while `subscription` awaits them.
  bool load_payloads(Subscription& subscription, LogIndex commit_index);
  void accept(Subscription& subscription);
  static void send_end(Subscription& subscription);
  static void close_as_expired(Subscription& subscription);
  /// Returns true once `subscription` has all bundles up to `commit_index`.
  bool catch_up(Subscription& subscription, LogIndex commit_index);
  bool start_replay(Subscription& subscription, LogIndex commit_index);

  const StoredLog& log_;
  WorkBudget& budget_;
  ArrivalConverter arrivals_;
  /// Only committed entries advance it: another leader may decide the same bundle as no join point.
  BundleIndex last_join_bundle_;
  /// For the splices after a cut: a replay of input releases seconds of bundles without a checkpoint.
  std::vector<BundleIndex> recent_join_bundles_;
  /// The join point after the deferred frames, if this leader has released it.
  BundleIndex deferral_end_bundle_ = 0;
  BundleIndex replay_join_bundle_ = 0;
  bool are_joins_deferred_ = false;
  /// Includes the uncommitted releases, which a new leader's viewers may have from its predecessor.
  BundleIndex video_end_;
  const Duration max_output_delay_;
  const Duration max_viewer_delay_;
  std::function<void()> request_flush_;
  const std::vector<OutputCut> cuts_;
  const DeferredFrames& deferred_frames_;
  std::weak_ptr<PayloadLoader> payloads_;
  SlidingWindow<std::pair<LogIndex, Release>> uncommitted_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace tracksplit

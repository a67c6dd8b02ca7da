#pragma once

#include "adapters/links/link_pool.h"
#include "channel/budget/work_budget.h"
#include "protocol/peer/stream_messages.h"
#include "roles/merger/arrival_converter.h"
#include "roles/merger/live_salvage_reader.h"
#include "roles/merger/log_replay.h"

namespace tracksplit {

/// The source units at the end of a last copy, as fallback.
struct Salvage {
  /// From first_salvage_bundle on.
  std::vector<Release> releases;
  /// The same from `provisional_start` on; see ProvisionalSalvageId.
  std::vector<Release> provisional_releases;
  BundleIndex provisional_start = 0;
  /// The log may continue, so a subscriber at first_salvage_bundle is referred to `provisional_start`.
  bool is_provisional = false;
};

/// The subscriptions to a channel at its leader or last copy. Only committed entries reach them, so a deposed
/// leader cannot publish anything. A subscription replays the log by itself until it is level with the live
/// output, and returns to that whenever its link falls behind, so nothing is buffered per subscriber.
class OutputStreams {
 public:
  /// `start` has the input and the outputs after the entries whose releases are not enqueued.
  OutputStreams(Runtime& runtime, const StoredLog& log, WorkBudget& budget, NodeClocks& clocks,
                const ChannelSnapshot& start, std::function<void()> request_flush);
  /// Tells the subscribers to find the next leader.
  ~OutputStreams();

  /// Holds `release` until the entry at `index` is committed.
  void enqueue_releases(LogIndex index, Release release) {
    uncommitted_.push_back({index, std::move(release)});
  }
  /// `commit_index` must have reached the entries whose releases were not enqueued.
  void publish(LogIndex commit_index);
  /// Sends OutputSuspension to the subscriptions for which `reason` is news.
  void announce_suspension(const std::string& reason);
  /// Replaces publish for a log that has no quorum. `end`, if set, follows the last committed bundle.
  /// `live_salvage_end` follows a live salvage. While that or `salvage` is absent, its subscribers wait.
  void publish_read_only(const Salvage* salvage, std::optional<EndRelease> end,
                         std::optional<EndRelease> live_salvage_end);

  void open(Link& link, const Subscribe& request);
  void close(const Link& link, const StreamKey& stream);
  void close_all(const Link& link);
  void handle_audience(const Link& link, const ReportAudience& report);
  uint32_t count_viewers() const;
  size_t size() const { return subscriptions_.size(); }
  void prefetch_members() const { prefetch_elements(subscriptions_); }
  /// For a leader whose log takes no more input; `end` follows them. A last copy always serves live salvages.
  void allow_live_salvage(EndRelease end) { live_salvage_end_ = end; }
  /// For the leader of an interrupted log, which is about to commit the EndRecord.
  void set_end_expected(bool is_expected) { is_end_expected_ = is_expected; }
  void set_carried_units(const std::shared_ptr<const CarriedUnitList>& units) {
    if (std::exchange(carried_units_, units) == units) return;
    live_salvages_.clear();
    end_reader_.reset();
  }
  /// The carried units continue the log up to the committed end of its stream. False while the log is read.
  bool has_carried_end();

  /// The log lacks units that no other copy has, so viewers get an error in place of the end.
  void set_truncated(bool is_truncated) { is_truncated_ = is_truncated; }
  void set_unverified_end(std::optional<UnverifiedEnd> end) { unverified_end_ = end; }

 private:
  struct Subscription {
    Link* link = nullptr;
    StreamKey stream;
    BundleIndex end_bundle = 0;
    /// The next bundle to send: its video part, and its audio part for each output.
    BundleIndex next_video = 0;
    std::vector<BundleIndex> next_audio;
    Instant open_time;
    /// The subscriber asked for the latest join point, not for a specific bundle, so it may start later.
    bool is_start_optional = false;
    /// See JoinPoint.
    bool awaits_history = false;
    uint32_t viewer_count = 0;
    bool is_accepted = false;
    bool is_live = false;
    bool has_caught_up = false;
    bool is_suspended = false;
    bool is_closed = false;
    std::unique_ptr<LogReplay> replay;
  };

  struct JoinPoint {
    BundleIndex bundle = 0;
    /// `bundle` is not due yet, and the log is still fetching the earlier ones.
    bool awaits_history = false;
  };

  /// Returns a join point that the most delayed output has passed, or the oldest one in the log.
  JoinPoint find_delayed_join_point() const;
  /// Returns false while `subscription` waits for a join point that is due.
  bool update_join_point(Subscription& subscription) const;
  void send(Subscription& subscription, const Release& release);
  void send_salvage(Subscription& subscription, const Salvage& salvage);
  /// Sends the subscription's range of a live salvage and `end`, once the log has been read.
  void send_live_salvage(Subscription& subscription, OutputEnded end);
  void accept(Subscription& subscription);
  static void announce_catch_up(Subscription& subscription);
  void send_end(Subscription& subscription, OutputEnded message) const;
  static void close_as_expired(Subscription& subscription);
  /// Returns true once `subscription` has all bundles up to `commit_index`.
  bool catch_up(Subscription& subscription, LogIndex commit_index);
  bool start_replay(Subscription& subscription, LogIndex commit_index);

  Runtime& runtime_;
  const StoredLog& log_;
  WorkBudget& budget_;
  ArrivalConverter arrivals_;
  /// Only committed entries advance it: another leader may decide the same bundle as no join point.
  BundleIndex last_join_bundle_;
  const Duration max_output_delay_;
  const Duration max_viewer_delay_;
  std::function<void()> request_flush_;
  bool is_truncated_ = false;
  std::optional<UnverifiedEnd> unverified_end_;
  bool is_end_expected_ = false;
  SlidingWindow<std::pair<LogIndex, Release>> uncommitted_;
  std::vector<Subscription> subscriptions_;
  std::optional<EndRelease> live_salvage_end_;
  std::shared_ptr<const CarriedUnitList> carried_units_;
  /// By origin.
  std::map<BundleIndex, LiveSalvageReader> live_salvages_;
  /// For has_carried_end. Its origin is beyond the log.
  std::optional<LiveSalvageReader> end_reader_;
};

}  // namespace tracksplit

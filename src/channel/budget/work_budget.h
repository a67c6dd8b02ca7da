#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/core/identifiers.h"
#include "base/core/timing.h"
#include "channel/budget/copy_rate_limiter.h"

namespace tracksplit {

/// How the live units of a node are served at the moment.
struct LiveLoad {
  float loop_utilization = 0;
  /// How long they wait for the CPU and for the disk. Zero while they wait no longer than usual.
  Duration loop_delay{};
  Duration disk_delay{};
  /// LinkPool::get_network_delay().
  Duration network_delay{};
};

/// Work that no live unit depends on. The failover from a failed processor and the catch-up of a replica that
/// a commit needs are not optional.
enum class OptionalWork : uint8_t {
  /// A lease beside a holder that is late or suspected, but has not failed.
  hedge,
  /// A planned move that neither a drain nor a failover requires.
  move,
  /// A chunk of the head of a log, which restores a third voter.
  head_chunk,
  sent_history_chunk,
  fetched_history_chunk,
  /// A chunk that is read from the disk for a viewer of the past.
  replay_chunk,
};

/// One merger's budget for optional work, shared by all of its channels. Such work gets the capacity that
/// live units leave: it starts only while none of those waits for a resource that it uses, so it delays them
/// by at most its own duration. Each kind has a reserved share, which keeps it going on a node that never has
/// spare capacity. See journal/repair-budget.md.
class WorkBudget {
 public:
  void update_load(Instant now, const LiveLoad& load);
  /// It is 1 while live units wait for the CPU.
  float get_loop_pressure() const { return load_.loop_delay > 0us ? 1 : load_.loop_utilization; }
  /// For work that runs continuously, such as duplicates. It is also 1 while the network is near its limit.
  float get_pressure() const { return is_network_near_limit() ? 1 : get_loop_pressure(); }
  /// The network has been congested in the last few seconds.
  bool is_network_near_limit() const { return now_ < congestion_end_time_; }

  bool has_timely_loop_and_disk() const { return load_.loop_delay == 0us && load_.disk_delay == 0us; }

  /// Live units have recently waited for the disk for a long time without a break. History with standbys then
  /// pauses, because commits could not avoid the two disks that copy it.
  bool is_disk_nearly_saturated() const { return now_ < disk_saturation_end_time_; }

  bool may_start(OptionalWork work) const;
  void record_start(OptionalWork work) { start_times_[to_integer(work)] = now_; }
  bool try_start(OptionalWork work);

  /// Returns whether this node may acknowledge a chunk of the head of the log of `channel`, upon which its
  /// leader sends the next.
  bool try_acknowledge_head(ChannelId channel);
  /// Returns null if this node may not start to send the head of a further log. Hold the pointer until the
  /// follower has caught up, and set it to the time of each chunk.
  std::shared_ptr<Instant> try_send_head();
  /// Lets one returned follower at a time become a holder again, unless live units wait or the network was
  /// congested in the last seconds.
  bool try_restore_holder();
  /// Heads and history share one limit on bytes. A head that has started ignores it, and so delays the rest.
  bool has_copy_bandwidth() const { return copy_limiter_.has_capacity(); }
  void record_copied_bytes(size_t size) { copy_limiter_.record_sent_bytes(size); }
  /// Returns null if this node may not fetch a chunk of history now. Hold the pointer until the chunk is
  /// synced. History that `is_needed` for a second copy goes first.
  std::shared_ptr<void> try_fetch_chunk(bool is_needed);
  /// The same for a new holder that fetches the head of `channel`, which gets the share of a head.
  std::shared_ptr<void> try_fetch_head_chunk(ChannelId channel);
  /// A fetch was refused recently, so a channel that has just fetched should skip its next fetch.
  bool is_contended() const { return now_ < contention_end_time_; }

  /// From an eighth after live units have waited, to one while fetches delay nothing.
  float get_window_share() const { return window_ / max_window; }

 private:
  static constexpr float max_window = 8;

  bool has_free_window();
  std::shared_ptr<void> add_fetch();
  /// The least time between two starts of `work` at the current load.
  Duration get_start_interval(OptionalWork work) const;

  Instant now_;
  LiveLoad load_;
  CopyRateLimiter copy_limiter_;
  std::array<Instant, to_integer(OptionalWork::replay_chunk) + 1> start_times_;
  ChannelId head_channel_ = ChannelId::none;
  /// The start time of each fetch in progress.
  std::vector<std::weak_ptr<Instant>> fetches_;
  /// It stays set however long that fetch takes.
  std::weak_ptr<Instant> last_fetch_;
  /// The time of the latest chunk of each head that is being sent.
  std::vector<std::weak_ptr<Instant>> sent_heads_;
  /// How many may be in progress. It grows by one with each round of fetches that delays nothing.
  float window_ = 1;
  Instant next_restore_time_;
  Instant last_timely_disk_time_;
  Instant disk_saturation_end_time_;
  Instant congestion_end_time_;
  Instant slow_disk_end_time_;
  Instant contention_end_time_;
  Instant needed_contention_end_time_;
};

}  // namespace tracksplit

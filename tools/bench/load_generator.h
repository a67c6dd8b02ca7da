#pragma once

#include "base/security/credentials.h"
#include "bench/load_context.h"

namespace tracksplit::bench {

/// The part of a run that one generator process carries.
struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;
  /// The first this many shards share the channels.
  uint32_t publisher_count = 1;
  /// The shards from this one on share the audience.
  uint32_t first_audience_index = 0;

  bool operator==(const Shard&) const = default;
  bool has_channel(uint32_t channel_index) const { return channel_index % publisher_count == index; }
  bool has_viewer(uint64_t viewer_index) const {
    return first_audience_index + viewer_index % (count - first_audience_index) == index;
  }
};

struct LoadOptions {
  Shard shard;
  ScenarioClock clock;
  Endpoints endpoints;
  /// For a cluster that requires TLS and publish tokens.
  std::optional<Credentials> credentials;
  std::function<void(const Acknowledgement&)> on_acknowledgement;
  /// Optional.
  Timeline* timeline = nullptr;
};

struct LoadProgress {
  uint64_t admitted_channel_count = 0;
  uint64_t viewer_count = 0;
  uint64_t acked_unit_count = 0;
  uint64_t delivered_unit_count = 0;
  uint64_t fallback_count = 0;
  uint64_t violation_count = 0;
  /// Clients that the run still waits for; counted only after the scenario's duration.
  uint64_t pending_client_count = 1;
  /// Units that the verifying viewers received or that were acknowledged; it stands still when the drain
  /// does.
  uint64_t activity_count = 0;
  Duration output_gap{};
  /// When the cluster last turned an admitted publisher away.
  std::optional<Duration> last_eviction_time;
};

/// Runs a shard's publishers and viewers on several event loops. Channels and audience have separate threads,
/// so that a large audience does not delay the send schedule.
class LoadGenerator {
 public:
  /// Starts the threads. `plan` and `cluster` must outlive the generator.
  LoadGenerator(const RunPlan& plan, ClusterState& cluster, const LoadOptions& options);
  ~LoadGenerator();

  /// These three methods are thread-safe.
  void notify_fault(const std::shared_ptr<const FaultNotice>& notice);
  void set_endpoints(const Endpoints& endpoints);
  LoadProgress get_progress() const;

  /// Stops the threads and runs the final checks.
  Measurements finish();
  HistorySummaries get_history_summaries() const;

 private:
  class Worker;
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

/// Throws std::runtime_error if the shard's connections exceed this process's descriptor limit.
void check_descriptor_limit(const RunPlan& plan, const Shard& shard);

}  // namespace tracksplit::bench

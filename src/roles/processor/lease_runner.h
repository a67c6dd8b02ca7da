#pragma once

#include <map>

#include "adapters/links/link_pool.h"
#include "roles/processor/work_history.h"

namespace tracksplit {

/// The most result bytes that may wait for one merger to read them.
inline constexpr size_t max_unsent_byte_count = 256 * 1024 * 1024;

/// What the leases of one processor measure together.
struct LeaseStatistics {
  uint64_t result_count = 0;
  uint64_t decoded_unit_count = 0;
  /// The lowest measured one, by kind and parameters.
  std::map<std::string, Duration> startup_times;
};

/// One accepted lease: it passes the work to the stage and returns the results to the channel's leader.
class LeaseRunner final : private Stage::Listener {
 public:
  /// Must destroy the runner.
  using AbandonHandler = std::function<void(const LeaseRefused&)>;

  /// Sends LeaseAccepted, or throws like create_stage. `environment` and `statistics` must outlive the
  /// runner, and `link` its next detach_link().
  LeaseRunner(const StageEnvironment& environment, const OfferLease& offer, Link& link,
              LeaseStatistics& statistics, AbandonHandler on_abandon);

  /// May abandon the lease.
  void submit_work(Work work);
  /// Sends LeaseWarm once the decode-only units submitted so far are consumed.
  void probe_warmup();
  void flush();
  void announce_pause() { stage_->announce_pause(); }
  /// Results are kept until resume().
  void detach_link() { link_ = nullptr; }
  /// See ResumeLease. Returns false if the lease cannot continue from `watermark`.
  bool resume(Link& link, std::optional<Position> watermark);

  /// Null while detached.
  Link* get_link() const { return link_; }
  size_t get_pending_count() const { return history_.get_pending_count(); }
  const std::string& get_channel_name() const { return channel_name_; }
  const std::string& get_track_name() const { return track_name_; }

 private:
  void handle_result(StageResult result) override;
  void handle_decoded(size_t unit_count) override;
  void handle_failure(const std::string& reason) override;

  /// Reports the end of the stage's start-up.
  void check_readiness();
  void send_acceptance();
  void send_result(const StageResult& result);
  void abandon_lease(const LeaseRefused& refusal);

  const LeaseKey key_;
  const Lane lane_;
  Runtime& runtime_;
  Link* link_;
  LeaseStatistics& statistics_;
  std::unique_ptr<Stage> stage_;
  WorkHistory history_;
  bool is_ready_ = false;
  bool is_flushed_ = false;
  /// The decode-only units that must still be consumed before LeaseWarm is sent.
  size_t probed_unit_count_ = 0;
  const Instant start_time_;
  std::optional<Instant> first_input_time_;
  /// The latest one, since a result has no timestamp.
  std::optional<std::pair<Position, SourceTime>> sampled_frame_;
  const uint32_t parameters_version_;
  const std::string stage_key_;
  const std::string channel_name_;
  const std::string track_name_;
  AbandonHandler on_abandon_;
};

}  // namespace tracksplit

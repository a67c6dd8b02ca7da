#pragma once

#include <deque>
#include <optional>

#include "net/link_pool.h"
#include "stage/stage.h"

namespace tracksplit {

/// The most units, and payload bytes, that one lease may have waiting or in progress.
inline constexpr size_t max_pending_unit_count = 4096;
inline constexpr size_t max_pending_byte_count = 128 * 1024 * 1024;
/// The most result bytes that may wait for one merger to read them.
inline constexpr size_t max_unsent_byte_count = 256 * 1024 * 1024;

struct LeaseCounters {
  uint64_t result_count = 0;
  uint64_t decoded_unit_count = 0;
};

/// One accepted lease: it checks and bounds the work, passes it to the stage and returns the results.
class LeaseRunner final : private Stage::Listener {
 public:
  /// Must destroy the runner.
  using AbandonHandler = std::function<void(const LeaseRefused&)>;

  /// Throws like create_stage. The references other than `offer` must outlive the runner.
  LeaseRunner(const StageEnvironment& environment, const OfferLease& offer, Link& link,
              LeaseCounters& counters, AbandonHandler on_abandon);

  /// May abandon the lease.
  void submit_work(Position position, Unit unit);
  /// Sends LeaseWarm once the decode-only units submitted so far are consumed.
  void probe_warmth();
  void flush();

  Link& get_link() const { return link_; }
  uint64_t get_cost_microcores() const { return cost_microcores_; }
  size_t get_pending_count() const { return pending_sizes_.size(); }
  const std::string& get_channel_name() const { return channel_name_; }
  const std::string& get_track_name() const { return track_name_; }

 private:
  static constexpr uint32_t finished_marker = UINT32_MAX;

  void handle_result(StageResult result) override;
  void handle_decoded(size_t unit_count) override;
  void handle_failure(const std::string& reason) override;

  /// Returns why the unit violates the lease protocol or a limit.
  std::optional<std::string> find_work_error(Position position, const Unit& unit) const;
  void finish_unit(Position position);
  void abandon(const LeaseRefused& refusal);

  const LeaseKey key_;
  Link& link_;
  LeaseCounters& counters_;
  std::unique_ptr<Stage> stage_;
  /// Payload sizes from first_pending_position_ on; finished_marker for a unit that finished out of order.
  std::deque<uint32_t> pending_sizes_;
  Position first_pending_position_ = 0;
  size_t pending_byte_count_ = 0;
  size_t undecoded_count_ = 0;
  bool has_work_ = false;
  bool has_live_work_ = false;
  bool is_flushed_ = false;
  /// The position that decoding must reach before LeaseWarm is sent.
  std::optional<Position> probe_position_;
  const uint64_t cost_microcores_;
  const std::string channel_name_;
  const std::string track_name_;
  AbandonHandler on_abandon_;
};

}  // namespace tracksplit

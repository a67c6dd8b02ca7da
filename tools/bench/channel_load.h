#pragma once

#include <deque>

#include "bench/cue_checker.h"
#include "bench/load_context.h"
#include "bench/output_verifier.h"
#include "client/viewer.h"

namespace tracksplit::bench {

/// One channel's publisher, which sends on an open-loop schedule, and its verifying viewers.
class ChannelLoad final : public LoadClient {
 public:
  ChannelLoad(LoadContext& context, const ChannelModel& channel);

  void handle_fault(const std::shared_ptr<const FaultNotice>& notice) override;
  void update_addresses() override;
  bool is_drained() const override;
  void close() override;

 private:
  void start_publisher(const ChannelRequest& request);
  /// Replaces the publisher with a new session. Returns false while the old one has unanswered units.
  bool restart_publisher();
  void update_due_time(Source source);
  void send_due_units();
  /// Starts the outages that are due. Returns when sending may continue, if an outage holds it.
  std::optional<Duration> apply_outages(Duration now);
  /// Returns false if the publisher's buffer is full.
  bool send_unit(Source source, Duration now);

  void handle_accepted(ChannelId incarnation, const std::string& address);
  void handle_outcome(const Unit& unit, UnitOutcome outcome, std::optional<RejectReason> reason);
  void send_due_cue(const Unit& frame);
  void handle_cue_outcome(const Cue& cue, const std::string& refusal);
  void handle_suspension(const ChannelSuspension& suspension);
  void handle_publisher_finished(const std::optional<Error>& error);
  void start_viewer(size_t language_index);
  void handle_viewer_end();

  LoadContext& context_;
  const ChannelModel& channel_;
  Measurements& measurements_;
  ChannelLedger ledger_;
  /// Only for the first incarnation.
  CueChecker cues_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Publisher> publisher_;
  std::deque<OutputVerifier> verifiers_;
  std::vector<std::unique_ptr<Viewer>> viewers_;

  PerSource<uint64_t> sent_counts_;
  /// The units of the current session.
  PerSource<uint64_t> session_begin_;
  PerSource<uint64_t> session_end_;
  PerSource<Duration> next_due_times_;
  size_t started_outage_count_ = 0;
  /// Units due before this time were held back by an outage or by backpressure, not by the generator.
  Duration held_until_{};
  ChannelId incarnation_ = ChannelId::none;
  std::optional<Duration> admission_time_;
  size_t open_viewer_count_ = 0;
  std::string last_interruption_;
  bool is_started_ = false;
  bool is_abandoned_ = false;
  bool is_closed_ = false;
};

}  // namespace tracksplit::bench

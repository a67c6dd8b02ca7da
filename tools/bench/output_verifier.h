#pragma once

#include <deque>

#include "bench/channel_ledger.h"
#include "bench/source_checker.h"
#include "bench/track_monitor.h"

namespace tracksplit::bench {

/// All checks and measurements of one output's verifying viewer. It reads each incarnation from its first
/// bundle to its end, through all takeovers; only the newest one counts as the live stream.
class OutputVerifier {
 public:
  OutputVerifier(Recorder& recorder, ChannelLedger& ledger, const ChannelModel& channel,
                 size_t language_index, Duration now);

  /// Returns the index by which the other methods refer to the incarnation.
  size_t add_incarnation(ChannelId incarnation);
  void handle_accepted(size_t incarnation_index, const Cursor& cursor, const std::string& address);
  void handle_bundle(size_t incarnation_index, const Bundle& bundle, Duration now);
  void handle_error(size_t incarnation_index, const Error& cause, bool is_final);
  void handle_suspension(size_t incarnation_index, bool is_suspended, Duration now) {
    if (is_newest(incarnation_index)) meter_.handle_suspension(is_suspended, now);
  }
  void handle_loss() { ledger_.record_loss(language_index_); }
  void handle_end(size_t incarnation_index);
  void handle_fault(const std::shared_ptr<const FaultNotice>& notice);
  void close(Duration now);
  ViewerTrace& get_trace() { return meter_.get_trace(); }

 private:
  struct Incarnation {
    ChannelId channel = ChannelId::none;
    StreamChecker stream;
    /// These three start anew with each lossy takeover.
    std::optional<SourceChecker> source;
    std::optional<HistoryChecker> output_history;
    std::optional<HistoryChecker> channel_history;
  };

  void enter_generation(Incarnation& incarnation, const Cursor& cursor);
  void sample_delivery(ChannelId incarnation, const Bundle& bundle, Duration now);
  bool is_newest(size_t incarnation_index) const { return incarnation_index + 1 == incarnations_.size(); }

  Recorder& recorder_;
  ChannelLedger& ledger_;
  const ChannelModel& channel_;
  uint32_t language_index_;
  ViewerMeter meter_;
  TrackMonitor tracks_;
  std::deque<Incarnation> incarnations_;
};

}  // namespace tracksplit::bench

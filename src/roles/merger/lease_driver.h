#pragma once

#include "channel/lease/duplicate_selection.h"
#include "channel/lease/lease_table.h"
#include "protocol/peer/shared_payloads.h"
#include "roles/merger/delay_attribution.h"
#include "roles/merger/output_meter.h"
#include "roles/merger/processor_pool.h"

namespace tracksplit {

/// What the channels of one merger share.
struct LeaseContext {
  Runtime& runtime;
  PerSource<ProcessorPool*> pools;
  LeaseTiming timing;
  DuplicateOptions duplicates;
  LeaseTotals counters;
  /// Empty between calls.
  LeaseEffects effects;
  OutputHistograms histograms;
  LateFrameTotals late_frames;
  size_t led_channel_count = 0;
};

/// Returns the time after `now` of the next audio batch of `channel`. Channels share these times, so that one
/// write to a processor carries many tracks. On a merger with many channels they form groups with staggered
/// times, because one large batch would delay the video.
Instant compute_next_batch_time(ChannelId channel, size_t led_channel_count, Instant now);

/// Runs a LeaseTable on a merger: it supplies the time, and performs the effects of each call.
class LeaseDriver {
 public:
  /// `append` logs a record and applies it to `state` before it returns.
  LeaseDriver(LeaseContext& context, WorkBudget& budget, ChannelId channel, Term term,
              const MergeState& state, std::function<void(Record)> append);
  /// Leaves the leases to the next leader.
  ~LeaseDriver();

  template <class Message>
  void handle_message(NodeId processor, Message message) {
    table_.handle_message(processor, std::move(message), get_time());
    perform_effects();
  }
  void handle_disconnect(NodeId processor);
  bool scatter_units();
  /// Lets the live units overtake a long replay; see LeaseTable::find_obsolete_end. It precedes
  /// scatter_units.
  void skip_obsolete_units(std::optional<SourceTime> released_time, SourceTime last_timestamp);
  /// Lets each source's undecided units before its end fall back.
  void skip_units_before(const PerSource<std::optional<SourceTime>>& ends);
  void follow_entry(const ChannelEntry& entry) { table_.follow_entry(entry); }
  void set_viewer_count(uint32_t viewer_count) { table_.set_viewer_count(viewer_count); }
  void handle_tick(LogIndex commit_index);

  const LeaseTable& get_table() const { return table_; }

 private:
  struct SentFrames {
    Instant last_send_time;
    SharedPayloads payloads;
  };

  void send_shared_work(const ProcessorView& processor, const Work& work);
  Instant get_time() const { return context_.runtime.get_observed_time(); }
  void perform_effects();

  LeaseContext& context_;
  std::function<void(Record)> append_;
  ChannelId channel_;
  const std::vector<TrackConfig>& tracks_;
  bool is_throttled_ = false;
  const SlidingWindow<LoggedUnit, Position>& frames_;
  bool has_lanes_;
  std::map<NodeId, SentFrames> sent_frames_;
  LeaseTable table_;
};

}  // namespace tracksplit

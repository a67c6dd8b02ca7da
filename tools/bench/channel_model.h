#pragma once

#include "bench/scenario.h"
#include "protocol/client/client_messages.h"

namespace tracksplit::bench {

/// Stands for a time that is never reached; small enough for arithmetic.
inline constexpr Duration unbounded_time = Duration::max() / 4;

/// The stages that contribute to one output.
enum class Stage : uint8_t { video, denoise, translate, captions };
inline constexpr size_t stage_count = 4;

/// A period for which the scenario kills or pauses a publisher.
struct PublisherOutage {
  Duration start{};
  Duration end{};
  bool drops_connection = false;
};

struct FrameTimes {
  /// When the frame was due to be sent, plus the lag that the scenario injects into its audio.
  Duration due{};
  /// When a system without overhead or faults would release the frame's bundle.
  Duration ideal_release{};
};

/// Everything that one synthetic channel sends, as pure functions of the scenario and a sequence number.
/// Immutable once the load runs, so that all threads and all generator processes agree on it.
class ChannelModel {
 public:
  /// `scenario` and `group` must outlive the model.
  ChannelModel(const Scenario& scenario, const ChannelGroup& group, uint32_t index, Duration start);

  uint32_t get_index() const { return index_; }
  const std::string& get_name() const { return name_; }
  const ChannelGroup& get_group() const { return group_; }
  Duration get_start_time() const { return start_; }
  Duration get_stop_time() const { return stop_; }
  bool is_live_at(Duration time) const { return start_ <= time && time < stop_; }
  bool has_lower_renditions() const { return scenario_.work.video.has_lower_renditions; }
  ChannelRequest make_request() const;
  /// The request of the session that takes over at the group's restart.
  ChannelRequest make_restart_request() const;
  /// The first unit of that session; the unit count if there is none.
  uint64_t get_restart_sequence(Source source) const {
    return std::min(restart_sequences_[source], unit_counts_[source]);
  }
  /// Calls `handle` with `bundle` in the model's sequence numbers, which continue across a restart.
  template <class Handler>
  void visit_renumbered(const Bundle& bundle, Handler handle) const {
    group_.restart ? handle(renumber_units(bundle)) : handle(bundle);
  }

  uint64_t get_unit_count(Source source) const { return unit_counts_[source]; }
  SourceTime get_timestamp(Source source, uint64_t sequence) const;
  Duration get_unit_duration(Source source, uint64_t sequence) const;
  bool is_keyframe(uint64_t sequence) const;
  size_t get_payload_size(Source source, uint64_t sequence) const;
  uint64_t get_source_key(Source source, uint64_t sequence) const;
  uint64_t get_track_key(Stage stage, size_t language_index) const;
  std::string get_track_name(Stage stage, size_t language_index) const;
  /// The publisher fills in the checksum.
  Unit make_unit(Source source, uint64_t sequence) const;

  /// When the unit would be sent without jitter and lag.
  Duration get_nominal_time(Source source, uint64_t sequence) const;
  /// When the unit is due to be sent, with jitter and lag.
  Duration get_due_time(Source source, uint64_t sequence) const;
  bool is_translated(size_t language_index) const {
    return group_.languages[language_index] != original_language;
  }
  /// The constant delay of an output with a sentence stage, or zero.
  Duration get_sentence_delay(size_t language_index) const { return sentence_delays_[language_index]; }
  FrameTimes compute_frame_times(uint64_t sequence, size_t language_index) const;

  /// Outages must be added in time order and must not overlap.
  void add_outage(const PublisherOutage& outage);
  const std::vector<PublisherOutage>& get_outages() const { return outages_; }
  /// Returns how much of the outages that ended in (from, to] lies after `from`.
  Duration get_downtime(Duration from, Duration to) const;
  /// Whether the publisher stays down for good, so that it never ends its stream.
  bool is_abandoned() const { return !outages_.empty() && outages_.back().end == unbounded_time; }
  /// The stop time, or the start of an outage that outlasts it.
  Duration get_last_send_time() const;

 private:
  struct FrameSizes {
    size_t delta_frame = 0;
    size_t keyframe = 0;
  };

  FrameSizes compute_frame_sizes(FrameRate rate) const;
  FrameRate get_restart_frame_rate() const { return group_.restart_frame_rate.value_or(group_.frame_rate); }
  Bundle renumber_units(Bundle bundle) const;
  Duration get_media_offset(Source source, uint64_t sequence) const;
  /// Returns the first sequence number whose unit can still hold back the unit `sequence` when delays vary by
  /// up to `delay_range`.
  uint64_t find_first_blocking_unit(Source source, uint64_t sequence, Duration delay_range) const;
  Duration compute_work_time(Stage stage, size_t language_index, uint64_t sequence) const;

  const Scenario& scenario_;
  const ChannelGroup& group_;
  uint32_t index_;
  std::string name_;
  std::vector<Duration> sentence_delays_;
  Duration start_;
  Duration stop_;
  PerSource<uint64_t> unit_counts_;
  PerSource<uint64_t> restart_sequences_{UINT64_MAX, UINT64_MAX};
  FrameSizes frame_sizes_;
  FrameSizes restart_frame_sizes_;
  size_t packet_size_ = 0;
  PerSource<uint64_t> jitter_keys_;
  std::vector<std::array<uint64_t, stage_count>> track_keys_;
  std::vector<PublisherOutage> outages_;
};

/// Returns the source time up to which `frame` owns audio.
inline SourceTime get_pairing_end(SourceTime timestamp, Duration duration) {
  return timestamp + std::min(duration / 2, max_skew);
}

}  // namespace tracksplit::bench

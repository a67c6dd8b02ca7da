#pragma once

#include "bench/stall_checker.h"
#include "bench/viewer_trace.h"

namespace tracksplit::bench {

enum class ViewerKind : uint8_t { verifying, audience, slow_reader };

/// Measures the delay, gaps, join time and connections of one viewer of one output.
class ViewerMeter {
 public:
  ViewerMeter(Recorder& recorder, const ChannelModel& channel, size_t language_index, ViewerKind kind,
              Duration connect_time);

  const std::string& get_edge_address() const { return edge_address_; }
  ViewerTrace& get_trace() { return trace_; }
  /// Such as "channel-3/es".
  const std::string& get_subject() const { return subject_; }

  void handle_accepted(const std::string& address);
  /// The cluster ended the connection or refused a request; `is_final` if the viewer has given up.
  void handle_error(const Error& cause, bool is_final);
  /// Returns the added delay of the bundle's frame, unless it has none or is replayed to a joining viewer.
  std::optional<Duration> handle_bundle(const Bundle& bundle, Duration now);
  /// The notice must come within the limit for a gap, and that limit starts again when the suspension ends.
  void handle_suspension(bool is_suspended, Duration now);
  /// A viewer that is not pinned got WatchEnded.
  void handle_stream_end(Duration now);
  void handle_fault(const FaultNotice& notice);
  /// The viewer leaves; a silence that is still open counts until now.
  void close(Duration now);

  bool is_bystander(Duration now, Stage stage = Stage::video) const;

 private:
  void record_arrival(Source source, Duration now);
  void log_gap(GapLog& log, Duration start, Duration length);
  void set_connected(bool is_connected);

  Recorder& recorder_;
  const ChannelModel& channel_;
  Recorder::ChannelState& channel_state_;
  size_t language_index_;
  ViewerKind kind_;
  std::string subject_;
  StallChecker stalls_;
  Duration connect_time_;
  std::optional<Duration> first_frame_time_;
  PerSource<std::optional<Duration>> last_arrival_times_;
  bool is_connected_ = false;
  bool is_suspended_ = false;
  /// The edges lack capacity for the viewer, so its wait until `admission_time_` is no violation.
  bool is_refused_ = false;
  Duration admission_time_{};
  std::string edge_address_;
  /// The edge of the last frame.
  std::string frame_edge_address_;
  ViewerTrace trace_;
  /// In the recorder's measurements; null before the first acceptance.
  EdgeFrames* edge_frames_ = nullptr;
  Duration edge_affected_until_{};
};

}  // namespace tracksplit::bench

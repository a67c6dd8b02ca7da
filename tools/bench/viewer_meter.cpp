#include "bench/viewer_meter.h"

#include "base/core/timing.h"

namespace tracksplit::bench {
namespace {

size_t compute_payload_size(const Bundle& bundle) {
  size_t size = 0;
  for (const auto* units : {&bundle.video.frames, &bundle.audio.packets, &bundle.audio.captions}) {
    for (const OutputUnit& output : *units) size += output.unit.payload.size();
  }
  return size;
}

}  // namespace

ViewerMeter::ViewerMeter(Recorder& recorder, const ChannelModel& channel, size_t language_index,
                         ViewerKind kind, Duration connect_time)
    : recorder_(recorder),
      channel_(channel),
      channel_state_(recorder.get_channel_state(channel)),
      language_index_(language_index),
      kind_(kind),
      subject_(channel.get_name() + "/" + channel.get_group().languages[language_index]),
      stalls_(recorder, channel, language_index, subject_),
      connect_time_(connect_time) {}

void ViewerMeter::set_connected(bool is_connected) {
  if (std::exchange(is_connected_, is_connected) == is_connected) return;
  is_connected ? ++recorder_.connected_viewer_count : --recorder_.connected_viewer_count;
}

void ViewerMeter::handle_accepted(const std::string& address) {
  edge_address_ = address;
  edge_frames_ = &recorder_.measurements.edge_frames[address];
  set_connected(true);
}

void ViewerMeter::handle_error(const Error& cause, bool is_final) {
  Measurements& measurements = recorder_.measurements;
  // The client library withholds a bundle that is out of order, so the checkers never see it.
  if (cause.code == ErrorCode::malformed_message) {
    measurements.violations.add(Violation::divergent_history, subject_, "protocol error: {}", cause.message);
  }
  if (kind_ != ViewerKind::slow_reader) {
    if (is_connected_) {
      ++measurements.viewer_disconnect_count;
    } else if (is_final || (cause.code == ErrorCode::capacity_exhausted && cause.redirect.empty())) {
      ++measurements.viewer_refusal_count;
      const std::optional<Duration>& last_time = last_arrival_times_.video;
      is_refused_ = kind_ == ViewerKind::audience && cause.code == ErrorCode::capacity_exhausted &&
                    !(last_time && recorder_.cluster.has_edge_reserve({*last_time, unbounded_time}));
    }
  }
  set_connected(false);
}

std::optional<Duration> ViewerMeter::handle_bundle(const Bundle& bundle, Duration now) {
  Measurements& measurements = recorder_.measurements;
  const bool has_frame = !bundle.video.frames.empty();
  measurements.delivered_unit_count +=
      bundle.audio.packets.size() + bundle.audio.captions.size() + (has_frame ? 1 : 0);
  const bool is_measured = now >= recorder_.plan.scenario.warmup;
  if (is_measured) measurements.received_size += compute_payload_size(bundle);
  if (kind_ == ViewerKind::slow_reader) return std::nullopt;
  if (has_frame && !first_frame_time_) {
    first_frame_time_ = now;
    last_arrival_times_ = {now, now};
    if (!is_refused_ && !is_suspended_) stalls_.check_join({connect_time_, now});
    if (kind_ == ViewerKind::audience) {
      const bool is_warmup = connect_time_ < recorder_.plan.scenario.warmup;
      (is_warmup ? measurements.warmup_join_delay : measurements.join_delay).add(now - connect_time_);
      log_gap(measurements.joins, connect_time_, now - connect_time_);
    }
  } else {
    if (has_frame) record_arrival(Source::video, now);
    if (!bundle.audio.packets.empty()) record_arrival(Source::audio, now);
  }
  if (!has_frame) return std::nullopt;
  trace_.clear();
  if (frame_edge_address_ != edge_address_) frame_edge_address_ = edge_address_;
  if (std::exchange(is_refused_, false)) admission_time_ = now;

  const uint64_t sequence = bundle.video.frames.back().unit.sequence;
  if (sequence >= channel_.get_unit_count(Source::video)) return std::nullopt;
  auto& cache = channel_state_.outputs[language_index_].frames;
  auto& [cached_sequence, times] = cache[sequence % cache.size()];
  if (std::exchange(cached_sequence, sequence) != sequence)
    times = channel_.compute_frame_times(sequence, language_index_);
  stalls_.record_frame(sequence);
  if (times.ideal_release < first_frame_time_) return std::nullopt;
  const Duration downtime = channel_.get_downtime(times.due, now);
  const Duration added_delay = now - downtime - times.ideal_release;
  recorder_.record_frame(channel_state_, now, now - downtime - times.due, added_delay, is_bystander(now));
  if (is_measured && edge_frames_ != nullptr) {
    ++edge_frames_->total_count;
    if (added_delay > late_frame_threshold) ++edge_frames_->late_count;
  }
  if (times.ideal_release >= admission_time_)
    stalls_.check_added_delay(added_delay, times.ideal_release, now);
  return added_delay;
}

void ViewerMeter::record_arrival(Source source, Duration now) {
  std::optional<Duration>& last_time = last_arrival_times_[source];
  if (!last_time) return;
  const TimeInterval gap{std::exchange(*last_time, now), now};
  if (is_suspended_) return;
  const Duration length = recorder_.cluster.get_sending_time(channel_, gap);
  recorder_.record_gap(gap.start, now, length);
  log_gap(recorder_.measurements.gaps, gap.start, length);
  if (!is_refused_) stalls_.check_gap(source, gap);
}

void ViewerMeter::log_gap(GapLog& log, Duration start, Duration length) {
  if (Gap* gap = log.add(channel_.get_index(), start, length, edge_address_)) {
    gap->previous_edge = frame_edge_address_;
    gap->events = trace_.format_events(start);
  }
}

void ViewerMeter::handle_suspension(bool is_suspended, Duration now) {
  if (is_suspended == is_suspended_) return;
  for (const Source source : all_sources) record_arrival(source, now);
  is_suspended_ = is_suspended;
  connect_time_ = now;
}

void ViewerMeter::handle_stream_end(Duration now) {
  channel_state_.first_end_time = std::min(channel_state_.first_end_time, now);
}

void ViewerMeter::handle_fault(const FaultNotice& notice) {
  if (std::ranges::count(notice.edge_addresses, edge_address_) != 0)
    edge_affected_until_ = notice.time + bystander_window;
}

bool ViewerMeter::is_bystander(Duration now, Stage stage) const {
  const auto& output = channel_state_.outputs[language_index_];
  return recorder_.is_in_bystander_window(now) && now >= edge_affected_until_ &&
         now >= output.affected_until && (stage != Stage::captions || now >= output.captions_affected_until);
}

void ViewerMeter::close(Duration now) {
  for (const Source source : all_sources) record_arrival(source, now);
  // A viewer that never got a frame has waited at least this long; short visits say nothing about joins.
  const Duration wait_time = recorder_.cluster.get_sending_time(channel_, {connect_time_, now});
  if (kind_ != ViewerKind::slow_reader && !first_frame_time_ && !is_refused_ && !is_suspended_)
    stalls_.check_join({connect_time_, now});
  if (kind_ == ViewerKind::audience && !first_frame_time_ && wait_time > 1s) {
    recorder_.measurements.join_delay.add(wait_time);
    log_gap(recorder_.measurements.joins, connect_time_, wait_time);
  }
  last_arrival_times_ = {};
  first_frame_time_ = now;
  set_connected(false);
}

}  // namespace tracksplit::bench

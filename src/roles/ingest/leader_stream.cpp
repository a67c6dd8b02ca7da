#include "roles/ingest/leader_stream.h"

#include <cmath>

#include "base/core/check.h"
#include "base/core/frame_samples.h"

namespace tracksplit {

void LeaderStream::open(Link& link, uint64_t serial) {
  link_ = &link;
  key_.serial = serial;
  is_answered_ = false;
  link.send(OpenInput{key_, session_, has_timestamp_offset_, is_backup_, is_continuation_,
                      std::exchange(has_new_input_, false), is_probe_});
  for (const Unit& frame : references_) link.send(ReferenceFrame{{key_.channel}, session_.id, frame});
  deferred_units_.clear();
  window_.for_each([&](const Unit& unit) { deferred_units_.push_back(unit); });
  sent_end_ = settled_end_;
  is_suspension_due_ = !suspension_reason_.empty() || discarded_end_.video > settled_end_.video ||
                       discarded_end_.audio > settled_end_.audio;
  is_end_due_ = is_end_sent_;
  send_times_.clear();
  flush_messages();
}

void LeaderStream::close(bool should_notify) {
  if (link_ != nullptr && should_notify) link_->send(CloseStream{key_, {.code = ErrorCode::unavailable}});
  link_ = nullptr;
  deferred_units_.clear();
  set_queue(nullptr);
}

void LeaderStream::send_unit(Unit unit, const ArrivalStamp& arrival) {
  TRACKSPLIT_CHECK(!is_end_sent_);
  if (unit.source == Source::video) sample_frame(FramePoint::ingest_received, key_.channel, unit.timestamp);
  unit_times_[unit.source].push_back({unit.sequence, runtime_.now(), unit.timestamp, arrival});
  if (runtime_.now() < backlog_deadline_) backlog_end_[unit.source] = unit_times_[unit.source].back();
  InputUnit message{key_, std::move(unit), arrival};
  if (link_ != nullptr) {
    if (queue_ == nullptr && !has_deferred_units() && !is_holding_units()) {
      send_to_leader(message);
    } else {
      deferred_units_.push_back(message.unit);
      flush_messages();
    }
  }
  window_.push(std::move(message.unit));
}

void LeaderStream::forward_reference(const Unit& unit) {
  const uint64_t first_sequence = session_.first_sequence.video;
  if (unit.source != Source::video || unit.sequence >= first_sequence ||
      settled_end_.video > first_sequence || references_.size() == max_gop_frame_count ||
      reference_size_ + unit.payload.size() > max_gop_size)
    return;
  // The validator skips repeated units.
  if (!references_.empty() &&
      (unit.sequence != references_.back().sequence + 1 || unit.timestamp <= references_.back().timestamp))
    return;
  reference_size_ += unit.payload.size();
  references_.push_back(unit);
  if (link_ != nullptr) link_->send(ReferenceFrame{{key_.channel}, session_.id, unit});
}

void LeaderStream::discard_unit(const Unit& unit) {
  discarded_end_[unit.source] = unit.sequence + 1;
  discarded_size_ += unit.payload.size();
  // Each report costs the overloaded mergers a commit, but it frees the publisher's buffer.
  if (discarded_size_ >= input_window_size) report_suspension(suspension_reason_);
}

void LeaderStream::discard_unforwarded_units() {
  std::erase_if(deferred_units_,
                [this](const Unit& unit) { return unit.sequence >= forwarded_end_[unit.source]; });
  for (const Source source : all_sources) {
    while (const auto unit = window_.pop_from(source, forwarded_end_[source])) {
      discarded_end_[source] = std::max(discarded_end_[source], unit->sequence + 1);
      unit_times_[source].pop_back();
    }
  }
}

void LeaderStream::report_suspension(std::string reason) {
  suspension_reason_ = std::move(reason);
  is_suspension_due_ = true;
  discarded_size_ = 0;
  flush_messages();
}

void LeaderStream::send_end(std::string reason) {
  end_reason_ = std::move(reason);
  is_end_sent_ = is_end_due_ = true;
  is_suspension_due_ = is_suspension_due_ || !suspension_reason_.empty();
  flush_messages();
}

void LeaderStream::set_queue(SendQueue* queue) {
  if (SendQueue* previous = std::exchange(queue_, queue); previous != queue) {
    if (previous != nullptr) previous->remove_stream(*this);
    if (queue != nullptr) queue->add_stream(*this);
  }
  flush_messages();
}

void LeaderStream::send_to_leader(const InputUnit& message) {
  const Unit& unit = message.unit;
  if (unit.sequence > sent_end_[unit.source]) {
    // The units in between were discarded.
    PerSource<uint64_t> end_sequence = sent_end_;
    end_sequence[unit.source] = unit.sequence;
    send_suspension(end_sequence, "");
  }
  link_->send(message);
  sent_end_[unit.source] = unit.sequence + 1;
  forwarded_end_[unit.source] = std::max(forwarded_end_[unit.source], unit.sequence + 1);
  send_times_.push_back(runtime_.now());
}

void LeaderStream::send_suspension(const PerSource<uint64_t>& end_sequence, const std::string& reason) {
  link_->send(SuspendInput{key_, sent_end_, end_sequence, reason});
  for (const Source source : all_sources)
    sent_end_[source] = std::max(sent_end_[source], end_sequence[source]);
}

bool LeaderStream::is_holding_units() const {
  if (!is_backup_ || link_ == nullptr) return false;
  // A SendQueue bounds the units in flight itself, and its overloaded leader is often late.
  return !is_answered_ || (queue_ == nullptr && !send_times_.empty() && !link_->is_responsive());
}

void LeaderStream::flush_messages() {
  if (link_ == nullptr || (has_deferred_units() && is_holding_units())) return;
  if (queue_ != nullptr && has_deferred_units()) return queue_->schedule_send();
  send_deferred_units(deferred_units_.size());
}

size_t LeaderStream::send_deferred_units(size_t max_count) {
  const size_t count = std::min(max_count, deferred_units_.size());
  for (size_t index = 0; index < count; ++index, deferred_units_.pop_front()) {
    const ArrivalStamp& arrival = get_unit_time(deferred_units_.front()).arrival;
    send_to_leader({key_, std::move(deferred_units_.front()), arrival});
  }
  if (has_deferred_units()) return count;
  if (std::exchange(is_suspension_due_, false)) send_suspension(discarded_end_, suspension_reason_);
  if (std::exchange(is_end_due_, false)) link_->send(EndInput{key_, end_reason_});
  return count;
}

double LeaderStream::get_unit_rate() const {
  double unit_rate = 0;
  for (const Source source : all_sources) {
    if (rates_[source].is_present()) unit_rate += 1.0s / rates_[source].unit_interval;
  }
  return unit_rate;
}

size_t LeaderStream::count_units_in(Duration duration) const {
  return std::max<size_t>(std::lround(get_unit_rate() * to_seconds(duration)), 1);
}

Duration LeaderStream::get_deferred_time() const {
  return deferred_units_.empty() || is_holding_units()
             ? 0us
             : runtime_.now() - get_unit_time(deferred_units_.front()).time;
}

const LeaderStream::UnitTime& LeaderStream::get_unit_time(const Unit& unit) const {
  return *std::ranges::lower_bound(unit_times_[unit.source], unit.sequence, {}, &UnitTime::sequence);
}

Duration LeaderStream::get_lateness() const {
  Duration lateness{};
  for (const Source source : all_sources) {
    if (unit_times_[source].empty()) continue;
    const UnitTime& oldest = unit_times_[source].front();
    lateness = std::max(lateness, runtime_.now() - oldest.time);
    if (const auto& last = backlog_end_[source]; last && oldest.sequence < last->sequence)
      lateness = std::max(lateness, runtime_.now() - last->time + (last->timestamp - oldest.timestamp));
  }
  return lateness;
}

CarriedUnits LeaderStream::list_carried_units() const {
  if (!is_backup_) return retained_units_.create_message(key_.channel, session_);
  // A backup continues the successor after the units in flight, and its encoder cannot send them again.
  CarriedUnits message = list_forwarded_units();
  for (const Source source : all_sources)
    message.end_sequence[source] = std::max(message.end_sequence[source], forwarded_end_[source]);
  return message;
}

CarriedUnits LeaderStream::list_forwarded_units() const {
  CarriedUnits message = retained_units_.create_message(key_.channel, session_);
  window_.for_each([&](const Unit& unit) {
    if (unit.sequence >= forwarded_end_[unit.source]) return;
    message.units.push_back(unit);
    message.arrivals.push_back(get_unit_time(unit).arrival);
  });
  return message;
}

void LeaderStream::apply_progress(const InputProgress& message) {
  const PublishProgress& progress = message.progress;
  is_answered_ = true;
  if (std::exchange(is_resumption_pending_, false))
    backlog_deadline_ = runtime_.now() + default_timing.get_reply_timeout();
  // From now on a leader that does not know the session must refuse it instead of letting it take over.
  session_.resumed_incarnation = key_.channel;
  if (progress.next_sequence.video > session_.first_sequence.video) references_.clear();
  const size_t previous_count = window_.size();
  for (const auto& range : progress.rejected)
    rejected_end_[range.source] = std::max(rejected_end_[range.source], range.end_sequence);
  if (ring_ != nullptr) {
    ring_->apply_progress(progress);
    ring_->set_replay_duration(message.replay_duration);
  }
  while (auto unit = window_.pop_below(progress.next_sequence)) {
    const Source source = unit->source;
    const ArrivalStamp arrival = unit_times_[source].front().arrival;
    unit_times_[source].pop_front();
    served_times_[source] += unit->get_duration();
    if (unit->sequence >= rejected_end_[source])
      acknowledged_timestamps_[source] = unit->timestamp + progress.timestamp_offset;
    ring_->add_unit({*unit, arrival}, runtime_.now());
    retained_units_.add_unit(std::move(*unit), progress, arrival);
  }
  retained_units_.apply_progress(message);
  for (const Source source : all_sources) {
    settled_end_[source] = std::max(settled_end_[source], progress.next_sequence[source]);
    sent_end_[source] = std::max(sent_end_[source], settled_end_[source]);
  }
  // An earlier leader or ingest may have delivered units that are deferred here.
  const size_t unsent_count = std::erase_if(
      deferred_units_, [&](const Unit& unit) { return unit.sequence < progress.next_sequence[unit.source]; });
  for (size_t count = previous_count - window_.size() - unsent_count; count > 0 && !send_times_.empty();
       --count, send_times_.pop_front()) {
    if (queue_ != nullptr)
      queue_->record_acknowledgement(runtime_.now() - send_times_.front(), link_->get_round_trip_time());
  }
  if (queue_ != nullptr) queue_->schedule_send();
  flush_messages();
}

}  // namespace tracksplit

#include "roles/ingest/leader_stream.h"

#include <cmath>

#include "base/core/check.h"
#include "base/core/frame_samples.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

LeaderStream::LeaderStream(const Runtime& runtime, ChannelId channel, const PublishRequest& request,
                           bool is_backup, std::shared_ptr<SessionHistory> history)
    : runtime_(runtime),
      key_{channel},
      session_(request.session),
      rates_(request.channel.rates),
      is_backup_(is_backup),
      has_publisher_ring_(request.settled.has_value()),
      is_resumption_pending_(request.session.resumed_incarnation != ChannelId::none),
      history_(std::move(history)) {
  history_->apply_request(request);
  forwarded_end_ = history_->get_abandoned_end();
}

LeaderStream::~LeaderStream() {
  close(false);
  window_.for_each([this](const Unit& unit) {
    if (unit.sequence < forwarded_end_[unit.source])
      history_->add_abandoned_unit({unit, get_unit_time(unit).arrival});
  });
}

void LeaderStream::open(Link& link, uint64_t serial) {
  link_ = &link;
  key_.serial = serial;
  is_answered_ = false;
  history_->send_offer(link, key_, has_publisher_ring_);
  link.send(OpenInput{key_, session_, get_min_term(), is_backup_, std::exchange(has_new_input_, false),
                      is_probe_, has_full_ring_});
  deferred_units_.clear();
  window_.for_each([&](const Unit& unit) { deferred_units_.push_back(unit); });
  sent_end_ = history_->get_settled().end_sequence;
  is_suspension_due_ = !suspension_reason_.empty() || discarded_end_.video > sent_end_.video ||
                       discarded_end_.audio > sent_end_.audio;
  if (is_end_sent()) end_state_ = EndState::due;
  send_times_.clear();
  flush_messages();
}

void LeaderStream::close(bool should_notify) {
  if (link_ != nullptr && should_notify) link_->send(CloseStream{key_, {.code = ErrorCode::unavailable}});
  link_ = nullptr;
  deferred_units_.clear();
  set_queue(nullptr);
}

void LeaderStream::seal(Term term) {
  seal_term_ = std::max(seal_term_, term);
  if (!is_answered_ || get_leader_term() < term) close(true);
}

std::optional<SourceTime> LeaderStream::get_released_bound() const {
  std::optional<SourceTime> bound = history_->get_last_timestamp();
  const std::optional<Duration> offset = history_->get_settled().timestamp_offset;
  if (!offset) return std::nullopt;
  for (const Source source : all_sources) {
    for (const UnitTime& unit : unit_times_[source]) {
      if (unit.sequence < forwarded_end_[source])
        bound = std::max(bound, std::optional(unit.timestamp + *offset));
    }
  }
  // Another ingest may have forwarded the publisher's window.
  return bound && is_resumption_pending_ ? *bound + max_output_delay / 2 : bound;
}

void LeaderStream::send_unit(Unit unit, const ArrivalStamp& arrival) {
  TRACKSPLIT_CHECK(!is_end_sent());
  if (unit.source == Source::video) sample_frame(FramePoint::ingest_received, key_.channel, unit.timestamp);
  unit_times_[unit.source].push_back({unit.sequence, runtime_.now(), unit.timestamp, arrival});
  if (runtime_.now() < backlog_deadline_) backlog_end_[unit.source] = unit_times_[unit.source].back();
  InputUnit message{key_, std::move(unit), arrival};
  if (link_ != nullptr) {
    if (queue_ == nullptr && !has_deferred_units()) {
      send_to_leader(message);
    } else {
      deferred_units_.push_back(message.unit);
      flush_messages();
    }
  }
  window_.push(std::move(message.unit));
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
  end_state_ = EndState::due;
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
  // Audio is usually ahead of the video. The window of a SendQueue must not be spent on waiting.
  unit.source == Source::audio&& queue_ == nullptr ? link_->send_deferred(message) : link_->send(message);
  sent_end_[unit.source] = unit.sequence + 1;
  forwarded_end_[unit.source] = std::max(forwarded_end_[unit.source], unit.sequence + 1);
  send_times_.push_back(runtime_.now());
}

void LeaderStream::send_suspension(const PerSource<uint64_t>& end_sequence, const std::string& reason) {
  link_->send(SuspendInput{key_, sent_end_, end_sequence, reason});
  for (const Source source : all_sources)
    sent_end_[source] = std::max(sent_end_[source], end_sequence[source]);
}

void LeaderStream::flush_messages() {
  if (link_ == nullptr) return;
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
  if (end_state_ == EndState::due) {
    end_state_ = EndState::sent;
    link_->send(EndInput{key_, end_reason_});
  }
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
  return deferred_units_.empty() ? 0us : runtime_.now() - get_unit_time(deferred_units_.front()).time;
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

void LeaderStream::apply_progress(const InputProgress& message) {
  const PublishProgress& progress = message.progress;
  is_answered_ = true;
  first_progress_time_ = std::min(first_progress_time_, runtime_.now());
  has_full_ring_ = runtime_.now() - first_progress_time_ >= min_replay_duration;
  if (std::exchange(is_resumption_pending_, false))
    backlog_deadline_ = runtime_.now() + default_timing.get_reply_timeout();
  // From now on a leader that does not know the session must refuse it instead of letting it take over.
  session_.resumed_incarnation = key_.channel;
  timestamp_offset_ = progress.timestamp_offset;
  history_->apply_progress(message);
  const size_t previous_count = window_.size();
  while (auto unit = window_.pop_below(progress.next_sequence)) {
    const Source source = unit->source;
    const ArrivalStamp arrival = unit_times_[source].front().arrival;
    unit_times_[source].pop_front();
    served_times_[source] += unit->get_duration();
    history_->add_unit({std::move(*unit), arrival}, progress.timestamp_offset, runtime_.now());
  }
  for (const Source source : all_sources)
    sent_end_[source] = std::max(sent_end_[source], progress.next_sequence[source]);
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

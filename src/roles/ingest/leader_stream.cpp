#include "roles/ingest/leader_stream.h"
#include "base/core/check.h"

namespace tracksplit {

void LeaderStream::open(Link& link, uint64_t serial) {
  link_ = &link;
  key_.serial = serial;
  is_answered_ = false;
  link.send(OpenInput{key_, session_, has_timestamp_offset_, is_backup_, is_continuation_,
                      std::exchange(has_new_input_, false)});
  deferred_units_.clear();
  window_.for_each([&](const Unit& unit) { deferred_units_.push_back(unit); });
  if (is_end_sent_) send_end();
  in_flight_count_ = 0;
  send_window_.reset();
  update_pacing();
}

void LeaderStream::close(bool should_notify) {
  if (link_ != nullptr && should_notify) link_->send(CloseStream{key_, {.code = ErrorCode::unavailable}});
  link_ = nullptr;
  deferred_units_.clear();
}

void LeaderStream::send_unit(Unit unit) {
  TRACKSPLIT_CHECK(!is_end_sent_);
  sent_time_ = unit.timestamp;
  if (!acknowledged_time_) acknowledged_time_ = sent_time_;
  InputUnit message{key_, std::move(unit)};
  if (link_ != nullptr) {
    if (deferred_units_.empty() && can_send()) {
      send_to_leader(message);
    } else {
      deferred_units_.push_back(message.unit);
    }
  }
  window_.push(std::move(message.unit));
}

void LeaderStream::send_end() {
  is_end_sent_ = true;
  if (link_ != nullptr && deferred_units_.empty()) link_->send(EndInput{key_});
}

void LeaderStream::update_pacing() {
  if (link_ == nullptr) return;
  if (const auto options = pacer_.find_window_options(key_.channel, *link_)) {
    if (!send_window_) send_window_.emplace();
    send_window_->set_options(*options);
  } else {
    send_window_.reset();
  }
  send_deferred_units();
}

void LeaderStream::send_to_leader(const InputUnit& message) {
  link_->send(message);
  ++in_flight_count_;
  if (send_window_) send_window_->record_send(in_flight_count_, runtime_.now());
}

void LeaderStream::send_deferred_units() {
  while (!deferred_units_.empty() && can_send()) {
    send_to_leader({key_, std::move(deferred_units_.front())});
    deferred_units_.pop_front();
    if (is_end_sent_) send_end();
  }
}

Duration LeaderStream::get_deferred_duration() const {
  if (deferred_units_.empty()) return 0us;
  const Unit& first = deferred_units_.front();
  const auto last =
      std::ranges::find(deferred_units_.rbegin(), deferred_units_.rend(), first.source, &Unit::source);
  return last->timestamp - first.timestamp;
}

void LeaderStream::apply_progress(const PublishProgress& progress) {
  is_answered_ = true;
  // From now on a leader that does not know the session must refuse it instead of letting it take over.
  session_.resumed_incarnation = key_.channel;
  const size_t previous_count = window_.size();
  for (const Source source : all_sources) {
    while (const auto unit = window_.pop_below(source, progress.next_sequence[source]))
      acknowledged_time_ = unit->timestamp;
  }
  // An earlier leader or ingest may have delivered units that are deferred here.
  const size_t unsent_count = std::erase_if(
      deferred_units_, [&](const Unit& unit) { return unit.sequence < progress.next_sequence[unit.source]; });
  in_flight_count_ -= std::min(previous_count - window_.size() - unsent_count, in_flight_count_);
  if (unsent_count != 0 && is_end_sent_) send_end();
  if (send_window_) send_window_->record_acknowledgement(in_flight_count_, runtime_.now());
  send_deferred_units();
}

std::optional<ChannelProgress> LeaderStream::find_delayed_progress(Duration min_backlog) const {
  const bool is_delayed = acknowledged_time_
                              ? std::max(sent_time_ - *acknowledged_time_, 0us) >= min_backlog
                              : !is_answered_ && session_.resumed_incarnation != ChannelId::none;
  if (!is_delayed) return std::nullopt;
  return ChannelProgress{key_.channel, acknowledged_time_};
}

}  // namespace tracksplit

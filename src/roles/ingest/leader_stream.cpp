#include "roles/ingest/leader_stream.h"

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
  send_deferred_units();
}

void LeaderStream::close(bool should_notify) {
  if (link_ != nullptr && should_notify) link_->send(CloseStream{key_, {.code = ErrorCode::unavailable}});
  link_ = nullptr;
  deferred_units_.clear();
}

void LeaderStream::send_unit(Unit unit) {
  sent_time_ = unit.timestamp;
  if (!acknowledged_time_) acknowledged_time_ = sent_time_;
  InputUnit message{key_, std::move(unit)};
  if (link_ != nullptr) {
    if (deferred_units_.empty() && pacer_.can_send(*link_)) {
      pacer_.send_unit(*link_, message);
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

void LeaderStream::send_deferred_units() {
  while (send_deferred_unit()) continue;
}

bool LeaderStream::send_deferred_unit() {
  if (deferred_units_.empty() || !pacer_.can_send(*link_)) return false;
  pacer_.send_unit(*link_, {key_, std::move(deferred_units_.front())});
  deferred_units_.pop_front();
  if (is_end_sent_) send_end();
  return true;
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
  for (const Source source : all_sources) {
    while (const auto unit = window_.pop_below(source, progress.next_sequence[source]))
      acknowledged_time_ = unit->timestamp;
  }
}

std::optional<ChannelProgress> LeaderStream::find_delayed_progress(Duration min_backlog) const {
  const bool is_delayed = acknowledged_time_
                              ? std::max(sent_time_ - *acknowledged_time_, 0us) >= min_backlog
                              : !is_answered_ && session_.resumed_incarnation != ChannelId::none;
  if (!is_delayed) return std::nullopt;
  return ChannelProgress{key_.channel, acknowledged_time_};
}

}  // namespace tracksplit

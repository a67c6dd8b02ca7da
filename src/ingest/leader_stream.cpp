#include "ingest/leader_stream.h"

namespace tracksplit {

void LeaderStream::open(Link& link, uint64_t serial) {
  link_ = &link;
  key_.serial = serial;
  is_answered_ = false;
  link.send(OpenInput{key_, session_, has_timestamp_offset_, is_backup_});
  window_.for_each([&](const Unit& unit) { link.send(InputUnit{key_, unit}); });
  if (is_end_sent_) link.send(EndInput{key_});
}

void LeaderStream::close(bool should_notify) {
  if (link_ != nullptr && should_notify) link_->send(CloseStream{key_, {.code = ErrorCode::unavailable}});
  link_ = nullptr;
}

void LeaderStream::send_unit(Unit unit) {
  InputUnit message{key_, std::move(unit)};
  if (link_ != nullptr) link_->send(message);
  window_.push(std::move(message.unit));
}

void LeaderStream::send_end() {
  is_end_sent_ = true;
  if (link_ != nullptr) link_->send(EndInput{key_});
}

void LeaderStream::apply_progress(const PublishProgress& progress) {
  is_answered_ = true;
  // From now on a leader that does not know the session must refuse it instead of letting it take over.
  session_.resumed_incarnation = key_.channel;
  for (const Source source : all_sources) {
    while (window_.pop_below(source, progress.next_sequence[source])) {
    }
  }
}

}  // namespace tracksplit

#include "adapters/links/link.h"

#include <fmt/format.h>

#include "protocol/peer/lease_messages.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

bool is_work_message(MessageType type) {
  switch (type) {
    case Heartbeat::type:
    case IdleHeartbeat::type:
    case Echo::type:
    case IngestClock::type:
    case MergerLag::type:
    case ProcessorLoad::type:
      return false;
    default:
      return true;
  }
}

void Link::handle_unknown_frame(const Frame& frame) const {
  if (peer_.version <= peer_protocol_version)
    throw ProtocolError(fmt::format("this node does not accept message type={} on this link", frame.type));
}

void Link::record_send(MessageType type) {
  last_send_time_ = runtime_->now();
  if (is_work_message(type)) record_work();
}

void Link::record_work() {
  last_work_time_ = runtime_->get_observed_time();
  is_idle_ = false;
  expect_answer();
}

bool Link::try_defer() {
  const Instant now = runtime_->now();
  deferral_pacer_.add_events(now, 1);
  const Instant deadline = last_send_time_ + deferral_pacer_.get_interval();
  // A write of this iteration carries the message for free.
  if (connection_ == nullptr || now == last_send_time_ || now >= deadline) return false;
  if (deferral_timer_ == nullptr) deferral_timer_ = runtime_->create_timer([this] { flush_deferred(); });
  deferral_timer_->start_at(deadline);
  return true;
}

void Link::flush_deferred() {
  if (deferred_.empty()) return;
  deferral_timer_->cancel();
  connection_->send_encoded(deferred_.take_all());
  last_send_time_ = runtime_->now();
  record_work();
}

void Link::expect_answer() {
  if (is_peer_idle_ && !request_time_) request_time_ = runtime_->get_observed_time();
}

}  // namespace tracksplit

#include "roles/ingest/publisher_writer.h"

#include "base/core/check.h"

namespace tracksplit {

void PublisherWriter::queue_ack(const PublishProgress& progress) {
  // The acknowledgement that this one replaces must not hold a rejection, which would be lost.
  TRACKSPLIT_CHECK(!pending_ack_ || pending_ack_->progress.rejected.empty());
  pending_ack_ = PublishAck{progress};
  // A later acknowledgement covers an earlier one, but does not repeat its rejections.
  if (progress.is_ended || !progress.rejected.empty() ||
      context_.runtime.get_utilization() < context_.options.ack_batching_utilization) {
    flush_ack();
  }
}

void PublisherWriter::flush_ack() {
  if (pending_ack_) send_message(*std::exchange(pending_ack_, std::nullopt));
}

bool PublisherWriter::announce_busy_state(bool is_busy) {
  if (std::exchange(is_busy_announced_, is_busy) == is_busy) return false;
  send_message(ServerBusy{is_busy ? context_.options.links.get_lag_allowance() : 0us});
  return true;
}

void PublisherWriter::send_heartbeat_if_due() {
  const Duration interval =
      is_busy_announced_ ? context_.options.links.get_lag_allowance() / 2 : publisher_heartbeat_interval;
  if (context_.runtime.now() - last_send_time_ < interval) return;
  pending_ack_ ? flush_ack() : send_message(Heartbeat{});
}

}  // namespace tracksplit

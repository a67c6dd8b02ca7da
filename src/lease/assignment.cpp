#include "lease/assignment.h"

namespace tracksplit {
namespace {

/// A lease with more unsent units than this is replaying, and waits while the link has a backlog.
constexpr Position max_live_backlog = 4;
constexpr size_t max_queued_size_for_replay = 512 * 1024;
constexpr size_t max_queued_size = 32 * 1024 * 1024;
/// Beyond the stage's latency: the time without any result, and the age of a unit despite results.
constexpr Duration progress_timeout = 250ms;
constexpr Duration lag_timeout = 500ms;

}  // namespace

Assignment::Assignment(ProcessorHandle processor, const OfferLease& offer, Position decode_start)
    : processor_(std::move(processor)),
      node_(processor_->entry.id),
      lease_(offer.lease),
      next_position_(decode_start) {
  processor_->link->send(offer);
}

Assignment::~Assignment() {
  if (is_warming_) --processor_->warming_count;
  if (processor_->is_connected) processor_->link->send(ReleaseLease{lease_});
}

void Assignment::start_warming() {
  is_warming_ = true;
  ++processor_->warming_count;
}

void Assignment::start_processing(Position position) {
  TRACKSPLIT_CHECK(position >= next_position_);
  if (std::exchange(is_warming_, false)) --processor_->warming_count;
  first_position_ = position;
  send_times_ = SlidingWindow<Instant>(position);
}

bool Assignment::send_input(const TrackBuffers& buffers, Position end, Instant now) {
  Link& link = *processor_->link;
  for (; next_position_ < end; ++next_position_) {
    const bool is_replay = end - next_position_ > max_live_backlog;
    if (link.get_queued_size() > (is_replay ? max_queued_size_for_replay : max_queued_size)) return false;
    Work work{lease_, next_position_, buffers.get_input(lease_.track, next_position_)};
    // The references at the start of an incarnation may be logged after the grant.
    if (work.unit.has_flag(unit_flags::decode_only) && first_position_ == next_position_)
      start_processing(next_position_ + 1);
    if (first_position_ && next_position_ >= *first_position_) {
      if (next_position_ < end_position_) send_times_.push_back(now);
    } else {
      work.unit.flags |= unit_flags::decode_only;
    }
    link.send(work);
  }
  return true;
}

void Assignment::send_probe() {
  if (!std::exchange(is_probe_sent_, true)) processor_->link->send(ProbeLease{lease_});
}

void Assignment::send_flush() {
  if (!std::exchange(is_flush_sent_, true)) processor_->link->send(FlushLease{lease_});
}

void Assignment::store_result(WorkResult result, Instant now) {
  const Position position = result.position;
  if (!send_times_.contains(position)) return;
  last_result_time_ = now;
  if (position == send_times_.get_first()) {
    next_result_ = std::move(result);
  } else {
    early_results_.emplace(position, std::move(result));
  }
}

std::optional<WorkResult> Assignment::take_next_result() {
  if (!next_result_) return std::nullopt;
  std::optional<WorkResult> result = std::exchange(next_result_, std::nullopt);
  send_times_.pop_front();
  if (auto early = early_results_.extract(send_times_.get_first())) next_result_ = std::move(early.mapped());
  return result;
}

bool Assignment::is_stalled(Duration max_latency, Instant now) const {
  if (send_times_.empty()) return false;
  const Instant send_time = send_times_.front();
  if (now - send_time > max_latency + lag_timeout) return true;
  // The first result also waits for the stage to start and for the replay, so only lag_timeout applies to it.
  return last_result_time_ && now - std::max(send_time, *last_result_time_) > max_latency + progress_timeout;
}

}  // namespace tracksplit

#include "processor/lease_runner.h"

#include <fmt/format.h>

#include "core/check.h"

namespace tracksplit {

LeaseRunner::LeaseRunner(const StageEnvironment& environment, const OfferLease& offer, Link& link,
                         LeaseCounters& counters, AbandonHandler on_abandon)
    : key_(offer.lease),
      link_(link),
      counters_(counters),
      stage_(create_stage(environment, offer, *this)),
      cost_microcores_(offer.track.cost_microcores),
      channel_name_(offer.channel_name),
      track_name_(offer.track.name),
      on_abandon_(std::move(on_abandon)) {}

void LeaseRunner::submit_work(Position position, Unit unit) {
  if (auto error = find_work_error(position, unit)) [[unlikely]] {
    return abandon({.lease = key_, .reason = std::move(*error)});
  }
  if (!std::exchange(has_work_, true)) first_pending_position_ = position;
  if (unit.has_flag(unit_flags::decode_only)) {
    ++undecoded_count_;
  } else {
    has_live_work_ = true;
  }
  pending_sizes_.push_back(static_cast<uint32_t>(unit.payload.size()));
  pending_byte_count_ += unit.payload.size();
  stage_->submit(position, std::move(unit));
}

std::optional<std::string> LeaseRunner::find_work_error(Position position, const Unit& unit) const {
  const Position expected_position = first_pending_position_ + pending_sizes_.size();
  if (has_work_ && position != expected_position) {
    return fmt::format("position={} differs from expected_position={}", position, expected_position);
  }
  if (has_live_work_ && unit.has_flag(unit_flags::decode_only)) {
    return fmt::format("decode-only unit at position={} follows a live unit", position);
  }
  if (is_flushed_) return fmt::format("unit at position={} follows FlushLease", position);
  if (unit.payload.size() > max_payload_size) {
    return fmt::format("payload_size={} exceeds max_payload_size={}", unit.payload.size(), max_payload_size);
  }
  if (pending_sizes_.size() >= max_pending_unit_count ||
      pending_byte_count_ + unit.payload.size() > max_pending_byte_count) {
    return fmt::format("lease queue is full: unit_count={} byte_count={}", pending_sizes_.size(),
                       pending_byte_count_);
  }
  return std::nullopt;
}

void LeaseRunner::probe_warmth() {
  if (undecoded_count_ == 0) return link_.send(LeaseWarm{.lease = key_});
  probe_position_ = first_pending_position_ + undecoded_count_;
}

void LeaseRunner::flush() {
  if (!std::exchange(is_flushed_, true)) stage_->flush();
}

void LeaseRunner::handle_result(StageResult result) {
  if (link_.get_queued_size() > max_unsent_byte_count) [[unlikely]] {
    return abandon(
        {.lease = key_,
         .reason = fmt::format("merger does not read: unsent_byte_count={}", link_.get_queued_size())});
  }
  finish_unit(result.position);
  ++counters_.result_count;
  link_.send(WorkResult{.lease = key_,
                        .position = result.position,
                        .flags = result.flags,
                        .checksum = result.checksum,
                        .payload = std::move(result.payload)});
}

void LeaseRunner::handle_decoded(size_t unit_count) {
  TRACKSPLIT_CHECK(unit_count <= undecoded_count_);
  undecoded_count_ -= unit_count;
  counters_.decoded_unit_count += unit_count;
  for (size_t index = 0; index < unit_count; ++index) finish_unit(first_pending_position_);
  if (probe_position_ && first_pending_position_ >= *probe_position_) {
    probe_position_.reset();
    link_.send(LeaseWarm{.lease = key_});
  }
}

void LeaseRunner::handle_failure(const std::string& reason) {
  abandon({.lease = key_, .is_stage_error = true, .reason = reason});
}

void LeaseRunner::finish_unit(Position position) {
  const uint64_t index = position - first_pending_position_;
  TRACKSPLIT_CHECK(index < pending_sizes_.size() && pending_sizes_[index] != finished_marker);
  pending_byte_count_ -= std::exchange(pending_sizes_[index], finished_marker);
  while (!pending_sizes_.empty() && pending_sizes_.front() == finished_marker) {
    pending_sizes_.pop_front();
    ++first_pending_position_;
  }
}

void LeaseRunner::abandon(const LeaseRefused& refusal) {
  // The handler destroys this runner, so it must not run as one of its members.
  std::exchange(on_abandon_, nullptr)(refusal);
}

}  // namespace tracksplit

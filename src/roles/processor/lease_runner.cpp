#include "roles/processor/lease_runner.h"

#include <fmt/format.h>

#include "base/core/frame_samples.h"

namespace tracksplit {
namespace {

constexpr Duration prompt_input_delay = 100ms;

}  // namespace

LeaseRunner::LeaseRunner(const StageEnvironment& environment, const OfferLease& offer, Link& link,
                         LeaseStatistics& statistics, AbandonHandler on_abandon)
    : key_(offer.lease),
      lane_(offer.track.get_lane()),
      runtime_(environment.runtime),
      link_(&link),
      statistics_(statistics),
      stage_(create_stage(environment, offer, *this)),
      start_time_(runtime_.get_observed_time()),
      parameters_version_(offer.track.stage.parameters_version),
      // Changed parameters share one key, since their number is unbounded.
      stage_key_(offer.track.stage.kind + (parameters_version_ == 0 ? offer.track.stage.parameters : "*")),
      channel_name_(offer.channel_name),
      track_name_(offer.track.name),
      on_abandon_(std::move(on_abandon)) {
  is_ready_ = stage_->is_ready();
  if (is_ready_) statistics_.startup_times[stage_key_] = 0us;
  send_acceptance();
}

void LeaseRunner::submit_work(Work work) {
  history_.drop_committed(work.committed_end, runtime_.now());
  std::optional<std::string> error = history_.find_input_error(work);
  if (is_flushed_ && history_.is_input_confirmed()) [[unlikely]] {
    error = fmt::format("unit at position={} follows FlushLease", work.position);
  }
  if (error) [[unlikely]] {
    return abandon_lease({.lease = key_, .reason = std::move(*error)});
  }
  check_readiness();
  if (history_.add_input(work)) {
    if (!lane_.contains(work.position) && !work.unit.has_flag(unit_flags::decode_only))
      history_.add_result({.position = work.position}, runtime_.now());
    if (key_.track == video_track && !work.unit.has_flag(unit_flags::decode_only) &&
        is_sampled_frame(key_.channel, work.unit.timestamp)) {
      record_frame_sample(FramePoint::processor_received, key_.channel, work.unit.timestamp);
      sampled_frame_ = {work.position, work.unit.timestamp};
    }
    return stage_->submit_annotated(work.position, std::move(work.unit), work.annotation);
  }
  if (!history_.is_input_confirmed()) return;
  for (const StageResult& result : history_.list_results()) send_result(result);
}

bool LeaseRunner::resume(Link& link, std::optional<Position> watermark) {
  if (!history_.rewind_to_watermark(watermark)) return false;
  link_ = &link;
  send_acceptance();
  return true;
}

void LeaseRunner::probe_warmup() {
  probed_unit_count_ = history_.get_undecoded_count();
  if (probed_unit_count_ == 0) link_->send(LeaseWarm{.lease = key_});
}

void LeaseRunner::flush() {
  if (!std::exchange(is_flushed_, true)) stage_->flush();
}

void LeaseRunner::check_readiness() {
  if (is_ready_) return;
  const Instant now = runtime_.get_observed_time();
  first_input_time_ = first_input_time_.value_or(now);
  is_ready_ = stage_->is_ready();
  if (!is_ready_) return;
  // A program's start-up time is known only from its first answer, so it is not recorded if the first input
  // came late.
  if (*first_input_time_ - start_time_ <= std::max(now - *first_input_time_, prompt_input_delay)) {
    Duration& lowest = statistics_.startup_times.try_emplace(stage_key_, Duration::max()).first->second;
    lowest = std::min(lowest, now - start_time_);
  }
  if (link_ != nullptr) send_acceptance();
}

void LeaseRunner::send_acceptance() {
  std::optional<Duration> startup_time;
  if (const auto found = statistics_.startup_times.find(stage_key_);
      found != statistics_.startup_times.end()) {
    const Duration elapsed = is_ready_ ? 0us : runtime_.get_observed_time() - start_time_;
    startup_time = std::max(found->second - elapsed, 0us);
  }
  link_->send(LeaseAccepted{key_, is_ready_, startup_time, parameters_version_});
}

void LeaseRunner::handle_result(StageResult result) {
  if (link_ != nullptr && link_->get_queued_size() > max_unsent_byte_count) [[unlikely]] {
    return abandon_lease(
        {.lease = key_,
         .reason = fmt::format("merger does not read: unsent_byte_count={}", link_->get_queued_size())});
  }
  check_readiness();
  ++statistics_.result_count;
  if (sampled_frame_ && sampled_frame_->first == result.position)
    record_frame_sample(FramePoint::processor_finished, key_.channel, sampled_frame_->second);
  if (link_ != nullptr && history_.is_input_confirmed()) send_result(result);
  history_.add_result(std::move(result), runtime_.now());
}

void LeaseRunner::send_result(const StageResult& result) {
  if (!lane_.contains(result.position)) return;
  link_->send(WorkResult{.lease = key_,
                         .position = result.position,
                         .flags = result.flags,
                         .checksum = result.checksum,
                         .payload = result.payload,
                         .replay_count = result.replay_count});
}

void LeaseRunner::handle_decoded(size_t unit_count) {
  check_readiness();
  history_.finish_decode_only_units(unit_count);
  statistics_.decoded_unit_count += unit_count;
  if (probed_unit_count_ == 0) return;
  probed_unit_count_ -= std::min(probed_unit_count_, unit_count);
  if (probed_unit_count_ == 0 && link_ != nullptr) link_->send(LeaseWarm{.lease = key_});
}

void LeaseRunner::handle_failure(const std::string& reason) {
  abandon_lease({.lease = key_, .is_stage_error = true, .reason = reason});
}

void LeaseRunner::abandon_lease(const LeaseRefused& refusal) {
  // The handler destroys this runner, so it must not run as one of its members.
  std::exchange(on_abandon_, nullptr)(refusal);
}

}  // namespace tracksplit

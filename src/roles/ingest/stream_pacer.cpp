#include "roles/ingest/stream_pacer.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

/// The source time that an overloaded ingest reads per connection between two updates of its cutoff. Reading
/// everything would make each iteration longer than the last, and the update too late.
constexpr Duration max_read_duration = 4 * OverloadControl::update_interval;

std::string explain_suspension(const Directory& directory, NodeId node) {
  const NodeEntry* entry = directory.find_node(node);
  return fmt::format(
      "the cluster has lost capacity and suspends its lowest channels: node {:?} is overloaded",
      entry == nullptr ? "" : entry->name);
}

}  // namespace

void StreamPacer::prepare_leader(NodeId leader) {
  const ChannelEntry* entry = find_entry();
  if (entry == nullptr) return;
  // A whole window at once could overload the new leader too.
  limiting_mergers_ = context_.overload.list_limiting_mergers(*entry, leader);
  stream_.close(false);
  select_queue(leader);
}

void StreamPacer::select_queue(NodeId leader) {
  stream_.set_queue(context_.overload.find_queue(leader, limiting_mergers_));
}

void StreamPacer::record_progress() {
  // The time that a failover takes says nothing about the capacity.
  if (!stream_.is_answered()) commit_meter_ = {};
  for (const NodeId merger : limiting_mergers_) context_.overload.record_progress(merger);
}

void StreamPacer::inherit_suspension(const InputSuspension& suspension) {
  suspension_.inherit(suspension.duration, context_.runtime.now());
  announce_suspension(suspension.reason);
}

void StreamPacer::announce_suspension(const std::string& reason) {
  stream_.report_suspension(reason);
  on_suspension_({reason});
}

bool StreamPacer::admit_unit(const Unit& unit) {
  const Instant now = context_.runtime.now();
  const bool may_have_waited = context_.runtime.is_overrunning() || now < unread_backlog_end_time_;
  read_delay_ = now - arrivals_.estimate_arrival(unit, now, may_have_waited);
  if (context_.runtime.is_overrunning()) read_durations_[unit.source] += unit.get_duration();
  if (!resume_at(unit)) return false;
  if (may_have_waited) context_.overload.record_progress(context_.directory.get_self_id());
  return true;
}

bool StreamPacer::resume_at(const Unit& unit) {
  suspension_.record_arrival(unit.timestamp, context_.runtime.now(), context_.runtime.is_overrunning());
  if (!suspension_.is_active()) return true;
  const bool can_start =
      unit.source == Source::video ? unit.has_flag(unit_flags::keyframe) : arrivals_.is_video_silent();
  if (!can_start || !suspension_.try_resume(read_delay_, context_.runtime.now())) return false;
  unread_backlog_end_time_ = {};
  announce_suspension("");
  return true;
}

void StreamPacer::report_deferred_units() {
  constexpr Duration interval = default_timing.silence_timeout;
  const Instant now = context_.runtime.now();
  if (!stream_.has_deferred_units() || stream_.count_units_in_flight() > 0) {
    deferral_report_time_ = now;
  } else if (now - deferral_report_time_ >= interval) {
    deferral_report_time_ = now;
    stream_.get_link()->send(InputDeferred{stream_.get_key()});
  }
}

bool StreamPacer::apply_overload_control() {
  const ChannelEntry* entry = find_entry();
  if (entry == nullptr) return false;
  const NodeId leader = stream_.get_link() == nullptr ? NodeId::none : stream_.get_link()->get_peer();
  limiting_mergers_ = context_.overload.list_limiting_mergers(*entry, leader);
  const Instant now = context_.runtime.now();
  const NodeId node = stream_.is_end_sent()
                          ? NodeId::none
                          : context_.overload.find_suspending_node(*entry, limiting_mergers_);
  const bool was_active = suspension_.is_active();
  // An overloaded ingest cannot afford even to discard input.
  if (is_suspended_by_ingest()) unread_backlog_end_time_ = now + max_suspension_time;
  suspension_.set_node(node, now);
  if (node != NodeId::none && !was_active) {
    ++context_.counters.suspension_count;
    stream_.discard_unforwarded_units();
    announce_suspension(explain_suspension(context_.directory, node));
  }
  select_queue(leader);
  return true;
}

void StreamPacer::report_lateness(Duration iteration_time) {
  read_durations_ = {};
  const Instant now = context_.runtime.now();
  if (suspension_.is_active()) {
    read_meter_ = commit_meter_ = {};
    if (suspension_.get_node() != NodeId::none) return;
    context_.overload.add_waiting_channel(context_.directory.get_self_id());
    for (const NodeId merger : limiting_mergers_) context_.overload.add_waiting_channel(merger);
    return;
  }
  LatenessSample read_sample = read_meter_.add_lateness(read_delay_, now);
  // `now` is the start of this iteration, and a unit may be the last of it.
  read_sample.lateness += iteration_time;
  read_sample.in_flight_time = iteration_time;
  context_.overload.add_sample(context_.directory.get_self_id(), read_sample);
  LatenessSample sample = commit_meter_.add_lateness(stream_.get_lateness(), now, stream_.get_served_time());
  sample.in_flight_time = stream_.get_in_flight_time();
  if (const SendQueue* queue = stream_.get_queue()) {
    sample.is_blocked = queue->is_blocked() || !stream_.is_answered();
    sample.waits_for_disk = queue->waits_for_disk();
  }
  if (limiting_mergers_.empty() || stream_.get_link() == nullptr ||
      (stream_.is_stalled() && std::ranges::none_of(limiting_mergers_, [this](NodeId merger) {
         return context_.overload.has_long_queue(merger);
       })))
    return;
  const ChannelEntry* entry = find_entry();
  if (entry == nullptr || context_.overload.is_quorum_recovering(*entry)) return;
  for (const NodeId merger : limiting_mergers_) context_.overload.add_sample(merger, sample);
}

bool StreamPacer::is_limited_by_ingest() const {
  // The channels before a cutoff catch up here. A move would add to their delay.
  if (context_.overload.get_cutoff(context_.directory.get_self_id()) != no_cutoff)
    return is_suspended_by_ingest();
  return context_.runtime.is_overrunning() && read_delay_ >= load_report_interval;
}

bool StreamPacer::should_pause_reading() const {
  return is_suspended_by_ingest() || std::max(read_durations_.video, read_durations_.audio) >=
                                         (suspension_.is_active() ? 2 : 1) * max_read_duration;
}

Duration StreamPacer::get_backlog() const {
  const bool could_resume_elsewhere = suspension_.get_node() != NodeId::none && !is_suspended_by_ingest() &&
                                      context_.overload.has_spare_mergers();
  return could_resume_elsewhere ? max_output_delay : stream_.get_deferred_time();
}

std::optional<ChannelRank> StreamPacer::find_expired_rank() const {
  if (stream_.is_end_sent() || !suspension_.has_expired() ||
      !context_.overload.is_overloaded(suspension_.get_node()))
    return std::nullopt;
  const ChannelEntry* entry = find_entry();
  return entry == nullptr ? std::nullopt : std::optional(get_channel_rank(*entry));
}

Error StreamPacer::make_expiry_error() const {
  return {.code = ErrorCode::capacity_exhausted,
          .message = fmt::format("suspended for {} s: {}", max_suspension_time / 1s,
                                 explain_suspension(context_.directory, suspension_.get_node()))};
}

}  // namespace tracksplit

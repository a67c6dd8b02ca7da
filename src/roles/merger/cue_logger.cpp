#include "roles/merger/cue_logger.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

/// Bounds a checkpoint while the output stalls.
constexpr size_t max_pending_cue_count = max_recent_cue_count + max_scheduled_cue_count;
/// A cue for the next frame can overtake this much input that waits for its admission.
constexpr Duration min_scheduled_lead = 1s;

int64_t to_microseconds(SourceTime time) { return time.time_since_epoch().count(); }

}  // namespace

std::optional<InputCueOutcome> CueLogger::check_cue(const InputCue& message) const {
  const Cue& cue = message.cue;
  const auto refuse = [&](AdminOutcome outcome, std::string reason) {
    return InputCueOutcome{message.stream, cue.id, cue.timestamp, outcome, std::move(reason)};
  };
  const CueSchedule& schedule = log_.state.get_cues();
  if (const std::optional<CueReceipt> receipt = schedule.find_receipt(cue.id)) {
    if (receipt->checksum != make_cue_receipt(cue).checksum)
      return refuse(AdminOutcome::conflict, "an earlier cue with other data has the same idempotency key");
    return InputCueOutcome{message.stream, cue.id, receipt->timestamp};
  }
  if (log_.input.is_ended) return refuse(AdminOutcome::not_found, "the broadcast has ended");
  const SourceTime earliest = find_earliest_cue_time(log_.input);
  if (message.is_exact && cue.timestamp < earliest) {
    return refuse(AdminOutcome::conflict,
                  fmt::format("at_us={} has passed; the channel's input is at {}",
                              to_microseconds(cue.timestamp), to_microseconds(earliest)));
  }
  const std::vector<Cue>& pending = schedule.get_progress().pending_cues;
  const auto is_scheduled = [&](const Cue& other) { return other.timestamp > earliest + min_scheduled_lead; };
  if (pending.size() >= max_pending_cue_count ||
      (is_scheduled(cue) &&
       std::cmp_greater_equal(std::ranges::count_if(pending, is_scheduled), max_scheduled_cue_count))) {
    return refuse(AdminOutcome::capacity_exhausted,
                  fmt::format("{} cues are waiting for their frames; at most {} can be scheduled ahead",
                              pending.size(), max_scheduled_cue_count));
  }
  return std::nullopt;
}

void CueLogger::add_cue(InputCue message) {
  std::optional<InputCueOutcome> outcome = check_cue(message);
  if (outcome) {
    // Its commit covers an earlier cue with this id, and proves that this merger still leads.
    log_.append(BarrierRecord{});
  } else {
    Cue& cue = message.cue;
    cue.timestamp = std::max(cue.timestamp, find_earliest_cue_time(log_.input));
    outcome = {message.stream, cue.id, cue.timestamp};
    log_.append(CueRecord{std::move(cue)});
  }
  uncommitted_.emplace_back(log_.state.get_next_index() - 1, std::move(*outcome));
}

void CueLogger::restore_cues(const std::vector<Cue>& cues) {
  if (log_.input.cut_generation_number == 0 || log_.input.is_ended) return;
  const CueSchedule& schedule = log_.state.get_cues();
  for (const Cue& cue : cues) {
    const CueProgress& progress = schedule.get_progress();
    if (cue.timestamp > progress.forgotten_time && !schedule.find_receipt(cue.id) &&
        progress.pending_cues.size() < max_pending_cue_count)
      log_.append(CueRecord{cue});
  }
}

void CueLogger::send_committed(const InputRoute* route, LogIndex commit_index) {
  for (; !uncommitted_.empty() && uncommitted_.front().first <= commit_index; uncommitted_.pop_front()) {
    const InputCueOutcome& outcome = uncommitted_.front().second;
    if (route != nullptr && route->stream == outcome.stream) route->link->send(outcome);
  }
}

}  // namespace tracksplit

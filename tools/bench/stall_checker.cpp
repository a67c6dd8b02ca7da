#include "bench/stall_checker.h"

#include "bench/channel_ledger.h"

namespace tracksplit::bench {
namespace {

/// A backlog is admitted at 1.25 times real time or more, so it shrinks by a second in at most five of source
/// time.
constexpr int max_catch_up_ratio = 5;

}  // namespace

Duration StallChecker::find_longest_disallowed_time(TimeInterval gap) const {
  Duration longest{};
  for (const TimeInterval& shortage : recorder_.cluster.get_shortages()) {
    if (shortage.end <= gap.start || shortage.start >= gap.end) continue;
    longest = std::max(longest, recorder_.cluster.get_sending_time(channel_, {gap.start, shortage.start}));
    gap.start = shortage.end;
  }
  return std::max(longest, recorder_.cluster.get_sending_time(channel_, gap));
}

void StallChecker::check_gap(Source source, TimeInterval gap) {
  if (gap.end - gap.start <= max_resume_time) return;
  // The cluster may reject every unit of a source that the scenario holds back.
  const Duration audio_lag = channel_.get_group().audio_send_lag;
  if ((source == Source::audio ? audio_lag : -audio_lag) > max_resume_time) return;
  // Gaps from the scenario's own bursts and frame interval would also occur in an ideal system.
  const Duration ideal_gap =
      channel_.compute_frame_times(last_frame_sequence_ + 1, language_index_).ideal_release -
      channel_.compute_frame_times(last_frame_sequence_, language_index_).ideal_release;
  const Duration limit = max_resume_time + (ideal_gap >= max_resume_time / 2 ? ideal_gap : 0us);
  if (find_longest_disallowed_time(gap) <= limit) return;
  recorder_.measurements.violations.add(Violation::stall, subject_, "no {} for {} ms from {} ms",
                                        get_source_name(source), (gap.end - gap.start) / 1ms,
                                        gap.start / 1ms);
}

void StallChecker::check_join(TimeInterval wait) {
  if (wait.end - wait.start <= max_resume_time) return;
  const Duration latency =
      channel_.compute_frame_times(0, language_index_).ideal_release - channel_.get_start_time();
  check_gap(Source::video, {wait.start + latency, wait.end});
}

Duration StallChecker::compute_backlog_delay(Duration ideal_release, Duration now) const {
  std::vector<TimeInterval> outages = recorder_.cluster.get_shortages();
  for (const PublisherOutage& outage : channel_.get_outages()) outages.push_back({outage.start, outage.end});
  if (const auto admission_time = recorder_.cluster.get_admission_time(channel_.get_index()))
    outages.push_back({channel_.get_start_time(), *admission_time});
  Duration delay{};
  for (const auto& [start, end] : outages) {
    const Duration recovered = std::max(ideal_release - end, 0us) / max_catch_up_ratio;
    delay += std::max(std::min(end, now) - start - recovered, 0us);
  }
  return delay;
}

void StallChecker::check_added_delay(Duration added_delay, Duration ideal_release, Duration now) {
  if (added_delay <= max_resume_time) {
    is_behind_ = false;
  } else if (!is_behind_ && added_delay - compute_backlog_delay(ideal_release, now) > max_resume_time) {
    is_behind_ = true;
    recorder_.measurements.violations.add(Violation::stall, subject_,
                                          "video sequence={} has an added delay of {} ms at {} ms",
                                          last_frame_sequence_, added_delay / 1ms, now / 1ms);
  }
}

}  // namespace tracksplit::bench

#include "roles/merger/gap_logger.h"

namespace tracksplit {
namespace {

/// Replaces source_silence_timeout for a source that has not started.
constexpr Duration start_timeout = 3s;
/// Exceeds every timeout of a source.
constexpr Duration inherited_silence = 1h;
/// A pause of both sources adds at most this much to the silence of one.
constexpr Duration max_silence_step = 100ms;
/// How far a gap stays behind the running source, so that the silent one can resume with a little lag.
constexpr Duration gap_margin = 200ms;

}  // namespace

GapLogger::GapLogger(const InputLog& log, const DurableTimeline& timeline) : log_(log), timeline_(timeline) {
  for (const Source source : all_sources) {
    if (is_logged_as_silent(source)) activity_[source].silence = inherited_silence;
  }
}

// True if the previous leader has kept a gap of `source` at gap_margin behind the other source. The gap for
// the last unit of that one may not have been replicated.
bool GapLogger::is_logged_as_silent(Source source) const {
  const Source other = get_other_source(source);
  const SourceState& state = log_.input.sources[source];
  if (!log_.input.sources[other].has_session_unit || state.gap_until <= state.last_timestamp) return false;
  const SourceTime expected_until = *log_.input.sources[other].last_timestamp - gap_margin;
  return state.gap_until <= expected_until &&
         state.gap_until >= expected_until - 2 * log_.get_unit_interval(other);
}

void GapLogger::start_session(bool is_backup) {
  // A backup probably lacks a source that has long been silent, and waiting for it would stall the output.
  for (const Source source : all_sources) {
    if (!is_backup || activity_[source].silence <= start_timeout) activity_[source].silence = 0us;
    activity_[source].last_arrival_time.reset();
  }
}

Duration GapLogger::record_arrival(Source source) {
  const Instant now = log_.runtime.now();
  activity_[source].silence = 0us;
  const std::optional<Instant> previous_time = std::exchange(activity_[source].last_arrival_time, now);
  return previous_time ? now - *previous_time : max_silence_step;
}

Duration GapLogger::get_silence_timeout(Source source) const {
  const InputState& input = log_.input;
  if (input.sources[source].has_session_unit) return source_silence_timeout;
  // The encoder of a backup is already running, and so are the viewers of the session that it replaces.
  const bool has_replaced_source =
      !input.replaced_session_ids.empty() && input.sources[source].get_end_time() != SourceTime::min();
  const bool has_cut_source = input.cut_generation_number != 0 && timeline_.has_started();
  return is_backup_ && (has_replaced_source || has_cut_source) ? source_silence_timeout : start_timeout;
}

void GapLogger::log_gap_of_other_source(Source source, SourceTime timestamp, Duration elapsed) {
  const Source other = get_other_source(source);
  Duration& silence = activity_[other].silence;
  const Duration timeout = get_silence_timeout(other);
  // An encoder of audio alone may send it in bursts, and would otherwise wait far longer for its video.
  const Duration max_step = timeout == start_timeout ? start_timeout / 4 : max_silence_step;
  silence += std::min(elapsed, std::max(max_step, log_.get_unit_interval(source)));
  // A source with a low rate is not silent between two of its units.
  const bool is_silent = silence > std::max(timeout, 2 * log_.get_unit_interval(other));
  if (!is_silent && !log_.input.sources[other].last_timestamp) return;
  log_gap(other, timestamp - (is_silent ? gap_margin : max_source_lag));
}

// The last unit's duration rules out nothing: the next unit may start before that has passed.
void GapLogger::log_gap(Source source, SourceTime until) {
  const SourceState& state = log_.input.sources[source];
  if (until > state.gap_until && until > state.last_timestamp) append_gap(source, until);
}

void GapLogger::continue_silences(SourceTime released_time) {
  for (const Source source : all_sources) {
    if (log_.input.sources[source].last_timestamp > released_time - gap_margin) continue;
    activity_[source].silence = inherited_silence;
    log_gap(source, released_time - max_skew);
  }
}

void GapLogger::log_gaps_after_last_units() {
  for (const Source source : all_sources) {
    const std::optional<SourceTime> last_timestamp = log_.input.sources[source].last_timestamp;
    if (!last_timestamp) continue;
    const Source other = get_other_source(source);
    const SourceTime until = *last_timestamp + max_skew + 1us;
    if (until > log_.input.sources[other].gap_until) append_gap(other, until);
  }
}

void GapLogger::append_gap(Source source, SourceTime until) {
  log_.append(GapRecord{source, until, /*keeps_references=*/source == Source::video});
}

}  // namespace tracksplit

#include "roles/merger/progress_reporter.h"

#include "base/core/output_delay.h"

namespace tracksplit {

Duration compute_replay_duration(const MergeState& state) {
  // It covers the releases that are not committed yet, and the pictures that a stage needs before a frame.
  constexpr Duration margin = 2s;
  const std::optional<SourceTime> last_timestamp = state.get_input().find_last_timestamp();
  // A delayed output is released in bursts, and the rings must not shrink after each.
  Duration unreleased = compute_max_output_delay(state.get_config());
  for (const Source source : all_sources) {
    const auto& units = state.get_buffers().get_units()[source];
    if (const Position position = state.get_outputs().slowest_positions[source];
        last_timestamp && units.contains(position))
      unreleased = std::max(unreleased, *last_timestamp - units[position].unit.timestamp);
  }
  // An edge may fail with the bundles that are not due yet.
  const Duration undelivered = unreleased + state.get_config().request.playout_delay;
  const int64_t step_count = (undelivered + margin) / min_replay_duration;
  return step_count == 0 ? 0us : (step_count + 1) * min_replay_duration;
}

void ProgressReporter::queue_progress(const MergeState& state) {
  const InputState& input = state.get_input();
  PublishProgress progress{.next_sequence = input.get_next_sequences(),
                           .timestamp_offset = input.timestamp_offset,
                           .is_ended = input.is_ended};
  for (const RejectedRange& range : input.rejected) {
    if (range.end_sequence > reported_sequence_[range.source]) progress.rejected.push_back(range);
  }
  reported_sequence_ = progress.next_sequence;
  const OutputProgress& outputs = state.get_outputs();
  const bool has_released = outputs.slowest_positions != PerSource<Position>{};
  uncommitted_.push_back({state.get_next_index() - 1, std::move(progress),
                          has_released ? std::optional(outputs.slowest_time) : std::nullopt});
}

void ProgressReporter::send_committed(Link& link, const InputProgress& common, LogIndex commit_index,
                                      const std::function<bool()>& is_delivery_lagging) {
  // Most acknowledgements then need no extension.
  constexpr Duration release_report_step = 100ms;
  while (is_next_committed(commit_index)) {
    QueuedProgress queued = std::move(uncommitted_.front());
    uncommitted_.pop_front();
    // The next progress supersedes this one, apart from its rejections.
    if (is_next_committed(commit_index) && queued.progress.rejected.empty()) continue;
    InputProgress message = common;
    message.progress = std::move(queued.progress);
    if (!message.progress.is_ended) message.end_cause.reset();
    message.term = std::exchange(term_, {});
    message.replaced_session_ids = std::exchange(replaced_session_ids_, {});
    if (queued.released_time >= reported_release_time_ + release_report_step &&
        !(is_delivery_lagging && is_delivery_lagging()))
      message.released_time = reported_release_time_ = *queued.released_time;
    link.send(message);
  }
}

}  // namespace tracksplit

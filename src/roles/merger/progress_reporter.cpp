#include "roles/merger/progress_reporter.h"

namespace tracksplit {

Duration compute_replay_duration(const MergeState& state) {
  // It covers the releases that are not committed yet, and the pictures that a stage needs before a frame.
  constexpr Duration margin = 2s;
  const std::optional<SourceTime> last_timestamp = state.get_input().find_last_timestamp();
  Duration unreleased{};
  for (const Source source : all_sources) {
    const auto& units = state.get_buffers().get_units()[source];
    if (const Position position = state.get_outputs().slowest_positions[source];
        last_timestamp && units.contains(position))
      unreleased = std::max(unreleased, *last_timestamp - units[position].unit.timestamp);
  }
  const int64_t step_count = (unreleased + margin) / min_replay_duration;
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
  uncommitted_.push_back({state.get_next_index() - 1, std::move(progress)});
}

void ProgressReporter::send_committed(Link& link, const InputProgress& common, LogIndex commit_index,
                                      LogIndex replicated_index) {
  const auto is_next_committed = [&] {
    return has_uncommitted() && uncommitted_.front().first <= commit_index;
  };
  while (is_next_committed()) {
    auto [index, progress] = std::move(uncommitted_.front());
    uncommitted_.pop_front();
    carried_.record_commit(index, progress.next_sequence, replicated_index);
    // The next progress supersedes this one, apart from its rejections.
    if (is_next_committed() && progress.rejected.empty()) continue;
    if (const auto change = carried_.take_session_change()) link.send(*change);
    std::optional<Error> cause = progress.is_ended ? common.end_cause : std::nullopt;
    link.send(InputProgress{common.stream, std::move(progress), std::move(cause), common.suspension,
                            carried_.take_replicated_end(), common.replay_duration});
  }
}

}  // namespace tracksplit

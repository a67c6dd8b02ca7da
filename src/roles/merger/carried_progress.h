#pragma once

#include "channel/merge/input_state.h"
#include "protocol/peer/handover_messages.h"

namespace tracksplit {

/// What a leader tells the ingest of one stream only so that it can send CarriedUnits.
class CarriedProgress {
 public:
  /// Call it before the session of `request` is logged.
  void record_session_change(const OpenInput& request, const InputState& input) {
    if (input.session_id == 0) return;
    const auto range_count =
        std::min<ptrdiff_t>(std::ssize(input.rejected), CarriedUnits::max_rejected_range_count);
    session_change_ = {.stream = request.stream,
                       .previous_session_id = input.session_id,
                       .previous_end = input.get_next_sequences(),
                       .previous_rejected = {input.rejected.end() - range_count, input.rejected.end()},
                       .first_sequence = request.session.first_sequence};
  }
  /// It precedes the first InputProgress.
  std::optional<SessionChange> take_session_change() { return std::exchange(session_change_, std::nullopt); }

  /// The entry at `index` is committed, and every replica has synced `replicated_index`.
  void record_commit(LogIndex index, const PerSource<uint64_t>& next_sequence, LogIndex replicated_index) {
    if (unreplicated_index_ > replicated_index) return;
    unreplicated_index_ = index;
    replicated_end_ = std::exchange(unreplicated_end_, next_sequence);
  }
  /// Returns the value for the next InputProgress.
  PerSource<uint64_t> take_replicated_end() {
    const uint64_t unit_count = replicated_end_.video + replicated_end_.audio;
    if (unit_count - announced_unit_count_ < min_replicated_unit_count) return {};
    announced_unit_count_ = unit_count;
    return replicated_end_;
  }

 private:
  /// InputProgress::replicated_end advances in such steps, so that most acknowledgements need no extension.
  static constexpr uint64_t min_replicated_unit_count = 16;

  std::optional<SessionChange> session_change_;
  /// It becomes `unreplicated_end_` once every replica has `unreplicated_index_`.
  PerSource<uint64_t> replicated_end_;
  PerSource<uint64_t> unreplicated_end_;
  LogIndex unreplicated_index_{};
  uint64_t announced_unit_count_ = 0;
};

}  // namespace tracksplit

#include "media/stages/replay_tracker.h"

#include <algorithm>

#include "base/core/unit.h"

namespace tracksplit {

void ReplayTracker::add_unit(SourceTime timestamp, bool continues_sentence) {
  const size_t fragment_count = continues_sentence ? inputs_.back().fragment_count + 1 : 0;
  if (inputs_.size() == max_replay_unit_count) inputs_.pop_front();
  inputs_.push_back({timestamp, fragment_count});
}

void ReplayTracker::observe_model(std::vector<Sentence>& sentences, SourceTime replay_time) {
  const SourceTime previous_time = std::exchange(model_replay_time_, replay_time);
  for (Sentence& sentence : sentences)
    sentence.replay_time = std::min(previous_time, inputs_.back().timestamp);
}

uint16_t ReplayTracker::count_units(SourceTime replay_time, size_t lookahead_count) const {
  const SourceTime time = std::min(replay_time, model_replay_time_);
  if (time > inputs_.back().timestamp) return 0;
  auto first = std::ranges::upper_bound(inputs_, time, {}, &Input::timestamp);
  if (first != inputs_.begin()) --first;
  const size_t count = std::min<size_t>(inputs_.end() - first + first->fragment_count, max_replay_unit_count);
  return count - std::min(count, lookahead_count);
}

}  // namespace tracksplit

#pragma once

#include <deque>

#include "media/stages/sentence.h"

namespace tracksplit {

/// Turns the source time of a stage's oldest unfinished input into the replay count of its results.
class ReplayTracker {
 public:
  /// `continues_sentence` means that earlier units hold the first fragments of an input sentence.
  void add_unit(SourceTime timestamp, bool continues_sentence);
  /// Follows each call of the model, which has returned `sentences` and now names `replay_time`.
  void observe_model(std::vector<Sentence>& sentences, SourceTime replay_time);
  /// Returns the count for the result that `lookahead_count` units follow. `replay_time` is that of what the
  /// stage holds outside its model.
  uint16_t count_units(SourceTime replay_time, size_t lookahead_count) const;

 private:
  struct Input {
    SourceTime timestamp;
    /// The earlier units without which this one's sentence is incomplete.
    size_t fragment_count = 0;
  };

  std::deque<Input> inputs_;
  SourceTime model_replay_time_ = no_replay;
};

}  // namespace tracksplit

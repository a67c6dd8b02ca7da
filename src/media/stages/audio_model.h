#pragma once

#include "media/stages/audio_block.h"
#include "media/stages/sentence.h"
#include "media/stages/stage_main.h"

namespace tracksplit {

/// Works on samples and sentences, and knows no codec. Any exception fails the lease with its message.
class AudioModel {
 public:
  struct Traits {
    /// If false, the packets pass unchanged, without a delay or a loss of quality.
    bool changes_audio = true;
    /// process_block returns the audio of this many calls earlier.
    size_t delay_block_count = 0;
    /// The result may have nothing but the model's samples, so the upper band of HE-AAC is dropped.
    bool replaces_audio = false;
  };

  virtual ~AudioModel() = default;

  virtual Traits get_traits() const = 0;
  /// Replaces the samples, and the sentences of the input stage that have arrived with them, by its own. Slow
  /// work belongs on another thread, and its sentences in a later call.
  virtual void process_block(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences) = 0;
  /// The time of the oldest input whose final sentence process_block has not returned yet. A sentence stage's
  /// successor gets the input from there again.
  virtual SourceTime get_replay_time() const { return no_replay; }
  /// The next block, at `timestamp`, is the first of another publisher session. No later call may return a
  /// sentence of the earlier input.
  virtual void handle_restart(SourceTime /*timestamp*/) {}
  /// No block follows. Throws if work on another thread has failed.
  virtual void finish_stream() {}
};

using AudioModelFactory = std::function<std::unique_ptr<AudioModel>(StageStart&)>;

/// Serves one lease with a model, and returns the exit status.
int run_audio_model(const AudioModelFactory& create_model);

template <class ConcreteModel>
std::unique_ptr<AudioModel> make_audio_model(StageStart& start) {
  return std::make_unique<ConcreteModel>(start);
}

}  // namespace tracksplit

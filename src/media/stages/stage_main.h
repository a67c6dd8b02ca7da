#pragma once

// The program's side of stage/external_protocol.h, shared by the bundled stage programs.

#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "adapters/stage/media_stage_configs.h"
#include "base/core/unit.h"
#include "media/stages/stage_parameters.h"

namespace tracksplit {

struct StageStart {
  /// Empty unless the stage runs per language.
  std::string language;
  StageParameters parameters;
  /// The lease is a lane of a stage whose results another video stage reads as annotations.
  bool is_analyser = false;
  /// The stage has such a stage as its input.
  bool has_annotations = false;
  /// Zero if the program does not run in real time.
  Duration max_latency{};
  /// See StageConfig::max_replay_time.
  bool has_sentences = false;
  Duration max_replay_time{};
  /// Results may name how many earlier units a successor needs.
  bool has_replay_count = false;
  /// See OfferLease.
  bool may_lack_history = false;
  bool has_bursty_input = false;
};

/// Sends the result of the oldest unanswered live unit, with the flags of ExternalOutputHeader.
using ResultWriter = std::function<void(std::span<const uint8_t> payload, uint32_t flags)>;

/// A serial, stateful transformation of one track. Any exception fails the lease with its message.
class MediaStage {
 public:
  virtual ~MediaStage() = default;

  /// Writes the results that `unit` completes. A decode-only unit has none.
  virtual void process_unit(const Unit& unit) = 0;
  /// Precedes `process` for each live unit of a video stage that has an input stage.
  virtual void add_annotation(std::string_view /*text*/) {
    throw std::invalid_argument("this stage reads no annotations, so it cannot have an input");
  }
  /// No further unit is waiting. Returns how long the input may pause before handle_idle.
  virtual Duration handle_empty_input() { return media_stage_idle_timeout; }
  /// No unit has arrived for that time; more may follow.
  virtual void handle_idle() {}
  /// The publisher has paused; see external_pause_flag.
  virtual void handle_pause() {}
  /// Precedes the first unit of another publisher session. Nothing that the stage derives from earlier units
  /// may appear in the results of later ones.
  virtual void handle_restart(SourceTime /*timestamp*/) {}
  /// No unit follows, so every outstanding result must be written.
  virtual void finish_stream() {}
};

using MediaStageFactory = std::function<std::unique_ptr<MediaStage>(StageStart&, ResultWriter)>;

/// Serves one lease of an H.264 or AAC `source` on the standard streams, and returns the exit status.
int run_stage_program(Source source, const MediaStageFactory& create_stage);

template <class ConcreteStage>
std::unique_ptr<MediaStage> make_media_stage(StageStart& start, ResultWriter write_result) {
  return std::make_unique<ConcreteStage>(start, std::move(write_result));
}

}  // namespace tracksplit

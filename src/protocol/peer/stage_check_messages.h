#pragma once

#include "base/core/channel_config.h"
#include "base/wire/frame.h"

namespace tracksplit {

/// From the active coordinator, on the session of a processor: would a lease of `track` start?
struct CheckStage {
  static constexpr MessageType type = 261;
  static constexpr size_t base_field_count = 4;
  uint64_t serial = 0;
  MediaFormat format = MediaFormat::synthetic;
  TrackConfig track;
  /// The program runs once without units. Otherwise it only has to exist.
  bool runs_program = false;
};

enum class StageVerdict : uint8_t { accepted, rejected, busy };

struct CheckStageReply {
  static constexpr MessageType type = 262;
  static constexpr size_t base_field_count = 3;
  uint64_t serial = 0;
  StageVerdict verdict = StageVerdict::accepted;
  std::string cause;
};

}  // namespace tracksplit

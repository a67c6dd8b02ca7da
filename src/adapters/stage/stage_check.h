#pragma once

#include "adapters/stage/stage.h"

namespace tracksplit {

class StageProgram;

/// Runs the program of `offer.track` without units, and waits for it to exit. Throws std::invalid_argument
/// with the program's message if it reports an error, as for an invalid parameter or a missing file. A
/// program that is missing or slow passes, because its leases report that.
void check_stage_program(ProgramLauncher& launcher, const OfferLease& offer);
/// The same for a `program` that has just been started. It may run on any thread.
void check_started_program(const StageProgram& program, const OfferLease& offer);

struct StagePosition {
  Source source = Source::video;
  bool has_input = false;
  bool is_analyser = false;
};

/// Throws std::invalid_argument if `stage` is a bundled one that fails every lease at `position`.
void check_stage_position(const std::string& name, const StageConfig& stage, const StagePosition& position);

}  // namespace tracksplit

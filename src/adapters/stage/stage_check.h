#pragma once

#include "adapters/stage/stage.h"

namespace tracksplit {

/// Runs the program of `offer.track` without units, and waits for it to exit. Throws std::invalid_argument
/// with the program's message if it reports an error, as for an invalid parameter or a missing file. A
/// program that is missing or slow passes, because its leases report that.
void check_stage_program(ProgramLauncher& launcher, const OfferLease& offer);

}  // namespace tracksplit

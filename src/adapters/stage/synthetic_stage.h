#pragma once

#include "adapters/stage/stage.h"

namespace tracksplit {

/// Returns a stage that performs the SyntheticWork in the parameters of `offer`. Its units run in parallel,
/// after the decode-only frames, which run in sequence.
std::unique_ptr<Stage> create_synthetic_stage(const StageEnvironment& environment, const OfferLease& offer,
                                              Stage::Listener& listener);

}  // namespace tracksplit

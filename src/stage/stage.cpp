#include "stage/stage.h"

#include <fmt/format.h>

#include "stage/synthetic_stage.h"
#include "stage/synthetic_work.h"

namespace tracksplit {

std::unique_ptr<Stage> create_stage(const StageEnvironment& environment, const OfferLease& offer,
                                    Stage::Listener& listener) {
  if (offer.track.stage.kind == synthetic_stage_kind)
    return create_synthetic_stage(environment, offer, listener);
  throw std::invalid_argument(fmt::format("unknown stage kind {:?}", offer.track.stage.kind));
}

}  // namespace tracksplit

#include "adapters/stage/stage.h"

#include <fmt/format.h>

#include "adapters/stage/external_stage.h"
#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/synthetic_stage.h"
#include "adapters/stage/synthetic_work.h"
#include "adapters/stage/untranslated_stage.h"

namespace tracksplit {

std::unique_ptr<Stage> create_stage(const StageEnvironment& environment, const OfferLease& offer,
                                    Stage::Listener& listener) {
  if (const Lane lane = offer.track.get_lane(); lane.index >= lane.count)
    throw std::invalid_argument(
        fmt::format("lane_index={} is not below lane_count={}", lane.index, lane.count));
  const std::string& kind = offer.track.stage.kind;
  if (kind == synthetic_stage_kind) return create_synthetic_stage(environment, offer, listener);
  if (kind == untranslated_stage_kind) return create_untranslated_stage(environment.runtime, listener);
  if (environment.launcher != nullptr) return create_external_stage(environment, offer, listener);
  throw std::invalid_argument(fmt::format("unknown stage kind {:?}", kind));
}

}  // namespace tracksplit

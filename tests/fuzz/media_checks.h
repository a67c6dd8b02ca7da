#pragma once

#include "base/core/check.h"
#include "base/core/checksum.h"
#include "media/aac/adts.h"
#include "media/gateway/timeline.h"
#include "media/gateway/unit_builder.h"
#include "media/gateway/video_router.h"
#include "roles/ingest/validation.h"

namespace tracksplit {

/// Aborts unless an ingest would accept every unit that the gateway builds from an encoder's frames.
class CheckedUnitBuilder {
 public:
  MediaFrameHandler get_frame_handler() {
    return [this](MediaFrame frame) { timeline_.add_frame(std::move(frame), now_ += 150ms); };
  }

 private:
  void route_frame(MediaFrame frame) {
    if (frame.source == Source::video) return router_.add_frame(std::move(frame));
    router_.advance_time(frame.decode_time);
    if (parse_adts_header(frame.payload)) builder_.add_frame(std::move(frame));
  }

  void check_unit(Unit unit) {
    unit.sequence = unit_counts_[unit.source]++;
    unit.checksum = compute_checksum(unit.payload);
    TRACKSPLIT_CHECK(!validator_.validate_fields(unit) && !validator_.append(unit));
  }

  UnitValidator validator_{{.video = {40ms}, .audio = {20ms}}};
  PerSource<uint64_t> unit_counts_;
  UnitBuilder builder_{[this](Unit unit) { check_unit(std::move(unit)); }};
  VideoRouter router_{{.pass_frame = [this](MediaFrame frame) { builder_.add_frame(std::move(frame)); },
                       .start_converter = [this] { return unit_counts_.video % 2 == 0; },
                       .convert = [](const ConversionRequest&) {},
                       .has_converter_caught_up = [] { return true; }}};
  Timeline timeline_{[this](MediaFrame frame) { route_frame(std::move(frame)); }};
  Instant now_;
};

}  // namespace tracksplit

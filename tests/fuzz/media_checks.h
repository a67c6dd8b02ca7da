#pragma once

#include "core/check.h"
#include "core/checksum.h"
#include "ingest/validation.h"
#include "media_ingest/picture_size.h"
#include "media_ingest/unit_builder.h"

namespace tracksplit {

/// Aborts unless an ingest would accept every unit that the gateway builds from an encoder's frames.
class CheckedUnitBuilder {
 public:
  FrameHandler get_frame_handler() {
    return [this](MediaFrame frame) {
      if (frame.source == Source::video) parse_picture_size(frame.payload);
      builder_.add_frame(std::move(frame));
    };
  }

 private:
  void check_unit(Unit unit) {
    unit.sequence = unit_counts_[unit.source]++;
    unit.checksum = compute_checksum(unit.payload);
    TRACKSPLIT_CHECK(!validator_.validate_fields(unit) && !validator_.append(unit));
  }

  UnitValidator validator_{{.video = {40ms}, .audio = {20ms}}};
  PerSource<uint64_t> unit_counts_;
  UnitBuilder builder_{40ms, [this](Unit unit) { check_unit(std::move(unit)); }};
};

}  // namespace tracksplit

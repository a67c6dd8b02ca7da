#pragma once

#include <string>

#include "media/gateway/media_frame.h"

namespace tracksplit {

/// What a NAL unit of H.264 or HEVC holds. The slices come last, the better starting points later.
enum class NalKind : uint8_t {
  other,
  padding,
  parameter_set,
  /// Supplemental enhancement information that precedes its picture.
  message,
  recovery_message,
  slice,
  intra_slice,
  idr_slice
};

/// In these two, `nal_unit` must not be empty.
int get_nal_type(Codec codec, ByteSpan nal_unit);
NalKind classify_nal_unit(Codec codec, ByteSpan nal_unit);

/// Appends `nal_unit` in Annex B.
void append_nal_unit(std::string& output, ByteSpan nal_unit);

}  // namespace tracksplit

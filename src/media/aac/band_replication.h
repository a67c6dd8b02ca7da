#pragma once

// HE-AAC codes its upper band, and its parametric stereo, in a fill element after the AAC-LC core of a frame
// (ISO/IEC 14496-3, 4.4.2.7). Elements are not aligned to bytes, and only a decoder finds the core's end.

#include <vector>

#include "base/core/bytes.h"

namespace tracksplit {

/// The bits of a fill element with spectral band replication data. Empty for AAC-LC.
using UpperBand = std::vector<bool>;

struct SplitAacFrame {
  /// In ADTS.
  Bytes core;
  UpperBand upper_band;
};

/// Returns each way in which the end of an ADTS `frame` parses as an upper band, by ascending size of the
/// core. The right one is the first whose core decodes.
std::vector<SplitAacFrame> list_band_splits(std::span<const uint8_t> frame);
/// Returns the ADTS frame of both. It is `core` alone if the frame would be too large.
Bytes join_bands(std::span<const uint8_t> core, const UpperBand& upper_band);

}  // namespace tracksplit

#pragma once

#include <string>

#include "media/h264/sequence_parameters.h"

namespace tracksplit::h264 {

/// Returns a black IDR frame in Annex B, of one byte per macroblock, with parameter sets that have the level
/// and the picture size of `parameters`, rounded down to even. Consecutive frames need consecutive values of
/// `index`.
std::string build_black_frame(const SequenceParameters& parameters, uint64_t index);

}  // namespace tracksplit::h264

#pragma once

#include <string_view>

#include "media/stages/sentence.h"

namespace tracksplit {

/// Reads 16-bit PCM, and mixes its channels. The size of the data may be unknown, as in a stream. Throws
/// std::runtime_error for any other format, or for over 60 s.
Speech parse_wav_file(std::string_view file);
std::string format_wav_file(const Speech& speech);

}  // namespace tracksplit

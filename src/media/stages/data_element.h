#pragma once

// An AAC data stream element (DSE) carries bytes that decoders skip, so its packet stays playable.

#include <optional>
#include <string_view>

#include "base/core/bytes.h"

namespace tracksplit {

/// A size of 255 would announce a second size byte.
inline constexpr size_t max_data_element_size = 254;

/// Returns the ADTS frame `packet` with `data` as its first element, or nothing if `packet` is invalid or the
/// result would be too large.
std::optional<Bytes> prepend_data_element(std::span<const uint8_t> packet, std::string_view data);
/// Returns a part of `packet`, which is empty unless that starts with such an element.
std::string_view find_data_element(std::span<const uint8_t> packet);
/// Requires that find_data_element finds one.
Bytes remove_data_element(std::span<const uint8_t> packet);

}  // namespace tracksplit

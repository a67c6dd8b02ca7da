#pragma once

#include <optional>
#include <string_view>

#include "base/core/time.h"

namespace tracksplit {

/// What the cluster reads of an SCTE-35 splice_info_section.
struct SpliceInfo {
  enum class Command : uint8_t {
    /// splice_null or bandwidth_reservation, which only show that the stream exists.
    keepalive,
    /// The two directions of a splice_insert.
    out_of_network,
    into_network,
    other,
  };

  Command command = Command::other;
  uint32_t event_id = 0;
  /// With pts_adjustment applied, modulo 2^33. Empty for an immediate splice.
  std::optional<uint64_t> pts;
  std::optional<Duration> break_duration;
};

/// Returns nothing unless `section` is one whole section with a valid CRC.
std::optional<SpliceInfo> parse_splice_info(std::string_view section);

}  // namespace tracksplit

#pragma once

#include <optional>

#include "protocol/client/client_messages.h"

namespace tracksplit {

/// Checks what the ingest itself relies on; the coordinator checks the channel's settings.
std::optional<Error> validate_request(const PublishRequest& request);

/// Checks that `request` fits the live channel that was admitted for `live_request`.
std::optional<Error> validate_takeover(const PublishRequest& request, const ChannelRequest& live_request);

/// Checks the units of one connection.
class UnitValidator {
 public:
  explicit UnitValidator(const PerSource<SourceRate>& rates = {}) : rates_(rates) {}

  /// The cluster has every unit below `next_sequence`, so the publisher may continue from there.
  void advance_to(const PerSource<uint64_t>& next_sequence);
  /// Checks everything that does not depend on earlier units.
  std::optional<Error> validate_fields(const Unit& unit) const;
  /// Requires valid fields.
  bool is_duplicate(const Unit& unit) const { return unit.sequence < next_sequence_[unit.source]; }
  /// True if `unit` is the first of its source, and after the expected one. Requires valid fields.
  bool is_initial_skip(const Unit& unit) const;
  /// Checks that `unit` follows the previous one of its source, and records it if so.
  std::optional<Error> append(const Unit& unit);

 private:
  PerSource<SourceRate> rates_;
  PerSource<uint64_t> next_sequence_;
  PerSource<std::optional<SourceTime>> last_timestamp_;
  PerSource<std::optional<SourceTime>> second_last_timestamp_;
};

}  // namespace tracksplit

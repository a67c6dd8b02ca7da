#pragma once

#include "channel/merge/merge_state.h"
#include "channel/merge/pairing.h"
#include "protocol/peer/handover_messages.h"

namespace tracksplit {

/// One message for each connection of a publisher.
using CarriedUnitList = std::vector<CarriedUnits>;

/// Adds `message` to `carried`. Returns false if `carried` already has all of its content.
bool add_carried_units(CarriedUnitList& carried, CarriedUnits message);

/// Appends the units of `carried` that continue a log, as its leader would have logged them from `next_index`
/// on. `input` and `units` are the state at the log's end. It stops at the first unit that follows an unknown
/// one or would be rejected, so that the result is a prefix of the leader's log. Returns true if it reaches
/// the committed end of the stream.
bool append_carried_units(const CarriedUnitList& carried, InputState input, LogIndex next_index,
                          UnitWindows& units);

/// Returns the records of the units of `carried` up to `last_timestamps` that continue the log of `state`.
std::vector<UnitRecord> list_carried_records(const CarriedUnitList& carried, const MergeState& state,
                                             const PerSource<std::optional<SourceTime>>& last_timestamps);

}  // namespace tracksplit

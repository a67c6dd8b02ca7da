#include "roles/merger/carried_units.h"

#include "roles/merger/unit_rules.h"

namespace tracksplit {

void append_carried_units(const CarriedUnits& carried, InputState input, LogIndex next_index,
                          UnitWindows& units) {
  if (carried.session_id != input.session_id || !input.has_session_offset) return;
  for (Unit unit : carried.units) {
    if (unit.source > Source::audio) return;
    const uint64_t& next_sequence = input.sources[unit.source].next_sequence;
    if (unit.sequence < next_sequence) continue;
    for (const RejectedRange& range : carried.rejected) {
      if (range.source == unit.source && range.first_sequence <= next_sequence &&
          range.end_sequence <= unit.sequence)
        input.reject_units(range.source, range.reason, range.end_sequence);
    }
    unit.timestamp += input.timestamp_offset;
    if (unit.sequence != next_sequence || find_reject_reason(input, unit, max_timestamp_step) ||
        (unit.source == Source::audio && exceeds_bundle_audio(units, unit)))
      return;
    auto& window = units[unit.source];
    input.apply_record(UnitRecord{window.get_end(), unit});
    window.push_back({std::move(unit), next_index++});
  }
}

}  // namespace tracksplit

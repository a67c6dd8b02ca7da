#pragma once

#include <functional>

#include "base/net/runtime.h"
#include "channel/merge/merge_state.h"

namespace tracksplit {

/// The leader's log, as the parts of an InputStream read and extend it.
struct InputLog {
  Runtime& runtime;
  ChannelId channel;
  Term term;
  const MergeState& state;
  /// Logs a record and applies it to `state` before it returns.
  std::function<void(Record)> append;
  const InputState& input = state.get_input();

  bool has_unit() const { return input.find_last_timestamp().has_value(); }
  bool has_source(Source source) const { return state.get_config().request.rates[source].is_present(); }
  /// The earliest timestamp of a unit that a cut has removed.
  SourceTime get_loss_start(Source source) const {
    const std::optional<SourceTime> last_timestamp = input.sources[source].last_timestamp;
    return last_timestamp ? *last_timestamp + 1us : SourceTime(-max_timestamp_magnitude);
  }
  Duration get_unit_interval(Source source) const {
    return state.get_config().request.rates[source].unit_interval;
  }
  void append_unit(Unit unit, const ArrivalStamp& arrival) const {
    const Position position = state.get_buffers().get_units()[unit.source].get_end();
    append(UnitRecord{position, std::move(unit), arrival});
  }
};

/// A source counts as silent after the other has run alone for this long.
inline constexpr Duration source_silence_timeout = 1s;
/// A source that keeps arriving may lag this far, which bounds the buffered units of the other.
inline constexpr Duration max_source_lag = 10s;

constexpr Source get_other_source(Source source) {
  return source == Source::video ? Source::audio : Source::video;
}

}  // namespace tracksplit

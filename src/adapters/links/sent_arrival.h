#pragma once

// Carries a bundle's arrival time from one node's clock to the next.

#include "adapters/links/node_clocks.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

template <class To, class From, class Converter>
BundleArrivalOf<To> convert_arrival_times(const BundleArrivalOf<From>& arrival,
                                          const Converter& convert_time) {
  BundleArrivalOf<To> result{{}, arrival.is_delay_enforced, arrival.timestamp, arrival.duration};
  for (const Source source : all_sources) {
    if (const auto& unit = arrival.units[source])
      result.units[source] = {convert_time(unit->time), unit->timestamp};
  }
  return result;
}

inline SentArrival make_sent_arrival(NodeClocks& clocks, const BundleArrival& arrival) {
  const ClockReading send_time = clocks.read_own_clock();
  return {send_time, convert_arrival_times<Duration>(
                         arrival, [&](Instant time) { return clocks.convert_to_unix_time(time); })};
}

/// `receipt_time` is a reading of the clock after the message has arrived.
inline BundleArrival receive_arrival(NodeClocks& clocks, const SentArrival& sent, Instant receipt_time) {
  clocks.add_measurement(sent.send_time);
  return convert_arrival_times<Instant>(sent.arrival, [&](Duration unix_time) {
    return clocks.convert_to_local_time({sent.send_time.clock, unix_time}, receipt_time);
  });
}

}  // namespace tracksplit

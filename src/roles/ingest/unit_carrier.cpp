#include "roles/ingest/unit_carrier.h"

#include "roles/ingest/retained_units.h"

namespace tracksplit {
namespace {

/// Even a connection without units can show that the leader has logged those of an earlier one.
bool has_content(const CarriedUnits& message) {
  return !message.units.empty() || message.session_change || message.end_sequence != PerSource<uint64_t>{};
}

}  // namespace

void UnitCarrier::send_units(const CarriedUnits& message) const {
  if (!has_content(message)) return;
  for (Link* link : leaders_.list_member_links(message.channel)) link->send(message);
}

void UnitCarrier::keep_units(CarriedUnits message) {
  if (!has_content(message)) return;
  auto& connections = connections_[message.channel];
  if (connections.empty()) leaders_.track_channel(message.channel);
  if (connections.size() == CarriedUnits::max_connection_count) connections.pop_front();
  connections.push_back({std::move(message), runtime_.get_observed_time() + RetainedUnits::max_duration});
}

void UnitCarrier::handle_tick() {
  for (auto item = connections_.begin(); item != connections_.end();) {
    auto& [channel, connections] = *item;
    while (!connections.empty() && runtime_.get_observed_time() >= connections.front().expiry_time)
      connections.pop_front();
    const ChannelEntry* entry = directory_.find_channel(channel);
    if (connections.empty() || entry == nullptr) {
      leaders_.untrack_channel(channel);
      item = connections_.erase(item);
      continue;
    }
    const bool has_failed_majority = leaders_.describe_outage(channel, {}).has_failed_majority();
    const bool is_interrupted = entry->is_interrupted || entry->has_lost_majority;
    for (ClosedConnection& connection : connections) {
      // The remaining replica may be unreachable at the first of these events.
      if ((has_failed_majority && !connection.has_failed_majority) ||
          (is_interrupted && !connection.is_interrupted))
        send_units(connection.message);
      connection.has_failed_majority = has_failed_majority;
      connection.is_interrupted = is_interrupted;
    }
    ++item;
  }
}

}  // namespace tracksplit

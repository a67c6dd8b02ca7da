#pragma once

#include "adapters/directory/operator_settings.h"
#include "protocol/peer/operator_end.h"

namespace tracksplit {

/// Returns the final error for a publisher of the broadcast of `entry`, if an operator has ended or stopped
/// it. Both commands clear the operator's settings, so the show would continue without them.
inline std::optional<Error> check_operator_end(const ChannelEntry& entry) {
  if (entry.is_ended_by_operator) return make_operator_end_error();
  if (entry.is_stopped) return Error{.code = ErrorCode::channel_ended, .message = stopped_channel_message};
  return std::nullopt;
}

/// The same for a backup that has waited in `awaited`, which may be none. `view` is a Directory or a
/// DirectoryView.
template <class View>
std::optional<Error> check_awaited_broadcast(const View& view, const ChannelRequest& request,
                                             ChannelId awaited) {
  if (awaited == ChannelId::none) return std::nullopt;
  const ChannelEntry* entry = view.find_channel(awaited);
  if (entry != nullptr) return entry->name == request.name ? check_operator_end(*entry) : std::nullopt;
  if (!view.is_incarnation_removed(request.name, awaited)) return std::nullopt;
  // Nothing shows any more how the broadcast ended, so the backup may only publish under current settings.
  const ChannelEntry* latest = view.find_channel_by_name(request.name);
  if ((latest != nullptr && !latest->config) ||
      get_operator_settings(view, request.name, request.format) != OperatorSettings{})
    return std::nullopt;
  return Error{.code = ErrorCode::channel_ended,
               .message = "the broadcast that this backup has waited for has ended and expired"};
}

}  // namespace tracksplit

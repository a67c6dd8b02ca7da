#include "roles/edge/watch_resolution.h"

#include <fmt/format.h>

#include "protocol/peer/packager_messages.h"

namespace tracksplit {
namespace {

/// A channel that its publisher has just opened may not be in this edge's directory view yet.
constexpr Duration directory_timeout = default_timing.get_reply_timeout();
constexpr Duration channel_start_timeout = control_timing.close_timeout;

}  // namespace

std::optional<std::variant<WatchTarget, Error>> resolve_watch_request(ViewerContext& context,
                                                                      const WatchRequest& request,
                                                                      ViewerProtocol protocol,
                                                                      bool is_internal, Duration wait_time) {
  const Directory& directory = context.directory;
  const ChannelEntry* latest = directory.find_channel_by_name(request.channel);
  const ChannelId requested = request.cursor ? request.cursor->incarnation : ChannelId::none;
  const ChannelEntry* channel = requested == ChannelId::none
                                    ? latest
                                    : find_channel_of_incarnation(directory, requested, request.channel);
  std::optional<BundleIndex> first_bundle;
  if (request.cursor && !(is_internal && request.cursor->next_bundle == latest_join_bundle))
    first_bundle = request.cursor->next_bundle;

  const bool is_removed = channel == nullptr && requested != ChannelId::none &&
                          directory.is_incarnation_removed(request.channel, requested);
  if (requested != ChannelId::none && !first_bundle &&
      (is_removed || (channel != nullptr && channel->name != request.channel)))
    return Error{.code = ErrorCode::unknown_channel, .message = "the channel has no such incarnation"};
  if (is_removed) {
    return Error{.code = ErrorCode::cursor_expired,
                 .message = fmt::format("incarnation={} has expired", to_integer(requested))};
  }
  const bool is_stopped = channel != nullptr && channel->is_stopped;
  const bool is_blocked = directory.is_blocked(BlockKind::channel, request.channel);
  if (!is_blocked && !directory.is_name_known(request.channel)) {
    if (wait_time < directory_timeout) return std::nullopt;
    return context.admission.make_redirect(protocol, "this edge's directory view is out of date");
  }
  // This edge may be cut off from a broadcast that has started since. A viewer is redirected only once,
  // because every edge may lack a coordinator.
  const bool is_off_air =
      is_blocked || is_stopped || channel == nullptr || channel->state >= ChannelState::stopping;
  if (!request.cursor && is_off_air && !directory.is_coordinator_responsive() &&
      ViewerAdmission::is_first_request(request)) {
    Error error = context.admission.make_redirect(protocol, "this edge's directory view may be out of date");
    if (!error.redirect.empty()) return error;
  }
  if (is_blocked || (is_stopped && requested != ChannelId::none))
    return Error{.code = ErrorCode::channel_ended, .message = stopped_channel_message};
  if (is_stopped) channel = nullptr;
  // A starting incarnation has no output yet, and admission may still withdraw it.
  const bool is_starting =
      channel != nullptr && requested == ChannelId::none && channel->state == ChannelState::starting;
  if (!request.cursor && wait_time < directory_timeout && context.feeds.is_recovering_from_pause())
    return std::nullopt;
  if (channel == nullptr || is_starting) {
    if (wait_time < (is_starting ? channel_start_timeout : directory_timeout)) return std::nullopt;
    // `unknown_channel` could be wrong here: a cursor shows that the incarnation has existed, and a directory
    // view without nodes has not been received yet.
    if ((requested != ChannelId::none && first_bundle) || directory.get_nodes().empty()) {
      return context.admission.make_redirect(protocol, "this edge's directory view is out of date");
    }
    return Error{.code = ErrorCode::unknown_channel, .message = "no channel has the requested name"};
  }
  if (channel->name != request.channel) {
    return Error{.code = ErrorCode::invalid_request,
                 .message = fmt::format("incarnation={} belongs to another channel", to_integer(requested))};
  }
  return WatchTarget{channel->id, first_bundle};
}

}  // namespace tracksplit

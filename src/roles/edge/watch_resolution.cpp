#include "roles/edge/watch_resolution.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

/// A channel that its publisher has just opened may not be in this edge's directory view yet.
constexpr Duration directory_timeout = default_timing.get_reply_timeout();
constexpr Duration channel_start_timeout = control_timing.close_timeout;

}  // namespace

std::optional<std::variant<WatchTarget, Error>> resolve_watch_request(ViewerContext& context,
                                                                      const WatchRequest& request,
                                                                      ViewerProtocol protocol,
                                                                      Duration wait_time) {
  const Directory& directory = context.directory;
  const ChannelEntry* latest = directory.find_channel_by_name(request.channel);
  const ChannelId requested = request.cursor ? request.cursor->incarnation : ChannelId::none;
  const ChannelEntry* channel = requested == ChannelId::none ? latest : directory.find_channel(requested);
  std::optional<BundleIndex> first_bundle;
  if (request.cursor) first_bundle = request.cursor->next_bundle;

  if (channel == nullptr && requested != ChannelId::none && directory.is_channel_removed(requested)) {
    if (request.pin_incarnation || latest == nullptr || !latest->is_continuation_of(requested)) {
      return Error{.code = ErrorCode::cursor_expired,
                   .message = fmt::format("incarnation={} has expired", to_integer(requested))};
    }
    channel = latest;
    first_bundle.reset();
  }
  const bool is_stopped = channel != nullptr && channel->is_stopped;
  if (directory.is_blocked(BlockKind::channel, request.channel) ||
      (is_stopped && requested != ChannelId::none))
    return Error{.code = ErrorCode::channel_ended, .message = stopped_channel_message};
  if (is_stopped) channel = nullptr;
  // A starting incarnation has no output yet, and admission may still withdraw it.
  const bool is_starting =
      channel != nullptr && channel->id != requested && channel->state == ChannelState::starting;
  if (!request.cursor && wait_time < directory_timeout && context.feeds.is_recovering_from_pause())
    return std::nullopt;
  if (channel == nullptr || is_starting) {
    if (wait_time < (is_starting ? channel_start_timeout : directory_timeout)) return std::nullopt;
    // `unknown_channel` could be wrong here: a cursor shows that the incarnation has existed, and a directory
    // view without nodes has not been received yet.
    if (requested != ChannelId::none || directory.get_nodes().empty()) {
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

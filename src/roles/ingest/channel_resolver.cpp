#include "roles/ingest/channel_resolver.h"

#include <fmt/format.h>

#include "base/core/reservation.h"
#include "roles/ingest/validation.h"

namespace tracksplit {

// A takeover is final for the session that it replaces, so the connection must first stay open for a moment:
//   1. An encoder sends its request to an ingest that is paused or cut off.
//   2. The encoder restarts, and publishes through another ingest.
//   3. The first request arrives, directly followed by the close of its connection.
void ChannelResolver::start_resolution(bool may_take_over) {
  if (request_.session.resumed_incarnation != ChannelId::none) {
    set_state(State::awaiting_directory);
    return resolve_resumed_incarnation();
  }
  const ChannelEntry* entry = context_.directory.find_channel_by_name(request_.channel.name);
  const bool is_live = entry != nullptr && entry->state == ChannelState::live;
  if (may_take_over && is_live) return set_state(State::delaying_takeover);
  resolve_name();
}

void ChannelResolver::handle_tick() {
  if (state_ == State::awaiting_directory) return resolve_resumed_incarnation();
  if (state_ == State::delaying_takeover && get_state_age() >= context_.options.links.heartbeat_interval)
    resolve_name();
}

std::optional<std::string> ChannelResolver::find_redirect_reason() const {
  const Timing& timing = context_.options.links;
  if (state_ == State::awaiting_directory && get_state_age() >= timing.get_stall_timeout()) {
    return fmt::format("this ingest does not know incarnation={}",
                       to_integer(request_.session.resumed_incarnation));
  }
  // The request was authorized without the channel's settings, so the publisher must repeat it.
  if (state_ == State::awaiting_admission && !context_.directory.is_coordinator_reachable() &&
      find_live_channel())
    return "this ingest has only now received the channel's configuration";
  return std::nullopt;
}

// A live channel needs no admission, so its publisher can be replaced while no coordinator is reachable.
std::optional<ChannelId> ChannelResolver::find_live_channel() const {
  const ChannelEntry* entry = context_.directory.find_channel_by_name(request_.channel.name);
  if (entry == nullptr || entry->state != ChannelState::live || !entry->config) return std::nullopt;
  const ChannelRequest& reserved = entry->config->request;
  // The connection refuses an invalid takeover, which must not raise the reservation first.
  if (combine_reservations(reserved, request_.channel) != reserved && !validate_takeover(request_, reserved))
    return std::nullopt;
  return entry->id;
}

void ChannelResolver::resolve_name() {
  if (const std::optional<ChannelId> channel = find_live_channel()) return handlers_.on_result(*channel);
  set_state(State::awaiting_admission);
  context_.directory.open_channel(request_.channel, awaited_incarnation_,
                                  lifetime_.guard_callback(handlers_.on_result));
}

// A session resumes its own incarnation or none: another one could output its resent units a second time.
void ChannelResolver::resolve_resumed_incarnation() {
  const ChannelId channel = request_.session.resumed_incarnation;
  if (const ChannelEntry* entry = context_.directory.find_channel(channel)) {
    if (entry->name == request_.channel.name) return handlers_.on_result(channel);
    handlers_.on_result(Error{
        .code = ErrorCode::invalid_request,
        .message =
            fmt::format("session.resumed_incarnation={} belongs to another channel", to_integer(channel))});
  } else if (context_.directory.is_incarnation_removed(request_.channel.name, channel)) {
    handlers_.on_removal(channel);
  }
}

void ChannelResolver::set_state(State state) {
  state_ = state;
  state_start_time_ = context_.runtime.get_observed_time();
}

}  // namespace tracksplit

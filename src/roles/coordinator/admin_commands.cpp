#include "roles/coordinator/admin_commands.h"

#include <fmt/format.h>

#include "roles/coordinator/channels/access_control.h"

namespace tracksplit {
namespace {

AdminReply make_creation_reply(ClusterState& state, const AdminRequest& request,
                               const ChannelLifecycle::OpenResult& result) {
  const Error* error = std::get_if<Error>(&result);
  if (error == nullptr) return adopt_channel(state, std::get<ChannelId>(result), request);
  if (error->code == ErrorCode::unauthorized) return {AdminOutcome::conflict, error->message};
  if (error->code == ErrorCode::invalid_request) return {AdminOutcome::invalid_request, error->message};
  const bool is_refusal = error->code == ErrorCode::capacity_exhausted;
  return {is_refusal ? AdminOutcome::capacity_exhausted : AdminOutcome::unavailable, error->message};
}

AdminReply set_priority(ClusterState& state, const std::string& name, int16_t priority) {
  const ChannelEntry* entry = state.get_view().find_channel_by_name(name);
  if (entry == nullptr) return {AdminOutcome::not_found, fmt::format("no channel is named {:?}", name)};
  if (!entry->is_broadcast_running())
    return {AdminOutcome::conflict, fmt::format("the broadcast of channel {:?} has ended", name)};
  ChannelEntry channel = *entry;
  channel.priority = priority;
  channel.priority_timestamp =
      std::max<uint64_t>(channel.priority_timestamp + 1, state.get_unix_time() / 1us);
  state.put_channel(std::move(channel));
  return {AdminOutcome::ok, fmt::format("channel {:?} has priority={}", name, priority)};
}

}  // namespace

void AdminCommands::handle_request(const AdminRequest& request, const ReplyHandler& on_reply) {
  switch (request.action) {
    case AdminAction::create_channel:
      return create_channel(request, on_reply);
    case AdminAction::stop_channel:
      return on_reply(stop_channel(state_, request.name));
    case AdminAction::end_channel:
      return on_reply(lifecycle_.end_channel(request.name));
    case AdminAction::set_priority:
      return on_reply(set_priority(state_, request.name, request.priority));
    case AdminAction::allow_channel:
      return on_reply(remove_block(state_, {BlockKind::channel, request.name}));
    case AdminAction::revoke_credential:
      return on_reply(revoke_credential(state_, request.name));
    case AdminAction::allow_credential:
      return on_reply(remove_block(state_, {BlockKind::credential, request.name}));
    case AdminAction::set_parameters:
      return parameter_changes_.start_change(request, on_reply);
    case AdminAction::check_credential:
      return on_reply(check_credential(state_, {.token_id = request.name, .key_id = request.key_id}));
    case AdminAction::locate_publisher:
      return on_reply(monitor_.get_channels().locate_publisher(request.name));
    case AdminAction::drain_node:
    case AdminAction::remove_node:
      return change_node(request, on_reply);
  }
  on_reply({AdminOutcome::invalid_request, fmt::format("unknown action={}", to_integer(request.action))});
}

void AdminCommands::create_channel(AdminRequest request, const ReplyHandler& on_reply) {
  request = complete_creation(state_, std::move(request));
  if (auto conflict = check_creation(state_, request)) return on_reply(std::move(*conflict));
  if (request.channel.pipeline.empty() && request.channel.format == MediaFormat::h264_aac &&
      state_.get_policy().publish_pipeline) {
    return on_reply({AdminOutcome::invalid_request,
                     "the request has no pipeline, and the cluster has no security.publish_pipeline"});
  }
  lifecycle_.open_channel(request.channel, NodeId::none,
                          [=, this](const ChannelLifecycle::OpenResult& result) {
                            if (const Error* error = std::get_if<Error>(&result))
                              monitor_.record_refusal(request.name, *error);
                            on_reply(make_creation_reply(state_, request, result));
                          });
}

void AdminCommands::change_node(const AdminRequest& request, const ReplyHandler& on_reply) {
  const std::string& name = request.name;
  const NodeEntry* node = registry_.find_node_by_name(name);
  if (node == nullptr) return on_reply({AdminOutcome::not_found, fmt::format("no node is named {:?}", name)});
  if (request.action == AdminAction::drain_node)
    return sessions_.drain_node(*node, request.is_forced, on_reply);
  if (node->state != NodeState::down)
    return on_reply(
        {AdminOutcome::conflict, fmt::format("node {:?} is not down; drain or stop it first", name)});
  registry_.retire_node(node->id, "an operator requested it");
  on_reply({AdminOutcome::ok, fmt::format("node {:?} is removed", name)});
}

}  // namespace tracksplit

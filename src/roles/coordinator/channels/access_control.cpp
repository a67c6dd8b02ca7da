#include "roles/coordinator/channels/access_control.h"

#include <fmt/format.h>

#include "adapters/directory/directory.h"
#include "adapters/directory/operator_settings.h"
#include "base/core/channel_settings.h"
#include "base/core/token_id.h"

namespace tracksplit {
namespace {

/// Every snapshot of the directory carries the blocks.
constexpr size_t max_block_count = 100'000;
/// Backends revoke single tokens in bulk, which must leave entries free for stopped channels and revoked
/// keys.
constexpr size_t max_block_count_for_tokens = max_block_count / 2;
constexpr size_t max_credential_id_size = 128;

std::string describe_block(const AccessBlock& block) {
  return fmt::format("{} {:?}", block.kind == BlockKind::channel ? "channel" : "token or key", block.name);
}

AdminReply announce_block(const ClusterState& state, const AccessBlock& block, std::string_view predicate) {
  const std::string message = fmt::format("{} {}", describe_block(block), predicate);
  state.record_event(ClusterEvent{.type = event_types::cluster_notice,
                                  .channel = block.kind == BlockKind::channel ? block.name : "",
                                  .text = message});
  return {AdminOutcome::ok, message};
}

AdminReply add_block(ClusterState& state, const AccessBlock& block) {
  const std::set<AccessBlock>& blocks = state.get_view().get_blocks();
  const bool is_token = block.kind == BlockKind::credential && is_token_id(block.name);
  const size_t limit = is_token ? max_block_count_for_tokens : max_block_count;
  // An operator cannot remove the other kinds.
  const size_t count =
      blocks.size() - std::distance(blocks.lower_bound({BlockKind::lost_merger}), blocks.end());
  if (count >= limit && !blocks.contains(block)) {
    return {AdminOutcome::capacity_exhausted,
            fmt::format("{} is not blocked: the directory has max_block_count={}; allow unused ones first",
                        describe_block(block), limit)};
  }
  state.set_blocked(block, true);
  return announce_block(state, block,
                        fmt::format("is {}, and refused until it is allowed again",
                                    block.kind == BlockKind::channel ? "stopping" : "revoked"));
}

}  // namespace

AdminReply stop_channel(ClusterState& state, const std::string& name) {
  const AccessBlock block{BlockKind::channel, name};
  std::vector<ChannelEntry> incarnations;
  if (const auto ids = state.get_view().get_incarnations().find(name);
      ids != state.get_view().get_incarnations().end()) {
    for (const ChannelId id : ids->second) incarnations.push_back(*state.get_view().find_channel(id));
  }
  if (incarnations.empty() && !state.get_view().get_blocks().contains(block))
    return {AdminOutcome::not_found, fmt::format("no channel is named {:?}", name)};
  for (ChannelEntry& channel : incarnations) {
    channel.is_stopped = true;
    if (channel.state == ChannelState::live) {
      channel.state = ChannelState::stopping;
      state.record_event(make_channel_event(event_types::channel_stopping, channel,
                                            fmt::format("is stopping: {}", stopped_channel_message)));
    }
    state.put_channel(std::move(channel));
  }
  return add_block(state, block);
}

AdminReply revoke_credential(ClusterState& state, const std::string& id) {
  if (id.empty() || id.size() > max_credential_id_size) {
    return {AdminOutcome::invalid_request,
            fmt::format("the id has {} bytes; expected 1 to {}", id.size(), max_credential_id_size)};
  }
  return add_block(state, {BlockKind::credential, id});
}

AdminReply check_credential(const ClusterState& state, const TokenVerdict& verdict) {
  const std::optional<std::string> refusal = find_token_refusal(verdict, state.get_view().get_blocks());
  return {refusal ? AdminOutcome::conflict : AdminOutcome::ok, refusal.value_or("")};
}

AdminReply remove_block(ClusterState& state, const AccessBlock& block) {
  if (!state.get_view().get_blocks().contains(block))
    return {AdminOutcome::not_found, describe_block(block) + " is not blocked"};
  state.set_blocked(block, false);
  return announce_block(state, block, "is allowed again");
}

AdminRequest complete_creation(const ClusterState& state, AdminRequest creation) {
  ChannelRequest& request = creation.channel;
  const ChannelEntry* latest = state.get_view().find_channel_by_name(request.name);
  if (creation.is_format_omitted) {
    const std::vector<PipelineConfig>& pipelines = state.get_policy().pipelines;
    const auto pipeline = std::ranges::find(pipelines, request.pipeline, &PipelineConfig::name);
    if (latest != nullptr && latest->is_broadcast_running() && latest->config) {
      request.format = latest->config->request.format;
    } else if (pipeline != pipelines.end()) {
      request.format = pipeline->format;
    } else if (state.get_policy().publish_pipeline) {
      // An ordinary publish token allows no other format.
      request.format = MediaFormat::h264_aac;
    }
  }
  if (latest != nullptr && latest->is_broadcast_running()) {
    const OperatorSettings created = get_operator_settings(latest, request.format);
    set_requested_settings(request,
                           apply_operator_settings(get_requested_settings(request), created.settings));
    for (const Source source : all_sources) {
      if (creation.max_kbps[source] == 0 && created.max_kbps[source] != 0)
        request.rates[source].kbps = creation.max_kbps[source] = created.max_kbps[source];
    }
  }
  if (request.pipeline.empty() && request.format == MediaFormat::h264_aac)
    request.pipeline = state.get_policy().publish_pipeline.value_or("");
  return creation;
}

std::optional<AdminReply> check_creation(const ClusterState& state, const AdminRequest& creation) {
  const ChannelEntry* channel = state.get_view().find_channel_by_name(creation.channel.name);
  if (channel == nullptr || channel->state > ChannelState::live || !channel->config) return std::nullopt;
  const ChannelConfig& config = *channel->config;
  const auto make_conflict = [](const std::string& requested, const std::string& actual) {
    return AdminReply{
        AdminOutcome::conflict,
        fmt::format("{} cannot be applied to the live channel, which has {}; end its stream first", requested,
                    actual)};
  };
  if (creation.channel.format == MediaFormat::h264_aac && config.request.format == MediaFormat::synthetic)
    return make_conflict("format=h264_aac", "format=synthetic");
  for (const Source source : all_sources) {
    const uint32_t limit = creation.max_kbps[source];
    const uint32_t kbps = config.request.rates[source].kbps;
    const uint32_t previous_limit = config.operator_max_kbps[source];
    // The publisher would stay on the air only until it next reconnects.
    if (channel->session_id != 0 && limit != 0 && limit < kbps &&
        (previous_limit == 0 || limit < previous_limit)) {
      const char* key = source == Source::video ? "video_kbps" : "audio_kbps";
      return make_conflict(fmt::format("{}={}", key, limit), fmt::format("{}={}", key, kbps));
    }
  }
  return std::nullopt;
}

AdminReply adopt_channel(ClusterState& state, ChannelId id, const AdminRequest& creation) {
  const ChannelRequest& request = creation.channel;
  if (ChannelEntry channel = *state.get_view().find_channel(id); channel.config) {
    ChannelConfig& config = *channel.config;
    if (auto conflict = describe_conflict(request, config))
      return {AdminOutcome::conflict, std::move(*conflict)};
    config.defaults = apply_defaults(get_requested_settings(request), config.defaults);
    config.operator_settings = {config.defaults.pipeline, request.languages, config.defaults.playout_delay};
    config.is_created_by_operator = true;
    config.operator_kbps = {request.rates.video.kbps, request.rates.audio.kbps};
    config.operator_max_kbps = creation.max_kbps;
    ++channel.hold_version;
    state.put_channel(std::move(channel));
  }
  return {AdminOutcome::ok, fmt::format("the channel is live: incarnation={}", to_integer(id))};
}

}  // namespace tracksplit

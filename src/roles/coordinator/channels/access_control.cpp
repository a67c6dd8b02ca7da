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
/// No channel name or credential id is longer.
constexpr size_t max_block_name_size = 255;
constexpr ptrdiff_t max_settings_count = 20'000;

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
  if (state.get_view().find_channel_by_name(name) == nullptr && !has_stored_settings(state, name) &&
      !state.get_view().get_blocks().contains(block))
    return {AdminOutcome::not_found, fmt::format("no channel is named {:?}", name)};
  stop_incarnations(state, name);
  clear_settings(state, name);
  return add_block(state, block);
}

void stop_incarnations(ClusterState& state, const std::string& name) {
  for (const ChannelId id : state.get_view().list_incarnations(name)) {
    ChannelEntry channel = *state.get_view().find_channel(id);
    channel.is_stopped = true;
    if (channel.state == ChannelState::live) {
      channel.state = ChannelState::stopping;
      state.record_event(make_channel_event(event_types::channel_stopping, channel,
                                            fmt::format("is stopping: {}", stopped_channel_message)));
    }
    state.put_channel(std::move(channel));
  }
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
  const bool was_blocked = state.get_view().get_blocks().contains(block);
  // The mergers may have a block that an outdated store lacks. "Is not blocked" must hold after the merge.
  if (block.name.size() <= max_block_name_size) state.set_blocked(block, false);
  if (!was_blocked) return {AdminOutcome::not_found, describe_block(block) + " is not blocked"};
  return announce_block(state, block, "is allowed again");
}

bool has_restricting_settings(const ClusterPolicy& policy, const ChannelEntry& channel) {
  const OperatorSettings created = get_lasting_settings(channel);
  const ChannelSettings& settings = created.settings;
  const bool has_own_private_stage =
      !settings.pipeline.empty() && settings.pipeline != policy.publish_pipeline &&
      std::ranges::any_of(channel.config->tracks,
                          [](const TrackConfig& track) { return track.stage.privacy; });
  return settings.playout_delay > 0us || !settings.languages.empty() ||
         created.max_kbps != PerSource<uint32_t>{} || has_own_private_stage;
}

bool has_stored_settings(const ClusterState& state, const std::string& name) {
  return state.get_view().get_blocks().contains({BlockKind::settings, name});
}

void clear_settings(ClusterState& state, const std::string& name) {
  if (has_stored_settings(state, name)) state.set_blocked({BlockKind::settings, name}, false);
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
    const OperatorSettings created = get_operator_settings(state.get_view(), request.name, request.format);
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
  const std::set<AccessBlock>& blocks = state.get_view().get_blocks();
  if (std::ssize(blocks) >= max_settings_count && !has_stored_settings(state, creation.channel.name) &&
      std::distance(blocks.lower_bound({BlockKind::settings}), blocks.end()) >= max_settings_count) {
    return AdminReply{AdminOutcome::capacity_exhausted,
                      fmt::format("max_settings_count={} names have settings; end unused channels first",
                                  max_settings_count)};
  }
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
    has_restricting_settings(state.get_policy(), channel)
        ? state.set_blocked(make_settings_block(channel), true)
        : clear_settings(state, channel.name);
    state.put_channel(std::move(channel));
  }
  return {AdminOutcome::ok, fmt::format("the channel is live: incarnation={}", to_integer(id))};
}

}  // namespace tracksplit

#include "roles/ingest/publisher_access.h"

#include <fmt/format.h>

#include "base/core/channel_settings.h"

namespace tracksplit {
namespace {

/// 120 frames a second, or AAC at 96 kHz. Admission reserves processor time for each unit.
constexpr Duration min_unit_interval = 8ms;

Error make_refusal(std::string message) {
  return {.code = ErrorCode::unauthorized, .message = std::move(message)};
}

Error refuse_value(const std::string& requested, const std::string& allowed) {
  return make_refusal(
      fmt::format("the publish token does not allow {}: the operator has set {}", requested, allowed));
}

}  // namespace

std::optional<Error> PublisherAccess::authorize_request(PublishRequest& request,
                                                        const std::optional<TokenVerdict>& verdict) {
  verdict_ = verdict.value_or(TokenVerdict{.grant = {.is_unrestricted = true}});
  if (auto refusal = check_blocks(request.channel.name)) return refusal;
  was_view_incomplete_ = is_view_incomplete(request.channel.name);
  if (!verdict_.grant.is_unrestricted && was_view_incomplete_ && !directory_.is_coordinator_reachable())
    return Error{.code = ErrorCode::unavailable,
                 .message = "this ingest has not received the channel's settings yet"};
  request.channel.policy_settings = find_policy_settings(request);
  const OperatorSettings created = find_operator_settings(request);
  is_delay_enforced_ = created.settings.playout_delay > 0us || verdict_.grant.settings.playout_delay > 0us;
  if (!verdict_.grant.is_unrestricted)
    return restrict_request(request.channel, created, find_broadcast_config(request));
  const ChannelSettings settings =
      apply_defaults(get_requested_settings(request.channel), verdict_.grant.settings);
  // Explicit values carry over to a new incarnation.
  set_requested_settings(request.channel, apply_operator_settings(settings, created.settings));
  return std::nullopt;
}

std::optional<Error> PublisherAccess::check_blocks(const std::string& channel_name) const {
  if (auto refusal = directory_.find_token_refusal(verdict_)) return make_refusal(std::move(*refusal));
  if (directory_.is_blocked(BlockKind::channel, channel_name)) return make_refusal(stopped_channel_message);
  return std::nullopt;
}

std::optional<Error> PublisherAccess::check_settings(const ChannelRequest& request,
                                                     ChannelConfig live_config) const {
  // A show overrides what a publisher asks for, but never shortens the delay of a grant.
  if (live_config.show_version != 0 && request.playout_delay <= live_config.request.playout_delay)
    return std::nullopt;
  if (was_view_incomplete_ && get_operator_settings(live_config) != OperatorSettings{})
    return Error{.code = ErrorCode::unavailable,
                 .message = "this ingest has only now received the channel's settings"};
  // The created broadcast can end between the authorization of a request and its admission.
  if (needs_created_pipeline_ && get_operator_settings(live_config).settings.pipeline.empty())
    return Error{.code = ErrorCode::unavailable, .message = "the broadcast of `channel create` has ended"};
  // Version 0.1.0 stored no defaults. A synthetic channel has nothing to blur, so its publisher names them.
  if (live_config.defaults.pipeline.empty() && live_config.request.format == MediaFormat::synthetic)
    live_config.defaults.pipeline = request.pipeline;
  if (live_config.defaults.pipeline.empty() && !live_config.tracks.empty() &&
      live_config.tracks[video_track].stage.privacy)
    live_config.defaults = policy_.settings;
  const std::optional<std::string> conflict = describe_conflict(request, live_config);
  return conflict ? std::optional(Error{.code = ErrorCode::invalid_request, .message = *conflict})
                  : std::nullopt;
}

bool PublisherAccess::is_view_incomplete(const std::string& channel_name) const {
  const ChannelEntry* entry = directory_.find_channel_by_name(channel_name);
  return !directory_.is_name_known(channel_name) || directory_.get_nodes().empty() ||
         (entry != nullptr && !entry->config);
}

// An edit of the configuration applies only to later broadcasts.
const ChannelConfig* PublisherAccess::find_broadcast_config(const PublishRequest& request) const {
  const ChannelEntry* entry = directory_.find_channel(request.session.resumed_incarnation);
  if (entry == nullptr || entry->name != request.channel.name) {
    entry = directory_.find_channel_by_name(request.channel.name);
    if (entry != nullptr && !entry->is_broadcast_running()) entry = nullptr;
  }
  return entry != nullptr && entry->config ? &*entry->config : nullptr;
}

std::vector<std::string> PublisherAccess::find_default_languages(const std::string& pipeline,
                                                                 const ChannelConfig* broadcast) const {
  if (broadcast == nullptr || get_effective_settings(*broadcast).pipeline != pipeline ||
      !broadcast->request.languages.empty()) {
    const auto found = policy_.default_languages.find(pipeline);
    return found != policy_.default_languages.end() ? found->second : std::vector<std::string>();
  }
  std::vector<std::string> languages;
  for (const OutputConfig& output : broadcast->outputs) {
    if (output.language != original_language) languages.push_back(output.language);
  }
  return languages;
}

ChannelSettings PublisherAccess::find_policy_settings(const PublishRequest& request) const {
  const ChannelConfig* broadcast = find_broadcast_config(request);
  if (broadcast == nullptr) return policy_.settings;
  const ChannelRequest& live = broadcast->request;
  if (!live.policy_settings.pipeline.empty()) return live.policy_settings;
  // Earlier releases did not store it.
  const bool has_policy_pipeline = !live.pipeline.empty() && live.pipeline == policy_.settings.pipeline;
  return has_policy_pipeline ? ChannelSettings{live.pipeline, live.languages} : policy_.settings;
}

OperatorSettings PublisherAccess::find_operator_settings(const PublishRequest& request) const {
  // A resumption starts no incarnation, so it may have the settings of one that has ended.
  const ChannelEntry* resumed = directory_.find_channel(request.session.resumed_incarnation);
  if (resumed != nullptr && resumed->name == request.channel.name && resumed->config)
    return get_operator_settings(*resumed->config);
  return get_operator_settings(directory_, request.channel.name, request.channel.format);
}

std::optional<Error> PublisherAccess::restrict_request(ChannelRequest& request,
                                                       const OperatorSettings& created,
                                                       const ChannelConfig* broadcast) {
  const PublishGrant& grant = verdict_.grant;
  ChannelSettings allowed = apply_operator_settings(grant.settings, created.settings);
  if (created.settings.pipeline.empty()) allowed = apply_defaults(allowed, request.policy_settings);
  if (allowed.pipeline == request.policy_settings.pipeline && request.format != MediaFormat::h264_aac)
    return make_refusal(
        "the publish token allows only H.264 and AAC; other formats need a token with a pipeline");
  if (allowed.pipeline.empty())
    return make_refusal(
        "the publish token has no pipeline, and the cluster has no security.publish_pipeline");
  ChannelSettings expected = allowed;
  if (allowed.languages.empty()) expected.languages = find_default_languages(allowed.pipeline, broadcast);
  if (const auto conflict =
          find_conflict(apply_defaults(get_requested_settings(request), expected), expected))
    return refuse_value(conflict->requested, conflict->actual);
  set_requested_settings(request, allowed);
  needs_created_pipeline_ =
      grant.settings.pipeline.empty() && allowed.pipeline != request.policy_settings.pipeline;

  for (const Source source : all_sources) {
    const uint32_t limit = grant.max_kbps[source] != 0 ? grant.max_kbps[source] : created.max_kbps[source];
    // A lowered policy applies only to later broadcasts.
    const uint32_t live_kbps = broadcast != nullptr ? broadcast->request.rates[source].kbps : 0;
    max_kbps_[source] =
        limit != 0 ? limit : std::max({policy_.max_kbps[source], created.reserved_kbps[source], live_kbps});
  }
  min_unit_interval_ = min_unit_interval;
  return check_rates(request.rates);
}

std::optional<Error> PublisherAccess::check_rates(const PerSource<SourceRate>& rates) const {
  for (const Source source : all_sources) {
    const SourceRate& rate = rates[source];
    const std::string_view name = source == Source::video ? "video" : "audio";
    if (rate.kbps > max_kbps_[source])
      return refuse_value(fmt::format("{}_kbps={}", name, rate.kbps),
                          fmt::format("max_{}_kbps={}", name, max_kbps_[source]));
    if (rate.is_present() && rate.unit_interval < min_unit_interval_) {
      return make_refusal(
          fmt::format("the publish token does not allow {} unit_interval_us={}, which is below {}", name,
                      rate.unit_interval.count(), min_unit_interval.count()));
    }
  }
  return std::nullopt;
}

}  // namespace tracksplit

#pragma once

#include "adapters/directory/directory.h"
#include "adapters/directory/operator_settings.h"
#include "base/core/token_verdict.h"

namespace tracksplit {

/// What a publish token without a grant gets, unless an operator has created its channel.
struct PublishPolicy {
  /// Of a pipeline for H.264 and AAC; empty if the cluster has none for such tokens.
  ChannelSettings settings;
  PerSource<uint32_t> max_kbps{.video = 8000, .audio = 512};
  /// The languages of each pipeline, by its name.
  std::map<std::string, std::vector<std::string>> default_languages;
};

/// What one publisher connection may do. docs/operating/security.md has the rules.
class PublisherAccess {
 public:
  PublisherAccess(const Directory& directory, const PublishPolicy& policy)
      : directory_(directory), policy_(policy) {}

  /// Writes the operator's settings into `request`, or refuses it. `verdict` is empty on a cluster without
  /// tokens.
  std::optional<Error> authorize_request(PublishRequest& request, const std::optional<TokenVerdict>& verdict);
  /// Refuses once an operator has stopped the channel or revoked the token.
  std::optional<Error> check_blocks(const std::string& channel_name) const;
  /// Refuses unless the live channel has the settings of `request`.
  std::optional<Error> check_settings(const ChannelRequest& request, ChannelConfig live_config) const;
  void apply_show(const ChannelConfig& live_config) {
    is_delay_enforced_ |= live_config.show_version != 0 && live_config.request.playout_delay > 0us;
  }
  /// Refuses declared or measured rates that the token does not allow.
  std::optional<Error> check_rates(const PerSource<SourceRate>& rates) const;
  const PerSource<uint32_t>& get_max_kbps() const { return max_kbps_; }
  /// The grant, a show or `channel create` has set a playout delay.
  bool is_delay_enforced() const { return is_delay_enforced_; }

 private:
  /// The ingest has just started, and cannot know yet what an operator has set for the channel.
  bool is_view_incomplete(const std::string& channel_name) const;
  /// Returns the configuration of the broadcast that `request` continues, or null.
  const ChannelConfig* find_broadcast_config(const PublishRequest& request) const;
  std::vector<std::string> find_default_languages(const std::string& pipeline,
                                                  const ChannelConfig* broadcast) const;
  ChannelSettings find_policy_settings(const PublishRequest& request) const;
  OperatorSettings find_operator_settings(const PublishRequest& request) const;
  std::optional<Error> restrict_request(ChannelRequest& request, const OperatorSettings& created,
                                        const ChannelConfig* broadcast);

  const Directory& directory_;
  const PublishPolicy& policy_;
  TokenVerdict verdict_;
  /// Only `channel create` allows the token the pipeline of its request.
  bool needs_created_pipeline_ = false;
  bool is_delay_enforced_ = false;
  /// The request was authorized before the directory had the operator's settings.
  bool was_view_incomplete_ = false;
  PerSource<uint32_t> max_kbps_{UINT32_MAX, UINT32_MAX};
  Duration min_unit_interval_{};
};

}  // namespace tracksplit

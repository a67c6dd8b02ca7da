#pragma once

// The operator's decisions about who may publish and watch.

#include "base/core/token_verdict.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Blocks `name`, and ends and hides each of its incarnations.
AdminReply stop_channel(ClusterState& state, const std::string& name);
AdminReply revoke_credential(ClusterState& state, const std::string& id);
AdminReply check_credential(const ClusterState& state, const TokenVerdict& verdict);
AdminReply remove_block(ClusterState& state, const AccessBlock& block);
/// Makes the settings of an operator's `request` binding for the publishers of the channel that it opened.
AdminReply adopt_channel(ClusterState& state, ChannelId id, const ChannelRequest& request);
/// Keeps them binding in the incarnation that continues `previous` with `config`.
void inherit_operator_settings(ChannelConfig& config, const ChannelEntry& previous);

}  // namespace tracksplit

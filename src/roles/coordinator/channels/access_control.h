#pragma once

// The operator's decisions about who may publish and watch.

#include "base/core/token_verdict.h"
#include "roles/coordinator/cluster_state.h"

namespace tracksplit {

/// Blocks `name`, and ends and hides each of its incarnations.
AdminReply stop_channel(ClusterState& state, const std::string& name);
/// Ends and hides the incarnations of `name` that are not stopped yet.
void stop_incarnations(ClusterState& state, const std::string& name);
AdminReply revoke_credential(ClusterState& state, const std::string& id);
AdminReply check_credential(const ClusterState& state, const TokenVerdict& verdict);
AdminReply remove_block(ClusterState& state, const AccessBlock& block);
/// A publisher could gain something by waiting until the settings of `channel create` are gone, so they
/// must outlast the entry of `channel`.
bool has_restricting_settings(const ClusterPolicy& policy, const ChannelEntry& channel);
bool has_stored_settings(const ClusterState& state, const std::string& name);
void clear_settings(ClusterState& state, const std::string& name);
/// Adds what a `channel create` omits from the running broadcast. Without a pipeline, it gets the one that
/// its publishers would.
AdminRequest complete_creation(const ClusterState& state, AdminRequest creation);
/// Refuses a `creation` beyond the limit, or one that the format or the publisher of the live channel
/// contradicts.
std::optional<AdminReply> check_creation(const ClusterState& state, const AdminRequest& creation);
/// Makes the settings of an operator's `creation` binding for the publishers of the channel that it opened,
/// and holds the channel for another publisher_timeout.
AdminReply adopt_channel(ClusterState& state, ChannelId id, const AdminRequest& creation);

}  // namespace tracksplit

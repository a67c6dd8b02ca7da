#include "roles/coordinator/channels/broadcast_config.h"

#include "adapters/directory/operator_settings.h"
#include "base/core/channel_settings.h"
#include "roles/coordinator/pipelines/request_expansion.h"
#include "roles/coordinator/shows/show_config.h"

namespace tracksplit {

ChannelConfig make_broadcast_config(const ClusterState& state, ChannelRequest request,
                                    bool is_operator_request) {
  const ClusterPolicy& policy = state.get_policy();
  // The ingest has applied these already, unless its directory is behind.
  const OperatorSettings inherited =
      is_operator_request ? OperatorSettings{}
                          : get_operator_settings(state.get_view(), request.name, request.format);
  set_requested_settings(request,
                         apply_operator_settings(get_requested_settings(request), inherited.settings));

  ChannelConfig config = expand_request(request, policy.pipelines, policy.retention);
  config.payload_copy_count = policy.payload_copy_count;
  config.operator_settings = inherited.settings;
  // An ingest whose directory is behind does not apply `inherited`, and compares empty fields with these.
  config.defaults.playout_delay = inherited.settings.playout_delay;
  if (const ChannelSettings defaults = apply_defaults(inherited.settings, config.defaults);
      defaults.pipeline == get_effective_settings(config).pipeline)
    config.defaults = defaults;
  config.operator_kbps = inherited.reserved_kbps;
  config.operator_max_kbps = inherited.max_kbps;
  apply_show_parameters(state, config);
  return config;
}

}  // namespace tracksplit

#include "roles/coordinator/channels/broadcast_config.h"

#include "adapters/directory/operator_settings.h"
#include "base/core/channel_settings.h"
#include "base/core/reservation.h"
#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/admission/reservation_change.h"
#include "roles/coordinator/channels/parameter_changes.h"
#include "roles/coordinator/pipelines/request_expansion.h"
#include "roles/coordinator/shows/show_config.h"

namespace tracksplit {
namespace {

bool adds_source(const ChannelRequest& request, const ChannelRequest& stored) {
  return std::ranges::any_of(all_sources, [&](Source source) {
    return request.rates[source].is_present() && !stored.rates[source].is_present();
  });
}

}  // namespace

IncarnationConfig make_incarnation_config(const ClusterState& state, ChannelRequest request,
                                          bool is_operator_request) {
  const ClusterPolicy& policy = state.get_policy();
  const ChannelEntry* latest = state.get_view().find_channel_by_name(request.name);
  const ChannelConfig* stored =
      latest != nullptr && latest->is_broadcast_running() && latest->config ? &*latest->config : nullptr;
  // The ingest has applied these already, unless its directory is behind.
  const OperatorSettings inherited =
      is_operator_request ? OperatorSettings{} : get_operator_settings(latest, request.format);
  set_requested_settings(request,
                         apply_operator_settings(get_requested_settings(request), inherited.settings));

  if (stored != nullptr && request.format == stored->request.format && !describe_conflict(request, *stored)) {
    request = combine_reservations(request, stored->request);
    std::optional<ChannelConfig> copy;
    if (!adds_source(request, stored->request)) copy = change_reservation(*stored, request, policy.pipelines);
    if (copy) {
      inherit_parameters(*copy, *stored);
      return {std::move(*copy)};
    }
    // An empty field may select another pipeline or other languages by now.
    set_requested_settings(request, get_effective_settings(*stored));
  }

  ChannelConfig config = expand_request(request, policy.pipelines, policy.retention);
  config.operator_settings = inherited.settings;
  // An ingest whose directory is behind does not apply `inherited`, and compares empty fields with these.
  config.defaults.playout_delay = inherited.settings.playout_delay;
  if (const ChannelSettings defaults = apply_defaults(inherited.settings, config.defaults);
      defaults.pipeline == get_effective_settings(config).pipeline)
    config.defaults = defaults;
  config.operator_kbps = inherited.reserved_kbps;
  config.operator_max_kbps = inherited.max_kbps;
  apply_show_parameters(state, config, stored);
  return {choose_lanes(config, compute_pool_capacity(state, Source::video), {}), config};
}

}  // namespace tracksplit

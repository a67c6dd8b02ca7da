#include "roles/edge/viewer_routing.h"

namespace tracksplit {

RouteVerdict evaluate_route(const ViewerPosition& position, bool can_switch) {
  using Action = RouteVerdict::Action;
  const FeedStatus& status = position.get_feed().get_status();
  const WatchRequest& request = position.get_request();
  const auto advise_if = [&](bool is_suspected) {
    return RouteVerdict{can_switch && is_suspected ? Action::advise_switch : Action::stay};
  };
  // No edge reaches the mergers of a lost incarnation, so its viewers wait here for the successor.
  if (status.successor != ChannelId::none && !request.pin_incarnation)
    return advise_if(status.may_successor_be_cut_off && position.has_all_bundles());

  // An error costs the HLS packager more than a reconnect.
  const bool leaves_on_suspicion = !can_switch && !position.get_writer().is_internal();
  if (status.is_cut_off || (status.is_probably_cut_off && leaves_on_suspicion))
    return {Action::redirect, "this edge cannot reach the channel's mergers"};
  const std::optional<BundleIndex> next_bundle = position.get_next_bundle();
  const bool is_beyond_copy = status.may_be_behind && next_bundle && *next_bundle < first_salvage_bundle &&
                              position.has_all_bundles();
  // If the quorum is really lost, the viewer returns with a cursor, and then waits before its next attempt.
  if (is_beyond_copy && status.is_probably_behind && leaves_on_suspicion &&
      (!request.cursor || position.get_feed_age() >= max_output_delay))
    return {Action::redirect, "this edge cannot reach the channel's leader"};
  return advise_if(status.may_be_cut_off || is_beyond_copy);
}

}  // namespace tracksplit

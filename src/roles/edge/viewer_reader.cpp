#include "roles/edge/viewer_reader.h"

#include <fmt/format.h>

#include "roles/edge/archive_follower.h"
#include "roles/edge/generation_follower.h"

namespace tracksplit {
namespace {

Error make_redirect(const ViewerPosition& position, std::string reason) {
  return position.get_context().admission.make_redirect(position.get_writer().get_protocol(),
                                                        std::move(reason));
}

std::optional<ReadResult> check_feed_error(ViewerPosition& position) {
  const Feed& feed = position.get_feed();
  const FeedStatus& status = feed.get_status();
  // A pinned viewer waits for the mergers to return.
  if ((status.is_lost || (status.is_abandoned && !position.get_request().pin_incarnation)) &&
      position.has_all_bundles()) {
    return Error{.code = ErrorCode::cursor_expired,
                 .message = fmt::format("no merger has the rest of incarnation={}",
                                        to_integer(position.get_channel()))};
  }
  if (!feed.get_error()) return std::nullopt;
  // A shared replay feed may have been refused for a bundle before the viewer's.
  const bool is_refused_earlier =
      feed.get_range() && !feed.has_diverged() && position.get_next_bundle() > feed.get_range()->first;
  if (position.change_splice_start() || is_refused_earlier) return position.attach_to_live_feed();
  if (feed.get_range() || (feed.has_diverged() && position.is_streaming())) return *feed.get_error();
  // The error of a live feed is not final for the viewer, whose cursor may still be valid at another edge.
  return make_redirect(position, feed.get_error()->message);
}

/// Moves the viewer to another edge, or advises it to, if this one may not reach the channel's mergers.
std::optional<ReadResult> check_route(const ViewerPosition& position, SwitchAdvisor& advisor,
                                      bool can_switch) {
  const FeedStatus& status = position.get_feed().get_status();
  // An error costs the HLS packager more than a reconnect.
  const bool leaves_on_suspicion = !can_switch && !position.get_writer().is_internal();
  // A delay may hold seconds of bundles, which play while the viewer looks for another edge.
  const bool has_held_bundles = can_switch && position.is_streaming() && !position.has_all_bundles();
  // If the quorum is really lost, the viewer returns with a cursor, and then waits before its next attempt.
  const bool is_behind = status.is_probably_behind && position.has_all_bundles() &&
                         (!position.get_request().cursor || position.get_feed_age() >= max_output_delay);
  if ((status.is_cut_off && !has_held_bundles) ||
      ((status.is_probably_cut_off || is_behind) && leaves_on_suspicion)) {
    ++position.get_context().counters.cut_off_viewer_count;
    const char* reason = "this edge cannot reach the channel's mergers";
    // A viewer that was sent here may come from the other entry edge.
    if (!position.is_streaming()) return make_redirect(position, reason);
    return position.get_context().admission.make_failover_redirect(position.get_writer().get_protocol(),
                                                                   reason, position.get_request().channel);
  }
  if (!can_switch || !(status.may_be_cut_off || status.is_cut_off)) {
    advisor.reset_backoff();
    return std::nullopt;
  }
  advisor.repeat_advice(position.get_request().channel);
  // WatchAccepted would make a hedging viewer close its previous connection, although this edge has no
  // output either.
  return position.is_streaming() ? std::nullopt : std::optional<ReadResult>(AwaitFeed{});
}

std::optional<ReadResult> start_stream(ViewerPosition& position, bool can_switch) {
  if (position.is_streaming()) return std::nullopt;
  if (auto result = skip_repeated_bundles(position)) return result;
  if (auto error = position.try_accept(can_switch)) return std::move(*error);
  // A packager's first bundle may be in another feed.
  return position.is_streaming() ? ReadResult(ReadAgain{}) : AwaitFeed{};
}

ReadResult send_bundles(ViewerPosition& position) {
  const Feed& feed = position.get_feed();
  ViewerWriter& writer = position.get_writer();
  const bool has_sent = position.send_bundles();
  if (writer.is_blocked()) return AwaitFeed{};
  if (position.is_beyond_range() || position.get_next_bundle() >= position.get_generation_end())
    return ReadAgain{};
  if (position.has_all_bundles()) {
    if (feed.is_replaced()) return ReadAgain{};
    writer.announce_suspension(feed, position.get_output_index());
    if (feed.is_ended()) return WatchEnded{};
  }
  // The viewer joins only after its own write, so that coalescing never delays its first bundle.
  const bool can_join = has_sent && !writer.is_internal() && position.get_encoder().get_splice() == nullptr &&
                        position.get_generation_end() == all_bundles;
  return can_join ? ReadResult(JoinGroup{}) : AwaitFeed{};
}

ReadResult read_cache(ViewerPosition& position, bool can_switch) {
  if (auto result = follow_generation(position)) return std::move(*result);
  if (auto result = position.select_next_feed()) return std::move(*result);
  if (auto result = start_stream(position, can_switch)) return std::move(*result);
  return send_bundles(position);
}

}  // namespace

ReadResult read_feeds(ViewerPosition& position, SwitchAdvisor& advisor, bool can_switch) {
  ReadResult result = ReadAgain{};
  while (std::holds_alternative<ReadAgain>(result)) {
    std::optional<ReadResult> verdict = follow_archive(position);
    if (!verdict) verdict = check_feed_error(position);
    if (!verdict) verdict = check_route(position, advisor, can_switch);
    if (!verdict && position.get_feed().get_cache() != nullptr) verdict = read_cache(position, can_switch);
    result = std::move(verdict).value_or(AwaitFeed{});
  }
  return result;
}

}  // namespace tracksplit

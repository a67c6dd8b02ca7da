#include "roles/edge/generation_follower.h"

#include "roles/edge/archive_follower.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

/// Two generations that share no record of their cut still have nearly the same units at each index.
constexpr BundleIndex max_index_difference = 64;
/// For a cut without a bound: exceeds the bundles of a replay.
constexpr BundleIndex max_splice_bundle_count = 4096;

/// Exceeds the time in which a log catches up on the longest replay.
constexpr Duration max_skip_time = 40s;

bool has_media_timestamp(const TrackTimestamps& timestamps) { return timestamps.frame || timestamps.packet; }

// Its remaining bundles may have units that the later generation lacks.
bool can_read_replaced_feed(const ViewerPosition& position) {
  return position.get_state() <= ViewerPosition::State::streaming && position.get_next_bundle() &&
         position.get_feed().get_generations().contains(position.get_generation()) &&
         !position.has_all_bundles();
}

// The viewer may have left another edge in the middle of its splice.
void resume_splice(ViewerPosition& position, const Generations& generations) {
  const TrackTimestamps& timestamps = position.get_last_timestamps();
  const OutputCut* cut = generations.find_cut(position.get_generation());
  const BundleIndex first_bundle = generations.get_first_bundle(position.get_generation());
  if (cut == nullptr) return;
  const std::optional<SourceTime> bound = cut->released_bound;
  const auto may_precede_cut = [&](std::optional<SourceTime> time) {
    return time && (!bound || time <= bound);
  };
  // The bound does not cover a generation that the ingest has missed, and that the log does not continue.
  const bool is_near_cut = position.get_next_bundle() < first_bundle + max_splice_bundle_count;
  const std::array times{timestamps.frame, timestamps.packet, timestamps.caption};
  if (!(is_near_cut && has_media_timestamp(timestamps)) && std::ranges::none_of(times, may_precede_cut))
    return;
  // A frame after the bound can only have come from this generation.
  const bool has_references = bound ? timestamps.frame > bound : !is_near_cut;
  position.get_encoder().start_splice(Splice(
      timestamps, has_references ? Splice::Decoder::has_references : Splice::Decoder::needs_references));
}

ReadResult splice_viewer(ViewerPosition& position, const Generations& generations, size_t output_index) {
  const auto [generation, next_bundle] = position.get_sent_cursor();
  const BundleIndex shared_end = generations.get_shared_end(generation, output_index);
  const bool is_ancestor = generations.contains(generation);
  const BundleIndex first_bundle = std::min(next_bundle, shared_end);
  const BundleIndex margin_size = is_ancestor ? 0 : std::min(first_bundle, max_index_difference);

  position.record_timestamps();
  TrackTimestamps timestamps = position.get_last_timestamps();
  // Without timestamps, only a cursor can stand for units that another edge has sent.
  const bool may_have_units = position.get_request().cursor && next_bundle != 0;
  if (!has_media_timestamp(timestamps) && may_have_units && (next_bundle > shared_end || !is_ancestor)) {
    const std::optional<SourceTime> bound = generations.find_released_bound(generation);
    if (!bound) {
      return Error{.code = ErrorCode::cursor_expired,
                   .message = fmt::format("next_bundle={} of incarnation={} was cut off at a takeover, and "
                                          "the request has no timestamps",
                                          next_bundle, to_integer(generation))};
    }
    timestamps = {bound, bound, bound};
  }
  // Without a caption's timestamp, the search could stop after the first captions, or the notice of their
  // loss.
  const bool may_lack_captions =
      !timestamps.caption && std::ranges::count(position.get_feed().get_caption_outputs(), output_index) != 0;
  position.start_generation(generations.get_latest(), {first_bundle - margin_size, first_bundle}, timestamps);
  if (may_lack_captions) position.end_search(position.get_margin_start());
  return ReadAgain{};
}

// The log may share few bundles with the viewer's generation, and its leader may lack the history since then.
ReadResult search_splice_start(ViewerPosition& position) {
  const Feed& feed = position.get_feed();
  const BundleCache& cache = *feed.get_cache();
  const size_t output_index = *position.find_output_index();
  const BundleIndex first_index = cache.get_first_index();
  const BundleIndex margin_start = position.get_margin_start();
  const bool is_empty = cache.get_received_end(output_index) == first_index;
  if (first_index > margin_start && is_empty && feed.is_incomplete()) return AwaitFeed{};
  if (first_index <= margin_start ||
      (!is_empty && position.get_encoder().get_splice()->starts_within(cache, output_index))) {
    position.end_search(first_index);
  } else {
    // A log without a survivor numbers its bundles anew, so the viewer's own index can be far beyond its end.
    const BundleIndex step = position.measure_search_distance(first_index) / 2 + 1;
    position.set_next_bundle(first_index - std::min(step, first_index - margin_start));
  }
  return ReadAgain{};
}

// The playlists of all edges must have the same segments, so the packager skips no unit. It only needs the
// references of a generation's first frame.
void start_packaged_generation(ViewerPosition& position, const Generations& generations) {
  const BundleIndex first_bundle = generations.get_first_bundle(position.get_generation());
  if (first_bundle != 0 && position.get_next_bundle() == first_bundle)
    position.get_encoder().start_splice(Splice({}));
}

// Its stream ends at the next WatchAccepted.
ReadResult end_packaged_generation(ViewerPosition& position, const Generations& generations) {
  if (!position.is_streaming()) {
    return Error{.code = ErrorCode::unknown_channel,
                 .message = fmt::format("a takeover has replaced incarnation={}",
                                        to_integer(position.get_generation()))};
  }
  const ChannelId latest = generations.get_latest();
  position.get_writer().send_message(
      WatchAccepted{{latest, generations.get_first_bundle(latest)}, position.get_feed().get_format()});
  return WatchEnded{};
}

}  // namespace

std::optional<ReadResult> follow_generation(ViewerPosition& position) {
  const Feed& feed = position.get_feed();
  if (feed.is_replaced() && !feed.get_archive() && !can_read_replaced_feed(position))
    return position.attach_to_live_feed();
  const std::optional<size_t> output_index = position.find_output_index();
  if (!output_index || position.get_generation() == ChannelId::none) return std::nullopt;
  const Generations& generations = feed.get_generations();
  const ChannelId generation = position.get_generation();
  const bool is_packager = position.is_packager();
  if (position.get_state() == ViewerPosition::State::starting &&
      position.get_encoder().get_splice() == nullptr) {
    is_packager ? start_packaged_generation(position, generations) : resume_splice(position, generations);
  }
  if (generation == generations.get_latest()) return std::nullopt;
  if (generation > generations.get_latest()) {
    if (position.get_feed_age() < default_timing.get_stall_timeout()) return AwaitFeed{};
    return position.get_context().admission.make_redirect(
        position.get_writer().get_protocol(), "this edge has not reached the cursor's incarnation");
  }
  // The timestamps of an unfinished splice are already beyond its position.
  const bool is_splicing = !is_packager && position.get_encoder().get_splice() != nullptr;
  if (!is_splicing && generations.contains(generation) &&
      position.get_next_bundle().value_or(0) < generations.get_shared_end(generation, *output_index))
    return std::nullopt;
  if (is_packager) return end_packaged_generation(position, generations);
  if (auto result = enter_archive(position)) return result;
  return splice_viewer(position, generations, *output_index);
}

std::optional<ReadResult> skip_repeated_bundles(ViewerPosition& position) {
  if (position.get_state() == ViewerPosition::State::searching) return search_splice_start(position);
  if (position.get_state() != ViewerPosition::State::seeking) return std::nullopt;
  const Feed& feed = position.get_feed();
  const size_t output_index = *position.find_output_index();
  Splice& splice = *position.get_encoder().get_splice();
  const BundleIndex first_bundle = *position.get_next_bundle();
  for (BundleIndex index = first_bundle; index < feed.get_cache()->get_received_end(output_index);
       position.set_next_bundle(++index)) {
    if (!splice.skip_bundle(*feed.get_cache(), output_index, index)) return std::nullopt;
  }
  if (!feed.get_range() && position.get_next_bundle() != first_bundle &&
      position.measure_skip_time() > max_skip_time) {
    return Error{
        .code = ErrorCode::cursor_expired,
        .message = fmt::format("the timestamps of the request are still ahead of incarnation={} after {} s",
                               to_integer(position.get_generation()), max_skip_time / 1s)};
  }
  if (position.is_beyond_range() || (feed.get_archive() && feed.is_replaced())) return ReadAgain{};
  // Only an accepted viewer is told of these states.
  if (feed.is_ended() || !feed.get_suspension_reason().empty()) return std::nullopt;
  return AwaitFeed{};
}

}  // namespace tracksplit

#include "roles/edge/viewer_writer.h"

#include "protocol/client/browser_messages.h"
#include "protocol/client/cue_messages.h"
#include "protocol/peer/packager_messages.h"

namespace tracksplit {

void ViewerWriter::enable_adaptation(RenditionIndex rendition) {
  adaptive_sender_ = std::make_unique<AdaptiveSender>(context_.runtime, connection_, get_protocol(),
                                                      rendition, context_.counters.adaptation);
}

std::optional<BundleIndex> ViewerWriter::choose_first_bundle(const BundleCache& cache, size_t output_index) {
  const std::optional<BundleIndex> join_point = cache.find_join_point(output_index);
  if (!join_point || !is_adaptive()) return join_point;
  return adaptive_sender_->choose_first_bundle(cache, output_index, *join_point);
}

void ViewerWriter::start_stream(const Feed& feed, Cursor cursor, const std::string& language) {
  send_message(WatchAccepted{
      .cursor = cursor, .format = feed.get_format(), .write_interval = context_.options.write_interval});
  if (origin_ == ViewerOrigin::browser) send_channel_description(feed, language);
  if (is_adaptive()) adaptive_sender_->start_stream();
  generation_ = cursor.incarnation;
  is_timeline_described_ = false;
}

void ViewerWriter::send_channel_description(const Feed& feed, const std::string& selected_language) {
  ChannelDescription description{.language = selected_language,
                                 .edges = context_.topology.choose_http_addresses(max_listed_edge_count)};
  if (const ChannelEntry* channel = context_.directory.find_channel(feed.get_channel()))
    description.source_language = channel->source_language;
  for (const std::string& language : feed.get_languages())
    description.outputs.push_back({language, feed.get_cache()->is_untranslated(description.outputs.size())});
  OutputDelays delays;
  for (const Duration delay : feed.get_cache()->get_output_delays()) delays.delays_ms.push_back(delay / 1ms);
  if (!delays.delays_ms.empty()) send_message(delays);
  send_message(description);
  if (feed.get_format() == MediaFormat::h264_aac)
    connection_.send_encoded(FragmentCache::get_default_audio_header());
  encoder_.reset_audio_format();
}

void ViewerWriter::send_feed_description(const Feed& feed, size_t output_index) {
  const ChannelEntry* channel = context_.directory.find_channel(feed.get_channel());
  if (channel == nullptr || std::exchange(is_feed_described_, true)) return;
  const BundleCache& cache = *feed.get_cache();
  const std::vector<Duration>& delays = cache.get_output_delays();
  if (!delays.empty()) output_index = std::ranges::max_element(delays) - delays.begin();
  // A new feed may not have released the delayed output's first bundles yet.
  const BundleIndex min_end = delays.empty() ? 0 : cache.find_join_point(output_index).value_or(0) + 1;
  const Generations& generations = feed.get_generations();
  send_message(
      FeedDescription{.cluster_id = context_.directory.get_cluster_id(),
                      .languages = feed.get_languages(),
                      .source_language = channel->source_language,
                      .has_per_language_captions = channel->has_per_language_captions,
                      .released_end = std::min(std::max(cache.get_released_end(output_index), min_end),
                                               generations.get_min_shared_end(generation_)),
                      .source_caption_outputs = channel->source_caption_outputs,
                      .output_delays = delays,
                      .first_bundle = generations.get_first_bundle(generation_)});
}

void ViewerWriter::announce_suspension(const Feed& feed, size_t output_index) {
  const std::string& reason = feed.get_suspension_reason(output_index);
  if (std::exchange(is_suspended_, !reason.empty()) == reason.empty())
    send_message(ChannelSuspension{reason});
}

bool ViewerWriter::send_bundles(Feed& feed, size_t output_index, BundleIndex& next_bundle) {
  const BundleIndex end = std::min(feed.get_cache()->get_released_end(output_index),
                                   feed.get_generations().get_shared_end(generation_, output_index));
  if (is_internal() && next_bundle < end) send_feed_description(feed, output_index);
  if (next_bundle < end && !std::exchange(is_timeline_described_, true)) {
    const TimelineState& timeline = *feed.get_cache()->get_entry(next_bundle).metadata.timeline;
    if (timeline != TimelineState{}) send_message(TimelineUpdate{timeline});
  }
  size_t sent_count = 0;
  if (adaptive_sender_ != nullptr) {
    sent_count = adaptive_sender_->send_bundles(feed, output_index, next_bundle, end, encoder_);
  } else {
    for (; next_bundle < end && connection_.get_queued_size() < max_viewer_queue_size;
         ++next_bundle, ++sent_count) {
      const SharedFramesPointer frames = encoder_.encode_bundle(
          feed, output_index, next_bundle, is_internal() ? all_renditions : best_rendition);
      for (const Bytes& slice : frames->slices) connection_.send_encoded(slice);
    }
  }
  if (sent_count > 0) last_send_time_ = context_.runtime.now();
  context_.counters.sent_bundle_count += sent_count;
  is_blocked_ = next_bundle < end;
  return sent_count > 0;
}

void ViewerWriter::send_heartbeat_if_due() {
  const Instant now = context_.runtime.now();
  if (now - last_send_time_ < viewer_heartbeat_interval) return;
  if (connection_.get_queued_size() == 0) send_message(Heartbeat{});
  last_send_time_ = now;
}

}  // namespace tracksplit

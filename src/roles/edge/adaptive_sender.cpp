#include "roles/edge/adaptive_sender.h"

#include <algorithm>

#include "protocol/client/rendition_messages.h"
#include "roles/edge/edge_options.h"

namespace tracksplit {
namespace {

/// Above a delayed acknowledgement. No bundle is written behind a longer queue.
constexpr Duration max_queue_delay = 100ms;
/// A backlog is written at most this much faster than real time, because a queue shows only afterwards.
constexpr double max_catch_up_factor = 2;
constexpr double min_catch_up_rate = 50'000;
/// Each plus two round trips. The first exceeds a keyframe's time on a link that carries its rendition.
constexpr Duration max_lag = 400ms;
constexpr Duration max_backlog = 1200ms;
/// Video ends only after the link has delivered less than the lowest rendition for this long.
constexpr Duration audio_only_delay = 1s;
constexpr double max_link_share = 0.8;
/// Instead of no video at all.
constexpr double max_lowest_link_share = 0.95;
constexpr Duration probe_interval = 4s;
/// Every second frame at 30 frames/s, which halves the system calls of viewers in a WriteGroup.
constexpr Duration shared_sample_interval = 50ms;
constexpr size_t max_padding_size = 64 * 1024;

const Bytes& get_padding_bytes() {
  static const Bytes bytes = Bytes::copy_from(std::string(max_padding_size, '\0'));
  return bytes;
}

}  // namespace

BundleIndex AdaptiveSender::choose_first_bundle(const BundleCache& cache, size_t output_index,
                                                BundleIndex join_point) {
  rendition_ = target_ = sample_link() ? cache.get_lowest_rendition() : best_rendition;
  if (rendition_ == best_rendition) return join_point;
  return cache.find_keyframe(rendition_, {join_point, cache.get_released_end(output_index)})
      .value_or(join_point);
}

void AdaptiveSender::start_stream() {
  start_time_ = backlog_start_ = runtime_.now();
  needs_keyframe_ = rendition_ == audio_only_rendition;
  sample_link();
  send_to_viewer(connection_, protocol_, RenditionChange{rendition_, link_.get_round_trip()});
}

size_t AdaptiveSender::send_bundles(Feed& feed, size_t output_index, BundleIndex& next_bundle,
                                    BundleIndex end, BundleEncoder& encoder) {
  const BundleCache& cache = *feed.get_cache();
  const bool is_measured = sample_link();
  size_t max_size = max_viewer_queue_size - std::min(connection_.get_queued_size(), max_viewer_queue_size);
  if (!is_measured) {
    target_ = best_rendition;
  } else if (is_congested()) {
    if (next_bundle < end) handle_congestion(cache, output_index, next_bundle, end);
    return 0;
  } else if (next_bundle < end) {
    const double rate =
        max_catch_up_factor * cache.get_byte_rate(output_index, std::max(rendition_, target_));
    const auto window_size = static_cast<size_t>(std::max(rate, min_catch_up_rate) *
                                                 to_seconds(link_.get_round_trip() + max_queue_delay));
    max_size = std::min(max_size, window_size - std::min(link_.get_undelivered_size(), window_size));
  }
  const BundleIndex first_index = next_bundle;
  size_t size = 0;
  while (next_bundle < end && size < max_size)
    size += send_bundle(feed, output_index, next_bundle++, encoder);
  if (is_measured && next_bundle >= end) {
    backlog_start_ = runtime_.now();
    probe_link(cache, output_index, size);
  }
  return next_bundle - first_index;
}

bool AdaptiveSender::can_share_writes() {
  if (rendition_ != best_rendition || target_ != best_rendition || needs_keyframe_) return false;
  if (runtime_.now() < next_sample_time_) return true;
  next_sample_time_ = runtime_.now() + shared_sample_interval;
  if (sample_link() && is_congested()) return false;
  backlog_start_ = runtime_.now();
  return true;
}

bool AdaptiveSender::sample_link() {
  const std::optional<DeliveryStatus> status = connection_.get_delivery_status();
  if (status) link_.add_sample(runtime_.now(), *status);
  return status.has_value();
}

bool AdaptiveSender::is_congested() const { return link_.get_queue_delay() > max_queue_delay; }

void AdaptiveSender::handle_congestion(const BundleCache& cache, size_t output_index,
                                       BundleIndex& next_bundle, BundleIndex end) {
  const Instant now = runtime_.now();
  const Duration allowance = 2 * link_.get_round_trip();
  const Duration backlog = now - std::max(cache.get_entry(next_bundle).last_release_time, start_time_);
  if (backlog + link_.get_queue_delay() < max_lag + allowance) return;
  // The lowest rendition drains the backlog soonest. The probe after that finds the one that fits.
  const RenditionIndex lowest = cache.get_lowest_rendition();
  const bool is_too_slow =
      now - backlog_start_ >= audio_only_delay + allowance &&
      link_.get_delivery_rate(audio_only_delay) < cache.get_byte_rate(output_index, lowest);
  const bool ends_video = target_ == audio_only_rendition || (rendition_ >= lowest && is_too_slow);
  lower_target(ends_video ? audio_only_rendition : std::max(rendition_, lowest));
  if (backlog >= max_backlog + allowance) skip_to_live(cache, next_bundle, end);
}

void AdaptiveSender::lower_target(RenditionIndex target) {
  target_ = target;
  probe_.reset();
  next_probe_time_ = runtime_.now();
}

void AdaptiveSender::skip_to_live(const BundleCache& cache, BundleIndex& next_bundle, BundleIndex end) {
  const BundleIndex index = cache.find_keyframe(target_, {next_bundle, end}).value_or(next_bundle);
  if (index == next_bundle) return;
  SharedFrames metadata;
  for (BundleIndex skipped = next_bundle; skipped < index; ++skipped)
    cache.get_entry(skipped).metadata.append_messages(metadata, protocol_, 0);
  for (const Bytes& slice : metadata.slices) connection_.send_encoded(slice);
  send_to_viewer(connection_, protocol_, BundlesSkipped{next_bundle, index});
  counters_.skipped_bundle_count += index - std::exchange(next_bundle, index);
  needs_keyframe_ = true;
}

size_t AdaptiveSender::send_bundle(Feed& feed, size_t output_index, BundleIndex index,
                                   BundleEncoder& encoder) {
  const BundleCache& cache = *feed.get_cache();
  // A replay holds up to a group of pictures, which takes a second on a link that just carries its rendition.
  // The lowest rendition's is short.
  const RenditionIndex lowest = cache.get_lowest_rendition();
  if (cache.get_entry(index).has_replay && rendition_ != best_rendition && target_ < lowest)
    lower_target(std::max(rendition_, lowest));
  if (rendition_ != target_) switch_rendition(cache, index);
  const SharedFramesPointer frames =
      encoder.encode_bundle(feed, output_index, index, rendition_, std::exchange(needs_keyframe_, false));
  for (const Bytes& slice : frames->slices) connection_.send_encoded(slice);
  return frames->size;
}

void AdaptiveSender::switch_rendition(const BundleCache& cache, BundleIndex index) {
  RenditionIndex rendition = target_;
  if (target_ > rendition_) {
    // A change downwards cannot wait for a keyframe, so it repeats the frames since the last one.
    const bool has_frame = cache.get_entry(index).frame_duration > 0us;
    if (target_ != audio_only_rendition &&
        !(has_frame && cache.find_keyframe(target_, {cache.get_first_index(), index + 1})))
      return;
    needs_keyframe_ = true;
    ++counters_.lowered_rendition_count;
  } else {
    const RenditionIndex end = std::min(rendition_, max_rendition_count);
    while (rendition < end && !cache.find_keyframe(rendition, {index, index + 1})) ++rendition;
    if (rendition == end) return;
    ++counters_.raised_rendition_count;
  }
  rendition_ = rendition;
  backlog_start_ = runtime_.now();
  send_to_viewer(connection_, protocol_, RenditionChange{rendition_, link_.get_round_trip()});
}

void AdaptiveSender::probe_link(const BundleCache& cache, size_t output_index, size_t written_size) {
  const Instant now = runtime_.now();
  if (!probe_) {
    if (rendition_ == best_rendition || target_ != rendition_ || now < next_probe_time_) return;
    probe_.emplace(now, cache.get_byte_rate(output_index, best_rendition) / max_link_share);
  }
  const std::optional<double> capacity = probe_->evaluate_link(link_);
  if (!capacity) {
    const size_t size = std::min(probe_->take_padding_size(link_, written_size), max_padding_size);
    if (size > 0) send_to_viewer(connection_, protocol_, Padding{get_padding_bytes().slice(0, size)});
    counters_.padding_bytes += size;
    return;
  }
  const RenditionIndex lowest = cache.get_lowest_rendition();
  for (RenditionIndex rendition = best_rendition; rendition <= lowest && rendition < target_; ++rendition) {
    const double share = rendition == lowest ? max_lowest_link_share : max_link_share;
    if (cache.get_byte_rate(output_index, rendition) <= share * *capacity) target_ = rendition;
  }
  probe_.reset();
  next_probe_time_ = now + probe_interval;
}

}  // namespace tracksplit

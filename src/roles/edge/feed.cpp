#include "roles/edge/feed.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/core/frame_samples.h"

namespace tracksplit {
namespace {

/// A replay feed of a high-bitrate channel ends early, at about this size.
constexpr size_t max_replay_byte_count = 2 * 1024 * 1024;

bool has_video_part(const std::optional<BundleCache>& cache) {
  return cache && cache->get_video_end() > cache->get_first_index();
}

}  // namespace

Feed::Feed(Runtime& runtime, ChannelId channel, std::optional<BundleRange> range, DurationHistogram& gaps)
    : runtime_(runtime),
      channel_(channel),
      range_(range),
      gaps_(gaps),
      last_progress_time_(runtime.get_observed_time()),
      release_timer_(runtime.create_timer([this] { release_bundles(); })) {}

void Feed::copy_shared_bundles(const Feed& replaced, const SubscribeAccepted& accepted) {
  generations_ = Generations(channel_, accepted.cuts);
  const ChannelId generation = replaced.generations_.get_latest();
  const BundleCache& source = *replaced.cache_;
  const BundleIndex end = std::min(source.get_complete_end(), generations_.get_min_shared_end(generation));
  if (!generations_.contains(generation) || end <= source.get_first_index() ||
      accepted.languages != replaced.languages_)
    return;
  SubscribeAccepted start = accepted;
  start.first_bundle = source.get_first_index();
  start.backlog_end = 0;
  create_cache(start);
  frame_interval_ = replaced.frame_interval_;
  const ReleaseSchedule& schedule = source.get_schedule();
  TimelineAnnouncer timeline;
  for (BundleIndex index = start.first_bundle; index < end; ++index) {
    cache_->add_video(source.make_video_part(index, timeline),
                      schedule.has_delay() ? schedule.get_arrival(index) : BundleArrival{}, runtime_.now());
    for (size_t output = 0; output < languages_.size(); ++output)
      cache_->add_audio({.index = index,
                         .output_index = static_cast<uint8_t>(output),
                         .body = {source.get_entry(index).get_audio(output)}});
  }
  release_bundles();
}

void Feed::mark_replaced() {
  is_replaced_ = true;
  status_ = {};
}

Subscribe Feed::make_subscription(uint64_t serial) {
  Subscribe subscription{.stream = {channel_, serial}};
  if (range_) {
    subscription.first_bundle = range_->first;
    subscription.end_bundle = range_->end;
    subscription.starts_at_join_point = includes_references_ && !has_video_part(cache_);
  }
  if (cache_) subscription.first_bundle = cache_->get_complete_end();
  if (!subscription.first_bundle) subscription.resume_bundle = resume_bundle_;
  if (cache_ && !cache_->get_output_delays().empty()) {
    // Otherwise the other outputs would wait for seconds of parts that the cache already has.
    for (size_t index = 0; index < languages_.size(); ++index)
      subscription.next_bundles.push_back(cache_->get_received_end(index));
  }
  requested_bundle_ = subscription.first_bundle;
  return subscription;
}

void Feed::handle_message(const SubscribeAccepted& accepted) {
  accept_time_ = runtime_.now();
  const size_t output_count = accepted.languages.size();
  if (output_count == 0 || output_count > max_output_count) {
    throw ProtocolError(fmt::format("output_count={} is not from 1 to {}", output_count, max_output_count));
  }
  const BundleIndex expected_index = requested_bundle_.value_or(accepted.first_bundle);
  // The previous source may have failed between its acceptance and the references.
  const bool is_new_start = includes_references_ && !has_video_part(cache_);
  if (is_new_start ? accepted.first_bundle > expected_index : accepted.first_bundle != expected_index) {
    throw ProtocolError(
        fmt::format("accepted first_bundle={} instead of {}", accepted.first_bundle, expected_index));
  }
  if (cache_ && !is_new_start) {
    timestamp_guard_ = TimestampGuard(*cache_, languages_.size());
    return handle_message(OutputSuspension{});
  }
  if (includes_references_) range_->first = accepted.first_bundle;
  create_cache(accepted);
  skipped_join_point_ = accepted.skipped_join_point;
  notify_all_readers();
}

void Feed::create_cache(const SubscribeAccepted& accepted) {
  generations_ = Generations(channel_, accepted.cuts);
  cache_.emplace(accepted.first_bundle, accepted.languages.size(), accepted.format);
  cache_->set_delays(accepted.playout_delay, accepted.output_delays, accepted.backlog_end);
  for (size_t index = 0; index < accepted.output_delays.size(); ++index) {
    if (accepted.output_delays[index] > 0us) delayed_suspension_reasons_.try_emplace(index);
  }
  format_ = accepted.format;
  languages_ = accepted.languages;
  caption_outputs_ = accepted.caption_outputs;
}

void Feed::handle_message(const EncodedVideoPart& part, std::optional<BundleArrival> arrival) {
  if (!cache_) throw ProtocolError("a video part precedes SubscribeAccepted");
  if (range_ && part.index >= range_->end) return;
  if (archive_ && part.index == cache_->get_video_end() &&
      std::ranges::any_of(part.losses, std::bind_front(&Archive::is_in_live_log, &*archive_)))
    return end_archive(part.index);
  if (part.index == cache_->get_video_end() && !timestamp_guard_.check_part(part))
    return handle_divergence(part.index);
  if (!arrival) {
    arrival.emplace();
    if (cache_->get_schedule().has_delay()) arrival->units.video = {runtime_.read_clocks().monotonic_time};
  }
  if (!cache_->add_video(part, *arrival, runtime_.now())) return;
  // A subscription starts with older frames, which are not late.
  if (const std::optional<SourceTime> timestamp = cache_->get_entry(part.index).frame_timestamp;
      timestamp && !range_ && runtime_.now() > accept_time_ + 1s)
    sample_frame(FramePoint::edge_received, channel_, *timestamp);
  const std::optional<Instant> previous_time = std::exchange(last_bundle_time_, runtime_.now());
  if (previous_time && !range_) gaps_.add_sample(runtime_.now() - *previous_time);
  if (part.is_join_point) skipped_join_point_.reset();
  if (part.is_join_point || (skipped_join_point_ && frame_interval_ == max_unit_duration)) {
    const auto video = decode<BundleVideo>(part.body.bytes);
    if (!video.frames.empty())
      frame_interval_ = std::max<Duration>(video.frames.back().unit.get_duration(), 1ms);
  }
  if (range_ && !includes_references_ && cache_->get_byte_count() > max_replay_byte_count)
    range_->end = part.index + 1;
  handle_progress();
}

void Feed::handle_message(const EncodedAudioPart& part) {
  if (!cache_) throw ProtocolError("an audio part precedes SubscribeAccepted");
  if (range_ && part.index >= range_->end) return;
  const bool is_next =
      part.output_index < languages_.size() && part.index == cache_->get_received_end(part.output_index);
  if (is_next && !timestamp_guard_.check_part(part)) return handle_divergence(part.index);
  if (cache_->add_audio(part)) handle_progress();
}

void Feed::handle_message(const VideoReferences& references) {
  if (!cache_ || !includes_references_) throw ProtocolError("received VideoReferences without a request");
  cache_->set_references(references.video);
}

// After any later frame of the archive, the splice would remove the frames that the archive lacks.
void Feed::end_archive(BundleIndex index) {
  range_->end = index;
  ends_archive_ = true;
  handle_progress();
  notify_all_readers();
}

void Feed::handle_divergence(BundleIndex index) {
  has_diverged_ = true;
  fail_readers(
      {.code = ErrorCode::cursor_expired,
       .message = fmt::format("the log of incarnation={} was rolled back: bundle={} repeats earlier units",
                              to_integer(channel_), index)});
}

void Feed::handle_message(const OutputSuspension& suspension) {
  if (std::exchange(suspension_reason_, suspension.reason) == suspension.reason) return;
  for (const auto& [index, reason] : delayed_suspension_reasons_)
    suspension_changes_.emplace(runtime_.now() + cache_->get_output_delays()[index],
                                std::pair(index, suspension.reason));
  apply_delayed_suspensions();
}

void Feed::apply_delayed_suspensions() {
  auto change = suspension_changes_.begin();
  for (; change != suspension_changes_.end() && change->first <= runtime_.now();
       change = suspension_changes_.erase(change))
    delayed_suspension_reasons_[change->second.first] = change->second.second;
  if (change != suspension_changes_.end()) {
    if (!suspension_timer_)
      suspension_timer_ = runtime_.create_timer([this] { apply_delayed_suspensions(); });
    suspension_timer_->start_at(change->first);
  }
  notify_all_readers();
}

const std::string& Feed::get_suspension_reason(size_t output_index) const {
  const auto found = delayed_suspension_reasons_.find(output_index);
  return found != delayed_suspension_reasons_.end() ? found->second : suspension_reason_;
}

void Feed::handle_message(const OutputEnded&) {
  if (!cache_) throw ProtocolError("OutputEnded precedes SubscribeAccepted");
  // Its side of a partition may have given the publisher up.
  if (archive_) return;
  is_ended_ = true;
  notify_all_readers();
}

void Feed::fail_readers(Error error) {
  error_ = std::move(error);
  notify_all_readers();
}

void Feed::set_status(const FeedStatus& status) {
  if (std::exchange(status_, status) != status) notify_all_readers();
}

void Feed::evict_bundles(Duration cache_duration) {
  if (cache_ && !range_) cache_->evict_bundles(runtime_.now(), cache_duration);
  for (auto& [rendition, fragments] : fragments_) fragments.evict_bundles();
  edited_frames_.clear();
  last_timestamps_.clear();
}

SharedFramesPointer Feed::collect_frames(ViewerProtocol protocol, size_t output_index, BundleRange range,
                                         AnnouncedFormat& announced_format, RenditionIndex rendition) {
  // A viewer never receives video without its audio, or before the playout delay has passed.
  TRACKSPLIT_CHECK(cache_->get_first_index() <= range.first &&
                   range.end <= cache_->get_released_end(output_index));
  if (protocol == ViewerProtocol::native) return cache_->collect_frames(output_index, range, rendition);
  return get_fragments(rendition).collect_frames(output_index, range, announced_format);
}

SharedFramesPointer Feed::collect_first_frames(ViewerProtocol protocol, size_t output_index,
                                               BundleIndex index, AnnouncedFormat& announced_format,
                                               RenditionIndex rendition) {
  TRACKSPLIT_CHECK(index < cache_->get_released_end(output_index));
  if (protocol == ViewerProtocol::browser)
    return get_fragments(rendition).collect_first_frames(output_index, index, announced_format);
  return collect_edited_frames(protocol, output_index, index, rendition,
                               {BundleEdit::Video::with_references});
}

SharedFramesPointer Feed::collect_edited_frames(ViewerProtocol protocol, size_t output_index,
                                                BundleIndex index, RenditionIndex rendition,
                                                const BundleEdit& edit) {
  TRACKSPLIT_CHECK(index < cache_->get_released_end(output_index));
  SharedFramesPointer& result = edited_frames_[{protocol, output_index, index, rendition, edit}];
  if (result != nullptr) return result;
  if (protocol == ViewerProtocol::browser)
    return result = get_fragments(rendition).convert_edited_bundle(output_index, index, edit);
  auto frames = std::make_shared<SharedFrames>();
  cache_->append_notices(*frames, protocol, index, edit);
  frames->append(encode_for_viewer(protocol, cache_->edit_bundle(output_index, index, rendition, edit)));
  return result = frames;
}

const TrackTimestamps& Feed::get_last_timestamps(size_t output_index, BundleIndex end) {
  end = std::min(end, cache_->get_received_end(output_index));
  const auto [item, is_new] = last_timestamps_.try_emplace({output_index, end});
  if (is_new) item->second = cache_->find_last_timestamps(output_index, end);
  return item->second;
}

FragmentCache& Feed::get_fragments(RenditionIndex rendition) {
  return fragments_.try_emplace(rendition, *cache_, format_, rendition).first->second;
}

void Feed::attach_to_output(FeedReader& reader, size_t output_index) {
  reader.unlink();
  output_readers_[output_index].push_back(reader);
}

void Feed::attach_reader(FeedReader& reader) {
  reader.unlink();
  part_readers_.push_back(reader);
}

bool Feed::has_readers() const {
  return !part_readers_.empty() || !std::ranges::all_of(output_readers_, &ReaderList::empty);
}

uint32_t Feed::count_viewers() const {
  uint32_t viewer_count = 0;
  const auto add_readers = [&](const ReaderList& readers) {
    for (const FeedReader& reader : readers) viewer_count += reader.get_viewer_count();
  };
  add_readers(part_readers_);
  std::ranges::for_each(output_readers_, add_readers);
  return viewer_count;
}

bool Feed::is_incomplete() const {
  return !is_ended_ && !is_replaced_ && !error_ &&
         !(range_ && cache_ && cache_->get_complete_end() >= range_->end);
}

void Feed::notify_readers(ReaderList& readers) {
  // A reader that attaches again goes to the emptied list, so none is visited twice.
  ReaderList unvisited;
  unvisited.swap(readers);
  while (!unvisited.empty()) {
    FeedReader& reader = unvisited.front();
    unvisited.pop_front();
    readers.push_back(reader);
    reader.handle_feed_change();
  }
}

void Feed::notify_all_readers() {
  for (ReaderList& readers : output_readers_) notify_readers(readers);
  notify_readers(part_readers_);
}

void Feed::handle_progress() {
  last_progress_time_ = runtime_.get_observed_time();
  // Deferred until all input of this iteration is read, so that a busy edge visits each viewer once for
  // several bundles.
  release_timer_->start_at(runtime_.now());
}

void Feed::release_bundles() {
  // Relays come first, because their viewers have a further hop to go.
  notify_readers(part_readers_);
  if (!cache_) return;
  for (size_t index = 0; index < languages_.size(); ++index) {
    if (cache_->release_bundles(index, runtime_.now())) notify_readers(output_readers_[index]);
  }
  if (const auto time = cache_->get_next_release_time()) release_timer_->start_at(*time);
}

}  // namespace tracksplit

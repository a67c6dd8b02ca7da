#include "media/hls/hls_stream.h"

#include <algorithm>

#include "base/core/held_picture.h"
#include "media/hls/output_renditions.h"

namespace tracksplit {
namespace {

/// The listed segments, the open one, and one that a delayed playlist of another edge may still list.
constexpr size_t required_segment_count = Rendition::listed_segment_count + 2;
constexpr Duration backfill_duration =
    static_cast<int>(required_segment_count + Rendition::warmup_window_count) * Rendition::window_duration;
/// Also covers a held picture and the frames since its keyframe.
constexpr Duration max_backfill_duration = backfill_duration + max_picture_hold + 20s;
/// The range of bundle rates for which the backfill is sized. Below 30 frames a second, audio may form
/// bundles of its own.
constexpr Duration min_bundle_interval = 8ms;
constexpr Duration max_bundle_interval = 33ms;

bool has_marks(const NamedRendition& named) {
  return std::ranges::any_of(named.rendition.get_segments(), &Rendition::Segment::has_marks);
}

/// Returns the outputs that have more than the shortest delay.
std::vector<std::string> list_delayed_languages(const FeedDescription& description) {
  const std::vector<Duration>& delays = description.output_delays;
  std::vector<std::string> languages;
  for (size_t index = 0; index < delays.size(); ++index) {
    if (delays[index] != std::ranges::min(delays)) languages.push_back(description.languages.at(index));
  }
  return languages;
}

void remove_outputs(FeedDescription& description, const std::vector<std::string>& languages) {
  description.output_delays.clear();
  for (const std::string& language : languages) {
    std::erase(description.source_caption_outputs, language);
    std::erase(description.languages, language);
  }
}

}  // namespace

HlsStream::HlsStream(Connector connect, std::string channel_name, ChangeHandler on_change,
                     ChannelId incarnation, OutputSelection selection)
    : connect_(std::move(connect)),
      channel_name_(std::move(channel_name)),
      on_change_(std::move(on_change)),
      requested_incarnation_(incarnation),
      selection_(selection) {}

void HlsStream::start_packaging() {
  apply_change([this] {
    WatchRequest probe{.channel = channel_name_};
    if (requested_incarnation_ != ChannelId::none)
      probe.cursor = Cursor{requested_incarnation_, latest_join_bundle};
    connections_.push_back(open_connection(probe, [this](const Frame& frame) {
      dispatch_frame<WatchAccepted, FeedDescription, Bundle, WatchEnded>(
          frame, [this](const auto& message) { handle_probe_message(message); });
    }));
  });
}

void HlsStream::advance_time(Duration elapsed_time) {
  const std::lock_guard lock(mutex_);
  if (time_since_stop_) *time_since_stop_ += elapsed_time;
  for (NamedRendition& named : renditions_) named.rendition.extend_gap_budget(elapsed_time);
}

const NamedRendition* HlsStream::find_rendition(std::string_view name) const {
  const auto named = std::ranges::find(renditions_, name, &NamedRendition::name);
  if (named != renditions_.end()) return &*named;
  if (video_renditions_.empty() || std::ranges::count(video_names, name) == 0) return nullptr;
  return &renditions_[video_renditions_.back()];
}

bool HlsStream::may_resolve_to(std::string_view name, std::string_view rendition_name) {
  const auto found = std::ranges::find(video_names, name);
  return name == rendition_name ||
         (found != video_names.end() && std::find(video_names.begin(), found, rendition_name) != found);
}

bool HlsStream::is_ready(const NamedRendition& named) const {
  const Rendition& rendition = named.rendition;
  if (rendition.is_finished()) return true;
  return rendition.get_next_index() > live_index_ && !rendition.get_segments().empty() &&
         rendition.is_listed(rendition.get_segments().front());
}

Bytes HlsStream::get_media_playlist(const NamedRendition& named) const {
  const std::lock_guard lock(playlist_mutex_);
  if (named.cached_playlist.empty())
    named.cached_playlist =
        Bytes::copy_from(write_media_playlist(named, renditions_, "?cluster=" + get_cluster_tag()));
  return named.cached_playlist;
}

void HlsStream::apply_change(const std::function<void()>& change) {
  const std::lock_guard lock(mutex_);
  try {
    change();
  } catch (const std::system_error& error) {
    handle_error({.code = ErrorCode::unavailable, .message = error.what()});
  } catch (const std::runtime_error& error) {
    handle_error({.code = ErrorCode::malformed_message, .message = error.what()});
  }
}

std::unique_ptr<Connection> HlsStream::open_connection(const WatchRequest& request,
                                                       std::function<void(const Frame&)> on_frame) {
  std::unique_ptr<Connection> connection = connect_();
  connection->set_handlers({.on_frame =
                                [this, on_frame = std::move(on_frame)](const Frame& frame) {
                                  apply_change([&] {
                                    frame.type == Error::type ? handle_error(decode<Error>(frame.body))
                                                              : on_frame(frame);
                                  });
                                },
                            .on_close =
                                [this](const std::string& reason) {
                                  apply_change([&] { handle_error({ErrorCode::unavailable, reason}); });
                                }});
  connection->send(request);
  return connection;
}

void HlsStream::handle_probe_message(const WatchAccepted& accepted) {
  if (accepted.format != MediaFormat::h264_aac) {
    return handle_error({ErrorCode::invalid_request, "the channel does not carry H.264 and AAC"});
  }
  probed_incarnation_ = accepted.cursor.incarnation;
}

void HlsStream::handle_probe_message(const FeedDescription& description) {
  description_ = description;
  delayed_languages_ = list_delayed_languages(description);
  if (selection_ == OutputSelection::undelayed) remove_outputs(description_, delayed_languages_);
  cluster_tag_ = std::to_string(static_cast<uint32_t>(description.cluster_id));
}

void HlsStream::handle_probe_message(const Bundle& bundle) {
  incarnation_ = probed_incarnation_;
  if (description_.languages.empty())
    return handle_error({ErrorCode::unavailable, "the channel's feed has closed"});
  live_index_ = std::max(description_.released_end - 1, description_.first_bundle);
  const MediaSpan span = get_media_span(bundle).value_or(MediaSpan{});
  // The description has the position of the most delayed output.
  if (selection_ == OutputSelection::undelayed && !delayed_languages_.empty())
    live_index_ = std::max(live_index_, bundle.index);
  const bool is_paused = bundle.video.frames.empty() || is_held_picture(bundle.video);
  const Duration duration = backfill_duration + (is_paused ? max_picture_hold : 0s);
  const BundleIndex backfill_count =
      duration / std::clamp(span.end - span.start, min_bundle_interval, max_bundle_interval);
  // The probe starts at the last keyframe, which can be older: the picture may be still, or keyframes rare.
  first_index_ = std::min(live_index_ - std::min(live_index_, backfill_count), bundle.index);
  first_index_ = std::max(first_index_, description_.first_bundle);
  start_outputs();
  on_change_(nullptr);
}

void HlsStream::handle_probe_message(const WatchEnded&) {
  handle_error({ErrorCode::unknown_channel, "the stream has ended"});
}

void HlsStream::start_outputs() {
  connections_.clear();
  renditions_.clear();
  renditions_.reserve(max_rendition_count + 2 * description_.languages.size() + 1);
  video_renditions_.clear();
  first_time_.reset();
  aligner_ = OutputAligner(description_.output_delays);
  add_video_rendition({make_video_packager(load_cmaf_muxer()), first_index_, description_.first_bundle});
  output_renditions_.assign(description_.languages.size(), {});
  cue_receivers_.assign(description_.languages.size(), {});
  for (size_t index = 0; index < description_.languages.size(); ++index) {
    for (NamedRendition& named : make_output_renditions(description_, index, first_index_)) {
      output_renditions_[index].push_back(renditions_.size());
      renditions_.push_back(std::move(named));
    }
    const std::string& language = description_.languages[index];
    connections_.push_back(open_connection(
        {.channel = channel_name_, .language = language, .cursor = Cursor{incarnation_, first_index_}},
        [this, index](const Frame& frame) { align_output_frame(index, frame); }));
  }
}

void HlsStream::align_output_frame(size_t output_index, const Frame& frame) {
  // The aligner may hold the end of an output for seconds. What happens to its connection meanwhile, such as
  // the edge's close or an error of the next incarnation, does not concern this stream.
  const bool is_last = is_end_of_output(frame);
  const std::unique_ptr<Connection> closing = is_last ? std::move(connections_[output_index]) : nullptr;
  if (description_.output_delays.empty()) return handle_output_frame(output_index, frame);
  aligner_.add_frame(output_index, frame, is_last);
  while (const auto next = aligner_.take_frame()) handle_output_frame(next->first, next->second);
}

bool HlsStream::is_end_of_output(const Frame& frame) const {
  return frame.type == WatchEnded::type ||
         (frame.type == WatchAccepted::type &&
          decode<WatchAccepted>(frame.body).cursor.incarnation != incarnation_);
}

void HlsStream::handle_output_frame(size_t output_index, const Frame& frame) {
  CueReceiver& cues = cue_receivers_[output_index];
  if (frame.type == Bundle::type) {
    auto bundle = decode<Bundle>(frame.body);
    cues.complete_bundle(bundle);
    add_bundle(output_index, bundle);
  } else if (frame.type == BundleCues::type) {
    cues.handle_message(decode<BundleCues>(frame.body));
  } else if (frame.type == TimelineUpdate::type) {
    cues.handle_message(decode<TimelineUpdate>(frame.body));
  } else if (is_end_of_output(frame)) {
    is_truncated_ |= frame.type == WatchAccepted::type;
    finish_output(output_index);
  }
}

void HlsStream::add_bundle(size_t output_index, const Bundle& bundle) {
  const auto add_to_rendition = [&](size_t index, const Bundle& content) {
    NamedRendition& named = renditions_[index];
    if (!named.rendition.add_bundle(content) && bundle.index != live_index_) return;
    named.cached_playlist = {};
    // Every playlist has the marks of all renditions.
    if (std::ranges::any_of(renditions_, has_marks)) {
      for (const NamedRendition& other : renditions_) other.cached_playlist = {};
    }
    on_change_(&named);
  };
  // The video comes from whichever output is first, so that no language holds it back.
  if (bundle.index == renditions_.front().rendition.get_next_index()) {
    const std::vector<Bundle> videos = split_video(bundle, video_renditions_.size());
    // Until now a lower rendition has had the frames of the lowest one, so it starts as a copy of that.
    while (video_renditions_.size() < videos.size())
      add_video_rendition(renditions_[video_renditions_.back()].rendition);
    for (size_t index = 0; index < videos.size(); ++index)
      add_to_rendition(video_renditions_[index], videos[index]);
    if (const std::optional<MediaSpan> span = get_media_span(bundle); span && !first_time_)
      first_time_ = span->start;
    if (bundle.index == live_index_ && extend_backfill(bundle)) return;
  }
  for (const size_t index : output_renditions_[output_index]) add_to_rendition(index, bundle);
}

void HlsStream::add_video_rendition(Rendition rendition) {
  const std::string name(video_names[video_renditions_.size()]);
  video_renditions_.push_back(renditions_.size());
  renditions_.push_back({NamedRendition::Kind::video, name, "", std::move(rendition)});
}

// The first estimate is too short if earlier bundles had a higher rate, or if they start with a held picture
// or far from a keyframe.
bool HlsStream::extend_backfill(const Bundle& live_bundle) {
  const Rendition& video = renditions_.front().rendition;
  const std::optional<MediaSpan> span = get_media_span(live_bundle);
  if (video.get_segments().size() >= required_segment_count || first_index_ == description_.first_bundle ||
      has_reached_retention_ ||
      (span && span->start - first_time_.value_or(span->start) >= max_backfill_duration))
    return false;
  previous_first_index_ = first_index_;
  first_index_ -= std::min(first_index_ - description_.first_bundle, live_index_ - first_index_ + 1);
  start_outputs();
  return true;
}

void HlsStream::finish_output(size_t output_index) {
  connections_[output_index].reset();
  const auto finish_rendition = [this](size_t index) {
    Rendition& rendition = renditions_[index].rendition;
    if (time_since_stop_) return rendition.abort();
    is_truncated_ ? rendition.truncate() : rendition.finish();
  };
  std::ranges::for_each(output_renditions_[output_index], finish_rendition);
  const auto is_output_finished = [this](const std::vector<size_t>& indices) {
    return renditions_[indices.back()].rendition.is_finished();
  };
  if (std::ranges::all_of(output_renditions_, is_output_finished))
    std::ranges::for_each(video_renditions_, finish_rendition);
  for (const NamedRendition& named : renditions_) named.cached_playlist = {};
  on_change_(nullptr);
}

void HlsStream::handle_error(const Error& error) {
  if (error.code == ErrorCode::cursor_expired && first_index_ < live_index_) {
    // The retention is shorter than the backfill.
    has_reached_retention_ = true;
    const BundleIndex next_index = first_index_ + (live_index_ - first_index_) / 4 + 1;
    first_index_ =
        first_index_ < previous_first_index_ ? std::min(next_index, previous_first_index_) : next_index;
    return start_outputs();
  }
  if (error.code == ErrorCode::channel_ended && !renditions_.empty()) {
    time_since_stop_ = 0us;
    for (size_t index = 0; index < connections_.size(); ++index) finish_output(index);
    return;
  }
  connections_.clear();
  error_ = error;
  on_change_(nullptr);
}

}  // namespace tracksplit

#include "roles/merger/output_streams.h"

#include "protocol/peer/reference_messages.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/core/frame_samples.h"
#include "base/core/output_delay.h"

namespace tracksplit {
namespace {

constexpr size_t max_queued_size_for_replay = 1024 * 1024;
/// A viewer that resumes after a failover is less far behind its delay. It must not wait.
constexpr Duration max_live_lag = 5s;
constexpr BundleIndex max_bundles_per_second = 120;
constexpr size_t max_recent_join_count = 32;
constexpr size_t max_queued_size = 32 * 1024 * 1024;

BundleIndex find_fastest_bundle(const OutputProgress& progress) {
  if (progress.outputs.empty()) return 0;
  return std::ranges::max(progress.outputs, {}, &OutputCursor::next_bundle).next_bundle;
}

}  // namespace

OutputStreams::OutputStreams(Runtime& runtime, const StoredLog& log, WorkBudget& budget, NodeClocks& clocks,
                             const ChannelSnapshot& start, const DeferredFrames& deferred_frames,
                             std::function<void()> request_flush)
    : log_(log),
      budget_(budget),
      arrivals_(runtime, clocks, start.input.last_arrivals, find_fastest_bundle(start.outputs)),
      last_join_bundle_(start.outputs.last_join_bundle),
      video_end_(find_fastest_bundle(start.outputs)),
      max_output_delay_(compute_max_output_delay(log.get_config())),
      max_viewer_delay_(compute_max_viewer_delay(log.get_config())),
      request_flush_(std::move(request_flush)),
      cuts_(start.takeovers.cuts),
      deferred_frames_(deferred_frames) {}

OutputStreams::~OutputStreams() {
  for (const Subscription& subscription : subscriptions_) {
    subscription.link->send(
        CloseStream{subscription.stream, {ErrorCode::unavailable, "the channel leader has changed"}});
  }
}

OutputStreams::JoinPoint OutputStreams::find_delayed_join_point() const {
  JoinPoint point{last_join_bundle_};
  if (max_viewer_delay_ == 0us) return point;
  const Duration playout_delay = log_.get_config().request.playout_delay;
  point.awaits_history = playout_delay > 0us && log_.is_history_pending();
  constexpr BundleIndex any_bundle = std::numeric_limits<BundleIndex>::max();
  for (auto index = log_.find_checkpoint(any_bundle, log_.get_commit_index()); index;
       index = log_.find_checkpoint(any_bundle, *index - 1)) {
    if (*index == LogIndex{}) return {};
    const auto snapshot = decode<ChannelSnapshot>(log_.get_checkpoint(*index).snapshot);
    const auto is_due = [&](Duration delay) {
      return snapshot.input.find_last_timestamp() && arrivals_.is_due(snapshot.input.last_arrivals, delay);
    };
    if (is_due(playout_delay)) point.awaits_history = false;
    if (!log_.find_checkpoint(snapshot.outputs.last_join_bundle, *index)) break;
    point.bundle = std::min(point.bundle, snapshot.outputs.last_join_bundle);
    if (is_due(max_viewer_delay_)) break;
  }
  return point;
}

OutputStreams::JoinPoint OutputStreams::find_live_start(std::optional<BundleIndex> resume_bundle) const {
  // Under a delay the viewers' cursors differ by seconds, and a splice needs the frames since a keyframe.
  if (!resume_bundle || max_viewer_delay_ > 0us || !cuts_.empty() ||
      *resume_bundle + max_bundles_per_second < last_join_bundle_)
    return find_delayed_join_point();
  return {std::min(*resume_bundle, video_end_)};
}

OutputStreams::JoinPoint OutputStreams::find_join_point(BundleIndex bundle) const {
  if (const auto next = std::ranges::upper_bound(recent_join_bundles_, bundle);
      next != recent_join_bundles_.begin() && log_.find_checkpoint(next[-1], log_.get_commit_index()))
    return {next[-1]};
  BundleIndex first_retained = bundle;
  for (auto index = log_.find_checkpoint(bundle, log_.get_commit_index()); index;
       index = log_.find_checkpoint(bundle, *index - 1)) {
    if (*index == LogIndex{}) return {};
    first_retained = std::min(first_retained, log_.get_checkpoint(*index).next_bundle);
    const BundleIndex join_point =
        decode<ChannelSnapshot>(log_.get_checkpoint(*index).snapshot).outputs.last_join_bundle;
    if (join_point <= bundle && log_.find_checkpoint(join_point, *index)) return {join_point};
  }
  return {first_retained, log_.is_history_pending()};
}

bool OutputStreams::update_join_point(Subscription& subscription) const {
  if (subscription.is_accepted) return true;
  const bool was_deferred =
      std::exchange(subscription.is_deferred, subscription.is_start_optional && are_joins_deferred_);
  if (subscription.is_deferred) return false;
  if (!subscription.awaits_history && !was_deferred) return true;
  JoinPoint point = subscription.dependent_bundle ? find_join_point(*subscription.dependent_bundle)
                                                  : find_delayed_join_point();
  if (was_deferred) point.bundle = std::min(point.bundle, replay_join_bundle_);
  if (subscription.is_start_optional) point.bundle = std::max(point.bundle, deferral_end_bundle_);
  subscription.next_video = point.bundle;
  std::ranges::fill(subscription.next_audio, point.bundle);
  subscription.awaits_history = point.awaits_history;
  return !point.awaits_history;
}

void OutputStreams::open(Link& link, const Subscribe& request, SourceTime end_timestamp) {
  auto [first_bundle, awaits_history] = request.first_bundle
                                            ? JoinPoint{*request.first_bundle, request.starts_at_join_point}
                                            : find_live_start(request.resume_bundle);
  if (!request.first_bundle) first_bundle = std::max(first_bundle, deferral_end_bundle_);
  subscriptions_.push_back(
      {.link = &link,
       .stream = request.stream,
       .end_bundle = request.end_bundle.value_or(std::numeric_limits<BundleIndex>::max()),
       .end_timestamp = end_timestamp,
       .next_video = first_bundle,
       .next_audio = std::vector(log_.get_config().outputs.size(), first_bundle),
       .is_start_optional = !request.first_bundle,
       .is_deferred = !request.first_bundle && are_joins_deferred_,
       .awaits_history = awaits_history,
       .dependent_bundle = request.starts_at_join_point ? request.first_bundle : std::nullopt});
  Subscription& subscription = subscriptions_.back();
  if (request.next_bundles.size() == subscription.next_audio.size() &&
      std::ranges::min(request.next_bundles) == request.first_bundle) {
    subscription.next_audio = request.next_bundles;
    subscription.next_video = std::ranges::max(request.next_bundles);
  }
}

void OutputStreams::close(const Link& link, const StreamKey& stream) {
  std::erase_if(subscriptions_,
                [&](const Subscription& item) { return item.link == &link && item.stream == stream; });
}

void OutputStreams::close_all(const Link& link) {
  std::erase_if(subscriptions_, [&](const Subscription& item) { return item.link == &link; });
}

void OutputStreams::handle_audience(const Link& link, const ReportAudience& report) {
  for (Subscription& item : subscriptions_) {
    if (item.link == &link && item.stream == report.stream) item.viewer_count = report.viewer_count;
  }
}

void OutputStreams::allow_early_release(const Link& link, const StreamKey& stream, Instant now) {
  for (Subscription& item : subscriptions_) {
    if (item.link == &link && item.stream == stream) item.early_end_time = now + early_release_duration;
  }
}

bool OutputStreams::has_early_subscriber(Instant now) {
  bool has_subscriber = false;
  for (Subscription& item : subscriptions_) {
    if (item.early_end_time <= now) item.early_end_time.reset();
    has_subscriber |= item.early_end_time.has_value();
  }
  return has_subscriber;
}

void OutputStreams::publish_early(ReleaseCondition condition) {
  uint64_t end = uncommitted_.get_first();
  while (end < uncommitted_.get_end() && uncommitted_[end].first <= condition.index &&
         !std::holds_alternative<EndRelease>(uncommitted_[end].second))
    ++end;
  if (end == uncommitted_.get_first()) return;
  condition.index = uncommitted_[end - 1].first;
  for (Subscription& subscription : subscriptions_) {
    if (!subscription.is_live || !subscription.early_end_time || subscription.early_index >= condition.index)
      continue;
    subscription.early_index = condition.index;
    condition.stream = subscription.stream;
    subscription.link->send(condition);
    // The subscription's cursors skip the parts that it already has, now and after their commit.
    for (uint64_t ordinal = uncommitted_.get_first(); ordinal < end; ++ordinal)
      send(subscription, uncommitted_[ordinal].second);
  }
}

uint32_t OutputStreams::count_viewers() const {
  uint32_t viewer_count = 0;
  for (const Subscription& item : subscriptions_) viewer_count += item.viewer_count;
  return viewer_count;
}

uint32_t OutputStreams::estimate_audience() const {
  const auto is_live = [](const Subscription& item) { return item.is_live && !item.is_closed; };
  return std::max(count_viewers(), static_cast<uint32_t>(std::ranges::count_if(subscriptions_, is_live)));
}

bool OutputStreams::has_lagging_subscriber() const {
  return std::ranges::any_of(subscriptions_, [](const Subscription& item) {
    return !item.is_closed && (!item.is_live || !item.link->is_responsive());
  });
}

void OutputStreams::publish(LogIndex commit_index) {
  for (Subscription& subscription : subscriptions_) {
    if (subscription.link->get_queued_size() > max_queued_size) subscription.is_live = false;
    if (subscription.announced_index < std::min(subscription.early_index, commit_index)) {
      subscription.announced_index = commit_index;
      subscription.link->send(EntriesCommitted{subscription.stream, commit_index});
    }
  }
  for (; !uncommitted_.empty() && uncommitted_.front().first <= commit_index; uncommitted_.pop_front()) {
    const auto* video = std::get_if<VideoRelease>(&uncommitted_.front().second);
    if (video != nullptr && video->is_join_point) record_join_point(*video);
    if (video != nullptr) sample_frame(FramePoint::leader_committed, log_.get_channel(), video->timestamp);
    for (Subscription& subscription : subscriptions_) {
      if (subscription.is_live) send(subscription, uncommitted_.front().second);
    }
  }
  for (Subscription& subscription : subscriptions_) {
    if (subscription.is_live || !update_join_point(subscription) ||
        !load_payloads(subscription, commit_index) || !catch_up(subscription, commit_index))
      continue;
    subscription.replay = nullptr;
    subscription.payloads = nullptr;
    subscription.is_live = true;
  }
  std::erase_if(subscriptions_, [](const Subscription& item) { return item.is_closed; });
}

void OutputStreams::record_join_point(const VideoRelease& video) {
  const BundleIndex bundle = last_join_bundle_ = video.bundle;
  if (cuts_.empty()) return;
  if (video.timestamp <= deferred_frames_.end_timestamp) deferral_end_bundle_ = bundle;
  if (recent_join_bundles_.size() == max_recent_join_count)
    recent_join_bundles_.erase(recent_join_bundles_.begin());
  recent_join_bundles_.push_back(bundle);
}

void OutputStreams::announce_suspension(const std::string& reason) {
  for (Subscription& subscription : subscriptions_) {
    if (subscription.is_live && std::exchange(subscription.is_suspended, !reason.empty()) == reason.empty())
      subscription.link->send(OutputSuspension{subscription.stream, reason});
  }
}

void OutputStreams::send(Subscription& subscription, const Release& release) {
  const auto advance_cursor = [&](BundleIndex bundle, BundleIndex& next_bundle) {
    if (bundle < next_bundle || bundle >= subscription.end_bundle) return false;
    TRACKSPLIT_CHECK(bundle == next_bundle);
    ++next_bundle;
    return true;
  };
  if (subscription.awaits_payloads) return;
  Link& link = *subscription.link;
  if (const auto* audio = std::get_if<AudioRelease>(&release)) {
    if (!advance_cursor(audio->bundle, subscription.next_audio[audio->output_index])) return;
    link.send(AudioPartOf<const BundleAudio*>{subscription.stream, audio->bundle, audio->output_index,
                                              &audio->audio});
  } else if (const auto* video = std::get_if<VideoRelease>(&release)) {
    if (video->timestamp >= subscription.end_timestamp)
      subscription.end_bundle = std::min(subscription.end_bundle, video->bundle);
    const bool is_deferred = has_deferred_frame(*video, deferred_frames_);
    if (is_deferred && subscription.payloads == nullptr && video->bundle >= subscription.next_video &&
        video->bundle < subscription.end_bundle) {
      subscription.awaits_payloads = true;
      subscription.is_live = false;
    } else if (advance_cursor(video->bundle, subscription.next_video)) {
      is_deferred ? send_video(subscription, subscription.payloads->restore_release(*video))
                  : send_video(subscription, *video);
    }
  } else {
    send_end(subscription);
  }
}

void OutputStreams::send_video(Subscription& subscription, const VideoRelease& video) {
  Link& link = *subscription.link;
  if (!video.references.frames.empty()) link.send(VideoReferences{subscription.stream, video.references});
  std::optional<SentArrival> arrival;
  if (max_viewer_delay_ > 0us) arrival = arrivals_.describe_arrival(video);
  link.send(VideoPartOf<const BundleVideo*>{
      subscription.stream, video.bundle, video.is_join_point, video.is_private, arrival, video.losses,
      video.cues, video.timeline ? subscription.timeline.take_update(*video.timeline) : std::nullopt,
      video.held_picture.frames.empty() ? &video.video : &video.held_picture});
}

bool OutputStreams::load_payloads(Subscription& subscription, LogIndex commit_index) {
  if (!subscription.awaits_payloads) return true;
  if (deferred_frames_.is_pending || commit_index < deferred_frames_.last_index) return false;
  if (subscription.payloads == nullptr) subscription.payloads = payloads_.lock();
  if (subscription.payloads == nullptr)
    payloads_ = subscription.payloads =
        std::make_shared<PayloadLoader>(log_, deferred_frames_, request_flush_);
  subscription.awaits_payloads = !subscription.payloads->load_payloads();
  return !subscription.awaits_payloads;
}

void OutputStreams::send_end(Subscription& subscription) {
  // A range that stops before the end of the stream is closed by its subscriber.
  if (std::ranges::min(subscription.next_audio) < subscription.end_bundle)
    subscription.link->send(OutputEnded{.stream = subscription.stream});
  subscription.is_closed = true;
}

void OutputStreams::close_as_expired(Subscription& subscription) {
  subscription.is_closed = true;
  subscription.link->send(CloseStream{
      subscription.stream,
      {ErrorCode::cursor_expired,
       fmt::format("bundle {} is no longer retained", std::ranges::min(subscription.next_audio))}});
}

void OutputStreams::accept(Subscription& subscription) {
  if (std::exchange(subscription.is_accepted, true)) return;
  const ChannelConfig& config = log_.get_config();
  SubscribeAccepted accepted{subscription.stream, std::ranges::min(subscription.next_audio),
                             config.request.format};
  for (const OutputConfig& output : config.outputs) {
    if (output.caption_track && config.request.rates.audio.is_present())
      accepted.caption_outputs.push_back(static_cast<uint8_t>(accepted.languages.size()));
    accepted.languages.push_back(output.language);
    if (max_output_delay_ > 0us) accepted.output_delays.push_back(compute_output_delay(config, output));
  }
  accepted.cuts = cuts_;
  accepted.playout_delay = config.request.playout_delay;
  if (max_viewer_delay_ > 0us && subscription.is_start_optional && accepted.first_bundle < last_join_bundle_)
    accepted.backlog_end = last_join_bundle_ + 1;
  if (subscription.is_start_optional && accepted.first_bundle > last_join_bundle_ &&
      log_.find_checkpoint(last_join_bundle_, log_.get_commit_index()))
    accepted.skipped_join_point = last_join_bundle_;
  subscription.link->send(accepted);
}

bool OutputStreams::start_replay(Subscription& subscription, LogIndex commit_index) {
  subscription.replay = LogReplay::create(log_, subscription.next_audio, commit_index, request_flush_);
  if (subscription.replay == nullptr && subscription.is_start_optional && !subscription.is_accepted) {
    const auto index = log_.find_checkpoint(std::numeric_limits<BundleIndex>::max(), commit_index);
    if (!index) return false;
    subscription.next_video = log_.get_checkpoint(*index).next_bundle;
    std::ranges::fill(subscription.next_audio, subscription.next_video);
    return start_replay(subscription, commit_index);
  }
  if (subscription.replay == nullptr) return false;
  if (subscription.dependent_bundle)
    subscription.replay->get_state().request_references(subscription.next_video);
  accept(subscription);
  return true;
}

bool OutputStreams::catch_up(Subscription& subscription, LogIndex commit_index) {
  const BundleIndex max_live_bundle_lag = (max_live_lag + max_viewer_delay_) / 1s * max_bundles_per_second;
  std::vector<Release> releases;
  while (!subscription.is_closed && subscription.link->get_queued_size() <= max_queued_size_for_replay) {
    const bool has_replay = subscription.replay != nullptr || start_replay(subscription, commit_index);
    // A refusal or a wait may be about an index of another generation, which the cuts let the edge recognize.
    if (!cuts_.empty() && !subscription.is_start_optional) accept(subscription);
    if (!has_replay && log_.is_history_pending()) return false;
    if (has_replay && subscription.next_video + max_live_bundle_lag < last_join_bundle_ &&
        subscription.replay->needs_read(commit_index) && !budget_.try_start(OptionalWork::replay_chunk))
      return false;
    const auto status =
        has_replay ? subscription.replay->replay_through(commit_index, releases) : LogReplay::Status::failed;
    for (const Release& release : releases) send(subscription, release);
    releases.clear();
    if (subscription.awaits_payloads) {
      subscription.replay = nullptr;
      request_flush_();
      return false;
    }

    if (status == LogReplay::Status::failed && log_.is_history_pending()) {
      subscription.replay = nullptr;
      return false;
    }
    if (status == LogReplay::Status::failed) {
      close_as_expired(subscription);
    } else if (std::ranges::min(subscription.next_audio) >= subscription.end_bundle) {
      subscription.is_closed = true;
    } else if (status == LogReplay::Status::complete) {
      // The replay may have started from a checkpoint that follows the end.
      if (subscription.replay->get_state().get_outputs().is_finished && !subscription.is_closed)
        send_end(subscription);
      return true;
    } else if (subscription.replay->is_reading()) {
      return false;
    }
  }
  return false;
}

}  // namespace tracksplit

#include "media_ingest/media_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "media_ingest/picture_size.h"

namespace tracksplit {
namespace {

constexpr ptrdiff_t measured_frame_count = 6;
/// About two seconds of audio; a stream without video by then gets the default frame rate.
constexpr size_t max_first_frame_count = 100;
constexpr int default_frame_rate = 30;
/// How long a closed connection's units may wait for the cluster.
constexpr Duration finish_timeout = 30s;

/// Rounds to a usual rate, so that a reconnecting encoder repeats its request and needs no coordinator.
Duration estimate_frame_interval(const std::vector<MediaFrame>& frames) {
  std::vector<Duration> times;
  for (const MediaFrame& frame : frames) {
    if (frame.source == Source::video) times.push_back(frame.decode_time);
  }
  if (times.size() < 2 || times.back() <= times.front()) return Duration(1s) / default_frame_rate;
  const Duration mean_interval = (times.back() - times.front()) / (std::ssize(times) - 1);
  const int rate = std::ranges::min({15, 20, 24, 25, 30, 50, 60, 120}, {}, [&](int candidate) {
    return abs(Duration(1s) / candidate - mean_interval);
  });
  return Duration(1s) / rate;
}

}  // namespace

MediaPublisher::MediaPublisher(Runtime& runtime, PublisherOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      close_timer_(runtime.create_timer([this] { handle_close_timeout(); })) {}

void MediaPublisher::add_frame(MediaFrame frame) {
  if (frame.source == Source::video && frame.is_keyframe) check_picture_size(frame.payload);
  if (builder_) return builder_->add_frame(std::move(frame));
  first_frames_.push_back(std::move(frame));
  const ptrdiff_t video_frame_count = std::ranges::count(first_frames_, Source::video, &MediaFrame::source);
  if (first_frames_.size() >= max_first_frame_count ||
      (has_keyframe_ && video_frame_count >= measured_frame_count)) {
    start_publishing();
  }
}

void MediaPublisher::check_picture_size(ByteSpan keyframe) {
  const std::optional<PictureSize> size = parse_picture_size(keyframe);
  if (!std::exchange(has_keyframe_, true)) picture_size_ = size;
  if (size && picture_size_ && size->get_pixel_count() > picture_size_->get_pixel_count()) {
    throw MediaError(fmt::format("picture_size={} exceeds picture_size={}, with which the stream started",
                                 size->format(), picture_size_->format()));
  }
}

void MediaPublisher::start_publishing() {
  PipelineSelector selector = PipelineSelector::parse(options_.channel.pipeline);
  if (picture_size_) selector.picture_size = picture_size_;
  options_.channel.pipeline = selector.format();
  const Duration frame_interval = estimate_frame_interval(first_frames_);
  options_.channel.rates.video.unit_interval = frame_interval;
  publisher_.emplace(
      runtime_, options_,
      Publisher::Handlers{
          .on_accepted =
              [this](ChannelId incarnation, const std::string& address) {
                spdlog::info("encoder is publishing: channel={:?} incarnation={} ingest={}",
                             get_channel_name(), to_integer(incarnation), address);
              },
          .on_outcome = [this](const Unit&, UnitOutcome outcome,
                               auto) { lost_unit_count_ += outcome == UnitOutcome::acknowledged ? 0 : 1; },
          .on_finished =
              [this](const std::optional<Error>& error) {
                spdlog::info("encoder session finished: channel={:?} unacknowledged_unit_count={}",
                             get_channel_name(), lost_unit_count_);
                is_finished_ = true;
                if (error) refusal_ = error->message;
              }});
  builder_.emplace(frame_interval, [this](Unit unit) { publish_unit(std::move(unit)); });
  for (MediaFrame& frame : std::exchange(first_frames_, {})) builder_->add_frame(std::move(frame));
}

void MediaPublisher::publish_unit(Unit unit) {
  if (refusal_ || publisher_->publish(std::move(unit))) return;
  refusal_ =
      fmt::format("{} bytes are waiting for the cluster's acknowledgement", publisher_->get_buffered_size());
}

void MediaPublisher::close(Duration reconnect_timeout) {
  if (!builder_) {
    // A connection that carried only a few frames must not take a live channel over.
    is_finished_ = true;
    return;
  }
  builder_->flush();
  close_timer_->start_at(runtime_.now() + reconnect_timeout);
}

void MediaPublisher::handle_close_timeout() {
  if (is_finished_) return;
  if (!std::exchange(is_ending_, true)) {
    publisher_->finish();
    return close_timer_->start_at(runtime_.now() + finish_timeout);
  }
  spdlog::warn("abandoned encoder session: channel={:?} unacknowledged_size={}", get_channel_name(),
               publisher_->get_buffered_size());
  is_finished_ = true;
}

}  // namespace tracksplit

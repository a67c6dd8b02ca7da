#include "media/gateway/media_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/core/timing.h"

namespace tracksplit {
namespace {

constexpr ptrdiff_t measured_frame_count = 6;
/// About two seconds of audio; a stream without video by then gets the default format.
constexpr size_t max_first_frame_count = 100;
constexpr size_t max_queued_frame_count = 1 << 16;
/// Over twice the time after which a silent session loses its channel.
constexpr Duration takeover_timeout = 1500ms;
/// An accepted session that makes no progress for this long no longer delays its successors' requests: its
/// log may be lost, and the leader keeps their order otherwise.
constexpr Duration progress_timeout = default_timing.get_operation_timeout();
constexpr Duration missing_picture_timeout = 3s;
/// How long a closed connection waits for its first acceptance. It bounds the memory of an encoder that keeps
/// reconnecting during an outage. An accepted session waits until the cluster acknowledges or refuses it.
constexpr Duration acceptance_timeout = 10min;

}  // namespace

bool MediaPublisher::FrameQueue::can_push(const MediaFrame& frame) const {
  return size + frame.payload.size() <= max_queued_media_size && frames.size() < max_queued_frame_count;
}

void MediaPublisher::FrameQueue::push(MediaFrame frame) {
  if (!can_push(frame))
    throw MediaError(fmt::format("{} bytes are waiting for the cluster to accept the channel", size));
  size += frame.payload.size();
  frames.push_back(std::move(frame));
}

MediaPublisher::MediaPublisher(GatewayContext& context, PublisherOptions options, EncoderTraits traits,
                               std::function<void()> on_authorized)
    : context_(context),
      options_(std::move(options)),
      traits_(traits),
      on_authorized_(std::move(on_authorized)),
      normalizer_(context.converters,
                  {.on_frame = [this](MediaFrame frame) { handle_normalized_frame(std::move(frame)); },
                   .on_ready = [this] { run_step(); },
                   .on_timed_frame = [this](MediaFrame& frame) { cues_.detach_cues(frame); }}),
      reservation_(context, {.channel = options_.channel, .token = options_.token}, normalizer_.get_video(),
                   [this] { run_step(); }),
      builder_([this](Unit unit) {
        if (state_ != State::discarding) publish_unit(std::move(unit));
      }),
      order_entry_(context.session_order, options_.channel.name,
                   [this] { return end_time_ && is_delivering(); }),
      last_picture_time_(context.loop.get_observed_time()),
      last_video_input_time_(last_picture_time_) {
  if (traits.aligns_timestamps) normalizer_.disable_timestamp_repair();
}

void MediaPublisher::add_frame(MediaFrame frame) {
  if (frame.source == Source::video) last_video_input_time_ = context_.loop.get_observed_time();
  if (state_ == State::waiting || state_ == State::discarding) publisher_->report_new_input();
  cues_.attach_cues(frame);
  run_step([&] { input_.push(std::move(frame)); });
}

void MediaPublisher::handle_tick() {
  const Instant now = context_.loop.get_observed_time();
  if (state_ == State::waiting && now - wait_start_time_ >= takeover_timeout) start_discarding();
  run_step([&] { normalizer_.handle_tick(context_.loop.now(), now); });
}

void MediaPublisher::close(Duration reconnect_timeout) {
  end_time_ = context_.loop.get_observed_time() + reconnect_timeout;
  run_step();
}

std::string MediaPublisher::explain_missing_picture() {
  const Instant now = context_.loop.get_observed_time();
  if (now - last_picture_time_ < missing_picture_timeout) return "";
  if (now - last_video_input_time_ >= missing_picture_timeout) return "the encoder sends no video";
  return normalizer_.get_video().explain_missing_picture();
}

const char* MediaPublisher::take_loss() {
  if (normalizer_.take_converter_restart())
    return "has lost frames because its converter failed and was restarted";
  if (normalizer_.take_converter_replay())
    return "was delayed because its converter failed and was restarted";
  if (std::exchange(has_rejected_video_, false))
    return "sends video that is too late for the output, which skips it up to the next keyframe";
  if (cues_.take_loss()) return "sends cues that exceed the limits of size or rate, which are dropped";
  return nullptr;
}

std::optional<RefusalCause> MediaPublisher::classify_refusal() const {
  if (state_ > State::queued) return std::nullopt;
  return reservation_.get_refusal() ? RefusalCause::unauthorized : RefusalCause::unusable_stream;
}

void MediaPublisher::run_step(const std::function<void()>& action) {
  try {
    if (!refusal_ && state_ < State::ending) {
      if (action) action();
      process_frames();
    }
  } catch (const MediaError& error) {
    refusal_ = error.what();
  }
  if (end_time_ && !is_finished()) advance_closing();
}

void MediaPublisher::process_frames() {
  if (!reservation_.is_looked_up()) return;
  if (reservation_.get_refusal()) throw MediaError(*reservation_.get_refusal());
  normalizer_.set_max_kbps(reservation_.get_kbps());
  if (on_authorized_) {
    const bool needs_admission = traits_.awaits_admission && !reservation_.has_limit();
    if (needs_admission) finish_measurement();
    if (state_ != State::queued && state_ != State::requesting) std::exchange(on_authorized_, nullptr)();
  }
  for (MediaFrame& frame : std::exchange(input_, {}).frames) {
    normalizer_.add_frame(std::move(frame), context_.loop.now(), context_.loop.get_observed_time());
    // The limit that results from the measurement applies from the next frame on.
    if (state_ == State::measuring) normalizer_.emit_frames();
  }
  if (end_time_ && !std::exchange(is_normalizer_finished_, true)) normalizer_.finish_stream();
  normalizer_.emit_frames();
  if (state_ == State::queued && !order_entry_.is_blocked()) request_channel();
  if (state_ == State::discarding) cues_.discard_cues();
  if (state_ != State::publishing) return;
  cues_.publish_cues(*publisher_);
  reservation_.raise_limit(incarnation_);
  builder_.set_frame_interval(std::max(reservation_.get_frame_interval(),
                                       normalizer_.get_video().get_source_format().frame_interval));
  for (MediaFrame& frame : std::exchange(output_, {}).frames) {
    if (frame.picture_size) is_picture_reserved_ = reservation_.covers_picture(*frame.picture_size);
    if (frame.source == Source::audio || is_picture_reserved_) builder_.add_frame(std::move(frame));
  }
}

void MediaPublisher::handle_normalized_frame(MediaFrame frame) {
  if (frame.source == Source::video) last_picture_time_ = context_.loop.get_observed_time();
  if (state_ == State::waiting && !output_.can_push(frame)) start_discarding();
  if (state_ != State::discarding) {
    output_.push(std::move(frame));
  } else if (frame.source == Source::audio) {
    // The builder also gets discarded audio, because its audio clock would otherwise delay the first packets
    // after a takeover.
    builder_.add_frame(std::move(frame));
  }
  if (state_ == State::measuring && has_measured_video()) finish_measurement();
}

void MediaPublisher::finish_measurement() {
  state_ = State::queued;
  options_.channel = reservation_.declare_video();
}

bool MediaPublisher::has_measured_video() const {
  return output_.frames.size() >= max_first_frame_count ||
         std::ranges::count(output_.frames, Source::video, &MediaFrame::source) >= measured_frame_count;
}

void MediaPublisher::request_channel() {
  state_ = State::requesting;
  options_.is_backup = true;
  publisher_.emplace(
      context_.loop, options_,
      Publisher::Handlers{
          .on_accepted = [this](ChannelId id, const std::string& address) { handle_acceptance(id, address); },
          .on_outcome = std::bind_front(&MediaPublisher::handle_outcome, this),
          .on_finished =
              [this](const std::optional<Error>& error) {
                spdlog::info("encoder session finished: channel={:?} unacknowledged_unit_count={}",
                             get_channel_name(), lost_unit_count_);
                state_ = State::finished;
                cluster_error_ = error;
                if (error) refusal_ = error->message;
              },
          .on_interrupted =
              [this](const Error&) {
                if (state_ == State::waiting) state_ = State::requesting;
              },
          .on_waiting =
              [this] {
                if (state_ == State::discarding)
                  run_step([this] { normalizer_.get_video().prepare_keyframe(); });
                if (state_ != State::requesting) return;
                state_ = State::waiting;
                wait_start_time_ = context_.loop.get_observed_time();
              },
          .on_delayed = [this] { wait_start_time_ = context_.loop.get_observed_time(); },
          .on_cue_outcome =
              [this](const Cue&, const std::string& refusal) {
                if (!refusal.empty()) cues_.record_loss();
              }});
}

void MediaPublisher::start_discarding() {
  spdlog::info("encoder waits as a backup: channel={:?} discarded_frame_count={}", get_channel_name(),
               output_.frames.size());
  state_ = State::discarding;
  output_ = {};
}

bool MediaPublisher::is_delivering() const {
  if (state_ < State::publishing) return state_ != State::discarding;
  return !is_finished() && publisher_->get_buffered_size() > 0 &&
         context_.loop.get_observed_time() - progress_time_ < progress_timeout;
}

void MediaPublisher::handle_acceptance(ChannelId incarnation, const std::string& address) {
  spdlog::info("encoder is publishing: channel={:?} incarnation={} ingest={}", get_channel_name(),
               to_integer(incarnation), address);
  incarnation_ = incarnation;
  progress_time_ = context_.loop.get_observed_time();
  if (state_ == State::discarding) normalizer_.get_video().request_keyframe();
  state_ = std::max(state_, State::publishing);
  run_step();
}

void MediaPublisher::publish_unit(Unit unit) {
  if (unit.source == Source::video && unit.has_flag(unit_flags::keyframe))
    last_keyframe_time_ = unit.timestamp;
  if (publisher_->publish(std::move(unit)) || refusal_) return;
  refusal_ =
      fmt::format("{} bytes are waiting for the cluster's acknowledgement", publisher_->get_buffered_size());
}

void MediaPublisher::handle_outcome(const Unit& unit, UnitOutcome outcome,
                                    std::optional<RejectReason> reason) {
  lost_unit_count_ += outcome == UnitOutcome::acknowledged ? 0 : 1;
  progress_time_ = context_.loop.get_observed_time();
  if (unit.source != Source::video || reason != RejectReason::late) return;
  has_rejected_video_ = true;
  // The cluster rejects the rest of the group too.
  if (last_keyframe_time_ && unit.timestamp >= *last_keyframe_time_) {
    last_keyframe_time_.reset();
    normalizer_.get_video().request_keyframe();
  }
}

void MediaPublisher::advance_closing() {
  const Instant now = context_.loop.get_observed_time();
  const bool is_drained = refusal_ || (is_normalizer_finished_ && normalizer_.is_idle());
  // A connection that carried only a few frames or was refused, or a disconnected backup, must not take a
  // channel over.
  const bool is_unused = is_drained && (state_ == State::measuring || output_.frames.empty());
  if ((state_ < State::publishing && (is_unused || refusal_)) || state_ == State::discarding) {
    publisher_.reset();
    state_ = State::finished;
  } else if (state_ < State::publishing && now >= *end_time_ + acceptance_timeout) {
    spdlog::warn("abandoned encoder session: channel={:?} unacknowledged_size={}", get_channel_name(),
                 output_.size + (publisher_ ? publisher_->get_buffered_size() : 0));
    publisher_.reset();
    state_ = State::finished;
  } else if (state_ == State::publishing && is_drained) {
    builder_.flush();
    if (now < *end_time_) return;
    publisher_->finish();
    state_ = State::ending;
  }
}

}  // namespace tracksplit

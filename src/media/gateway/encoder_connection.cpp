#include "media/gateway/encoder_connection.h"

#include <spdlog/spdlog.h>

namespace tracksplit {
namespace {

/// Covers the handshake too.
constexpr Duration frame_timeout = 10s;
/// Slides without audio send nothing while they stay.
constexpr Duration still_picture_timeout = 30 * frame_timeout;
/// Longer than the usual retry delay of encoders, which is up to 10 s.
constexpr Duration encoder_reconnect_timeout = 15s;
constexpr Duration loss_report_duration = 15s;
/// From the last frame of a stream that has ended to the start of the next one on its connection.
constexpr Duration next_stream_timeout = 60s;
constexpr size_t max_ended_publisher_count = 4;

}  // namespace

EncoderConnection::EncoderConnection(GatewayContext& context, std::string remote_address)
    : context_(context),
      remote_address_(std::move(remote_address)),
      last_frame_time_(context.loop.get_observed_time()) {}

EncoderConnection::~EncoderConnection() {
  if (publisher_) context_.addresses.remove_address(publisher_->get_channel_name(), remote_address_);
}

void EncoderConnection::handle_tick() {
  if (publisher_) publisher_->handle_tick();
  for (const auto& publisher : ended_publishers_) publisher->handle_tick();
  ended_publishers_.remove_if(std::mem_fn(&MediaPublisher::is_finished));
  const Duration idle_time = context_.loop.get_observed_time() - last_frame_time_;
  if (state_ == State::ended && idle_time >= next_stream_timeout)
    abort_stream(fmt::format("no further stream has started within timeout_s={}", next_stream_timeout / 1s));
  if (is_stream_closed()) return;
  const bool is_slide_show = publisher_ && (publisher_->has_only_video() || awaits_end_of_slide());
  const Duration timeout = is_slide_show ? still_picture_timeout : frame_timeout;
  if (publisher_ && publisher_->get_refusal()) {
    refuse_stream(*publisher_->get_refusal());
  } else if (idle_time >= timeout) {
    const std::string cause = context_.loop.now() < loss_expiry_ ? "; the encoder " + loss_description_ : "";
    refuse_stream(fmt::format("received no video or audio frame for {} s{}", timeout / 1s, cause));
  } else if (publisher_) {
    if (const char* loss = publisher_->take_loss()) report_loss(loss);
    update_warning();
    if (publisher_->is_publishing())
      context_.addresses.set_address(publisher_->get_channel_name(), remote_address_);
  }
}

void EncoderConnection::report_loss(const char* description) {
  // Alternating descriptions would flood the log.
  if (context_.loop.now() < loss_expiry_ && loss_description_ != description) return;
  loss_description_ = description;
  loss_expiry_ = context_.loop.now() + loss_report_duration;
}

std::string EncoderConnection::describe_problem() {
  if (context_.loop.now() < loss_expiry_) return loss_description_;
  const std::string cause = publisher_->explain_missing_picture();
  return cause.empty() ? "" : "has no picture: " + cause;
}

void EncoderConnection::update_warning() {
  const std::string previous_warning = std::exchange(warning_, describe_problem());
  if (warning_.empty() && previous_warning.empty()) return;
  const std::string& channel = publisher_->get_channel_name();
  context_.problems.set_problem(channel, warning_, context_.loop.now());
  if (warning_.empty() || warning_ == previous_warning) return;
  spdlog::warn("encoder has a problem: channel={:?} problem={:?}", channel, warning_);
  send_warning("the encoder " + warning_);
}

void EncoderConnection::refuse_stream(const std::string& reason) {
  if (const auto cause = publisher_ && !is_stream_closed() ? publisher_->classify_refusal() : std::nullopt)
    context_.options.on_refusal(publisher_->get_channel_name(), *cause);
  abort_stream(reason);
}

void EncoderConnection::abort_stream(const std::string& reason) {
  if (state_ == State::closed) return;
  if (state_ == State::ended) {
    interrupt_stream();
    return disconnect_encoder(reason);
  }
  const std::string channel = publisher_ ? publisher_->get_channel_name() : "";
  spdlog::warn("refused encoder: channel={:?} cause={:?}", channel, reason);
  if (publisher_) context_.problems.set_problem(channel, "was refused: " + reason, context_.loop.now());
  interrupt_stream();
  disconnect_encoder(reason);
}

bool EncoderConnection::is_finished() const {
  return is_stream_closed() && ended_publishers_.empty() && (!publisher_ || publisher_->is_finished());
}

void EncoderConnection::start_stream(PublisherOptions options, EncoderTraits traits) {
  if (std::exchange(state_, State::open) == State::ended && publisher_) {
    context_.addresses.remove_address(publisher_->get_channel_name(), remote_address_);
    ended_publishers_.push_back(std::move(publisher_));
    last_frame_time_ = context_.loop.get_observed_time();
    loss_expiry_ = {};
    if (ended_publishers_.size() > max_ended_publisher_count)
      throw MediaError(fmt::format("{} earlier streams of this connection are waiting for the cluster",
                                   ended_publishers_.size()));
  }
  if (const auto& check_token = context_.options.check_token) {
    if (const auto refusal = check_token(options.channel.name, options.token)) {
      context_.options.on_refusal("", RefusalCause::invalid_token);
      throw MediaError(*refusal);
    }
  }
  context_.problems.set_problem(options.channel.name, "", context_.loop.now());
  options.renew_token = context_.options.renew_token;
  options.addresses = {context_.options.ingest_address};
  publisher_ =
      std::make_unique<MediaPublisher>(context_, std::move(options), traits, [this] { announce_start(); });
}

void EncoderConnection::add_frame(MediaFrame frame) {
  last_frame_time_ = context_.loop.get_observed_time();
  publisher_->add_frame(std::move(frame));
}

void EncoderConnection::add_cue(EncoderCue cue) {
  if (publisher_ && !is_stream_closed()) publisher_->add_cue(std::move(cue));
}

void EncoderConnection::end_stream() { close_stream(State::ended, 0s); }

void EncoderConnection::interrupt_stream() { close_stream(State::closed, encoder_reconnect_timeout); }

void EncoderConnection::close_stream(State state, Duration reconnect_timeout) {
  if (std::exchange(state_, std::max(state_, state)) != State::open || !publisher_) return;
  context_.addresses.mark_disconnected(publisher_->get_channel_name(), remote_address_);
  publisher_->close(reconnect_timeout);
}

}  // namespace tracksplit

#include "client/server_connection.h"

#include <fmt/format.h>

#include "protocol/client/client_messages.h"

namespace tracksplit {
namespace {

constexpr Duration max_extra_silence = 2 * default_timing.close_timeout;
/// TCP's minimum retransmission timeout; after a longer silence it acknowledges every segment.
constexpr Duration min_burst_interval = 200ms;
/// Limits the effect of a handshake that was slow for another reason than the length of the path.
constexpr Duration max_path_jitter = 2 * default_timing.get_min_jitter();

}  // namespace

ServerConnection::ServerConnection(Runtime& runtime, std::string address, const Timeouts& timeouts,
                                   JitterEstimator& jitter, const Handlers& handlers)
    : runtime_(runtime),
      address_(std::move(address)),
      max_silence_(timeouts.max_silence),
      answer_timeout_(timeouts.answer_timeout),
      max_suspicion_timeout_(timeouts.max_suspicion_timeout),
      idle_timeout_(timeouts.idle_timeout),
      random_delay_(runtime.generate_random() % (max_silence_ / 4).count()),
      jitter_(jitter),
      handlers_(handlers),
      connection_(runtime.connect(address_)),
      timer_(runtime.create_timer([this] { check_silence(); })) {
  connection_->set_handlers(
      {.on_frame = [this](const Frame& frame) { handle_frame(frame); },
       .on_close = [this](const std::string& reason) { handlers_.on_failure(*this, reason, false); }});
  restart_silence();
}

// A connection that loses to a hedge still contributes its silence to the jitter estimate. Otherwise a client
// with slow but healthy servers would hedge forever.
ServerConnection::~ServerConnection() {
  if (is_suspected_) record_silence();
}

void ServerConnection::mark_accepted(Duration extra_silence) {
  is_accepted_ = true;
  extra_silence = std::clamp(extra_silence, 0us, max_extra_silence);
  max_silence_ += extra_silence;
  max_suspicion_timeout_ += extra_silence;
  idle_timeout_ += extra_silence;
  if (extra_silence >= min_burst_interval) connection_->delay_acknowledgements();
  restart_silence();
}

void ServerConnection::set_lag_allowance(Duration allowance) {
  const bool is_shorter = allowance < lag_allowance_;
  lag_allowance_ = allowance;
  if (is_shorter && timer_->is_running()) restart_silence();
}

Duration ServerConnection::estimate_round_trip() const {
  const std::optional<DeliveryStatus> status = connection_->get_delivery_status();
  return status ? status->min_round_trip : handshake_time_ / 2;
}

void ServerConnection::start_connect_timeout(Duration timeout) {
  connect_timer_ = runtime_.create_timer([this] {
    if (connection_->get_phase() == ConnectionPhase::connecting) handlers_.on_slow_connect(*this);
  });
  connect_timer_->start_at(runtime_.now() + timeout);
}

void ServerConnection::set_reading_paused(bool is_paused) {
  connection_->set_reading_paused(is_paused);
  is_paused ? timer_->cancel() : restart_silence();
}

void ServerConnection::record_silence() {
  const Instant now = runtime_.get_observed_time();
  const Duration silence = now - std::exchange(silence_start_, now) - lag_allowance_;
  if (is_accepted_ && silence > max_silence_) jitter_.add_sample(now, silence - max_silence_);
}

void ServerConnection::handle_frame(const Frame& frame) {
  // The first frame arrives after at least four one-way delays.
  if (!path_jitter_) {
    path_jitter_ = std::min((runtime_.get_observed_time() - silence_start_) / 4, max_path_jitter);
    handshake_time_ = runtime_.get_observed_time() - start_time_;
  }
  record_silence();
  last_frame_time_ = connection_->get_last_receive_time();
  if (frame.type == ServerBusy::type)
    busy_silence_ = std::clamp(decode<ServerBusy>(frame.body).extra_silence, 0us, max_extra_silence);
  if (is_suspected_ || frame.type == ServerBusy::type) restart_silence();
  if (frame.type != ServerBusy::type) handlers_.on_frame(*this, frame);
}

Duration ServerConnection::get_suspicion_timeout() const {
  // A handshake takes several round trips of unknown length.
  if (!is_accepted_)
    return std::min(answer_timeout_ + jitter_.get_jitter(runtime_.get_observed_time()),
                    max_suspicion_timeout_);
  const Timing timing{.heartbeat_interval = max_silence_, .silence_timeout = max_suspicion_timeout_};
  const Duration jitter =
      std::max(jitter_.get_jitter(runtime_.get_observed_time()), path_jitter_.value_or(0us));
  return timing.get_suspicion_timeout(jitter) + random_delay_;
}

void ServerConnection::restart_silence() {
  is_suspected_ = false;
  last_progress_time_ = connection_->get_last_progress_time();
  silence_start_ = runtime_.get_observed_time();
  stall_total_ = runtime_.now() - silence_start_;
  timer_->start_at(runtime_.now() + get_suspicion_timeout());
}

// The timer is not restarted per frame: it fires about once per timeout and looks at the last progress.
void ServerConnection::check_silence() {
  const Instant observed_time = runtime_.get_observed_time();
  const Instant progress_time = connection_->get_last_progress_time();
  if (std::exchange(last_progress_time_, progress_time) != progress_time) {
    // Any stall of this loop since the last check counts in the server's favour.
    silence_start_ = std::min(progress_time - stall_total_, observed_time);
  }
  stall_total_ = runtime_.now() - observed_time;
  // Only a slow link leaves a message incomplete for this long, and the lag shows only after the message.
  const bool is_link_slow = progress_time - max_silence_ > last_frame_time_;
  const Duration allowance = std::max(lag_allowance_, is_link_slow ? full_link_allowance : 0us);
  const Duration silence = observed_time - silence_start_ - busy_silence_ - allowance;
  const Duration idle_timeout = connection_->get_phase() == ConnectionPhase::handshaking
                                    ? std::max(idle_timeout_, max_handshake_queue_time + max_silence_)
                                    : idle_timeout_;
  if (silence >= idle_timeout)
    return handlers_.on_failure(*this, fmt::format("no data for {} ms", idle_timeout / 1ms), true);

  const Duration suspicion_timeout = get_suspicion_timeout();
  const bool was_suspected = std::exchange(is_suspected_, silence >= suspicion_timeout);
  const Duration delay = (is_suspected_ ? idle_timeout : suspicion_timeout) - silence;
  // The allowance of an incomplete message ends with that message.
  timer_->start_at(runtime_.now() + (is_link_slow ? std::min(delay, suspicion_timeout) : delay));
  if (is_suspected_ && !was_suspected) handlers_.on_suspicion(*this);
}

}  // namespace tracksplit

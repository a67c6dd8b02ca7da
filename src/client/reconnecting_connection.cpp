#include "client/reconnecting_connection.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace tracksplit {
namespace {

/// Four heartbeat intervals. It doubles with each timeout of an address, so that the clients of a server that
/// is merely overloaded do not keep it busy with reconnects.
constexpr Duration min_idle_timeout = 400ms;
constexpr uint32_t max_idle_timeout_doubling_count = 3;
constexpr Duration max_extra_silence = 10s;
constexpr Duration min_backoff = 20ms;
constexpr Duration max_backoff = 500ms;
constexpr Duration max_retry_after = 60s;
/// A connection that was accepted for this long resets the backoff and the idle timeout.
constexpr Duration stable_connection_age = 2s;
constexpr Duration failed_address_expiry = 5s;
constexpr uint8_t max_redirect_count = 4;
/// Asks a server to serve the client itself.
constexpr uint8_t no_redirect = std::numeric_limits<uint8_t>::max();

}  // namespace

ReconnectingConnection::ReconnectingConnection(Runtime& runtime, std::vector<std::string> addresses,
                                               Handlers handlers)
    : runtime_(runtime),
      handlers_(std::move(handlers)),
      timer_(runtime.create_timer([this] { connection_ == nullptr ? open() : check_idle_timeout(); })) {
  set_addresses(std::move(addresses));
  address_ = addresses_.front();
  timer_->start_at(runtime_.now());
}

void ReconnectingConnection::set_addresses(std::vector<std::string> addresses) {
  if (addresses.empty()) throw std::invalid_argument("addresses is empty: expected at least one host:port");
  addresses_ = std::move(addresses);
}

void ReconnectingConnection::mark_accepted(Duration extra_silence) {
  if (!accept_time_) {
    accept_time_ = runtime_.now();
    idle_timeout_ += std::clamp(extra_silence, 0us, max_extra_silence);
  }
  redirect_count_ = 0;
}

void ReconnectingConnection::retry(const Error& cause) {
  close();
  if (follow_redirect(cause.redirect)) return timer_->start_at(runtime_.now());

  address_index_ = (address_index_ + 1) % addresses_.size();
  if (addresses_[address_index_] == address_) address_index_ = (address_index_ + 1) % addresses_.size();
  address_ = addresses_[address_index_];

  Duration delay{};
  if (failure_count_ != 0) {
    delay = std::min(min_backoff * (1 << std::min(failure_count_ - 1, 8U)), max_backoff);
    delay = add_jitter(delay / 2, delay / 2);
  }
  // retry_after speaks for one server only, so it applies once every address has had its turn.
  if (++failure_count_ % addresses_.size() == 0) {
    const Duration retry_after = std::clamp(cause.retry_after, Duration{}, max_retry_after);
    delay = std::max(delay, add_jitter(retry_after, retry_after / 4));
  }
  timer_->start_at(runtime_.now() + delay);
}

void ReconnectingConnection::reconnect_after(Duration delay) {
  close();
  timer_->start_at(runtime_.now() + delay);
}

void ReconnectingConnection::close() {
  timer_->cancel();
  if (connection_ == nullptr) return;
  connection_.reset();
  if (accept_time_ && runtime_.now() - *accept_time_ >= stable_connection_age) {
    failure_count_ = 0;
    idle_timeout_counts_.clear();
  }
}

void ReconnectingConnection::set_reading_paused(bool is_paused) {
  if (std::exchange(is_reading_paused_, is_paused) == is_paused || connection_ == nullptr) return;
  connection_->set_reading_paused(is_paused);
  restart_idle_timeout();
}

void ReconnectingConnection::open() {
  accept_time_.reset();
  connection_ = runtime_.connect(address_);
  connection_->set_handlers({.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                             .on_close = [this](const std::string& reason) { handle_failure(reason); }});
  if (is_reading_paused_) connection_->set_reading_paused(true);
  const auto counted = idle_timeout_counts_.find(address_);
  const uint32_t timeout_count = counted == idle_timeout_counts_.end() ? 0 : counted->second;
  const Duration timeout = min_idle_timeout * (1 << std::min(timeout_count, max_idle_timeout_doubling_count));
  idle_timeout_ = add_jitter(timeout, timeout / 8);
  restart_idle_timeout();
  handlers_.on_open();
}

void ReconnectingConnection::handle_frame(const Frame& frame) {
  if (frame.type == Heartbeat::type) return;
  if (frame.type != Error::type) return handlers_.on_frame(frame);
  const auto error = decode<Error>(frame.body);
  close();
  handlers_.on_loss(error, true);
}

void ReconnectingConnection::handle_failure(const std::string& reason) {
  const Error cause{.code = ErrorCode::unavailable, .message = fmt::format("{}: {}", address_, reason)};
  close();
  std::erase_if(failure_times_, [&](const auto& item) { return !has_failed_recently(item.first); });
  failure_times_[address_] = runtime_.now();
  handlers_.on_loss(cause, false);
}

void ReconnectingConnection::restart_idle_timeout() {
  if (is_reading_paused_) return timer_->cancel();
  last_receive_time_ = connection_->get_last_receive_time();
  silence_start_ = runtime_.get_observed_time();
  stall_total_ = runtime_.now() - silence_start_;
  timer_->start_at(runtime_.now() + idle_timeout_);
}

// The timer is not restarted per frame: it fires about once per timeout and looks at the last receive time.
void ReconnectingConnection::check_idle_timeout() {
  const Instant observed_time = runtime_.get_observed_time();
  const Instant receive_time = connection_->get_last_receive_time();
  if (std::exchange(last_receive_time_, receive_time) != receive_time) {
    // Any stall of this loop since the last check counts in the server's favour.
    silence_start_ = std::min(receive_time - stall_total_, observed_time);
  }
  stall_total_ = runtime_.now() - observed_time;
  const Duration remaining = silence_start_ + idle_timeout_ - observed_time;
  if (remaining > 0us) return timer_->start_at(runtime_.now() + remaining);
  close();
  ++idle_timeout_counts_[address_];
  handle_failure(fmt::format("no data for {} ms", idle_timeout_ / 1ms));
}

bool ReconnectingConnection::has_failed_recently(const std::string& address) const {
  const auto found = failure_times_.find(address);
  return found != failure_times_.end() && runtime_.now() - found->second < failed_address_expiry;
}

bool ReconnectingConnection::follow_redirect(const std::string& redirect) {
  if (redirect.empty() || redirect == address_ || redirect_count_ >= max_redirect_count) return false;
  if (has_failed_recently(redirect)) {
    redirect_count_ = no_redirect;
  } else {
    ++redirect_count_;
    address_ = redirect;
  }
  return true;
}

Duration ReconnectingConnection::add_jitter(Duration base, Duration max_jitter) {
  return base + Duration(runtime_.generate_random() % (max_jitter.count() + 1));
}

}  // namespace tracksplit

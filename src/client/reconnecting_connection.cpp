#include "client/reconnecting_connection.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {
namespace {

/// Four heartbeat intervals. It doubles with each timeout of an address, so that the clients of a server that
/// is merely overloaded do not keep it busy with reconnects.
constexpr Duration min_idle_timeout = 400ms;
constexpr uint32_t max_idle_timeout_doubling_count = 3;
constexpr Duration max_extra_silence = 10s;
/// TCP's minimum retransmission timeout; after a longer silence it acknowledges every segment.
constexpr Duration min_burst_interval = 200ms;
constexpr Duration min_backoff = 20ms;
constexpr Duration max_backoff = 500ms;
constexpr Duration max_retry_after = 60s;
/// A connection that was accepted for this long resets the backoff and the idle timeout.
constexpr Duration stable_connection_age = 2s;
constexpr Duration failed_address_expiry = 5s;
constexpr uint8_t max_redirect_count = 4;
constexpr size_t max_earlier_attempt_count = 3;

}  // namespace

ReconnectingConnection::ReconnectingConnection(Runtime& runtime, std::vector<std::string> addresses,
                                               Handlers handlers, Attempts attempts)
    : runtime_(runtime),
      handlers_(std::move(handlers)),
      attempts_(attempts),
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
    if (extra_silence >= min_burst_interval) connection_->delay_acknowledgements();
  }
  redirect_count_ = 0;
}

void ReconnectingConnection::retry(const Error& cause) {
  close();
  if (follow_redirect(cause.redirect)) return timer_->start_at(runtime_.now());

  // A server that refuses to serve the client itself may know a better one next time.
  if (redirect_count_ == redirect_counts::declined && !has_failed_recently(address_)) redirect_count_ = 0;
  advance_address();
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
  earlier_attempts_.clear();
  if (connection_ == nullptr) return;
  connection_.reset();
  if (accept_time_ && runtime_.now() - *accept_time_ >= stable_connection_age) {
    failure_count_ = 0;
    idle_timeout_counts_.clear();
  }
}

void ReconnectingConnection::set_reading_paused(bool is_paused) {
  if (std::exchange(is_reading_paused_, is_paused) == is_paused || connection_ == nullptr) return;
  earlier_attempts_.clear();
  connection_->set_reading_paused(is_paused);
  restart_idle_timeout();
}

void ReconnectingConnection::open() {
  accept_time_.reset();
  has_answer_ = false;
  connection_ = runtime_.connect(address_);
  const Connection& opened = *connection_;
  connection_->set_handlers(
      {.on_frame = [this, &opened](const Frame& frame) { handle_frame(opened, frame); },
       .on_close = [this, &opened](const std::string& reason) { handle_close(opened, reason); }});
  if (is_reading_paused_) connection_->set_reading_paused(true);
  const auto counted = idle_timeout_counts_.find(address_);
  const uint32_t timeout_count = counted == idle_timeout_counts_.end() ? 0 : counted->second;
  const Duration timeout = min_idle_timeout * (1 << std::min(timeout_count, max_idle_timeout_doubling_count));
  idle_timeout_ = add_jitter(timeout, timeout / 8);
  restart_idle_timeout();
  handlers_.on_open();
}

void ReconnectingConnection::advance_address() {
  // If every address has failed recently, the loop ends at the one after the current index.
  for (size_t count = 0; count <= addresses_.size(); ++count) {
    address_index_ = (address_index_ + 1) % addresses_.size();
    const std::string& address = addresses_[address_index_];
    if (address != address_ && !has_failed_recently(address)) break;
  }
  if (addresses_[address_index_] == address_) address_index_ = (address_index_ + 1) % addresses_.size();
  address_ = addresses_[address_index_];
}

bool ReconnectingConnection::can_hedge() const {
  const size_t attempt_count = earlier_attempts_.size() + 1;
  return attempts_ == Attempts::hedged && !has_answer_ && attempt_count <= max_earlier_attempt_count &&
         (attempt_count < addresses_.size() || std::ranges::count(addresses_, address_) == 0);
}

void ReconnectingConnection::hedge_attempt() {
  record_failure();
  earlier_attempts_.push_back({std::move(connection_), address_});
  advance_address();
  open();
}

void ReconnectingConnection::handle_frame(const Connection& connection, const Frame& frame) {
  if (!std::exchange(has_answer_, true)) {
    for (Attempt& attempt : earlier_attempts_) {
      if (attempt.connection.get() != &connection) continue;
      connection_ = std::move(attempt.connection);
      address_ = std::move(attempt.address);
    }
    earlier_attempts_.clear();
    failure_times_.erase(address_);
    restart_idle_timeout();
  }
  if (frame.type == Heartbeat::type) return;
  if (frame.type != Error::type) return handlers_.on_frame(frame);
  const auto error = decode<Error>(frame.body);
  close();
  handlers_.on_loss(error, true);
}

void ReconnectingConnection::handle_close(const Connection& connection, const std::string& reason) {
  if (&connection == connection_.get()) return handle_failure(reason);
  std::erase_if(earlier_attempts_,
                [&](const Attempt& attempt) { return attempt.connection.get() == &connection; });
}

void ReconnectingConnection::record_failure() {
  std::erase_if(failure_times_, [&](const auto& item) { return !has_failed_recently(item.first); });
  failure_times_[address_] = runtime_.now();
  if (accept_time_) redirect_count_ = redirect_counts::after_failure;
}

void ReconnectingConnection::handle_failure(const std::string& reason) {
  const Error cause{.code = ErrorCode::unavailable, .message = fmt::format("{}: {}", address_, reason)};
  close();
  record_failure();
  handlers_.on_loss(cause, false);
}

void ReconnectingConnection::restart_idle_timeout() {
  if (is_reading_paused_) return timer_->cancel();
  last_receive_time_ = connection_->get_last_receive_time();
  silence_start_ = runtime_.get_observed_time();
  stall_total_ = runtime_.now() - silence_start_;
  timer_->start_at(runtime_.now() + get_silence_limit());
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
  const Duration remaining = silence_start_ + get_silence_limit() - observed_time;
  if (remaining > 0us) return timer_->start_at(runtime_.now() + remaining);
  if (can_hedge()) {
    ++idle_timeout_counts_[address_];
    return hedge_attempt();
  }
  close();
  ++idle_timeout_counts_[address_];
  handle_failure(fmt::format("no data for {} ms", idle_timeout_ / 1ms));
}

bool ReconnectingConnection::has_failed_recently(const std::string& address) const {
  const auto found = failure_times_.find(address);
  return found != failure_times_.end() && runtime_.now() - found->second < failed_address_expiry;
}

bool ReconnectingConnection::follow_redirect(const std::string& redirect) {
  const uint8_t count = redirect_count_ == redirect_counts::after_failure ? 0 : redirect_count_;
  if (redirect.empty() || redirect == address_ || count >= max_redirect_count) return false;
  if (has_failed_recently(redirect)) {
    // A server that drops an accepted client cannot serve it, so asking it again would only add a timeout.
    if (accept_time_) return false;
    redirect_count_ = redirect_counts::declined;
  } else {
    redirect_count_ = count + 1;
    address_ = redirect;
  }
  return true;
}

Duration ReconnectingConnection::add_jitter(Duration base, Duration max_jitter) {
  return base + Duration(runtime_.generate_random() % (max_jitter.count() + 1));
}

}  // namespace tracksplit

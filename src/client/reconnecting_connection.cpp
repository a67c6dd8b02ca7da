#include "client/reconnecting_connection.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {
namespace {

/// A publisher cannot hedge before its acceptance, so only a short timeout takes it past a silent ingest.
constexpr RetryOptions publisher_retry_options{.min_attempt_timeout = 400ms, .max_attempt_timeout = 3200ms};
constexpr Duration viewer_answer_timeout = 200ms;
/// Covers two retransmission timeouts. A hedge would only add to the load of a link with such silences.
constexpr Duration max_viewer_suspicion_timeout = 800ms;
/// An edge has thousands of viewers, and each attempt costs it a TLS handshake.
constexpr RetryOptions viewer_retry_options{.refill_interval = default_timing.get_reply_timeout()};
/// A connection that was accepted for this long resets the backoff and the idle timeout.
constexpr Duration stable_connection_age = default_timing.get_operation_timeout();
constexpr Duration failed_address_expiry = default_timing.close_timeout;
constexpr uint8_t max_redirect_count = 4;
/// Per round; a viewer may follow as many redirects besides.
constexpr size_t max_hedge_count = 4;
constexpr size_t max_open_hedge_count = 2 * max_hedge_count;
constexpr Duration min_round_interval = default_timing.silence_timeout;
/// After this many servers, `retry_after` is taken to hold for the others too.
constexpr size_t max_refusal_count = 3;
constexpr Duration min_connect_timeout = 2 * default_timing.get_min_jitter();
constexpr uint32_t max_replacement_count = 8;
constexpr Duration replacement_refill_interval = default_timing.close_timeout;

}  // namespace

ReconnectingConnection::ReconnectingConnection(Runtime& runtime, std::vector<std::string> addresses,
                                               Handlers handlers, ClientKind kind)
    : runtime_(runtime),
      handlers_(std::move(handlers)),
      kind_(kind),
      server_handlers_{.on_frame = std::bind_front(&ReconnectingConnection::handle_frame, this),
                       .on_suspicion = std::bind_front(&ReconnectingConnection::handle_suspicion, this),
                       .on_slow_connect = std::bind_front(&ReconnectingConnection::handle_slow_connect, this),
                       .on_failure = std::bind_front(&ReconnectingConnection::handle_failure, this)},
      retry_policy_(kind == ClientKind::viewer ? viewer_retry_options : publisher_retry_options),
      backoff_timer_(runtime.create_timer([this] {
        accept_time_.reset();
        has_answer_ = is_superseded_ = false;
        connection_ = open(address_, redirect_count_);
      })),
      hedge_timer_(runtime.create_timer([this] { open_next_hedge(); })),
      replacement_budget_(max_replacement_count, replacement_refill_interval) {
  set_addresses(std::move(addresses));
  address_ = addresses_.front();
  backoff_timer_->start_at(runtime_.now());
}

void ReconnectingConnection::set_addresses(std::vector<std::string> addresses) {
  if (addresses.empty()) throw std::invalid_argument("addresses is empty: expected at least one host:port");
  addresses_ = std::move(addresses);
}

void ReconnectingConnection::mark_accepted(Duration extra_silence) {
  if (!accept_time_) {
    accept_time_ = runtime_.now();
    connection_->mark_accepted(extra_silence);
  }
  cancel_hedges();
  redirect_count_ = 0;
  connect_timeout_.reset();
}

void ReconnectingConnection::set_lag_allowance(Duration allowance) {
  handshake_allowance_ = std::min(allowance, full_link_allowance);
  if (connection_ != nullptr) connection_->set_lag_allowance(allowance);
}

void ReconnectingConnection::retry_connection(const Error& cause) {
  if (!hedges_.empty()) {
    promote_hedge(*hedges_.back());
    if (kind_ == ClientKind::viewer && (connection_->is_suspected() || !cause.redirect.empty()))
      start_hedge(cause.redirect);
    return;
  }
  close();
  if (follow_redirect(cause.redirect)) return backoff_timer_->start_at(runtime_.now());

  // After a server has declined to serve the client, redirects are allowed again.
  if (redirect_count_ == redirect_counts::declined && !has_failed_recently(address_)) redirect_count_ = 0;
  advance_address();
  // retry_after concerns only the server that sent it, so others are tried first.
  early_retry_count_ = (early_retry_count_ + 1) % std::min(addresses_.size(), max_refusal_count);
  backoff_timer_->start_at(retry_policy_.schedule_retry(runtime_.now(), runtime_.generate_random(),
                                                        early_retry_count_ == 0 ? cause.retry_after : 0us));
}

void ReconnectingConnection::reconnect_after(Duration delay) {
  close();
  backoff_timer_->start_at(runtime_.now() + delay);
}

void ReconnectingConnection::close() {
  backoff_timer_->cancel();
  cancel_hedges();
  drop_connection();
}

void ReconnectingConnection::drop_connection() {
  if (connection_ == nullptr) return;
  connection_.reset();
  reset_backoff_if_stable();
}

void ReconnectingConnection::reset_backoff_if_stable() {
  if (!accept_time_ || runtime_.now() - *accept_time_ < stable_connection_age) return;
  retry_policy_.record_success();
  early_retry_count_ = 0;
  timed_out_addresses_.clear();
}

void ReconnectingConnection::set_reading_paused(bool is_paused) {
  if (std::exchange(is_reading_paused_, is_paused) == is_paused || connection_ == nullptr) return;
  cancel_hedges();
  connection_->set_reading_paused(is_paused);
}

std::unique_ptr<ServerConnection> ReconnectingConnection::open(const std::string& address,
                                                               uint8_t redirect_count) {
  if (timed_out_addresses_.contains(address)) {
    retry_policy_.record_timeout();
    timed_out_addresses_.clear();
  }
  const Duration timeout = retry_policy_.get_attempt_deadline(runtime_.now()) - runtime_.now();
  ServerConnection::Timeouts timeouts =
      kind_ == ClientKind::viewer
          ? ServerConnection::Timeouts{max_edge_silence, viewer_answer_timeout, max_viewer_suspicion_timeout,
                                       timeout}
          : ServerConnection::Timeouts{max_ingest_silence, timeout / 2, timeout, timeout};
  // The clients of one server must not all leave it in the same instant.
  const Duration jitter(runtime_.generate_random() % (timeouts.answer_timeout / 4).count());
  timeouts.answer_timeout += jitter / 2;
  timeouts.idle_timeout += jitter;
  auto server = std::make_unique<ServerConnection>(runtime_, address, timeouts, jitter_, server_handlers_);
  if (is_reading_paused_) server->set_reading_paused(true);
  server->set_lag_allowance(handshake_allowance_);
  if (connect_timeout_) server->start_connect_timeout(*connect_timeout_);
  server->send(Heartbeat{});
  handlers_.on_open(*server, redirect_count);
  return server;
}

// The clients of one server often share an address list, and would otherwise all load the next server.
const std::string* ReconnectingConnection::choose_random_address(bool may_have_failed) {
  const auto is_candidate = [&](const std::string& address) {
    return address != address_ && !is_hedged(address) && (may_have_failed || !has_failed_recently(address));
  };
  const size_t count = std::ranges::count_if(addresses_, is_candidate);
  if (count == 0) return nullptr;
  size_t index = runtime_.generate_random() % count;
  return &*std::ranges::find_if(
      addresses_, [&](const std::string& address) { return is_candidate(address) && index-- == 0; });
}

void ReconnectingConnection::advance_address() {
  // All viewers of an edge lose it together.
  if (const std::string* address =
          kind_ == ClientKind::viewer && accept_time_ ? choose_random_address(false) : nullptr) {
    address_index_ = address - addresses_.data();
    address_ = *address;
    return;
  }
  // If every address has failed recently, the loop ends at the one after the current index.
  for (size_t count = 0; count <= addresses_.size(); ++count) {
    address_index_ = (address_index_ + 1) % addresses_.size();
    const std::string& address = addresses_[address_index_];
    if (address != address_ && !has_failed_recently(address)) break;
  }
  if (addresses_[address_index_] == address_) address_index_ = (address_index_ + 1) % addresses_.size();
  address_ = addresses_[address_index_];
}

void ReconnectingConnection::start_hedge(const std::string& redirect, Duration retry_after) {
  if (hedge_cause_ == HedgeCause::none) return;
  if (!redirect.empty() && redirect != address_ && !is_hedged(redirect) && !has_failed_recently(redirect) &&
      hedge_redirect_count_ < max_redirect_count)
    return open_hedge(redirect, ++hedge_redirect_count_);
  if (kind_ == ClientKind::viewer && (hedge_cause_ == HedgeCause::silence || connection_->is_suspected()))
    return schedule_hedge(retry_after);
  if (can_open_hedge() && retry_policy_.try_hedge(runtime_.now())) open_next_hedge();
}

void ReconnectingConnection::schedule_hedge(Duration retry_after) {
  if (hedge_timer_->is_running()) return;
  Duration min_delay{};
  if (choose_hedge_address() == nullptr) {
    start_hedge_round();
    is_first_round_ = false;
    min_delay = std::max(retry_after, min_round_interval);
  }
  hedge_timer_->start_at(retry_policy_.schedule_retry(runtime_.now(), runtime_.generate_random(), min_delay));
}

void ReconnectingConnection::start_hedge_round() {
  hedged_addresses_.clear();
  hedge_redirect_count_ = 0;
}

const std::string* ReconnectingConnection::choose_hedge_address() {
  if (hedged_addresses_.size() >= max_hedge_count + hedge_redirect_count_) return nullptr;
  for (const bool may_have_failed : {false, true}) {
    if (const std::string* address = choose_random_address(may_have_failed)) return address;
  }
  // The current address may be that of a load balancer.
  return is_first_round_ || is_hedged(address_) ? nullptr : &address_;
}

bool ReconnectingConnection::is_hedged(const std::string& address) const {
  return std::ranges::count(hedged_addresses_, address) != 0 ||
         std::ranges::count(hedges_, address, &ServerConnection::get_address) != 0;
}

bool ReconnectingConnection::can_open_hedge() const {
  return kind_ == ClientKind::viewer ? hedges_.size() < max_open_hedge_count
                                     : accept_time_ && hedges_.empty();
}

void ReconnectingConnection::open_next_hedge() {
  const std::string* address = choose_hedge_address();
  if (address == nullptr) return;
  // Two attempts have not helped, and each redirect would take as long as a third.
  if (kind_ == ClientKind::viewer && !(is_first_round_ && hedged_addresses_.empty()))
    return open_hedge(*address, redirect_counts::declined);
  open_hedge(*address, accept_time_ ? redirect_counts::after_failure : redirect_count_);
}

void ReconnectingConnection::open_hedge(const std::string& address, uint8_t redirect_count) {
  if (hedge_cause_ == HedgeCause::none || !can_open_hedge()) return;
  is_superseded_ = true;
  hedged_addresses_.push_back(address);
  hedges_.push_back(open(address, redirect_count));
}

std::unique_ptr<ServerConnection> ReconnectingConnection::take_hedge(const ServerConnection& hedge) {
  const auto found = std::ranges::find_if(hedges_, [&](const auto& item) { return item.get() == &hedge; });
  std::unique_ptr<ServerConnection> taken = std::move(*found);
  hedges_.erase(found);
  return taken;
}

void ReconnectingConnection::promote_hedge(const ServerConnection& hedge) {
  drop_connection();
  connection_ = take_hedge(hedge);
  address_ = connection_->get_address();
  if (const auto found = std::ranges::find(addresses_, address_); found != addresses_.end())
    address_index_ = found - addresses_.begin();
  accept_time_.reset();
  has_answer_ = is_superseded_ = false;
  hedge_cause_ = HedgeCause::silence;
}

void ReconnectingConnection::stop_hedging() {
  hedge_cause_ = HedgeCause::none;
  start_hedge_round();
  is_first_round_ = true;
  hedge_timer_->cancel();
}

void ReconnectingConnection::cancel_hedges() {
  stop_hedging();
  hedges_.clear();
}

void ReconnectingConnection::handle_frame(ServerConnection& server, const Frame& frame) {
  if (&server != connection_.get()) {
    if (has_answer_ && frame.type == Heartbeat::type) return;
    if (has_answer_ && frame.type == SwitchServer::type)
      return handle_hedge_refusal(server, {.redirect = decode<SwitchServer>(frame.body).redirect});
    if (frame.type == Error::type) {
      // That another edge is full or redirects is no reason to abandon an attempt that has no answer yet.
      const auto error = decode<Error>(frame.body);
      const bool is_local = error.code == ErrorCode::capacity_exhausted || !error.redirect.empty();
      if (has_answer_ || (kind_ == ClientKind::viewer && is_local))
        return handle_hedge_refusal(server, error);
    }
    promote_hedge(server);
  }
  if (!std::exchange(has_answer_, true) || hedge_cause_ == HedgeCause::silence) {
    failure_times_.erase(address_);
    if (accept_time_) connect_timeout_.reset();
    // After a refusal, a viewer continues with its hedges, which are ahead of any new connection.
    if (kind_ != ClientKind::viewer) {
      stop_hedging();
    } else if (frame.type != Error::type) {
      cancel_hedges();
    }
  }

  if (frame.type == Heartbeat::type) {
    if (handlers_.on_heartbeat) handlers_.on_heartbeat();
    return;
  }
  if (frame.type == SwitchServer::type) {
    hedge_cause_ = HedgeCause::advice;
    if (hedges_.empty()) start_hedge_round();
    return start_hedge(decode<SwitchServer>(frame.body).redirect);
  }
  if (frame.type != Error::type) return handlers_.on_frame(frame);
  auto error = decode<Error>(frame.body);
  // This client's own hedge may have replaced the connection, so the error is not final. If another publisher
  // did, the next request is refused with `replaced` again.
  if (error.code == ErrorCode::replaced && is_superseded_) error.code = ErrorCode::unavailable;
  drop_connection();
  handlers_.on_loss(error, true);
}

void ReconnectingConnection::handle_hedge_refusal(const ServerConnection& hedge, const Error& refusal) {
  const std::string& redirect = refusal.redirect;
  const std::string address = take_hedge(hedge)->get_address();
  const bool is_sent_back = redirect == address_ || has_failed_recently(redirect);
  if (is_sent_back && std::ranges::count(hedged_addresses_, address) == 1)
    return open_hedge(address, redirect_counts::declined);
  start_hedge(redirect, refusal.retry_after);
}

void ReconnectingConnection::handle_suspicion(const ServerConnection& server) {
  record_failure(server.get_address());
  if (&server == connection_.get() && handlers_.on_suspicion) handlers_.on_suspicion();
  if (&server == connection_.get() && hedge_cause_ == HedgeCause::none) {
    hedge_cause_ = HedgeCause::silence;
    reset_backoff_if_stable();
    const Duration timeout = std::max(2 * connection_->estimate_round_trip(), min_connect_timeout) +
                             jitter_.get_jitter(runtime_.get_observed_time()) + handshake_allowance_;
    // On a longer path, or one that has been late recently, the usual hedges are as fast.
    if (accept_time_ && timeout < viewer_answer_timeout / 2) connect_timeout_ = timeout;
  }
  start_hedge({});
}

void ReconnectingConnection::handle_slow_connect(const ServerConnection& server) {
  const std::string* candidate = connect_timeout_ ? choose_random_address(false) : nullptr;
  if (candidate == nullptr || !replacement_budget_.take_token(runtime_.now())) return;
  // Each further silent host makes it more likely that this client's own link is slow.
  *connect_timeout_ += *connect_timeout_ / 8;
  const std::string& address = *candidate;
  record_failure(server.get_address());
  if (&server == connection_.get()) {
    address_ = address;
    connection_ = open(address, redirect_count_ = redirect_counts::after_failure);
    return;
  }
  std::ranges::replace(hedged_addresses_, take_hedge(server)->get_address(), address);
  hedges_.push_back(open(address, redirect_counts::after_failure));
}

void ReconnectingConnection::handle_failure(const ServerConnection& server, const std::string& reason,
                                            bool is_timeout) {
  record_failure(server.get_address());
  if (&server != connection_.get()) {
    if (is_timeout) timed_out_addresses_.insert(server.get_address());
    take_hedge(server);
    return start_hedge({});
  }
  const Error cause{.code = ErrorCode::unavailable, .message = fmt::format("{}: {}", address_, reason)};
  drop_connection();
  if (is_timeout) timed_out_addresses_.insert(address_);
  if (accept_time_) redirect_count_ = redirect_counts::after_failure;
  handlers_.on_loss(cause, false);
}

void ReconnectingConnection::record_failure(const std::string& address) {
  std::erase_if(failure_times_, [&](const auto& item) { return !has_failed_recently(item.first); });
  failure_times_[address] = runtime_.now();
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

}  // namespace tracksplit

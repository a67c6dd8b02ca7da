#include "client/reconnecting_connection.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {
namespace {

/// The idle timeout doubles with each timeout of an address, so that the clients of a server that is merely
/// overloaded do not keep it busy with reconnects.
constexpr Duration min_idle_timeout = 5 * max_edge_silence;
constexpr uint32_t max_idle_timeout_doubling_count = 3;
constexpr Duration min_backoff = default_timing.get_min_jitter();
constexpr Duration max_backoff = default_timing.get_reply_timeout();
constexpr Duration max_retry_after = 60s;
/// A connection that was accepted for this long resets the backoff and the idle timeout.
constexpr Duration stable_connection_age = default_timing.get_operation_timeout();
constexpr Duration failed_address_expiry = default_timing.close_timeout;
constexpr uint8_t max_redirect_count = 4;
/// Per silence or advice.
constexpr size_t max_hedge_count = 4;

}  // namespace

ReconnectingConnection::ReconnectingConnection(Runtime& runtime, std::vector<std::string> addresses,
                                               Handlers handlers, ClientKind kind)
    : runtime_(runtime),
      handlers_(std::move(handlers)),
      kind_(kind),
      server_handlers_{.on_frame = std::bind_front(&ReconnectingConnection::handle_frame, this),
                       .on_suspicion = std::bind_front(&ReconnectingConnection::handle_suspicion, this),
                       .on_failure = std::bind_front(&ReconnectingConnection::handle_failure, this)},
      backoff_timer_(runtime.create_timer([this] {
        accept_time_.reset();
        has_answer_ = is_superseded_ = false;
        connection_ = open(address_, redirect_count_);
      })) {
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
}

void ReconnectingConnection::set_lag_allowance(Duration allowance) {
  handshake_allowance_ = std::min(allowance, full_link_allowance);
  if (connection_ != nullptr) connection_->set_lag_allowance(allowance);
}

void ReconnectingConnection::retry_connection(const Error& cause) {
  if (!hedges_.empty()) return promote_hedge(*hedges_.back());
  close();
  if (follow_redirect(cause.redirect)) return backoff_timer_->start_at(runtime_.now());

  // After a server has declined to serve the client, redirects are allowed again.
  if (redirect_count_ == redirect_counts::declined && !has_failed_recently(address_)) redirect_count_ = 0;
  advance_address();
  Duration delay{};
  if (failure_count_ != 0) {
    delay = std::min(min_backoff * (1 << std::min(failure_count_ - 1, 8U)), max_backoff);
    delay = add_jitter(delay / 2, delay / 2);
  }
  // retry_after concerns only the server that sent it, so it applies only after every address has been tried.
  if (++failure_count_ % addresses_.size() == 0) {
    const Duration retry_after = std::clamp(cause.retry_after, Duration{}, max_retry_after);
    delay = std::max(delay, add_jitter(retry_after, retry_after / 4));
  }
  backoff_timer_->start_at(runtime_.now() + delay);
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
  if (accept_time_ && runtime_.now() - *accept_time_ >= stable_connection_age) {
    failure_count_ = 0;
    idle_timeout_counts_.clear();
  }
}

void ReconnectingConnection::set_reading_paused(bool is_paused) {
  if (std::exchange(is_reading_paused_, is_paused) == is_paused || connection_ == nullptr) return;
  cancel_hedges();
  connection_->set_reading_paused(is_paused);
}

std::unique_ptr<ServerConnection> ReconnectingConnection::open(const std::string& address,
                                                               uint8_t redirect_count) {
  const auto counted = idle_timeout_counts_.find(address);
  const uint32_t timeout_count = counted == idle_timeout_counts_.end() ? 0 : counted->second;
  const Duration timeout = min_idle_timeout * (1 << std::min(timeout_count, max_idle_timeout_doubling_count));
  auto server = std::make_unique<ServerConnection>(
      runtime_, address, kind_ == ClientKind::viewer ? max_edge_silence : max_ingest_silence,
      add_jitter(timeout, timeout / 8), jitter_, server_handlers_);
  if (is_reading_paused_) server->set_reading_paused(true);
  server->set_lag_allowance(handshake_allowance_);
  server->send(Heartbeat{});
  handlers_.on_open(*server, redirect_count);
  return server;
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

void ReconnectingConnection::start_hedge(const std::string& redirect) {
  const auto is_untried = [this](const std::string& address) {
    return address != address_ && std::ranges::count(hedged_addresses_, address) == 0;
  };
  if (!redirect.empty() && is_untried(redirect) && !has_failed_recently(redirect))
    return open_hedge(redirect, hedged_addresses_.size() + 1);
  // The clients of one server often share an address list, and would otherwise all load the next server.
  const size_t first_index = runtime_.generate_random() % addresses_.size();
  for (const bool may_have_failed : {false, true}) {
    for (size_t offset = 0; offset < addresses_.size(); ++offset) {
      const std::string& address = addresses_[(first_index + offset) % addresses_.size()];
      if (is_untried(address) && (may_have_failed || !has_failed_recently(address)))
        return open_hedge(address, accept_time_ ? redirect_counts::after_failure : redirect_count_);
    }
  }
}

void ReconnectingConnection::open_hedge(const std::string& address, uint8_t redirect_count) {
  if (hedge_cause_ == HedgeCause::none || hedged_addresses_.size() == max_hedge_count) return;
  if (kind_ == ClientKind::publisher && (!accept_time_ || !hedges_.empty())) return;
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

void ReconnectingConnection::cancel_hedges() {
  hedge_cause_ = HedgeCause::none;
  hedges_.clear();
  hedged_addresses_.clear();
}

void ReconnectingConnection::handle_frame(ServerConnection& server, const Frame& frame) {
  if (&server != connection_.get()) {
    if (has_answer_) {
      if (frame.type == Heartbeat::type) return;
      const auto handle_refusal = [&](const auto& message) {
        handle_hedge_refusal(server, message.redirect);
      };
      if (dispatch_frame<Error, SwitchServer>(frame, handle_refusal)) return;
    }
    promote_hedge(server);
  }
  if (!std::exchange(has_answer_, true) || hedge_cause_ == HedgeCause::silence) {
    failure_times_.erase(address_);
    hedge_cause_ = HedgeCause::none;
    hedged_addresses_.clear();
    if (kind_ == ClientKind::viewer) hedges_.clear();
  }

  if (frame.type == Heartbeat::type) {
    if (handlers_.on_heartbeat) handlers_.on_heartbeat();
    return;
  }
  if (frame.type == SwitchServer::type) {
    hedge_cause_ = HedgeCause::advice;
    if (hedges_.empty()) hedged_addresses_.clear();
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

void ReconnectingConnection::handle_hedge_refusal(const ServerConnection& hedge,
                                                  const std::string& redirect) {
  const std::string address = take_hedge(hedge)->get_address();
  const bool is_sent_back = redirect == address_ || has_failed_recently(redirect);
  if (is_sent_back && std::ranges::count(hedged_addresses_, address) == 1)
    return open_hedge(address, redirect_counts::declined);
  start_hedge(redirect);
}

void ReconnectingConnection::handle_suspicion(const ServerConnection& server) {
  record_failure(server.get_address());
  if (&server == connection_.get() && handlers_.on_suspicion) handlers_.on_suspicion();
  if (&server == connection_.get() && hedge_cause_ == HedgeCause::none) hedge_cause_ = HedgeCause::silence;
  start_hedge({});
}

void ReconnectingConnection::handle_failure(const ServerConnection& server, const std::string& reason,
                                            bool is_timeout) {
  record_failure(server.get_address());
  if (&server != connection_.get()) {
    if (is_timeout) ++idle_timeout_counts_[server.get_address()];
    take_hedge(server);
    return start_hedge({});
  }
  const Error cause{.code = ErrorCode::unavailable, .message = fmt::format("{}: {}", address_, reason)};
  drop_connection();
  if (is_timeout) ++idle_timeout_counts_[address_];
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

Duration ReconnectingConnection::add_jitter(Duration base, Duration max_jitter) {
  return base + Duration(runtime_.generate_random() % (max_jitter.count() + 1));
}

}  // namespace tracksplit

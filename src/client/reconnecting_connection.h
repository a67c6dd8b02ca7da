#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/core/retry_policy.h"
#include "client/server_connection.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {

/// A client's connection to any one of several servers: address rotation, redirects, backoff and hedging. It
/// connects in the next loop iteration and reconnects when its owner calls retry.
///
/// A hedge repeats the request at another server while the current one is silent or has sent SwitchServer.
/// The first hedge to be accepted replaces the current connection: its acceptance reaches on_frame without an
/// on_loss. Retries and hedges share one RetryPolicy.
class ReconnectingConnection {
 public:
  /// on_frame and on_loss may destroy this object.
  struct Handlers {
    /// Send the request on `server` now.
    std::function<void(ServerConnection& server, uint8_t redirect_count)> on_open;
    /// Every frame except Heartbeat, SwitchServer and Error.
    std::function<void(const Frame&)> on_frame;
    /// The connection is gone. Without `is_from_server` it failed, closed or timed out, and the code is
    /// `unavailable`.
    std::function<void(const Error& cause, bool is_from_server)> on_loss;
    /// Optional.
    std::function<void()> on_heartbeat;
    /// Optional. The current connection is silent, so a hedge starts.
    std::function<void()> on_suspicion;
  };

  enum class ClientKind : uint8_t {
    /// Its request fences its earlier connections, so it has one hedge at most and never cancels it.
    publisher,
    /// Keeps a slow connection open beside its hedges, so that a busy edge never works for a viewer that has
    /// left.
    viewer,
  };

  /// Throws std::invalid_argument if `addresses` is empty.
  ReconnectingConnection(Runtime& runtime, std::vector<std::string> addresses, Handlers handlers,
                         ClientKind kind);
  ReconnectingConnection(const ReconnectingConnection&) = delete;
  ReconnectingConnection& operator=(const ReconnectingConnection&) = delete;

  template <class Message>
  void send(const Message& message) {
    if (connection_ != nullptr) connection_->send(message);
  }
  /// Takes effect at the next retry. Throws std::invalid_argument if `addresses` is empty.
  void set_addresses(std::vector<std::string> addresses);
  /// The server has accepted the request.
  /// `extra_silence` extends this connection's idle timeout.
  void mark_accepted(Duration extra_silence = {});
  /// The client's link may be full, so the current connection and later handshakes may be silent for longer.
  void set_lag_allowance(Duration allowance);
  /// Continues with a hedge, follows the redirect of `cause`, or moves to the next address: at once the first
  /// time, then with backoff.
  void retry_connection(const Error& cause);
  /// Drops the connection and connects to the same address after `delay`.
  void reconnect_after(Duration delay);
  /// Drops the connection and its hedges without a callback.
  void close();
  /// Also suspends the idle timeout, and carries over to later connections.
  void set_reading_paused(bool is_paused);

  /// Whether the current connection, or the one just lost, was accepted.
  bool is_accepted() const { return accept_time_.has_value(); }
  const std::string& get_address() const { return address_; }
  /// Retries and a viewer's hedges since the last stable connection, redirects aside.
  uint32_t get_failure_count() const { return retry_policy_.get_failure_count(); }

 private:
  std::unique_ptr<ServerConnection> open(const std::string& address, uint8_t redirect_count);
  void drop_connection();
  void reset_backoff_if_stable();
  /// Returns one that is not in use, or null.
  const std::string* choose_random_address(bool may_have_failed);
  void advance_address();

  /// `redirect` is preferred to the next address.
  void start_hedge(const std::string& redirect, Duration retry_after = {});
  /// For a viewer without a responsive connection, which hedges until it has one.
  void schedule_hedge(Duration retry_after);
  void start_hedge_round();
  /// Returns null if the round has no further hedge.
  const std::string* choose_hedge_address();
  bool is_hedged(const std::string& address) const;
  bool can_open_hedge() const;
  void open_next_hedge();
  void open_hedge(const std::string& address, uint8_t redirect_count);
  std::unique_ptr<ServerConnection> take_hedge(const ServerConnection& hedge);
  void promote_hedge(const ServerConnection& hedge);
  /// Opens no further hedge.
  void stop_hedging();
  void cancel_hedges();

  void handle_frame(ServerConnection& server, const Frame& frame);
  void handle_hedge_refusal(const ServerConnection& hedge, const Error& refusal);
  void handle_suspicion(const ServerConnection& server);
  /// When a zone is cut off, a third of the addresses are silent, and among thousands of clients some choose
  /// many of them in a row. An attempt that no host has accepted has cost no server anything, so another
  /// address replaces it at once.
  void handle_slow_connect(const ServerConnection& server);
  void handle_failure(const ServerConnection& server, const std::string& reason, bool is_timeout);
  void record_failure(const std::string& address);
  bool has_failed_recently(const std::string& address) const;
  bool follow_redirect(const std::string& redirect);

  Runtime& runtime_;
  std::vector<std::string> addresses_;
  Handlers handlers_;
  ClientKind kind_;
  ServerConnection::Handlers server_handlers_;
  JitterEstimator jitter_;
  RetryPolicy retry_policy_;
  std::unique_ptr<ServerConnection> connection_;
  std::unique_ptr<Timer> backoff_timer_;

  enum class HedgeCause : uint8_t { none, silence, advice };
  HedgeCause hedge_cause_ = HedgeCause::none;
  std::vector<std::unique_ptr<ServerConnection>> hedges_;
  /// The address of each hedge of the current round. The first round starts when `hedge_cause_` is set.
  std::vector<std::string> hedged_addresses_;
  /// Those of them that have followed a redirect.
  uint8_t hedge_redirect_count_ = 0;
  bool is_first_round_ = true;
  std::unique_ptr<Timer> hedge_timer_;
  bool has_answer_ = false;
  /// A request was sent after that of `connection_`.
  bool is_superseded_ = false;

  size_t address_index_ = 0;
  std::string address_;
  std::optional<Instant> accept_time_;
  /// Calls of retry_connection since a server's `retry_after` was last honored.
  size_t early_retry_count_ = 0;
  uint8_t redirect_count_ = 0;
  /// When servers last failed without sending an Error. Other servers may not have detected that yet.
  std::map<std::string, Instant> failure_times_;

  /// From the silence of an accepted server until the next acceptance; see handle_slow_connect.
  std::optional<Duration> connect_timeout_;
  /// It spans silences, so that a client whose own link is congested soon stops replacing its attempts.
  RetryBudget replacement_budget_;

  bool is_reading_paused_ = false;
  Duration handshake_allowance_{};
  /// Since the idle timeout last doubled. The silence of one server says nothing about the load of the next.
  std::set<std::string> timed_out_addresses_;
};

}  // namespace tracksplit

#pragma once

#include <map>
#include <vector>

#include "net/runtime.h"
#include "protocol/client_messages.h"

namespace tracksplit {

/// A client's connection to any one of several servers: address rotation, redirects, backoff and the idle
/// timeout. It connects in the next loop iteration and reconnects when its owner calls retry.
class ReconnectingConnection {
 public:
  /// Each handler may destroy this object.
  struct Handlers {
    /// Send the request now.
    std::function<void()> on_open;
    /// Every frame except Heartbeat and Error.
    std::function<void(const Frame&)> on_frame;
    /// The connection is gone. Without `is_from_server` it failed, closed or timed out, and the code is
    /// `unavailable`.
    std::function<void(const Error& cause, bool is_from_server)> on_loss;
  };

  enum class Attempts : uint8_t {
    sequential,
    /// While a server has not answered, the request also goes to the next ones, and the first to answer wins.
    /// Only for requests without side effects.
    hedged,
  };

  /// Throws std::invalid_argument if `addresses` is empty.
  ReconnectingConnection(Runtime& runtime, std::vector<std::string> addresses, Handlers handlers,
                         Attempts attempts = Attempts::sequential);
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
  /// Follows the redirect of `cause`, or moves to the next address: at once the first time, then with
  /// backoff.
  void retry(const Error& cause);
  /// Drops the connection and connects to the same address after `delay`.
  void reconnect_after(Duration delay);
  /// Drops the connection without a callback.
  void close();
  /// Also suspends the idle timeout, and carries over to later connections.
  void set_reading_paused(bool is_paused);

  /// Whether the current connection, or the one just lost, was accepted.
  bool is_accepted() const { return accept_time_.has_value(); }
  const std::string& get_address() const { return address_; }
  /// For WatchRequest::redirect_count.
  uint8_t get_redirect_count() const { return redirect_count_; }
  /// Retries since the last stable connection, redirects aside.
  uint32_t get_failure_count() const { return failure_count_; }

 private:
  struct Attempt {
    std::unique_ptr<Connection> connection;
    std::string address;
  };

  void open();
  void advance_address();
  bool can_hedge() const;
  Duration get_silence_limit() const { return can_hedge() ? idle_timeout_ / 2 : idle_timeout_; }
  void hedge_attempt();
  void handle_frame(const Connection& connection, const Frame& frame);
  void handle_close(const Connection& connection, const std::string& reason);
  void record_failure();
  void handle_failure(const std::string& reason);
  void restart_idle_timeout();
  void check_idle_timeout();
  bool has_failed_recently(const std::string& address) const;
  bool follow_redirect(const std::string& redirect);
  Duration add_jitter(Duration base, Duration max_jitter);

  Runtime& runtime_;
  std::vector<std::string> addresses_;
  Handlers handlers_;
  Attempts attempts_;
  std::unique_ptr<Connection> connection_;
  bool has_answer_ = false;
  /// Opened before `connection_`, and still without an answer.
  std::vector<Attempt> earlier_attempts_;
  /// The idle timeout while connected, and the backoff otherwise.
  std::unique_ptr<Timer> timer_;

  size_t address_index_ = 0;
  std::string address_;
  std::optional<Instant> accept_time_;
  uint32_t failure_count_ = 0;
  uint8_t redirect_count_ = 0;
  /// When servers failed without a word; the others may not have noticed yet.
  std::map<std::string, Instant> failure_times_;

  bool is_reading_paused_ = false;
  /// Per address: the silence of one server says nothing about the load of the next.
  std::map<std::string, uint32_t> idle_timeout_counts_;
  Duration idle_timeout_{};
  Instant last_receive_time_;
  /// In observed time.
  Instant silence_start_;
  /// now() less the observed time, at the last check.
  Duration stall_total_{};
};

}  // namespace tracksplit
